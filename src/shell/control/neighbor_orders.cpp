#include "shell/control/neighbor_orders.hpp"

#include <algorithm>

#include "core/config/succession.hpp"

namespace kestrel {

namespace {

// What the neighbor would have incurred, had the reload never replaced `config`.
Penalty judged_by(const NeighborConfig& config, Penalty penalty) {
  if (!penalty.offence) return penalty;
  if (!forbids(config, *penalty.offence)) return {};
  penalty.back_off.passed_limit_at = penalty.offence->at;
  penalty.is_down = config.stays_down_over_limit;
  return penalty;
}

}  // namespace

NeighborOrders::NeighborOrders(const Router& router) {
  for (const auto& neighbor : router.neighbors()) {
    Order order = neighbor->is_draining() ? Order::drain : Order::none;
    if (!neighbor->session().is_enabled() && !neighbor->is_down_over_limit())
      order = Order::disable;
    entries_.push_back({neighbor->config(), neighbor->config().enabled ? order : Order::none,
                        neighbor->penalty()});
  }
}

void NeighborOrders::drop_superseded(const Router& router) {
  for (const auto& [neighbor, place] : match(router)) {
    if (!neighbor->config().enabled) continue;
    Entry& entry = entries_[place];
    const Penalty present = neighbor->penalty();
    const bool has_only_waited =
        present.offence && entry.penalty && entry.penalty->offence == present.offence;
    const bool stays_quarantined =
        present.is_quarantined && entry.penalty && entry.penalty->is_quarantined;
    entry = {neighbor->config(), Order::none, has_only_waited ? entry.penalty : present,
             !has_only_waited, stays_quarantined};
    // If it is over the old limit, the rollback gives it a new penalty.
    if (neighbor->is_established() && !stays_quarantined) entry.penalty.reset();
  }
}

void NeighborOrders::restore(Router& router) const {
  for (const Entry& entry : entries_) {
    if (entry.order != Order::none || (entry.penalty && entry.penalty->is_down))
      router.roster().recall(entry.config.session.address, entry.config.session.asn, router.time());
  }
  for (const auto& [neighbor, place] : match(router)) {
    const Entry& entry = entries_[place];
    if (entry.penalty && neighbor->session().is_enabled()) {
      Penalty penalty =
          entry.is_penalty_new ? judged_by(neighbor->config(), *entry.penalty) : *entry.penalty;
      penalty.is_quarantined |= entry.stays_quarantined;
      neighbor->resume(penalty, router.time());
      if (penalty.is_quarantined) neighbor->update_profiles();
    }
    if (entry.order == Order::drain) neighbor->set_draining(true);
    if (entry.order == Order::disable)
      neighbor->disable({ErrorCode::administrative_shutdown}, router.time());
  }
}

std::vector<std::pair<Neighbor*, std::size_t>> NeighborOrders::match(const Router& router) const {
  const auto& neighbors = router.neighbors();
  std::vector<const NeighborConfig*> old(entries_.size());
  std::ranges::transform(entries_, old.begin(), [](const Entry& entry) { return &entry.config; });
  std::vector<const NeighborConfig*> next(neighbors.size());
  std::ranges::transform(neighbors, next.begin(), [](const auto& one) { return &one->config(); });
  const auto places = predecessors_among(old, next);
  std::vector<std::pair<Neighbor*, std::size_t>> matches;
  for (std::size_t i = 0; i < places.size(); ++i) {
    if (const auto place = places[i]) matches.emplace_back(neighbors[i].get(), *place);
  }
  return matches;
}

}  // namespace kestrel
