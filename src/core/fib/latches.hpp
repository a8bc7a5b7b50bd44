#pragma once

#include <array>
#include <map>
#include <vector>

#include "core/base/time.hpp"
#include "core/fib/nexthop_pool.hpp"

namespace kestrel {

// Follows where the table has sent the routes of each latched path, and tips the path once it has
// sent all of them to one next hop. So no route moves before the table has moved it.
//
// When two thirds have gone one way, the others *block* the tip, and are written elsewhere first.
//
// When a path without a backup loses many routes at once, their removal waits for a while, since
// they may well be offered again, and one request can then move them. Linux walks its table for
// that request, and all else waits. So it is made only for many routes, and none is taken off the
// latch while more are still moving: those would be corrected only after the walk.
class Latches {
 public:
  // Where the table has sent a route. The values after these index a path's next hops.
  enum class Fate : std::uint8_t { stays, is_dropped };

  explicit Latches(NexthopPool& pool) : pool_{pool} {}

  // What a route on that path has become, which the table now sends to `wanted`, or nowhere.
  Fate fate_of(PathId path, const OfferedHops& wanted);
  void note(PathId path, PrefixId id, Fate fate);
  // For a route that is being written elsewhere. It counts until has_left(), as it may be refused.
  Fate begin_leaving(PrefixId id);
  void has_left(PathId path, Fate fate);

  // These return whether the routes of paths that are not whole must be looked at again.
  bool tip_what_is_ready(std::size_t smallest_branch, std::size_t worth_a_walk);
  bool advance(Instant now);

  [[nodiscard]] bool is_clearing(PathId path) const;
  [[nodiscard]] bool blocks(PathId path, PrefixId id) const;  // if it is clearing
  [[nodiscard]] bool postpones_removals(PathId path) const;
  [[nodiscard]] Instant deadline() const;

 private:
  static constexpr std::size_t first_hop = 2;
  static constexpr std::size_t most_fates = 8;

  struct Tally {
    std::array<std::size_t, most_fates> routes{};  // by fate, but for those that stay
    std::array<OfferedHop, most_fates> hops;
    std::size_t clears_for = 0;  // the fate of the two thirds
    bool postpones = false;      // removals
    Instant postponed_until = never;
    std::size_t most_moved = 0;  // so far, if it has no backup
    Instant grows_until = never;

    [[nodiscard]] std::size_t commonest_hop() const;
  };

  [[nodiscard]] Fate fate_at(PrefixId id) const {
    return id < fates_.size() ? fates_[id] : Fate::stays;
  }

  NexthopPool& pool_;
  std::map<PathId, Tally> tallies_;  // of the paths with a route that does not stay
  std::vector<Fate> fates_;
};

}  // namespace kestrel
