#pragma once

#include <optional>

#include "core/decision/best_path.hpp"
#include "core/selection/route.hpp"
#include "core/table/route_labels.hpp"
#include "core/table/whereabouts.hpp"

namespace kestrel {

using Routes = boost::container::small_vector<Route, 8>;

// Some prefixes that have the same offers, and what each consumer should hold for them. There may
// be no offer at all. It is valid until the table changes.
class Choice {
 public:
  [[nodiscard]] PrefixGroup group() const { return group_; }

  [[nodiscard]] std::optional<Route> installed() const { return route_in(best_); }
  // The installed route, unless it is only passed between a route server's clients.
  [[nodiscard]] std::optional<Route> forwarded() const {
    const std::optional<Route> route = installed();
    return route && !route->is_served() ? route : std::nullopt;
  }
  // What a route server's clients choose from, the best first. Each gets the first that it may
  // have.
  [[nodiscard]] Routes ranking() const {
    Routes routes;
    Ranking ranking{*table_, offers(), best_};
    while (ranking.at(routes.size()) != no_column)
      routes.push_back(route_at(ranking.at(routes.size())));
    return routes;
  }
  // The equally good routes that share the traffic, at most `most`. The installed one is first.
  [[nodiscard]] Routes ecmp_set(unsigned most) const {
    Routes routes;
    for (const Column column : sharing_columns(most)) routes.push_back(route_at(column));
    return routes;
  }
  // What would be installed without those.
  [[nodiscard]] std::optional<Route> backup(unsigned most_paths = 1) const {
    if (!installed()) return std::nullopt;
    const Columns taken = sharing_columns(most_paths);
    return route_in(choose_best_without(*table_, offers(), {taken.data(), taken.size()}));
  }

  [[nodiscard]] std::optional<Route> offered_by(Slot source) const {
    return route_in(column_of(source));
  }
  // Calls `visit(route)` for each, the rejected ones too.
  template <typename Visit>
  void for_each_offer(const Visit& visit) const {
    for (Column column = 0; column < offers().size(); ++column) {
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
    return kestrel::step_lost_at(*table_, offers(), best_, column_of(loser.slot()));
  }

  // The recipient holds a route from us.
  [[nodiscard]] bool is_advertised_to(Slot recipient) const {
    return (delivery(recipient).advertised & mask_of(recipient)) != 0;
  }
  // What the recipient holds, or lacks, is out of date.
  [[nodiscard]] bool is_owed_to(Slot recipient) const {
    return (delivery(recipient).dirty & mask_of(recipient)) != 0;
  }
  [[nodiscard]] HeldFor held_for() const {
    const Hold hold = has_state() ? page().hold(state_.row) : Hold{};
    if (hold.cause == Hold::Cause::none) return HeldFor::nothing;
    if (hold.cause == Hold::Cause::detour) return HeldFor::a_detour;
    if (!hold.is_timed()) return HeldFor::an_answer;
    return hold.cause >= Hold::Cause::loss ? HeldFor::a_loss : HeldFor::a_better_route;
  }
  [[nodiscard]] bool waits_for_kernel() const {
    return has_state() && page().standing(state_.row) != Standing::taken;
  }
  [[nodiscard]] bool is_refused_by_kernel() const {
    return has_state() && page().standing(state_.row) == Standing::failing;
  }

 protected:
  [[nodiscard]] const Table& table() const { return *table_; }

 private:
  friend class Selection;

  // For the lowest of these prefixes, and those of the others that share it.
  Choice(const Table& table, PrefixGroup among);

  [[nodiscard]] bool has_state() const { return state_.row != no_row; }
  [[nodiscard]] const RoutePage& page() const { return table_->page(state_.page); }
  [[nodiscard]] OfferIds offers() const {
    if (is_in_sets_) return {gathered_.data(), gathered_.size()};
    return has_state() ? page().offers(state_.row) : OfferIds{};
  }
  [[nodiscard]] Route route_at(Column column) const {
    return {*table_, OfferId{offers()[column]}, first_of(group_)};
  }
  [[nodiscard]] std::optional<Route> route_in(Column column) const {
    if (column == no_column || OfferId{offers()[column]} == OfferId::none) return std::nullopt;
    return route_at(column);
  }
  [[nodiscard]] Column column_of(Slot source) const;
  [[nodiscard]] Columns sharing_columns(unsigned most) const {
    return choose_ecmp_set(*table_, offers(), best_, most);
  }
  [[nodiscard]] Delivery delivery(Slot recipient) const {
    return has_state() ? page().delivery(state_.row, bank_of(recipient)) : Delivery{};
  }

  const Table* table_;
  PrefixGroup group_;
  RowRef state_;
  Column best_ = no_column;
  bool is_in_sets_ = false;
  boost::container::small_vector<std::uint32_t, 8> gathered_;  // from those
};

// A choice for prefixes that also agree in every attribute of each offer. Only it can give them.
class UniformChoice : public Choice {
 public:
  // After the import filter.
  void unpack(Route route, Attributes& attributes) const {
    table().unpack(route.id(), attributes, label(route));
  }
  void unpack_received(Route route, Attributes& attributes) const {
    table().unpack_received(route.id(), attributes, label(route));
  }
  // An offer with the effective attributes, which owes nothing to this table.
  void copy(Route route, Attributes& scratch, std::vector<std::uint32_t>& words) const {
    unpack(route, scratch);
    Offer::pack(route.assessment(), scratch, nullptr, route.source().address, words);
  }

 private:
  friend class Selection;

  explicit UniformChoice(Choice choice) : Choice{std::move(choice)} {}

  [[nodiscard]] Label label(Route route) const {
    return label_of(table(), route.id(), first_of(group()));
  }
};

}  // namespace kestrel
