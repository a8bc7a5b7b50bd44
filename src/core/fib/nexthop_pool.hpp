#pragma once

#include <boost/container/small_vector.hpp>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "core/fib/nexthop_ids.hpp"
#include "core/fib/resolver.hpp"

namespace kestrel {

using OfferedHops = boost::container::small_vector<OfferedHop, 4>;

// The next hops that share the traffic, and their backup: all that a kernel route has to say.
enum class PathId : std::uint32_t { none, discard, unreachable };

// The kernel nexthop objects that routes share, so that losing a neighbor is a few requests.
//
// Each next hop has two objects. One is a member of a group for every combination that routes use;
// removing it moves all those groups to their other members at once, without a walk of the table.
// The other serves the routes without a backup; removing it takes them along, which does take a
// walk, and so comes second. A next hop that was lost stays lost: if it returns, it gets new
// objects.
class NexthopPool {
 public:
  explicit NexthopPool(Resolver& resolver) : resolver_{resolver} {}

  void take_ids_from(NexthopRange range) { ids_ = NexthopIds{range}; }

  // `none` if the first does not resolve. Retain the path before the next collect().
  PathId path_for(const OfferedHops& sharers, const std::optional<OfferedHop>& backup);
  void retain(PathId id) { ++at(id).users; }
  void release(PathId id);

  [[nodiscard]] NexthopId object_of(PathId id) const { return at(id).object; }
  // False once a route on this path is gone from the kernel, or will be by the next batch.
  [[nodiscard]] bool holds_routes(PathId id) const;
  [[nodiscard]] bool is_whole(PathId id) const;  // it has lost nothing, not even its backup
  // Whether the path has all its sharers, and they are among these.
  [[nodiscard]] bool leads_to(PathId id, const OfferedHops& wanted) const;
  // Whether it has lost next hops, and the kernel is known to have moved their traffic to these.
  [[nodiscard]] bool fell_back_to(PathId id, const OfferedHops& wanted) const;
  // Whether a route failed only because its path fell apart, so that another path may do.
  [[nodiscard]] bool is_worth_replacing(PathId id) const;

  void lose_source(Slot source);
  // These return whether routes must be looked at again.
  bool set_suspect(Slot source, bool is_suspect);  // while it is, no path leads to it
  bool lose_interface(unsigned interface);
  bool lose_object(NexthopId id);
  bool follow_resolver();
  bool note_outcome(const NexthopRequest& request, bool refused);
  // Makes an object and removes it again, to see whether the kernel would take the gateway.
  void probe(const Gateway& gateway) { probes_.insert(gateway); }
  // Writes every object again, in case the kernel has dropped some.
  void doubt_all();

  [[nodiscard]] bool has_requests() const;
  // Drops the paths that no route uses any more.
  void collect();
  // The requests that move groups to their backups. They go before all the others.
  std::vector<NexthopRequest> take_failovers();
  std::vector<NexthopRequest> take_requests();

 private:
  struct Hop {
    OfferedHop name;
    Gateway gateway;
    NexthopId alone{};
    NexthopId member{};
    std::size_t paths = 0;
    bool alive = true;
  };
  struct Team {
    boost::container::small_vector<std::shared_ptr<Hop>, 2>
        all;  // the sharers, sorted, then a backup
    std::size_t sharer_count = 0;

    [[nodiscard]] std::span<const std::shared_ptr<Hop>> sharers() const {
      return {all.data(), sharer_count};
    }
    [[nodiscard]] const Hop* backup() const {
      return all.size() > sharer_count ? all.back().get() : nullptr;
    }
    [[nodiscard]] bool is_group() const { return all.size() > 1; }
    bool operator<(const Team& other) const {
      return sharer_count != other.sharer_count ? sharer_count < other.sharer_count
                                                : all < other.all;
    }
  };
  struct Path {
    Team hops;
    NexthopId object{};
    std::size_t users = 0;
    bool alive = true;
  };

  [[nodiscard]] Path& at(PathId id) { return paths_[std::to_underlying(id)]; }
  [[nodiscard]] const Path& at(PathId id) const { return paths_[std::to_underlying(id)]; }
  std::shared_ptr<Hop> hop_for(const OfferedHop& name);
  bool lose_hops(const std::function<bool(const Hop&)>& is_lost);
  void request_removal(NexthopId id, std::vector<NexthopRequest>& requests);
  void drop_path(PathId id);
  [[nodiscard]] static NexthopRequest group_request(const Path& path);
  [[nodiscard]] PathId group_with(NexthopId object) const;

  Resolver& resolver_;
  NexthopIds ids_{{}};
  std::map<OfferedHop, std::shared_ptr<Hop>> hops_;
  std::set<OfferedHop> refused_;  // in groups, lest a refusal cost the installed route too
  std::set<Slot> suspects_;
  std::set<NexthopId> leaving_;  // members whose removal the kernel has yet to confirm
  std::map<Team, PathId> path_ids_;
  std::vector<Path> paths_{{}, {.object = discard_nexthop}, {}};
  std::vector<PathId> free_paths_;

  std::vector<PathId> maybe_unused_;
  std::vector<NexthopId> failovers_;
  std::vector<NexthopId> removals_;
  std::vector<std::shared_ptr<Hop>> unwritten_hops_;
  std::vector<PathId> unwritten_groups_;
  std::set<Gateway> probes_;
};

}  // namespace kestrel
