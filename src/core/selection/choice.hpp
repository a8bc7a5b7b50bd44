#pragma once

#include <optional>

#include "core/decision/best_path.hpp"
#include "core/selection/route.hpp"

namespace kestrel {

using Routes = boost::container::small_vector<Route, 8>;

// Some prefixes that have the same offers, and what each consumer should hold for them. There may
// be no offer at all. It is valid until the table changes.
class Choice {
 public:
  [[nodiscard]] PrefixGroup group() const { return group_; }

  [[nodiscard]] std::optional<Route> installed() const {
    return row_ == no_row ? std::nullopt : route_in(page().best_column(row_));
  }
  // The installed route, unless it is only passed between a route server's clients.
  [[nodiscard]] std::optional<Route> forwarded() const {
    const std::optional<Route> route = installed();
    return route && !route->is_served() ? route : std::nullopt;
  }
  // What a route server's clients choose from, the best first. Each gets the first that it may
  // have.
  [[nodiscard]] Routes ranking() const {
    Routes routes;
    Columns taken;
    for (Column next = row_ == no_row ? no_column : page().best_column(row_); next != no_column;
         next = choose_served_without(*table_, page(), row_, {taken.data(), taken.size()})) {
      routes.emplace_back(*table_, page().offer(row_, next));
      taken.push_back(next);
    }
    return routes;
  }
  // The equally good routes that share the traffic, at most `most`. The installed one is first.
  [[nodiscard]] Routes sharers(unsigned most) const {
    Routes routes;
    for (const Column column : sharing_columns(most))
      routes.emplace_back(*table_, page().offer(row_, column));
    return routes;
  }
  // What would be installed without those.
  [[nodiscard]] std::optional<Route> backup(unsigned most_sharers = 1) const {
    if (!installed()) return std::nullopt;
    const Columns taken = sharing_columns(most_sharers);
    return route_in(choose_best_without(*table_, page(), row_, {taken.data(), taken.size()}));
  }

  [[nodiscard]] std::optional<Route> offered_by(Slot source) const {
    return row_ == no_row ? std::nullopt : route_in(page().column_of(source));
  }
  // Calls `visit(route)` for each, the rejected ones too.
  template <typename Visit>
  void for_each_offer(const Visit& visit) const {
    for (Column column = 0; row_ != no_row && column < page().column_count(); ++column) {
      if (const auto route = route_in(column)) visit(*route);
    }
  }
  [[nodiscard]] bool has_offers() const {
    bool has_any = false;
    for_each_offer([&](Route) { has_any = true; });
    return has_any;
  }
  // The step at which an eligible offer that is not installed lost.
  [[nodiscard]] DecisionStep step_lost_at(Route loser) const {
    return kestrel::step_lost_at(*table_, page(), row_, page().column_of(loser.slot()));
  }

  // The recipient holds a route from us.
  [[nodiscard]] bool is_advertised_to(Slot recipient) const {
    return (delivery(recipient).advertised & mask_of(recipient)) != 0;
  }
  // What the recipient holds, or lacks, is out of date.
  [[nodiscard]] bool is_owed_to(Slot recipient) const {
    return (delivery(recipient).dirty & mask_of(recipient)) != 0;
  }
  [[nodiscard]] bool is_held_after_loss() const { return row_ != no_row && page().hold(row_) != 0; }
  [[nodiscard]] bool waits_for_kernel() const {
    return row_ != no_row && page().standing(row_) != Standing::taken;
  }

 protected:
  [[nodiscard]] const Table& table() const { return *table_; }

 private:
  friend class Selection;

  Choice(const Table& table, PrefixGroup group, RowIndex row)
      : table_{&table}, group_{group}, row_{row} {}

  [[nodiscard]] const RoutePage& page() const { return table_->page(group_.page); }
  [[nodiscard]] std::optional<Route> route_in(Column column) const {
    const OfferId offer = page().offer(row_, column);
    if (offer == OfferId::none) return std::nullopt;
    return Route{*table_, offer};
  }
  [[nodiscard]] Columns sharing_columns(unsigned most) const {
    return row_ == no_row ? Columns{} : choose_sharers(*table_, page(), row_, most);
  }
  [[nodiscard]] Delivery delivery(Slot recipient) const {
    return row_ == no_row ? Delivery{} : page().delivery(row_, bank_of(recipient));
  }

  const Table* table_;
  PrefixGroup group_;
  RowIndex row_;
};

// A choice for prefixes that also agree in every attribute of each offer. Only it can give them.
class UniformChoice : public Choice {
 public:
  // After the import filter.
  void unpack(Route route, Attributes& attributes) const {
    table().unpack(route.id(), attributes, label());
  }
  void unpack_received(Route route, Attributes& attributes) const {
    table().unpack_received(route.id(), attributes, label());
  }
  // An offer with the effective attributes, which owes nothing to this table.
  void copy(Route route, Attributes& scratch, std::vector<std::uint32_t>& words) const {
    unpack(route, scratch);
    Offer::pack(route.assessment(), scratch, nullptr, route.source().address, words);
  }

 private:
  friend class Selection;

  explicit UniformChoice(const Choice& choice) : Choice{choice} {}

  [[nodiscard]] Label label() const {
    return table().prefixes.labels(group().page).of(lowest_bit(group().prefixes));
  }
};

}  // namespace kestrel
