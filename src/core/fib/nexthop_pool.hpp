#pragma once

#include <boost/container/small_vector.hpp>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "core/fib/nexthop_ids.hpp"
#include "core/fib/resolver.hpp"

namespace kestrel {

using OfferedHops = boost::container::small_vector<OfferedHop, 4>;

// The next hops that share the traffic, and their backup: all that a kernel route has to say.
enum class PathId : std::uint32_t { none, discard, unreachable };

// Names routes that are likely to move together. See branches.hpp.
enum class Branch : std::size_t { none };

// The kernel nexthop objects that routes share, so that losing a neighbor is a few requests.
//
// Each next hop has two objects. One is a member of a group for every combination that routes use;
// removing it moves all those groups to their other members at once, without a walk of the table.
// The other serves the routes without a backup; removing it takes them along, which does take a
// walk, and so comes second. A next hop that was lost stays lost: if it returns, it gets new
// objects.
//
// A lost object whose routes are not worth a walk *lingers* until they have been removed by name,
// or a route server's hundreds of next hops would take a walk each. With a link's carrier,
// Linux removes the objects itself. So where those walks would take seconds the link is *crowded*,
// and the routes of its *minor* next hops name their gateway, unless they have a backup elsewhere.
//
// A next hop that moves has its objects replaced, which may take a walk for each path. An object
// whose routes are not worth those walks is *retired* instead: it lingers with the old gateway
// while they are written to a new one.
//
// A branch's path also has a *latch*: a third object for its next hop, which no other path uses. In
// a group, removing it *tips* just that path to its backup. Without a backup, the routes point at
// the latch itself, and a tip gives it another gateway.
//
// Routes with the same next hops share a group only if they also have the same *layout*: the same
// buckets for each next hop. A route whose ECMP set changes gets a group modeled on its last one.
//
// An *inherited* path stands for routes of an earlier run. Only its gateways are known, and no
// route is ever written to it.
//
// Each neighbor has a budget. Beyond it, routes name their gateway, or go without a group.
class NexthopPool {
 public:
  static constexpr std::size_t most_hops = 2048;    // of one neighbor that have objects
  static constexpr std::size_t most_groups = 4096;  // that one neighbor pays for
  static constexpr std::size_t most_latches = 128;  // those of closed paths too
  // Wrong routes wait for so many modeled groups. Then their flows move instead.
  static constexpr std::size_t most_modeled_in_haste = 32;
  static constexpr PathId first_inherited{std::to_underlying(PathId::unreachable) + 1};

  struct InheritedPath {
    std::vector<Gateway> gateways;  // that carry its traffic
    NexthopId group{};
    NexthopId leaver{};  // the gateways hold only when the kernel has removed this
  };

  explicit NexthopPool(Resolver& resolver) : resolver_{resolver} {}

  void take_ids_from(NexthopRange range) { ids_ = NexthopIds{range}; }

  void set_replacements_walk(bool walk) { replacements_walk_ = walk; }

  // `none` if the first does not resolve. Retain the path before the next collect(), and keep
  // `before`, where the route is now, until the next take_requests(). `bandwidths`, if given,
  // has one for each of `ecmp_set`.
  PathId path_for(const OfferedHops& ecmp_set, const std::optional<OfferedHop>& backup,
                  Branch branch, PathId before = PathId::none,
                  std::span<const float> bandwidths = {});
  void retain(PathId id) {
    ++at(id).users;
    ++changes_since_review_;
  }
  void release(PathId id);
  [[nodiscard]] std::size_t users(PathId id) const { return at(id).users; }

  [[nodiscard]] RouteRequest request_for(const Prefix& prefix, RouteRequest::Action action,
                                         PathId id) const;
  // False once a route on this path is gone from the kernel, or will be by the next batch.
  [[nodiscard]] bool holds_routes(PathId id) const;
  // Whether it is open, and has lost nothing, not even its backup.
  [[nodiscard]] bool is_whole(PathId id) const;
  // Whether the path has all its ECMP members, and they are among these.
  [[nodiscard]] bool leads_to(PathId id, const OfferedHops& wanted) const;
  // Whether it has lost next hops, and the kernel is known to have moved their traffic to these.
  [[nodiscard]] bool fell_back_to(PathId id, const OfferedHops& wanted) const;
  // Whether a route failed only because its path fell apart, so that another path may do.
  [[nodiscard]] bool is_worth_replacing(PathId id) const;

  [[nodiscard]] bool is_latched(PathId id) const {
    return at(id).latch != no_nexthop && latched_.contains(id);
  }
  [[nodiscard]] bool is_latched_without_backup(PathId id) const;
  // The one that a tip could reach, if there is one.
  [[nodiscard]] const OfferedHop& choose_among(PathId id, const OfferedHops& wanted) const;
  bool can_tip(PathId id, const OfferedHop& to);
  void tip(PathId id, const OfferedHop& to);
  // path_for() gives another in its place from now on, so its routes leave as they are written.
  void close(PathId id);
  void drop_if_stranded(PathId id);  // if its only next hop is lost

