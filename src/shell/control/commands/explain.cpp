#include "shell/control/commands/explain.hpp"

#include "core/decision/best_path.hpp"
#include "shell/control/commands/routes.hpp"
#include "shell/control/commands/table_walk.hpp"
#include "shell/control/text/record.hpp"

namespace kestrel::control {
namespace {

// The prefix or address that an operator asks about.
struct Subject {
  explicit Subject(Request& request) {
    const std::string_view word = request.take("PREFIX or ADDRESS");
    request.expect_end();
    const auto address = Address::parse(word);
    is_address = address.has_value();
    prefix = address ? Prefix::host(*address) : prefix_in(word);
  }
  [[nodiscard]] std::string text() const {
    return is_address ? to_string(prefix.address()) : to_string(prefix);
  }

  Prefix prefix;
  bool is_address = false;
};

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
std::string list_offers(const Router& router, const Entry& entry, bool json,
                        std::string_view lead = {}) {
  const Table& table = router.rib().table;
  RoutePrinter printer{json};
  printer.set_lead(lead);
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

// The installed route that would carry traffic for all of `prefix`.
std::optional<Entry> longest_match(const Table& table, const Prefix& prefix,
                                   bool must_be_installed) {
  for (unsigned length = prefix.length() + 1; length-- > 0;) {
    const auto entry = find_entry(table, Prefix{prefix.address(), length});
    if (entry && (!must_be_installed || entry->best() != no_column)) return entry;
  }
  return std::nullopt;
}

std::string export_reason(const Router& router, const Entry& entry, Slot slot, bool is_sent) {
  ExportedRoute scratch;
  const auto route = router.rib().exporter.preview(slot, entry.id, scratch);
  if (!route) {
    return fmt::format("{}: {}", is_sent ? "about to be withdrawn" : "not sent", route.error());
  }
  if (entry.page.standing(entry.row) != Standing::taken) {
    return "held back: the kernel has not taken the route";
  }
  if (entry.page.hold(entry.row) != 0) return "held back briefly, since its last route was lost";
  if (!is_sent || (entry.page.delivery(entry.row, bank_of(slot)).dirty & mask_of(slot)) != 0) {
    return "about to be sent";
  }
  std::string reason = "sent with path";
  for (const Asn asn : (*route)->path) reason += fmt::format(" {}", std::to_underlying(asn));
  return (*route)->path.empty() ? "sent with an empty path" : reason;
}

std::string list_exports(const Router& router, const Entry& entry, bool json) {
  std::vector<Record> records;
  for (const auto& neighbor : router.neighbors()) {
    const Slot slot = neighbor->slot();
    const bool is_sent =
        neighbor->is_established() &&
        (entry.page.delivery(entry.row, bank_of(slot)).advertised & mask_of(slot)) != 0;
    records.push_back({{"kind", "export"},
                       {"prefix", to_string(router.rib().table.prefixes.prefix(entry.id))},
                       {"name", neighbor->config().name},
                       {"neighbor", to_string(neighbor->config().session.address)},
                       {"sent", is_sent},
                       {"reason", export_reason(router, entry, slot, is_sent)}});
  }
  return (json ? "" : "\n") +
         tabulate(records, {{"TO NEIGHBOR", "name"}, {"OUTCOME", "reason"}}, json);
}

std::string explanation(const Router& router, const Subject& asked, bool json) {
  const auto& [prefix, is_address] = asked;
  const Table& table = router.rib().table;
  const auto in_use = longest_match(table, prefix, true);
  // For an address, a rejected more specific prefix is often the very thing being looked for.
  const auto offered = is_address ? longest_match(table, prefix, false) : find_entry(table, prefix);
  std::string out;
  const auto add = [&](const Entry& entry) {
    out += list_offers(router, entry, json, json ? R"("kind":"offer",)" : "");
    if (entry.best() != no_column) out += list_exports(router, entry, json);
  };
  if (offered) add(*offered);
  if (offered && in_use && offered->id == in_use->id) return out;
  const std::string subject = asked.text();
  if (!json && !offered) out += fmt::format("Nobody offers {}.\n", subject);
  if (!json && !in_use) out += fmt::format("No installed route covers {}.\n", subject);
  if (!json && in_use) {
    out += fmt::format("\nTraffic for {} follows {}:\n", subject,
                       to_string(table.prefixes.prefix(in_use->id)));
  }
  if (in_use && (is_address || !json)) add(*in_use);
  return out;
}

}  // namespace

Answer explain(const Router& router, Request& request) {
  return inspect_table(router.rib(), [&router, subject = Subject{request}, json = request.json] {
    return explanation(router, subject, json);
  });
}

Answer show_route(const Router& router, Request& request) {
  const Subject subject{request};
  return inspect_table(router.rib(), [&router, subject, json = request.json] {
    const Table& table = router.rib().table;
    const auto entry = subject.is_address ? longest_match(table, subject.prefix, true)
                                          : find_entry(table, subject.prefix);
    if (entry) return list_offers(router, *entry, json);
    return json ? "" : fmt::format("There is no route for {}.\n", subject.text());
  });
}

}  // namespace kestrel::control
