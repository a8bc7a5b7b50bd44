#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "core/config/config.hpp"
#include "core/fib/nexthop_pool.hpp"
#include "core/selection/selection.hpp"

namespace kestrel {

// Says which routes share a latch.
//
// The routes with one next hop and one backup form a tree, by their AS paths, and a distant failure
// takes a subtree. So the tree is cut into *branches*, from the leaves up, wherever a 32nd of the
// table has gathered. A subtree is then some whole branches, and a rest that is quick to rewrite.
// There are never more than 64, whatever the paths.
//
// Routes without a backup are one branch at most. They linger after a loss, which keeps their
// packets from any covering route. So none may have one, or fewer than half where an internal
// neighbor may be keeping a route to itself.
class Branches {
 public:
  Branches(Selection selection, const NetworkView& view, const FibConfig& config)
      : selection_{selection}, view_{view}, config_{config} {}

  // `none` if its routes are too few.
  [[nodiscard]] Branch find(Route best, const std::optional<Route>& backup) const;

  [[nodiscard]] std::size_t smallest() const { return smallest_; }

  void note_changes(std::size_t prefixes) { changes_ += prefixes; }
  // Cuts the tree anew from a sample of the table, if that is due. True if the branches changed.
  bool advance(Instant now);
  [[nodiscard]] Instant deadline() const { return due_; }
  [[nodiscard]] bool is_settled() const { return changes_ < smallest_ / 2; }

 private:
  using Set = boost::unordered_flat_set<Branch>;
  struct Sample;

  [[nodiscard]] std::vector<Sample> take_samples(std::size_t stride) const;
  [[nodiscard]] Set cut();
  [[nodiscard]] bool has_internal_neighbor() const;
  [[nodiscard]] bool may_linger(const std::vector<Sample*>& samples) const;
  [[nodiscard]] bool is_covered(PrefixId id) const;

  Selection selection_;
  const NetworkView& view_;
  const FibConfig& config_;
  Set branches_;
  std::size_t smallest_ = config_.smallest_branch;  // in routes, for a new one
  std::size_t changes_ = 0;                         // since the last sample
  Instant due_ = never;
};

}  // namespace kestrel