  // Call before any path is made. Their ids go up from `first_inherited`.
  void inherit(std::span<const InheritedPath> paths, std::vector<NexthopId> objects);
  [[nodiscard]] bool is_inherited(PathId id) const {
    return index_of_inherited(id) < inherited_.size();
  }
  [[nodiscard]] bool is_any_inherited_in_use() const;
  // Those on one link, or all, may have lost routes. Returns whether any had some.
  bool doubt_inherited(std::optional<unsigned> interface = {});
  bool remove_inherited_member(NexthopId id);  // false if it is not ours
  // The path's group has only these members once `leaver` has been removed.
  void narrow_inherited(PathId id, const std::vector<Gateway>& members, NexthopId leaver);
  std::vector<NexthopRequest> take_inherited_removals();

  void lose_source(Slot source);
  // Moves groups off its next hops, and leaves them to the routes that have no other.
  void step_around(Slot source);
  void set_suspect(Slot source, bool is_suspect);  // while it is, no path leads to it
  // These return whether routes must be looked at again.
  bool lose_interface(unsigned interface);
  bool lose_object(NexthopId id);
  bool lose_inline_gateways(const std::function<bool(unsigned interface)>& is_affected);
  bool follow_resolver();
  bool note_outcome(const NexthopRequest& request, bool refused);
  // A refused group keeps its next hops out of all groups, until they are pardoned.
  [[nodiscard]] bool is_whole_group(NexthopId object) const;
  bool pardon_refused() { return !std::exchange(refused_, {}).empty(); }
  // Makes an object and removes it again, to see whether the kernel would take the gateway.
  void probe(const Gateway& gateway) { probes_.insert(gateway); }
  // Writes every object again, in case the kernel has dropped some.
  void doubt_all();

  [[nodiscard]] bool has_requests() const;
  // One that takes the kernel milliseconds to make, during which a failover would wait.
  [[nodiscard]] bool has_unwritten_modeled_group() const;
  void note_no_route_is_wrong() { modeled_in_haste_ = 0; }
  // Drops the paths that no route uses any more. True if routes may now want other paths.
  bool collect();
  // The requests that move groups to their backups. They go before all the others.
  std::vector<NexthopRequest> take_failovers();
  std::vector<NexthopRequest> take_requests();

 private:
  // How much of the table Linux may walk when a link loses its carrier: about 2 s.
  static constexpr std::size_t most_routes_walked = 16'000'000;

  // Names a layout by its history. Only the kernel knows the buckets themselves.
  enum class Layout : std::uint64_t { fresh };
  // What a group's layout was made from.
  struct Descent {
    NexthopId model;
    Layout layout;
    bool is_reweighed = false;
  };
  struct Hop {
    OfferedHop name;
    Gateway gateway;
    NexthopId alone{};  // neither is set beyond the budget
    NexthopId member{};
    std::size_t paths = 0;
    bool alive = true;
    bool is_minor = false;
    bool alone_lingers = false;
    bool member_lingers = false;
  };
  struct Team {
    boost::container::small_vector<std::shared_ptr<Hop>, 2>
        all;  // the ECMP members, sorted, then a backup
    std::size_t ecmp_size = 0;
    Branch branch = Branch::none;
    bool is_inline = false;
    Layout layout = Layout::fresh;
    std::vector<std::uint8_t> weights{};  // of the ECMP members, unless they are equal

    [[nodiscard]] std::span<const std::shared_ptr<Hop>> ecmp_set() const {
      return {all.data(), ecmp_size};
    }
    [[nodiscard]] const Hop* backup() const {
      return all.size() > ecmp_size ? all.back().get() : nullptr;
    }
    [[nodiscard]] bool is_group() const { return all.size() > 1; }
    [[nodiscard]] bool hangs_on_one_link() const {
      return ecmp_size == 1 && all.front()->gateway.interface == all.back()->gateway.interface;
    }
    [[nodiscard]] bool has_members_of(const Team& other) const {
      return ecmp_size == other.ecmp_size && all == other.all && weights == other.weights;
    }
    bool operator<(const Team& other) const {
      return std::tie(ecmp_size, branch, is_inline, all, weights, layout) <
             std::tie(other.ecmp_size, other.branch, other.is_inline, other.all, other.weights,
                      other.layout);
    }
  };
  enum class Tip : std::uint8_t { none, asked, done };
  struct Path {
    Team hops;
    NexthopId object{};
    NexthopId latch{};
    Slot payer = local_slot;  // for a group
    std::size_t users = 0;
    bool alive = true;
    bool is_open = true;
    Tip tip = Tip::none;
    Descent descent{};
  };
  struct Spending {
    std::size_t hops = 0;
    std::size_t groups = 0;
  };
  // What becomes of a latched path whose only next hop is lost.
  enum class Stranded : bool { dropped, kept };
  // Whether the kernel may have dropped a lost next hop's objects itself.
  enum class Objects : bool { doubtful, intact };

