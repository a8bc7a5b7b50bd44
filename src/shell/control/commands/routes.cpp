#include "shell/control/commands/routes.hpp"

#include "shell/control/commands/deciding_rule.hpp"
#include "shell/control/commands/owed_route.hpp"
#include "shell/control/commands/route_filter.hpp"
#include "shell/control/commands/table_walk.hpp"
#include "shell/control/text/record.hpp"

namespace kestrel::control {
namespace {

// What a listing keeps from one choice to the next.
struct Listing {
  Selection selection;
  RouteFilter filter;
  RoutePrinter printer;
  Attributes attributes;
  ExportedRoute exported;
};

// Calls `list(listing, choice, out)` for the prefixes that pass the filter.
template <typename List>
Answer list_choices(const Router& router, Request& request, List list) {
  Listing listing{router.selection(), {router, request}, RoutePrinter{request.json}};
  request.expect_end();
  std::string heading = listing.printer.heading();
  auto visit = [listing = std::move(listing), list = std::move(list)](PageId id,
                                                                      std::string& out) mutable {
    const Selection& selection = listing.selection;
    const PrefixMask wanted =
        listing.filter.select(selection.prefixes(), selection.known_prefixes(id));
    selection.for_each_uniform({id, wanted},
                               [&](const UniformChoice& choice) { list(listing, choice, out); });
  };
  return walk_table(router, std::move(heading), std::move(visit));
}

void list_advertised(Listing& listing, const Exporter& output, Slot slot, const Choice& choice,
                     PrefixGroup group, std::string& out) {
  const PrefixId first = prefix_id(group.page, lowest_bit(group.prefixes));
  const OwedRoute owed = owed_route(output, choice, first, slot, listing.exported);
  const PrefixIndex& prefixes = listing.selection.prefixes();
  // What it holds meanwhile is not stored, or a slow neighbor would cost memory without bound.
  if (!owed.route) {
    if (!listing.filter.tests_only_prefixes()) return;
    listing.printer.set_no_route();
    listing.printer.annotate(
        R"(,"as_path":[],"neighbor":null,"next_hop":null,"pending":"withdrawal")",
        "  (about to be withdrawn)");
    listing.printer.print(prefixes, group, out);
    return;
  }
  Attributes& attributes = listing.attributes = *owed.attributes;
  if (!listing.filter.matches(owed.route->slot(), attributes)) return;
  if (listing.exported.has_our_next_hop()) {
    attributes.next_hop = output.profile(slot)->next_hop[prefixes.family(group.page)]->address;
  }
  ShownRoute route = shown_offer(*owed.route, attributes);
  route.preference = attributes.local_pref;
  route.has_next_hop = true;
  listing.printer.set_route(route);
  if (choice.is_owed_to(slot)) {
    listing.printer.annotate(R"(,"pending":"update")",
                             "  (about to be sent; it holds an earlier route)");
  }
  listing.printer.print(prefixes, group, out);
}

// Different rules may have rejected the prefixes of one offer.
void list_rejected(Listing& listing, const Router& router, const ShownRoute& shown, Route offer,
                   PrefixGroup group, std::string& out) {
  const PrefixIndex& prefixes = listing.selection.prefixes();
  const auto prefix_at = [&](unsigned place) {
    return prefixes.prefix(prefix_id(group.page, place));
  };
  for (PrefixMask rest = group.prefixes; rest != 0;) {
    PrefixMask alike = rest;
    keep_alike(alike, [&](unsigned place) {
      return router.import_profile(offer.slot()).classify(prefix_at(place), listing.attributes);
    });
    rest &= ~alike;
    const std::string reason = why_rejected(
        offer, deciding_rule(router, offer, listing.attributes, prefix_at(lowest_bit(alike))));
    listing.printer.set_route(shown);
    listing.printer.annotate(
        fmt::format(R"(,"accepted":false,"reason":{})", to_json("rejected: " + reason)),
        "  (rejected) " + to_text(reason));
    listing.printer.print(prefixes, {group.page, alike}, out);
  }
}

}  // namespace

ShownRoute shown_offer(Route offer, const Attributes& attributes) {
  if (offer.is_own()) return {attributes};
  return {attributes, &offer.source().address, offer.assessment().preference};
}

Answer show_routes(const Router& router, std::weak_ptr<Ages::Stamps>& stamps, Request& request) {
  const auto list = [&router, ages = Ages{stamps}](Listing& listing, const UniformChoice& choice,
                                                   std::string& out) mutable {
    const auto route = choice.installed();
    if (!route) return;
    choice.unpack(*route, listing.attributes);
    if (!listing.filter.matches(route->slot(), listing.attributes)) return;
    listing.printer.set_route(shown_offer(*route, listing.attributes));
    ages.print(listing.printer, router, choice.group(), out);
  };
  return list_choices(router, request, list);
}

Answer show_received(const Router& router, Request& request) {
  const NeighborRef sender{router, neighbor_in(router, request.take("NEIGHBOR"))};
  const auto list = [sender, &router](Listing& listing, const UniformChoice& choice,
                                      std::string& out) {
    const auto offer = choice.offered_by(sender->slot());
    if (!offer) return;
    choice.unpack_received(*offer, listing.attributes);
    if (!listing.filter.matches(offer->slot(), listing.attributes)) return;
    ShownRoute route = shown_offer(*offer, listing.attributes);
    route.preference = listing.attributes.local_pref;
    listing.printer.set_route(route);
    if (!offer->is_accepted()) {
      list_rejected(listing, router, route, *offer, choice.group(), out);
      return;
    }
    listing.printer.annotate(R"(,"accepted":true)", "");
    listing.printer.print(listing.selection.prefixes(), choice.group(), out);
  };
  return list_choices(router, request, list);
}

Answer show_advertised(const Router& router, Request& request) {
  const NeighborRef recipient{router, neighbor_in(router, request.take("NEIGHBOR"))};
  const auto list = [recipient, &output = router.output()](
                        Listing& listing, const UniformChoice& choice, std::string& out) {
    const Slot slot = recipient->slot();
    const ExportProfile* profile = output.profile(slot);
    if (profile == nullptr || !choice.is_advertised_to(slot)) return;
    const PrefixGroup group = choice.group();
    if (!profile->depends_on_prefix()) {
      list_advertised(listing, output, slot, choice, group, out);
      return;
    }
    for (const unsigned place : SetBits{group.prefixes}) {
      list_advertised(listing, output, slot, choice, {group.page, bit(place)}, out);
    }
  };
  // Until the marks are complete, a route that was never sent would look as if it had been.
  return [recipient, &output = router.output(), listing = list_choices(router, request, list)](
             std::string& out, Instant now) mutable -> Resume {
    if (output.is_revising(recipient->slot())) return now;
    return listing(out, now);
  };
}

}  // namespace kestrel::control
