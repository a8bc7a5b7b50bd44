#pragma once

#include "core/decision/contest.hpp"
#include "core/selection/route.hpp"
#include "core/table/route_labels.hpp"

namespace kestrel {

using Routes = boost::container::small_vector<Route, 8>;

// Some prefixes that have the same offers, and what each consumer should hold for them. There may
// be no offer at all. It is valid until the table changes.
class Choice {
 public:
  [[nodiscard]] PrefixGroup group() const { return group_; }
  [[nodiscard]] std::optional<Route> installed() const { return route_for(installed_id()); }
  // The installed route, unless it is only passed between a route server's clients.
  [[nodiscard]] std::optional<Route> forwarded() const {
    const std::optional<Route> route = installed();
    return route && !route->is_served() ? route : std::nullopt;
  }
  // What a route server's clients choose from, the best first. Each gets the first that it may
  // have.
  [[nodiscard]] Routes ranking() const;
  // The equally good routes that share the traffic, at most `most`. The installed one is first.
  [[nodiscard]] Routes ecmp_set(unsigned most) const;
  // What would be installed without those. If they are all one neighbor's, it is another
  // neighbor's route where there is one. See also backup_at_another_router().
  [[nodiscard]] std::optional<Route> backup(unsigned most_paths = 1) const;
  // The choice that there would be without the routes that we, a sibling or a customer originate.
  [[nodiscard]] Choice without_own_routes() const;

  [[nodiscard]] std::optional<Route> offered_by(Slot source) const {
    return route_for(table_->offer_of(source, row_));
  }
  // Calls `visit(route)` for each, the rejected ones too.
  template <typename Visit>
  void for_each_offer(const Visit& visit) const {
    for (const OfferId id : row().offers()) visit(Route{*table_, id, first_of(group_)});
  }
  [[nodiscard]] bool has_offers() const { return !row().offers().empty(); }
  // The step at which an eligible offer that is not installed lost.
  [[nodiscard]] DecisionStep step_lost_at(Route loser) const;

  // The recipient holds a route from us.
  [[nodiscard]] bool is_advertised_to(Slot recipient) const {
    return table_->output->is_advertised(row_, first_of(group_), recipient);
  }
  // What the recipient holds, or lacks, is out of date.
  [[nodiscard]] bool is_owed_to(Slot recipient) const {
    return table_->output->is_owed(row_, recipient);
  }
  [[nodiscard]] HeldFor held_for() const { return table_->output->held_for(row_); }
  [[nodiscard]] bool waits_for_kernel() const {
    return table_->output->standing(row_) != Standing::taken;
  }
  [[nodiscard]] bool is_refused_by_kernel() const {
    return table_->output->standing(row_) == Standing::failing;
  }

 protected:
  [[nodiscard]] const Table& table() const { return *table_; }

 private:
  friend class Selection;

  // For the lowest of these prefixes, and those of the others that share it.
  Choice(const Table& table, PrefixGroup among);

  [[nodiscard]] const Row& row() const { return table_->rows[row_]; }
  [[nodiscard]] OfferId installed_id() const { return best_learned_.value_or(row().installed); }
  [[nodiscard]] Contest contest() const { return {*table_, row().offers(), first_of(group_)}; }
  [[nodiscard]] std::optional<Route> route_for(OfferId id) const {
    return id == OfferId::none ? std::nullopt : std::optional{Route{*table_, id, first_of(group_)}};
  }
  [[nodiscard]] Routes routes_at(const Columns& columns) const;

  const Table* table_;
  PrefixGroup group_;
  RowId row_;
  std::optional<OfferId> best_learned_;  // only from without_own_routes()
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

  explicit UniformChoice(const Choice& choice) : Choice{choice} {}

  [[nodiscard]] Label label(Route route) const {
    return label_of(table(), route.id(), first_of(group()));
  }
};

}  // namespace kestrel
