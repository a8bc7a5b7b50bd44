#include "core/router/learned_conditions.hpp"

#include <fmt/format.h>

#include <boost/container/flat_map.hpp>

#include "core/policy/condition_marks.hpp"

namespace kestrel {
namespace {

// A route that rests on more routers is no witness, so no neighbor can make ours grow.
constexpr std::size_t most_marks = 16;

// A chain of such aggregates leads to ever shorter prefixes, so it cannot be a circle.
bool rests_only_on_its_parts(const Origination& table) {
  return table.prefixes.size() == 1 && table.unless_learned.empty() &&
         std::ranges::all_of(table.while_learned, [&](const PrefixRange& range) {
           return table.prefixes.front().prefix.contains(range.prefix);
         });
}

}  // namespace

LearnedConditions::LearnedConditions(Selection selection, std::shared_ptr<const Config> config,
                                     std::optional<Slot> without)
    : selection_{selection}, config_{std::move(config)}, without_{without} {
  for (const Origination& table : config_->originations) {
    add_watch(Watch::Kind::in_favor, table.while_learned, table.prefixes);
    add_watch(Watch::Kind::against, table.unless_learned, table.prefixes);
  }
  for (const Origination& table : config_->originations) {
    for (const auto& [prefix, attributes] : table.prefixes) {
      if (!table.hides_specifics || !aggregates_.emplace(prefix, watches_.size()).second) continue;
      const PrefixRange inside{prefix, prefix.length() + 1, address_bits(prefix.family())};
      add_watch(Watch::Kind::specifics, {&inside, 1}, {});
    }
  }
  std::ranges::sort(targets_, {}, &Target::prefix);
  for (PageId page = 0; page < selection_.page_count(); ++page)
    read(selection_.known_prefixes(page));
}

void LearnedConditions::add_watch(Watch::Kind kind, std::span<const PrefixRange> ranges,
                                  std::span<const ConditionalPrefix> own) {
  for (const auto& [prefix, shortest, longest] : ranges) {
    targets_.push_back({prefix, shortest, longest, watches_.size()});
    std::vector<unsigned>& lengths = lengths_[prefix.family()];
    if (std::ranges::count(lengths, prefix.length()) == 0) lengths.push_back(prefix.length());
  }
  Watch& watch = watches_.emplace_back(Watch{.kind = kind});
  if (ranges.empty()) return;
  for (const ConditionalPrefix& one : own) watch.own.push_back(one.prefix);
  std::ranges::sort(watch.own);
}

bool LearnedConditions::are_needed(const Config& config) {
  return std::ranges::any_of(config.originations, [](const Origination& table) {
    return table.follows_learned_routes() || table.hides_specifics;
  });
}

bool LearnedConditions::go_on_with(std::shared_ptr<const Config> config) {
  const auto key = [](const Origination& of) {
    return std::tie(of.prefixes, of.while_learned, of.unless_learned, of.hides_specifics);
  };
  if (config->asn != config_->asn || config->id != config_->id ||
      !std::ranges::equal(config->originations, config_->originations, {}, key, key))
    return false;
  config_ = std::move(config);
  return true;
}

void LearnedConditions::routes_changed(const RouteChange& /*change*/,
                                       std::span<const PrefixGroup> groups) {
  for (const PrefixGroup group : groups) note(group);
}

void LearnedConditions::note(PrefixGroup group) {
  if (group.prefixes == 0 || lengths_[selection_.prefixes().family(group.page)].empty()) return;
  if (group.page >= changed_.size()) changed_.resize(selection_.page_count());
  if (changed_[group.page] == 0) changed_pages_.push_back(group.page);
  changed_[group.page] |= group.prefixes;
}

bool LearnedConditions::catch_up() {
  bool matters = false;
  for (const PageId page : changed_pages_)
    matters |= read({page, std::exchange(changed_[page], 0)});
  changed_pages_.clear();
  return matters;
}

bool LearnedConditions::read(PrefixGroup group) {
  struct Places {
    PrefixMask all = 0;
    PrefixMask own = 0;
  };
  boost::container::small_flat_map<std::size_t, Places, 8> concerned;  // by watch
  for (const unsigned place : SetBits{group.prefixes}) {
    const Prefix prefix = selection_.prefixes().prefix(prefix_id(group.page, place));
    for (const unsigned length : lengths_[prefix.family()]) {
      if (length > prefix.length()) continue;
      const Prefix wider{prefix.address(), length};
      for (auto target = std::ranges::lower_bound(targets_, wider, {}, &Target::prefix);
           target != targets_.end() && target->prefix == wider; ++target) {
        if (prefix.length() < target->shortest || prefix.length() > target->longest) continue;
        Places& places = concerned[target->watch];
        places.all |= bit(place);
        if (std::ranges::binary_search(watches_[target->watch].own, prefix))
          places.own |= bit(place);
      }
    }
  }
  bool matters = false;
  for (const auto& [watch, places] : concerned)
    matters |= read(watches_[watch], {group.page, places.all}, places.own);
  return matters;
}

bool LearnedConditions::read(Watch& watch, PrefixGroup group, PrefixMask own) const {
  PrefixMask plain = 0;
  PrefixMask marked = 0;
  const auto sort_in = [&](const Choice& choice, bool breaks_ties) {
    if (watch.kind == Watch::Kind::specifics) {
      if (choice.installed()) plain |= choice.group().prefixes;
    } else if (const std::optional<Marks> marks = fewest_marks(choice, breaks_ties)) {
      (marks->empty() ? plain : marked) |= choice.group().prefixes;
    }
  };
  selection_.for_each_choice({group.page, group.prefixes & ~own},
                             [&](const Choice& choice) { sort_in(choice, false); });
  if (watch.kind == Watch::Kind::against) {
    selection_.for_each_choice({group.page, group.prefixes & own},
                               [&](const Choice& choice) { sort_in(choice, true); });
  }
  // Returns what the page had among the group.
  const auto store = [&](Pages& pages, PrefixMask found) -> PrefixMask {
    if (found == 0 && !pages.contains(group.page)) return 0;
    PrefixMask& mask = pages[group.page];
    const PrefixMask before = std::exchange(mask, (mask & ~group.prefixes) | found);
    if (mask == 0) pages.erase(group.page);
    return before & group.prefixes;
  };
  const bool had_none = watch.plain.empty();
  store(watch.plain, plain);
  marked |= store(watch.marked, marked);
  return had_none != watch.plain.empty() || (had_none && marked != 0);
}

// Among the learned routes that count. Nothing if none does.
auto LearnedConditions::fewest_marks(const Choice& choice, bool breaks_ties) const
    -> std::optional<Marks> {
  std::optional<Marks> fewest;
  choice.for_each_offer([&](Route route) {
    if ((fewest && fewest->empty()) || route.is_own() || !route.is_accepted() ||
        !route.source().is_eligible() || route.assessment().is_from_feed ||
        route.assessment().is_generated || route.neighbor_slot() == without_)
      return;
    Marks marks;
    for (auto rest = route.offer().attributes().large_communities(); !rest.empty();
         rest = rest.subspan(3)) {
      const LargeCommunity mark{rest[0], rest[1], rest[2]};
      if (mark.global == dependence_mark) marks.push_back(mark);
      // Of two routers that stand by for one prefix, the one with the lower mark announces it.
      if (breaks_ties && mark.global == standby_mark && mark > own_mark(standby_mark)) return;
    }
    if (marks.size() > most_marks || std::ranges::count(marks, own_mark(dependence_mark)) != 0)
      return;
    if (!fewest || marks.size() < fewest->size()) fewest = std::move(marks);
  });
  return fewest;
}

LargeCommunity LearnedConditions::own_mark(std::uint32_t kind) const {
  return {kind, std::to_underlying(config_->asn), std::to_underlying(config_->id)};
}

auto LearnedConditions::inherited_marks(const Watch& watch) const -> Marks {
  if (!watch.plain.empty()) return {};
  std::optional<Marks> best;
  for (const auto& [page, prefixes] : watch.marked) {
    selection_.for_each_choice({page, prefixes}, [&](const Choice& choice) {
      std::optional<Marks> marks = fewest_marks(choice, false);
      if (marks && (!best || std::pair{marks->size(), *marks} < std::pair{best->size(), *best}))
        best = std::move(marks);
    });
  }
  return best.value_or(Marks{});
}

std::optional<Prefix> LearnedConditions::example_of(const Watch& watch) const {
  const Pages& pages = watch.plain.empty() ? watch.marked : watch.plain;
  if (pages.empty()) return std::nullopt;
  const auto [page, prefixes] = *pages.begin();
  return selection_.prefixes().prefix(prefix_id(page, lowest_bit(prefixes)));
}

std::optional<Prefix> LearnedConditions::witness_for(std::size_t table) const {
  return example_of(watches_[2 * table]);
}

std::optional<Prefix> LearnedConditions::witness_against(std::size_t table) const {
  return example_of(watches_[2 * table + 1]);
}

bool LearnedConditions::holds(std::size_t table) const {
  const Origination& rule = config_->originations[table];
  return rule.follows_learned_routes() && (rule.while_learned.empty() || witness_for(table)) &&
         !witness_against(table);
}

void LearnedConditions::add_routes(std::size_t table, LiveRouteMap& routes) const {
  const Origination& rule = config_->originations[table];
  Marks marks = inherited_marks(watches_[2 * table]);
  if (!rests_only_on_its_parts(rule)) marks.push_back(own_mark(dependence_mark));
  const std::string cause = fmt::format(
      "{} ({})",
      rule.while_learned.empty() ? "no route in unless_learned" : "a route in while_learned",
      rule.location);
  for (auto [prefix, attributes] : rule.prefixes) {
    for (const LargeCommunity mark : marks) attributes.add(mark);
    if (rule.stands_by_for(prefix)) attributes.add(own_mark(standby_mark));
    routes.try_emplace(prefix, std::move(attributes), cause, rule.hides_specifics);
  }
}

bool LearnedConditions::has_specifics(const Prefix& aggregate) const {
  return !watches_[aggregates_.at(aggregate)].plain.empty();
}

LiveRouteMap routes_in_prospect(Selection selection, const std::shared_ptr<const Config>& config,
                                const HostFindings& host, std::optional<Slot> without) {
  LiveRouteMap routes = host.routes;
  if (!LearnedConditions::are_needed(*config)) return routes;
  const LearnedConditions conditions{selection, config, without};
  for (std::size_t table = 0; table < config->originations.size(); ++table) {
    if (conditions.holds(table) && !host.without_witness.contains(table))
      conditions.add_routes(table, routes);
  }
  return routes;
}

}  // namespace kestrel
