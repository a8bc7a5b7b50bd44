#include "core/fib/latches.hpp"

#include <algorithm>

namespace kestrel {
namespace {

// An internal neighbor's hold on loss, and time for a table to go there and back.
constexpr Duration longest_postponement = Seconds{2};
// Of the smallest branch. Tipping a group costs the kernel as much as about a hundred routes.
constexpr std::size_t share_worth_a_tip = 8;
// Longer than the gaps in a stream of UPDATEs.
constexpr Duration lull = Milliseconds{100};

}  // namespace

std::size_t Latches::Tally::commonest_hop() const {
  return std::max_element(routes.begin() + first_hop, routes.end()) - routes.begin();
}

Latches::Fate Latches::fate_of(PathId path, const OfferedHops& wanted) {
  if (wanted.empty()) return Fate::is_dropped;
  Tally& tally = tallies_[path];
  const OfferedHop& hop = pool_.choose_among(path, wanted);
  auto* found = std::find(tally.hops.begin() + first_hop, tally.hops.end(), hop);
  if (found == tally.hops.end()) {
    const auto* unused = std::find(tally.routes.begin() + first_hop, tally.routes.end(), 0);
    if (unused == tally.routes.end()) return Fate::stays;  // it blocks any tip
    found = &(tally.hops.at(unused - tally.routes.begin()) = hop);
  }
  return Fate{static_cast<std::uint8_t>(found - tally.hops.begin())};
}

void Latches::note(PathId path, PrefixId id, Fate fate) {
  if (fate == fate_at(id)) return;
  if (id >= fates_.size()) fates_.resize(id + 1);
  if (fate != Fate::stays) ++tallies_[path].routes.at(std::to_underlying(fate));
  has_left(path, std::exchange(fates_[id], fate));
}

Latches::Fate Latches::begin_leaving(PrefixId id) {
  return id < fates_.size() ? std::exchange(fates_[id], Fate::stays) : Fate::stays;
}

void Latches::has_left(PathId path, Fate fate) {
  if (fate == Fate::stays) return;
  auto& routes = tallies_.at(path).routes;
  if (--routes.at(std::to_underlying(fate)) == 0 && std::ranges::max(routes) == 0)
    tallies_.erase(path);
}

bool Latches::tip_what_is_ready(std::size_t smallest_branch, std::size_t worth_a_walk) {
  bool must_reassess = false;
  for (auto& [path, tally] : tallies_) {
    const std::size_t commonest = tally.commonest_hop();
    const std::size_t moved = tally.routes.at(commonest);
    const bool walks = pool_.is_latched_without_backup(path);
    const bool is_worth_it =
        (walks ? moved >= worth_a_walk : moved * share_worth_a_tip >= smallest_branch) &&
        3 * moved > 2 * pool_.users(path) && pool_.can_tip(path, tally.hops.at(commonest));
    const bool is_ready = is_worth_it && moved == pool_.users(path);
    const bool is_growing = tally.grows_until != never || moved > tally.most_moved;
    const bool clears = is_worth_it && !(walks && is_growing);
    const std::size_t before = std::exchange(tally.clears_for, clears ? commonest : 0);
    if (is_ready) {
      pool_.tip(path, tally.hops.at(commonest));
    } else if (clears && before != commonest) {
      pool_.close(path);
      must_reassess = true;
    }
    if (tally.routes.at(std::to_underlying(Fate::is_dropped)) >= smallest_branch &&
        tally.postponed_until == never && walks)
      tally.postpones = true;
  }
  return must_reassess;
}

bool Latches::advance(Instant now) {
  bool must_reassess = false;
  for (auto& [path, tally] : tallies_) {
    const std::size_t moved = tally.routes.at(tally.commonest_hop());
    if (moved > tally.most_moved && pool_.is_latched_without_backup(path)) {
      tally.most_moved = moved;
      tally.grows_until = now + lull;
    }
    if (now >= tally.grows_until) tally.grows_until = never;
    if (!tally.postpones) continue;
    tally.postponed_until = std::min(tally.postponed_until, now + longest_postponement);
    if (now < tally.postponed_until) continue;
    tally.postpones = false;
    pool_.close(path);
    // With its neighbor gone and nothing on the way, the routes can go along with their object.
    if (moved == 0) pool_.drop_if_stranded(path);
    must_reassess = true;
  }
  return must_reassess;
}

bool Latches::is_clearing(PathId path) const {
  const auto found = tallies_.find(path);
  return found != tallies_.end() && found->second.clears_for != 0;
}

bool Latches::blocks(PathId path, PrefixId id) const {
  return std::to_underlying(fate_at(id)) != tallies_.at(path).clears_for;
}

bool Latches::postpones_removals(PathId path) const {
  const auto found = tallies_.find(path);
  return found != tallies_.end() && found->second.postpones && found->second.clears_for == 0;
}

Instant Latches::deadline() const {
  Instant earliest = never;
  for (const auto& [path, tally] : tallies_) {
    earliest = std::min(earliest, tally.grows_until);
    if (tally.postpones) earliest = std::min(earliest, tally.postponed_until);
  }
  return earliest;
}

}  // namespace kestrel
