#include "shell/control/commands/routes.hpp"

#include "shell/control/commands/route_filter.hpp"
#include "shell/control/commands/table_walk.hpp"

namespace kestrel::control {
namespace {

// What a listing keeps from one row to the next.
struct Listing {
  const Table& table;
  RouteFilter filter;
  RoutePrinter printer;
  Attributes attributes;
  ExportedRoute exported;
};

// Calls `list_row(listing, row, group, out)` with the prefixes of each row that pass the filter.
template <typename ListRow>
Answer list_rows(const Router& router, Request& request, const ListRow& list_row) {
  Listing listing{router.rib().table, {router, request}, RoutePrinter{request.json}};
  request.expect_end();
  std::string heading = listing.printer.heading();
  auto visit = [listing = std::move(listing), list_row](PageId id, std::string& out) mutable {
    const Table& table = listing.table;
    const RoutePage& page = table.page(id);
    const PrefixMask selected = listing.filter.select(table.prefixes, {id, ~page.members(no_row)});
    if (selected == 0) return;
    for (RowIndex row = 0; row < page.row_count(); ++row) {
      table.offers.prefetch(page.installed(row));
    }
    for (RowIndex row = 0; row < page.row_count(); ++row) {
      const PrefixGroup group{id, page.members(row) & selected};
      if (group.prefixes != 0) list_row(listing, row, group, out);
    }
  };
  return walk_table(router.rib(), std::move(heading), std::move(visit));
}

void list_advertised(Listing& listing, const Exporter& exporter, Slot slot, PrefixGroup group,
                     std::string& out) {
  const PrefixId first = prefix_id(group.page, lowest_bit(group.prefixes));
  const auto sent = exporter.preview(slot, first, listing.exported);
  if (!sent) return;  // its withdrawal is on the way
  const OfferId offer = listing.table.installed(first);
  Attributes& attributes = listing.attributes = **sent;
  if (!listing.filter.matches(listing.table.offers[offer].source(), attributes)) return;
  if (listing.exported.has_our_next_hop()) {
    const Family family = listing.table.prefixes.family(group.page);
    attributes.next_hop = exporter.profile(slot)->next_hop[family]->address;
  }
  ShownRoute route = shown_offer(listing.table, offer, attributes);
  route.preference = attributes.local_pref;
  route.has_next_hop = true;
  listing.printer.set_route(route);
  listing.printer.print(listing.table.prefixes, group, out);
}

}  // namespace

ShownRoute shown_offer(const Table& table, OfferId offer, const Attributes& attributes) {
  const Assessment assessment = table.offers[offer].assessment();
  if (assessment.source == local_slot) return {attributes};
  return {attributes, &table.sources[assessment.source].address, assessment.preference};
}

Answer show_routes(const Router& router, Request& request) {
  const auto list_row = [](Listing& listing, RowIndex row, PrefixGroup group, std::string& out) {
    const Table& table = listing.table;
    const OfferId offer = table.page(group.page).installed(row);
    if (offer == OfferId::none) return;
    table.unpack(offer, listing.attributes);
    if (!listing.filter.matches(table.offers[offer].source(), listing.attributes)) return;
    listing.printer.set_route(shown_offer(table, offer, listing.attributes));
    listing.printer.print(table.prefixes, group, out);
  };
  return list_rows(router, request, list_row);
}

Answer show_received(const Router& router, Request& request) {
  const NeighborRef sender{router, neighbor_in(router, request.take("NEIGHBOR"))};
  const auto list_row = [sender](Listing& listing, RowIndex row, PrefixGroup group,
                                 std::string& out) {
    const Table& table = listing.table;
    const RoutePage& page = table.page(group.page);
    const OfferId offer = page.offer(row, page.column_of(sender->slot()));
    if (offer == OfferId::none) return;
    table.unpack_received(offer, listing.attributes);
    if (!listing.filter.matches(table.offers[offer].source(), listing.attributes)) return;
    ShownRoute route = shown_offer(table, offer, listing.attributes);
    route.preference = listing.attributes.local_pref;
    listing.printer.set_route(route);
    if (table.offers[offer].is_eligible()) {
      listing.printer.annotate(R"(,"accepted":true)", "");
    } else {
      listing.printer.annotate(R"(,"accepted":false)", "  (rejected)");
    }
    listing.printer.print(table.prefixes, group, out);
  };
  return list_rows(router, request, list_row);
}

Answer show_advertised(const Router& router, Request& request) {
  const NeighborRef recipient{router, neighbor_in(router, request.take("NEIGHBOR"))};
  const auto list_row = [recipient, &exporter = router.rib().exporter](
                            Listing& listing, RowIndex row, PrefixGroup group, std::string& out) {
    const Slot slot = recipient->slot();
    const ExportProfile* profile = exporter.profile(slot);
    const Delivery delivery = listing.table.page(group.page).delivery(row, bank_of(slot));
    if (profile == nullptr || (delivery.advertised & mask_of(slot)) == 0) return;
    if (!profile->depends_on_prefix()) {
      list_advertised(listing, exporter, slot, group, out);
      return;
    }
    for (const unsigned place : SetBits{group.prefixes}) {
      list_advertised(listing, exporter, slot, {group.page, bit(place)}, out);
    }
  };
  return list_rows(router, request, list_row);
}

}  // namespace kestrel::control
