// The part of KernelTable that says where the packets for our own prefixes go.

#include <fmt/format.h>

#include "core/fib/kernel_table.hpp"
#include "core/fib/prefix_extents.hpp"

namespace kestrel {
namespace {

// Whether the nearest wider route is the host's and leads inward. A learned one may lead the
// packets out again, and a block that another AS announces may not be ours.
bool is_led_inward(const Selection& selection, const OwnLinks& links, Prefix prefix) {
  using Lead = OwnLinks::Lead;
  while (links.lead_inward(prefix)) {
    prefix = {prefix.address(), prefix.length() - 1};
    const Lead lead = links.lead_of(prefix);
    const std::optional<UniformChoice> wider = selection.find(prefix);
    const std::optional<Route> route = wider ? wider->forwarded() : std::nullopt;
    if (route && !route->is_own())
      return lead == Lead::inward_first &&
             selection.sources()[route->slot()].relationship == Relationship::internal;
    if (lead != Lead::none) return lead != Lead::outward;
  }
  return false;
}

}  // namespace

// An own default route only draws packets to this router, so the kernel gets a learned one or none.
void KernelTable::for_each_forwarding(const Choice& choice,
                                      const std::function<void(const Choice&)>& visit) const {
  const PrefixGroup group = choice.group();
  if (!selection_.prefixes().has_default_route(group)) {
    visit(choice);
    return;
  }
  for (const unsigned place : SetBits{group.prefixes}) {
    const PrefixId id = prefix_id(group.page, place);
    const UniformChoice one = selection_.choice_for(id);
    const bool gives_way = selection_.prefixes().prefix(id).length() == 0 && !asks_to_discard(id);
    gives_way ? visit(one.without_own_routes()) : visit(one);
  }
}

// Our other routers follow our longer route, unless they originate that prefix too. So the packets
// may go only to one that does, and only if no further router lies on the way.
bool KernelTable::cannot_send_back(Route wider, PrefixId own) {
  const Relationship from = wider.source().relationship;
  if (from != Relationship::internal && from != Relationship::sibling) return true;
  has_cover_at_another_router_ = true;
  const std::optional<Route> its_own = selection_.choice_for(own).offered_by(wider.slot());
  if (!its_own || !its_own->is_accepted() || address_of(*its_own) != address_of(wider))
    return false;
  const OfferedHop hop = next_hop_of(wider);
  const std::optional<Gateway> gateway = resolver_.gateway(hop);
  return its_own->is_senders_own() && gateway &&
         (gateway->address == hop.address || gateway->address == hop.link_local);
}

// Whether the nearest wider route in the kernel takes its packets to a customer.
bool KernelTable::is_in_a_customers_route(PrefixId id) {
  const Prefix own = selection_.prefixes().prefix(id);
  if (!own_prefixes_.may_have_cover(own)) return false;
  const auto hosts = view_.route_over(own, Defaults::ignored);
  for (Prefix wider = own; !is_like_a_default(wider) && !(hosts && hosts->prefix == wider);) {
    wider = {own.address(), wider.length() - 1};
    const std::optional<UniformChoice> choice = selection_.find(wider);
    const std::optional<Route> route = choice ? choice->forwarded() : std::nullopt;
    if (!route || route->is_own() || install_.declined(selection_, *choice) != 0) continue;
    if (!leads_to_a_customer(*route) || is_like_a_default(wider)) return false;
    const bool is_delivered =
        std::ranges::all_of(choice->ecmp_set(config_.multipath),
                            [&](Route sharer) { return cannot_send_back(sharer, id); });
    if (is_delivered && config_.discard_unused != true) return true;
    if (!asks_to_discard(id) && !std::exchange(has_warned_of_customer_, true)) {
      events_.log(fmt::format(
          "kernel: our prefix {} lies in a customer's {}, and its packets are discarded {}",
          to_string(own), to_string(wider),
          is_delivered ? "because of discard_unused"
                       : "here, since another router could send them back; originate it only on "
                         "the customer's routers"));
    }
    return false;
  }
  return false;
}

// Those whose unused space is to follow a wider route, and so get no unreachable one.
PrefixMask KernelTable::left_to_wider_routes(PrefixGroup own) {
  const bool follows_any = config_.discard_unused == false;
  const bool has_covers = own_prefixes_.may_have_covers();
  const PrefixMask guessed = config_.discard_unused ? 0 : pages_[own.page].on_link;
  PrefixMask left = 0;
  for (const unsigned place :
       SetBits{own.prefixes & (follows_any || has_covers ? own.prefixes : guessed)}) {
    const PrefixId id = prefix_id(own.page, place);
    const Prefix prefix = selection_.prefixes().prefix(id);
    const bool is_known = follows_any || (has_covers && is_in_a_customers_route(id));
    const bool is_guessed =
        !is_known && (guessed & bit(place)) != 0 && is_led_inward(selection_, own_links_, prefix);
    if (!(is_known || is_guessed) || asks_to_discard(id)) continue;
    left |= bit(place);
    if (is_guessed) warn_of_guess(prefix, false);
  }
  return left;
}

// A learned route may have come or gone around own prefixes, or between them and a wider one.
void KernelTable::reassess_own_within(PrefixGroup wider) {
  for (const unsigned at : SetBits{wider.prefixes}) {
    const Prefix outer = selection_.prefixes().prefix(prefix_id(wider.page, at));
    if (outer == Prefix::host(outer.address())) continue;
    for (const PageId id : own_prefixes_.pages_within(outer)) {
      PrefixMask within = 0;
      for (const unsigned place : SetBits{pages_[id].own}) {
        const Prefix inner = selection_.prefixes().prefix(prefix_id(id, place));
        within |= inner != outer && outer.contains(inner) ? bit(place) : 0;
      }
      assess({id, within});
    }
  }
}

void KernelTable::reassess_own() {
  for (PageId id = 0; id < pages_.size(); ++id) assess({id, pages_[id].own});
}

void KernelTable::warn_of_guess(const Prefix& own, bool discards) {
  if (config_.discard_unused.has_value() || !guesses_logged_.insert(discards).second) return;
  events_.log(
      fmt::format("kernel: our prefix {} lies in a wider route of the host that {}. That is a "
                  "guess; set discard_unused in [fib] to settle it",
                  to_string(own),
                  discards ? "may lead out, so its unused space is discarded"
                           : "seems to lead inward, so its unused space follows that route"));
}

bool KernelTable::asks_to_discard(PrefixId id) const {
  const UniformChoice choice = selection_.choice_for(id);
  Attributes attributes;
  if (const std::optional<Route> own = choice.forwarded()) choice.unpack(*own, attributes);
  return attributes.has(Community::blackhole);
}

}  // namespace kestrel
