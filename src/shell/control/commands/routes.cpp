#include "shell/control/commands/routes.hpp"

#include "shell/control/commands/history.hpp"
#include "shell/control/commands/route_filter.hpp"
#include "shell/control/commands/table_walk.hpp"

namespace kestrel::control {
namespace {

// What a listing keeps from one choice to the next.
struct Listing {
  Selection selection;
  RouteFilter filter;
  RoutePrinter printer;
  Attributes attributes;
  ExportedRoute exported;
  Ages ages;
};

// Calls `list(listing, choice, out)` for the prefixes that pass the filter.
template <typename List>
Answer list_choices(const Router& router, Request& request, const List& list) {
  Listing listing{router.selection(), {router, request}, RoutePrinter{request.json}};
  request.expect_end();
  std::string heading = listing.printer.heading();
  auto visit = [listing = std::move(listing), list](PageId id, std::string& out) mutable {
    const Selection& selection = listing.selection;
    const PrefixMask wanted =
        listing.filter.select(selection.prefixes(), selection.known_prefixes(id));
    selection.for_each_uniform({id, wanted},
                               [&](const UniformChoice& choice) { list(listing, choice, out); });
  };
  return walk_table(router, std::move(heading), std::move(visit));
}

void list_advertised(Listing& listing, const Exporter& output, Slot slot, Route installed,
                     PrefixGroup group, std::string& out) {
  const PrefixId first = prefix_id(group.page, lowest_bit(group.prefixes));
  const auto sent = output.preview(slot, first, listing.exported);
  if (!sent) return;  // its withdrawal is on the way
  Attributes& attributes = listing.attributes = **sent;
  if (!listing.filter.matches(installed.slot(), attributes)) return;
  const PrefixIndex& prefixes = listing.selection.prefixes();
  if (listing.exported.has_our_next_hop()) {
    attributes.next_hop = output.profile(slot)->next_hop[prefixes.family(group.page)]->address;
  }
  ShownRoute route = shown_offer(installed, attributes);
  route.preference = attributes.local_pref;
  route.has_next_hop = true;
  listing.printer.set_route(route);
  listing.printer.print(prefixes, group, out);
}

}  // namespace

ShownRoute shown_offer(Route offer, const Attributes& attributes) {
  if (offer.is_own()) return {attributes};
  return {attributes, &offer.source().address, offer.assessment().preference};
}

Answer show_routes(const Router& router, Request& request) {
  const auto list = [&router](Listing& listing, const UniformChoice& choice, std::string& out) {
    const auto route = choice.installed();
    if (!route) return;
    choice.unpack(*route, listing.attributes);
    if (!listing.filter.matches(route->slot(), listing.attributes)) return;
    listing.printer.set_route(shown_offer(*route, listing.attributes));
    listing.ages.print(listing.printer, router, choice.group(), out);
  };
  return list_choices(router, request, list);
}

Answer show_received(const Router& router, Request& request) {
  const NeighborRef sender{router, neighbor_in(router, request.take("NEIGHBOR"))};
  const auto list = [sender](Listing& listing, const UniformChoice& choice, std::string& out) {
    const auto offer = choice.offered_by(sender->slot());
    if (!offer) return;
    choice.unpack_received(*offer, listing.attributes);
    if (!listing.filter.matches(offer->slot(), listing.attributes)) return;
    ShownRoute route = shown_offer(*offer, listing.attributes);
    route.preference = listing.attributes.local_pref;
    listing.printer.set_route(route);
    if (offer->is_accepted()) {
      listing.printer.annotate(R"(,"accepted":true)", "");
    } else {
      listing.printer.annotate(R"(,"accepted":false)", "  (rejected)");
    }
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
    const auto route = choice.installed();
    if (profile == nullptr || !route || !choice.is_advertised_to(slot)) return;
    const PrefixGroup group = choice.group();
    if (!profile->depends_on_prefix()) {
      list_advertised(listing, output, slot, *route, group, out);
      return;
    }
    for (const unsigned place : SetBits{group.prefixes}) {
      list_advertised(listing, output, slot, *route, {group.page, bit(place)}, out);
    }
  };
  return list_choices(router, request, list);
}

}  // namespace kestrel::control
