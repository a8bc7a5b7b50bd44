#include "sim/campaign/reloads.hpp"

#include "sim/world/narration.hpp"

namespace kestrel::sim {
namespace {

constexpr Duration shortest_step = std::chrono::microseconds{20};
const Rule marking_rule{.has_member_tag = true, .add_community = community(late_tag_of_a_rule, 9)};

}  // namespace

// A prefix whose communities are no longer its label takes a row of its own.
void Reloads::fill_tables() {
  const RouterIndex origin = dice_.between(layout_.stub / 2, layout_.stub - 1);
  origins_.announce_all(origin);
  origins_.announce(dice_.below(layout_.stub));
  swap_stubs_prefixes();
  for (RouterIndex router = 0; router < net_.size(); ++router) change_roas(router);
  net_.advance(Seconds{5});
  origins_.retag(origin, 1);
  for (const auto& [router, neighbor] : layout_.links) change_rules(neighbor, router, false);
}

void Reloads::burst() {
  auto [router, neighbor] = dice_.pick(layout_.links);
  if (router != layout_.route_server && dice_.one_in(2)) std::swap(router, neighbor);
  if (dice_.one_in(4)) try_and_roll_back(router);
  if (dice_.one_in(4)) reload_twice(router, neighbor);
  std::vector<RouterIndex> neighbors;
  for (const auto& [index, plan] : net_.node(router).blueprint().neighbors)
    neighbors.push_back(index);
  for (unsigned changes = dice_.between(2, 10); changes > 0; --changes) {
    change(router, dice_.one_in(2) ? neighbor : dice_.pick(neighbors));
    wait_for_turns(dice_.pick(std::array{0, 0, 1, 1, 2, 6}));
  }
}

void Reloads::change(RouterIndex router, RouterIndex neighbor) {
  const unsigned kind = dice_.below(16);
  if (kind < 7) {
    change_rules(router, neighbor, kind < 2);
  } else if (kind < 9) {
    change_roas(router);
  } else if (kind < 13) {
    const RouterIndex origin = dice_.below(layout_.stub);
    if (dice_.one_in(2)) origins_.churn(origin);
    for (RouterIndex other = 0; other < layout_.stub; ++other) {
      if (dice_.one_in(2)) origins_.retag(other, 10);
    }
  } else if (kind == 13) {
    swap_stubs_prefixes();
  } else if (kind == 14 && router == layout_.route_server) {
    Blueprint& server = net_.node(router).edit();
    server.passes_no_export = !server.passes_no_export;
  } else {
    dice_.one_in(2) ? net_.reset_session(router, neighbor) : net_.request_refresh(router, neighbor);
  }
}

// One reload takes all rules away, and so moves routes to other sources as well.
void Reloads::try_and_roll_back(RouterIndex router) {
  for (auto& [index, plan] : net_.node(router).edit().neighbors) {
    if (plan.relationship == Relationship::internal) continue;
    plan.exports = {marking_rule};
    if (dice_.one_in(2)) plan.imports = {{.reject = true}};
  }
  net_.advance(Seconds{3});
  for (auto& [index, plan] : net_.node(router).edit().neighbors) plan.imports = plan.exports = {};
  net_.advance(Seconds{3});
}

// The second reload also takes away many of the routes that the first has yet to look at.
void Reloads::reload_twice(RouterIndex router, RouterIndex neighbor) {
  change_rules(router, neighbor, false);
  wait_for_turns(1);
  for (auto& [index, plan] : net_.node(router).edit().neighbors) {
    if (plan.relationship == Relationship::internal) continue;
    (index == neighbor ? plan.exports : plan.imports) = {{.reject = true}};
  }
  net_.advance(Seconds{3});
  try_and_roll_back(router);
}

void Reloads::wait_for_turns(int turns) {
  net_.advance(turns * (shortest_step + layout_.worst_lag));
}

// For that neighbor, or for all of its kind, which then share the work.
void Reloads::change_rules(RouterIndex router, RouterIndex neighbor, bool is_import) {
  const Relationship kind = net_.node(router).blueprint().neighbors.at(neighbor).relationship;
  if (kind == Relationship::internal) return;
  const Policy policy = any_policy(kind, is_import);
  const bool is_for_all = dice_.one_in(3);
  for (auto& [index, plan] : net_.node(router).edit().neighbors) {
    if (index == neighbor || (is_for_all && plan.relationship == kind))
      (is_import ? plan.imports : plan.exports) = policy;
  }
}

Policy Reloads::any_policy(Relationship neighbor_is, bool is_import) {
  if (dice_.one_in(3)) return {};
  Policy policy = random_policy(dice_, layout_, neighbor_is, is_import);
  if (dice_.one_in(4)) policy.push_back({.within = any_range(dice_), .reject = true});
  if (!is_import && dice_.one_in(2)) policy.push_back(marking_rule);
  if (dice_.one_in(10)) policy.push_back({.reject = true});
  for (Rule& rule : policy) {
    if (dice_.one_in(3)) rule.rpki = static_cast<Validity>(dice_.below(3));
  }
  return policy;
}

void Reloads::change_roas(RouterIndex router) {
  narrate(net_.world(), "r{} gets other RPKI records", router);
  std::set<Roa> roas = net_.node(router).blueprint().roas;
  std::erase_if(roas, [&](const Roa&) { return dice_.one_in(2); });
  for (unsigned added = dice_.below(5); added > 0; --added) {
    const Prefix range = any_range(dice_);
    const Prefix part{origins_.prefix_at(dice_.below(layout_.prefixes)).address(), 16};
    const Prefix prefix = dice_.one_in(2) ? range : part;
    const unsigned longest =
        dice_.one_in(2) ? usual_length(prefix.family()) : address_bits(prefix.family());
    roas.insert({prefix, static_cast<std::uint8_t>(longest), dice_.pick(layout_.members)});
  }
  net_.node(router).set_roas(std::move(roas));
}

void Reloads::swap_stubs_prefixes() {
  narrate(net_.world(), "r{} swaps its prefixes", layout_.stub);
  auto& originated = net_.node(layout_.stub).edit().originated;
  originated.clear();
  const std::uint32_t first = dice_.below(std::size_t{2} * layout_.prefixes);
  for (std::uint32_t number = first; number < first + layout_.prefixes_of_the_stub; ++number)
    originated[numbered_prefix(number)] = {};
}

}  // namespace kestrel::sim
