#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "core/fib/nexthop_pool.hpp"
#include "core/table/prefix_index.hpp"

namespace kestrel {

// Stands for a link's name, which outlasts its index if the link is deleted and made again.
enum class LinkKey : std::uint32_t {};
inline constexpr std::uint32_t link_keys = 999'999;
LinkKey key_of_link(const std::string& name);

// What an earlier run has left in the kernel (journal/adopting-kernel-routes.md).
//
// A route is *claimed* when the table first has one for its prefix. From then on it is a kernel
// route like any other, and is replaced in place. The unclaimed ones are the *leftovers*. Their
// prefixes stay out of the table, so nothing from before can be listed or advertised.
class Inheritance {
 public:
  explicit Inheritance(std::uint64_t seed) : prefixes_{seed} {}

  // These take the kernel's listing. `way` is `discard`, `unreachable`, or from the first two.
  PathId way_through(const std::vector<Gateway>& gateways);
  using Members = std::map<NexthopId, Gateway>;
  PathId add_group(NexthopId group, Members members, std::vector<Gateway> in_use);
  void add_route(const Prefix& prefix, PathId way);
  void add_auxiliary(const Prefix& prefix, bool is_for_callers);
  void add_rule(const CallersRule& rule) { rules_.insert(rule); }
  void set_used_links(std::set<LinkKey> links) { used_links_ = std::move(links); }
  void add_object(NexthopId id) { objects_.push_back(id); }  // groups before their members

  [[nodiscard]] std::size_t leftovers() const { return leftovers_; }
  [[nodiscard]] bool is_leftover(const Prefix& prefix) const;
  // The earlier run had a gateway on it, and the listing has none, not even as a backup.
  [[nodiscard]] bool has_lost(const NetworkView& view, unsigned link) const {
    return used_links_.contains(key_of_link(view.name_of(link))) && !listed_links_.contains(link);
  }
  // And it has no blackhole either.
  [[nodiscard]] bool has_lost_all_links() const {
    return !used_links_.empty() && listed_links_.empty() && !has_blackhole_;
  }

  // Call these once, in this order and before all that follows.
  DeadEndIds pick_dead_ends(NexthopRange range);
  void enter_into(NexthopPool& pool) const;
  // `none` if the kernel has no route for it, or that has been claimed.
  PathId claim(const Prefix& prefix);
  [[nodiscard]] bool is_leftover_through(const Prefix& prefix, const Gateway& gateway) const;
  [[nodiscard]] bool leads_through(PathId way, const Gateway& gateway) const;
  // If it is a leftover, the next remove_condemned() takes it.
  void condemn(const Prefix& prefix);
  void remove_condemned(KernelBatch& batch);
  // The kernel may no longer have its route as it was listed.
  void doubt(const Prefix& prefix);
  // Moves the earlier run's groups off these gateways, as the pool does with its own.
  void fail_over(const std::set<Gateway>& lost, NexthopPool& pool);
  // Linux has done the same for those on this link.
  void lose_interface(unsigned interface, NexthopPool& pool);
  // The auxiliary routes and rules that this run writes itself are no leftovers.
  void note_written(const KernelBatch& batch);
  void remove_leftovers(std::size_t most, KernelBatch& batch);
  // For when no route is left on the earlier run's objects.
  void remove_the_rest(NexthopPool& pool, KernelBatch& batch) const;

 private:
  struct Group {
    PathId way = PathId::none;
    Members members;
  };

  PathId add_way(NexthopPool::InheritedPath path);
  void remove_members(Members leaving, NexthopPool& pool);

  PrefixIndex prefixes_;
  std::vector<PathId> ways_;  // by the ids of `prefixes_`
  std::size_t leftovers_ = 0;
  PrefixId next_to_remove_ = 0;
  std::vector<NexthopPool::InheritedPath> paths_{1};  // by way, from `first_inherited`
  std::map<std::vector<Gateway>, PathId> way_ids_{{{}, NexthopPool::first_inherited}};
  std::set<std::pair<Prefix, bool>> auxiliaries_;  // and whether each is for callers
  std::set<Prefix> hidden_;                        // unreachable routes behind another of ours
  std::set<CallersRule> rules_;
  std::vector<RouteRequest> condemned_;
  std::vector<NexthopId> objects_;
  std::vector<Group> groups_;
  std::set<LinkKey> used_links_;
  std::set<unsigned> listed_links_;
  bool has_blackhole_ = false;
};

}  // namespace kestrel
