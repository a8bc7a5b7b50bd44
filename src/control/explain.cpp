#include "control/explain.hpp"

#include "control/record.hpp"
#include "control/routes.hpp"
#include "control/table_walk.hpp"
#include "decision/best_path.hpp"

namespace kestrel::control {
namespace {

// Where one prefix is in the table.
struct Entry {
  PrefixId id;
  const RoutePage& page;
  RowIndex row;

  [[nodiscard]] OfferId offer(Column column) const { return page.offer(row, column); }
  [[nodiscard]] Column best() const { return page.best_column(row); }
};

// Nothing unless someone offers the prefix.
std::optional<Entry> find_entry(const Table& table, const Prefix& prefix) {
  const PrefixId id = table.prefixes.find(prefix);
  if (id == PrefixIndex::absent) return std::nullopt;
  const RoutePage& page = table.page(page_of(id));
  const Entry entry{id, page, page.row_at(place_of(id))};
  for (Column column = 0; entry.row != no_row && column < page.column_count(); ++column) {
    if (entry.offer(column) != OfferId::none) return entry;
  }
  return std::nullopt;
}

// Offers do not store which rule decided, so the policy runs again.
std::string deciding_rule(const Rib& rib, const Entry& entry, OfferId id) {
  const Offer offer = rib.table.offers[id];
  if (offer.source() == local_slot) return {};
  const ImportProfile& profile = rib.import_profile(offer.source());
  Attributes received;
  rib.table.unpack_received(id, received);
  ImportPolicy policy;
  policy.judge(profile, received, path_fault_of(offer),
               profile.classify(rib.table.prefixes.prefix(entry.id), received));
  return std::string{policy.deciding_rule()};
}

// The winner is explained by the latest step that it needed.
std::string why_best(const Table& table, const Entry& entry) {
  if (entry.page.source_of(entry.best()) == local_slot) return "best: originated by this router";
  std::optional<DecisionStep> latest;
  for (Column column = 0; column < entry.page.column_count(); ++column) {
    const OfferId rival = entry.offer(column);
    if (column == entry.best() || rival == OfferId::none) continue;
    if (!table.offers[rival].is_eligible()) continue;
    latest = std::max(latest, std::optional{step_lost_at(table, entry.page, entry.row, column)});
  }
  return latest ? fmt::format("best: won on {}", to_string(*latest))
                : "best: the only eligible offer";
}

std::string reason_for(const Rib& rib, const Entry& entry, Column column) {
  const OfferId offer = entry.offer(column);
  const Rejection rejection = rib.table.offers[offer].assessment().rejection;
  const std::string rule = deciding_rule(rib, entry, offer);
  if (rejection != Rejection::none) {
    return fmt::format("rejected: {}{}{}", to_string(rejection), rule.empty() ? "" : ", ", rule);
  }
  const std::string outcome =
      column == entry.best()
          ? why_best(rib.table, entry)
          : fmt::format("lost on {}",
                        to_string(step_lost_at(rib.table, entry.page, entry.row, column)));
  return rule.empty() ? outcome : fmt::format("{}; accepted by {}", outcome, rule);
}

// The best first.
std::string list_offers(const Router& router, const Entry& entry, bool json) {
  const Table& table = router.rib().table;
  RoutePrinter printer{json};
  Attributes attributes;
  std::string best = printer.heading();
  std::string others;
  for (Column column = 0; column < entry.page.column_count(); ++column) {
    const OfferId offer = entry.offer(column);
    if (offer == OfferId::none) continue;
    const bool is_best = column == entry.best();
    const std::string reason = reason_for(router.rib(), entry, column);
    const Neighbor* neighbor = router.neighbor_at(entry.page.source_of(column));
    const Record name = neighbor != nullptr ? Record(neighbor->config().name) : Record{};
    table.unpack(offer, attributes);
    printer.set_route(shown_offer(table, offer, attributes));
    printer.annotate(
        fmt::format(R"(,"name":{},"best":{},"reason":{})", to_json(name), is_best, to_json(reason)),
        "\n    " + to_text(reason));
    printer.print(table.prefixes, {page_of(entry.id), bit(place_of(entry.id))},
                  is_best ? best : others);
  }
  return best + others;
}

}  // namespace

Answer show_route(const Router& router, Request& request) {
  const Prefix prefix = prefix_in(request.take("PREFIX"));
  request.expect_end();
  return inspect_table(router.rib(), [&router, prefix, json = request.json] {
    const auto entry = find_entry(router.rib().table, prefix);
    if (entry) return list_offers(router, *entry, json);
    return json ? "" : fmt::format("Nobody offers {}.\n", to_string(prefix));
  });
}

}  // namespace kestrel::control
