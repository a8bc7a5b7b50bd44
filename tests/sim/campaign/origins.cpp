#include "sim/campaign/origins.hpp"

#include "sim/world/narration.hpp"

namespace kestrel::sim {
namespace {

constexpr std::uint32_t prefix_numbers = 200'000;

}  // namespace

Origins::Origins(SimulatedExchange& net, const Layout& layout)
    : net_{net}, dice_{net.world().dice}, layout_{layout}, usual_style_{any_style()} {}

Origins::Style Origins::any_style() {
  return dice_.one_in(4) ? Style::one : static_cast<Style>(dice_.below(7));
}

void Origins::announce(RouterIndex router) {
  const std::uint32_t count = dice_.between(1, layout_.prefixes);
  originate(router, first_prefix_ + dice_.below(layout_.prefixes - count + 1), count);
}

void Origins::churn(RouterIndex router) {
  if (net_.node(router).blueprint().originated.empty() || dice_.one_in(3)) {
    announce(router);
  } else {
    dice_.one_in(3) ? retag(router, dice_.pick(std::array{1, 2, 20})) : withdraw(router);
  }
}

void Origins::aggregate(RouterIndex router) {
  // Exact limits leave no room for more prefixes.
  if (layout_.max_prefixes || (layout_.prefixes_of_the_stub != 0 && router == layout_.stub)) return;
  auto& aggregates = net_.node(router).edit().aggregates;
  std::erase_if(aggregates, [&](const auto&) { return dice_.one_in(2); });
  for (unsigned count = dice_.below(3); count > 0; --count) {
    const Prefix part = prefix_at(dice_.below(layout_.prefixes));
    const Prefix whole{part.address(), part.length() - dice_.between(1, 6)};
    net_.witness().aggregates.insert(whole);
    const bool hides = !dice_.one_in(4);
    aggregates[whole] = {dice_.one_in(2) ? whole : part, hides};
    narrate(net_.world(), "r{} aggregates {} while it learns from {}, hiding: {}", router,
            to_string(whole), to_string(aggregates[whole].range), hides);
  }
}

void Origins::copy_to_an_internal_neighbor(RouterIndex router) {
  const Blueprint& model = net_.node(router).edit();
  std::vector<RouterIndex> internal;
  for (const auto& [index, plan] : model.neighbors) {
    if (plan.relationship == Relationship::internal) internal.push_back(index);
  }
  if (internal.empty()) return;
  const RouterIndex copier = dice_.pick(internal);
  narrate(net_.world(), "r{} originates what r{} does", copier, router);
  net_.node(copier).edit().originated = model.originated;
}

void Origins::renumber(RouterIndex router) {
  net_.node(router).edit().originated.clear();
  first_prefix_ = (first_prefix_ + layout_.prefixes) % prefix_numbers;
  announce_all(router);
}

// In the usual style and unshuffled, two origins give a prefix the same communities.
void Origins::originate(RouterIndex router, std::uint32_t first, std::uint32_t count) {
  const bool is_shuffled = dice_.one_in(2);
  const Style style = dice_.one_in(3) ? any_style() : usual_style_;
  narrate(net_.world(), "r{} originates {} prefixes from number {}, in style {}", router, count,
          first, std::to_underlying(style));
  auto& originated = net_.node(router).edit().originated;
  for (std::uint32_t number = first; number < first + count; ++number) {
    const std::uint32_t set = (is_shuffled ? dice_.below(count) : number) / layout_.group_size;
    originated[prefix_in(layout_, number)] = communities_of(set, style);
  }
}

void Origins::withdraw(RouterIndex router) {
  narrate(net_.world(), "r{} withdraws prefixes", router);
  const unsigned odds = dice_.between(1, 3);
  std::erase_if(net_.node(router).edit().originated,
                [&](const auto&) { return dice_.one_in(odds); });
  // New prefixes take the place of the old, so that ids are freed and used again.
  if (odds == 1) first_prefix_ = (first_prefix_ + layout_.prefixes / 2) % prefix_numbers;
}

void Origins::retag(RouterIndex router, unsigned odds) {
  narrate(net_.world(), "r{} changes some prefixes' communities", router);
  const Style style = any_style();
  const std::uint32_t sets = 1 + layout_.prefixes / layout_.group_size;
  for (auto& [prefix, communities] : net_.node(router).edit().originated) {
    if (dice_.one_in(odds)) communities = communities_of(dice_.below(sets), style);
  }
}

Communities Origins::communities_of(std::uint32_t set, Style style) const {
  if (set == 0 || style == Style::none) return {};
  Communities communities{community(tag_of_a_set, set)};
  const auto pad_to = [&](std::size_t size) {
    while (communities.size() < size) communities.push_back(community(padding, communities.size()));
  };
  if (style == Style::after_a_common_one) communities.push_back(community(tag_of_a_rule, 0));
  if (style == Style::up_to_four) pad_to(1 + set % 4);
  if (style == Style::around_a_labels_limit && set % 4 == 1) pad_to(30 + set / 4 % 5);
  // Whether these fit in 4,096 bytes depends on the path, the filters and the prefix.
  if (style == Style::some_near_the_message_limit && set == 2 && layout_.group_size <= 5) {
    pad_to(996 + first_prefix_ % 3 + layout_.members.size());
  }
  if (style == Style::some_well_known) {
    if (set % 5 == 1) communities.push_back(Community::no_export);
    if (set % 5 == 2) communities = {Community::no_advertise};
    if (set % 10 == 3) communities.push_back(community(0xffff, 666));
    // A rule that removed it would put a provider's route above a customer's.
    if (set % 10 == 8 && !layout_.has_policy) communities.push_back(Community::graceful_shutdown);
  }
  if (layout_.route_server) steer(set, communities);
  std::ranges::sort(communities);
  return communities;
}

// Control communities, whose choice follows from the set's number.
void Origins::steer(std::uint32_t set, Communities& communities) const {
  Dice dice{Seed{set + first_prefix_ + communities.size() * layout_.links.size()}};
  const auto server = std::to_underlying(net_.node(*layout_.route_server).blueprint().self.asn);
  for (unsigned count = dice.below(4); count > 0; --count) {
    const std::uint32_t client =
        dice.one_in(8) ? 0 : std::to_underlying(dice.pick(layout_.members));
    const Community control = dice.pick(
        std::array{community(0, client), community(0, client), community(0, server),
                   community(server, client), community(no_prepends + dice.between(1, 3), client)});
    if (std::ranges::count(communities, control) == 0) communities.push_back(control);
  }
}

}  // namespace kestrel::sim
