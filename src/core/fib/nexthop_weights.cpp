// The part of NexthopPool that limits how many different weights one set of next hops has. Linux
// walks the table for each of their groups when the last member goes.

#include <algorithm>
#include <numeric>
#include <ranges>

#include "core/fib/nexthop_pool.hpp"

namespace kestrel {
namespace {

using Weights = std::vector<std::uint8_t>;

// The part of the traffic that the two deal out differently, doubled.
double distance_between(const Weights& one, const Weights& other) {
  const double sum = std::accumulate(one.begin(), one.end(), 0.0);
  const double other_sum = std::accumulate(other.begin(), other.end(), 0.0);
  double distance = 0;
  for (std::size_t place = 0; place < one.size(); ++place)
    distance += std::abs(one[place] / sum - other[place] / other_sum);
  return distance;
}

}  // namespace

// A change of bandwidth needs room for the old weights and the new.
std::size_t NexthopPool::most_weighings() const {
  constexpr std::size_t fewest = 8;
  return std::max(fewest, most_routes_walked / std::max(1UZ, routes_at_review_));
}

void NexthopPool::limit_weights(Team& hops) {
  if (hops.weights.empty() || groups_.size() < most_weighings()) return;
  auto known = path_ids_.lower_bound(hops);
  if (known != path_ids_.end() && known->first.has_members_of(hops)) return;
  std::vector<const Weights*> weighings;
  for (known = path_ids_.lower_bound({hops.all, hops.ecmp_size});
       known != path_ids_.end() && known->first.ecmp_size == hops.ecmp_size &&
       known->first.all == hops.all;
       ++known) {
    const Weights& weights = known->first.weights;
    if (!weights.empty() && (weighings.empty() || *weighings.back() != weights))
      weighings.push_back(&weights);
  }
  if (weighings.size() < most_weighings()) return;
  has_denied_weights_ = true;
  hops.weights = *std::ranges::min(
      weighings, {}, [&](const Weights* other) { return distance_between(hops.weights, *other); });
}

// The table may have grown since they were allowed. Those with most routes stay.
bool NexthopPool::close_surplus_weighings() {
  const std::size_t most = most_weighings();
  if (groups_.size() <= 2 * most) return false;
  struct Use {
    std::size_t routes = 0;
    std::vector<PathId> paths;
  };
  std::map<decltype(Team::all), std::map<Weights, Use>> sets;
  for (const auto& [hops, id] : path_ids_) {
    if (hops.weights.empty()) continue;
    Use& use = sets[hops.all][hops.weights];
    use.routes += at(id).users;
    use.paths.push_back(id);
  }
  bool has_closed = false;
  for (auto& [members, weighings] : sets) {
    if (weighings.size() <= 2 * most) continue;
    std::vector<Use> uses;
    std::ranges::move(weighings | std::views::values, std::back_inserter(uses));
    std::ranges::stable_sort(uses, std::greater{}, &Use::routes);
    for (const Use& use : std::span{uses}.subspan(most)) {
      for (const PathId id : use.paths) close(id);
    }
    has_closed = true;
  }
  return has_closed;
}

}  // namespace kestrel