  [[nodiscard]] Path& at(PathId id) { return paths_[std::to_underlying(id)]; }
  [[nodiscard]] const Path& at(PathId id) const { return paths_[std::to_underlying(id)]; }
  std::shared_ptr<Hop> hop_for(const OfferedHop& name);
  Team team_for(const std::shared_ptr<Hop>& best, const OfferedHops& ecmp_set,
                const std::optional<OfferedHop>& backup, std::span<const float> bandwidths,
                bool may_add_hops);
  Slot payer_among(const OfferedHops& ecmp_set, const std::optional<OfferedHop>& backup);
  PathId add_path(const Team& hops, Slot payer, Descent descent);
  bool has_room(std::size_t used, std::size_t most);
  void note_room(std::size_t used, std::size_t most);
  void release(const std::shared_ptr<Hop>& hop);
  bool lose_hops(const std::function<bool(const Hop&)>& is_lost, Objects objects,
                 Stranded stranded = Stranded::dropped);
  bool review_crowding();
  void let_small_objects_linger(const std::vector<std::shared_ptr<Hop>>& lost);
  void leave_groups(const std::shared_ptr<Hop>& hop, std::span<const PathId> groups);
  Hop& split_off(const std::shared_ptr<Hop>& hop, NexthopId Hop::* object,
                 std::span<const PathId> paths);
  bool retire_small_objects(const std::vector<std::shared_ptr<Hop>>& moved);
  bool drop_inline_path(const std::shared_ptr<Hop>& hop);
  void request_removal(NexthopId id, std::vector<NexthopRequest>& requests);
  void drop_path(PathId id);
  [[nodiscard]] static NexthopRequest group_request(const Path& path);
  [[nodiscard]] PathId group_with(NexthopId object) const;

  static Layout layout_after(Layout layout, const Team& hops);
  [[nodiscard]] NexthopId sharing_group_of(PathId id) const;  // if it has several sharers
  bool can_afford_another_layout(Slot payer);
  Descent choose_layout(Team& hops, PathId before, Slot payer);

  [[nodiscard]] std::size_t most_weighings() const;  // of one set of next hops
  void limit_weights(Team& hops);
  bool close_surplus_weighings();

  static std::uint32_t index_of_inherited(PathId id) {
    return std::to_underlying(id) - std::to_underlying(first_inherited);
  }
  [[nodiscard]] bool inherited_leads_to(PathId id, const OfferedHops& wanted) const;

  bool confirm_tip(const NexthopRequest& request);
  void lose_latch(PathId id);
  void follow_lost_primaries(Stranded stranded);
  void remove_latch(PathId id);
  [[nodiscard]] PathId path_with_latch(NexthopId object) const;

  Resolver& resolver_;
  NexthopIds ids_{{}};
  std::map<OfferedHop, std::shared_ptr<Hop>> hops_;
  std::set<OfferedHop> refused_;  // in groups, lest a refusal cost the installed route too
  std::set<Slot> suspects_;
  std::set<NexthopId> leaving_;      // members whose removal the kernel has yet to confirm
  std::map<Team, PathId> path_ids_;  // of the open paths
  std::map<NexthopId, PathId> groups_;
  std::set<PathId> latched_;
  std::vector<Path> paths_{{}, {.object = discard_nexthop}, {}};
  std::vector<PathId> free_paths_;
  std::vector<InheritedPath> inherited_;
  std::vector<NexthopId> inherited_objects_;
  std::map<Slot, Spending> spending_;
  std::map<unsigned, std::size_t> crowded_;  // the links, with the table's size when they became so
  std::size_t changes_since_review_ = 0;
  std::size_t modeled_in_haste_ = 0;  // since no route was wrong
  std::size_t routes_at_review_ = 0;
  bool replacements_walk_ = true;
  bool has_denied_ = false;
  bool has_denied_weights_ = false;
  bool has_room_again_ = false;

  std::vector<PathId> maybe_unused_;
  std::vector<NexthopRequest> failovers_;
  std::vector<NexthopId> removals_;
  std::vector<std::shared_ptr<Hop>> unwritten_hops_;
  std::vector<std::shared_ptr<Hop>> unwritten_members_;
  std::vector<PathId> unwritten_latches_;
  std::vector<PathId> unwritten_groups_;
  std::set<Gateway> probes_;
};

}  // namespace kestrel
