#include "sim/campaign/features.hpp"

#include "sim/world/narration.hpp"

namespace kestrel::sim {
namespace {

using enum Relationship;

void toggle(std::set<Prefix>& prefixes, const Prefix& prefix) {
  if (!prefixes.insert(prefix).second) prefixes.erase(prefix);
}

}  // namespace

Features::Features(SimulatedExchange& net, const Layout& layout, Origins& origins,
                   std::function<Instant(std::function<void()>)> undo_later)
    : net_{net},
      dice_{net.world().dice},
      layout_{layout},
      origins_{origins},
      undo_later_{std::move(undo_later)} {
  // `at_first` also changes about half of the sessions before anything starts.
  const auto use = [&](bool is_possible, std::initializer_list<Change> at_first,
                       std::initializer_list<Change> later) {
    if (!is_possible || dice_.one_in(2)) return;
    for (const Change kind : at_first) {
      for (const auto& [one, other] : layout_.links) {
        if (dice_.one_in(2)) (this->*kind)(one, other);
        if (dice_.one_in(2)) (this->*kind)(other, one);
      }
      changes_.push_back(kind);
    }
    changes_.insert(changes_.end(), later.begin(), later.end());
  };
  equip_members();
  equip_kernels();
  set_exact_limits();
  const bool has_own_addresses = net_.defaults.routers_at_an_address == 1;
  changes_ = {&Features::run_health_check};
  if (layout_.has_kernels) changes_.push_back(&Features::change_paths);
  use(layout_.has_kernels, {}, {&Features::lose_next_hop});
  use(has_own_addresses && layout_.has_policy, {&Features::pass_next_hops_on}, {});
  use(true, {&Features::change_conditions, &Features::change_host}, {&Features::change_host});
  use(true, {&Features::change_blackholing, &Features::request_blackhole}, {});
  use(true, {&Features::change_number}, {});
  use(has_own_addresses, {&Features::change_range}, {});
  use(layout_.prefixes <= 300, {}, {&Features::lower_limit});
}

void Features::change(RouterIndex router, RouterIndex neighbor) {
  (this->*dice_.pick(changes_))(router, neighbor);
}

void Features::equip_members() {
  for (std::uint32_t second = 1000; const Asn member : layout_.members) {
    if (dice_.one_in(2)) net_.give_second_number(member, Asn{second++});
  }
}

// A next hop that is behind a gateway stays behind it, and only its cost changes.
void Features::equip_kernels() {
  for (RouterIndex router = 0; router < net_.size(); ++router) {
    // A reflector's costs can keep any BGP from settling.
    const auto is_reflecting = [](const auto& entry) { return entry.second.reflector_client; };
    if (!has_kernel(router) ||
        std::ranges::any_of(net_.node(router).blueprint().neighbors, is_reflecting)) {
      continue;
    }
    for (RouterIndex other = 0; other < net_.size(); ++other) {
      if (other == router || dice_.one_in(3)) continue;
      for (const Family family : all_families) {
        const Address hop = net_.node(other).blueprint().self.next_hop(family);
        net_.node(router).edit().host.costs[hop] = dice_.between(1, 2);
      }
    }
  }
}

void Features::set_exact_limits() {
  if (!layout_.max_prefixes) return;
  PerFamily<std::uint32_t> counts;
  for (std::uint32_t number = 0; number < *layout_.max_prefixes; ++number) {
    ++counts[numbered_prefix(number).family()];
  }
  for (const auto& [one, other] : layout_.links) {
    net_.edit(one, other).max_prefixes_of.ipv4 = counts.ipv4;
    net_.edit(other, one).max_prefixes_of.ipv6 = counts.ipv6;
  }
}

// Everywhere at once, since few routers have routes that tie.
void Features::change_paths(RouterIndex /*router*/, RouterIndex /*neighbor*/) {
  narrate(net_.world(), "costs, multipath and source addresses change");
  for (RouterIndex router = 0; router < net_.size(); ++router) {
    if (!has_kernel(router)) continue;
    Blueprint& blueprint = net_.node(router).edit();
    for (auto& [hop, cost] : blueprint.host.costs) {
      if (dice_.one_in(2)) cost = dice_.between(1, 2);
    }
    if (dice_.one_in(3)) blueprint.multipath = dice_.pick(std::array{1, 2, 3, 64});
    if (dice_.one_in(4)) blueprint.has_source = !blueprint.has_source;
  }
}

void Features::lose_next_hop(RouterIndex router, RouterIndex neighbor) {
  if (!has_kernel(router)) return;
  const Address hop = net_.node(neighbor).blueprint().self.next_hop(dice_.pick(all_families));
  const bool discards = dice_.one_in(2);
  narrate(net_.world(), "r{}'s host {} {}", router, discards ? "discards" : "cannot reach",
          to_string(hop));
  net_.node(router).edit().host.dead_ends[hop] =
      discards ? DeadEnd::blackhole : DeadEnd::unreachable;
  if (dice_.one_in(3)) return;
  undo_later_([=, this] {
    narrate(net_.world(), "r{}'s host reaches {} again", router, to_string(hop));
    net_.node(router).edit().host.dead_ends.erase(hop);
  });
}

void Features::pass_next_hops_on(RouterIndex router, RouterIndex neighbor) {
  NeighborPlan& plan = net_.edit(router, neighbor);
  if (plan.relationship == internal) return;
  plan.exports.insert(plan.exports.begin(), {.within = any_range(dice_), .keeps_next_hop = true});
}

void Features::run_health_check(RouterIndex router, RouterIndex /*neighbor*/) {
  for (unsigned commands = dice_.between(1, 4); commands > 0; --commands) {
    const Prefix prefix = watched_prefix();
    const bool is_healthy = !dice_.one_in(3);
    const Duration lease = dice_.one_in(3) ? Duration{} : Seconds{dice_.between(1, 20)};
    const Communities communities = any_communities();
    narrate(net_.world(), "r{} is told to {} {}", router, is_healthy ? "announce" : "withdraw",
            to_string(prefix));
    is_healthy ? net_.node(router).announce(prefix, communities, lease)
               : net_.node(router).withdraw(prefix);
  }
}

void Features::change_host(RouterIndex router, RouterIndex /*neighbor*/) {
  narrate(net_.world(), "r{}'s host changes", router);
  HostState& host = net_.node(router).edit().host;
  host.has_carrier = !dice_.one_in(5);
  for (const Family family : all_families)
    host.forwards[family] = !dice_.one_in(4) || !has_kernel(router);
  for (unsigned changes = dice_.below(4); changes > 0; --changes) {
    // The model's kernel knows nothing of the routes that stay out for a subnet's sake.
    const bool is_subnet = dice_.one_in(2) && !has_kernel(router);
    toggle(is_subnet ? host.subnets : host.statics, watched_prefix());
  }
}

void Features::change_conditions(RouterIndex router, RouterIndex /*neighbor*/) {
  narrate(net_.world(), "r{} reloads its [[originate]] tables", router);
  Blueprint& blueprint = net_.node(router).edit();
  blueprint.conditional.assign(dice_.below(3), {});
  for (Conditional& table : blueprint.conditional) {
    for (unsigned count = dice_.below(3); count > 0; --count) {
      table.witnesses.insert(watched_prefix());
    }
    for (unsigned count = dice_.between(1, 3); count > 0; --count) {
      const Prefix prefix = watched_prefix();
      table.prefixes[prefix] = any_communities();
    }
  }
  blueprint.host_policy.reset();
  if (dice_.one_in(2)) return;
  blueprint.host_policy = {
      {.within = Prefix{blueprint.self.next_hop(Family::ipv4), 8}, .reject = true},
      {.within = Prefix{blueprint.self.next_hop(Family::ipv6), 8}, .reject = true},
      {.within = any_range(dice_), .reject = true},
      {.within = any_range(dice_), .add_community = community(tag_of_a_rule, 1)}};
}

void Features::change_blackholing(RouterIndex router, RouterIndex neighbor) {
  NeighborPlan& plan = net_.edit(router, neighbor);
  if (plan.relationship == peer) return;
  plan.blackhole = !plan.blackhole;
  narrate(net_.world(), "r{} has blackhole = {} for r{}", router, plan.blackhole, neighbor);
  if (plan.relationship != customer) return;
  plan.allowed.clear();
  for (unsigned count = 0; count < 12; ++count) plan.allowed.insert(any_range(dice_));
}

void Features::request_blackhole(RouterIndex router, RouterIndex /*neighbor*/) {
  if (dice_.one_in(2)) return;
  const Prefix prefix = origins_.prefix_at(dice_.below(layout_.prefixes));
  Communities communities{Community::blackhole};
  if (dice_.one_in(4)) communities.push_back(Community::no_export);
  narrate(net_.world(), "r{} asks to have {} discarded", router, to_string(prefix));
  net_.node(router).edit().originated[prefix] = communities;
}

void Features::change_number(RouterIndex router, RouterIndex neighbor) {
  const Blueprint& blueprint = net_.node(router).blueprint();
  const NeighborPlan& plan = blueprint.neighbors.at(neighbor);
  if (plan.relationship == internal || !blueprint.second_number) return;
  net_.set_local_as(router, neighbor, plan.local_as ? std::nullopt : blueprint.second_number);
}

// One of a router's ranges may cover everybody, so that those it has removed call in vain.
void Features::change_range(RouterIndex router, RouterIndex neighbor) {
  const NeighborPlan& theirs = net_.node(neighbor).blueprint().neighbors.at(router);
  if (theirs.passive || theirs.range) return;
  const auto is_wide = [](const auto& entry) {
    return entry.second.range && entry.second.range->length() < 32;
  };
  const bool has_wide = std::ranges::any_of(net_.node(router).blueprint().neighbors, is_wide);
  NeighborPlan& plan = net_.edit(router, neighbor);
  plan.range =
      plan.range ? std::nullopt : std::optional{Prefix{plan.who.address, has_wide ? 32U : 16U}};
  narrate(net_.world(), "r{} has r{} by {}", router, neighbor,
          plan.range ? to_string(*plan.range) : "its address");
}

void Features::lower_limit(RouterIndex router, RouterIndex neighbor) {
  if (!lowered_limits_.emplace(router, neighbor).second) return;
  const Family family = dice_.pick(all_families);
  const std::uint32_t limit = dice_.between(1, 1 + layout_.prefixes / 4);
  narrate(net_.world(), "r{} allows r{} {} prefixes of a family", router, neighbor, limit);
  const auto before = std::exchange(net_.edit(router, neighbor).max_prefixes_of[family], limit);
  const Instant until = undo_later_([=, this] {
    narrate(net_.world(), "r{} restores its limit for r{}", router, neighbor);
    net_.edit(router, neighbor).max_prefixes_of[family] = before;
    net_.expect_reset(router, neighbor);
    lowered_limits_.erase({router, neighbor});
  });
  net_.expect_reset(router, neighbor, until - net_.world().now());
}

Communities Features::any_communities() {
  return dice_.pick(std::array<Communities, 5>{
      {{}, {}, {community(tag_of_a_set, 1)}, {Community::no_export}, {Community::blackhole}}});
}

bool Features::has_kernel(RouterIndex router) const {
  return net_.node(router).temper.kernel_time.has_value();
}

}  // namespace kestrel::sim
