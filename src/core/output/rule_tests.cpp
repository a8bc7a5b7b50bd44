#include "core/output/rule_tests.hpp"

#include <boost/hana/functional/overload.hpp>

namespace kestrel {
namespace {

// Each bank has a copy of what it indexes. Longer lists, and any past the total, are each searched.
constexpr std::size_t longest_indexed_list = 4096;
constexpr std::size_t most_indexed_entries = 65'536;
// With the room that their containers keep ahead.
constexpr std::size_t bytes_for_an_entry = 48;
constexpr effort::Steps steps_to_search_a_list = 3;

using RouteKeys = std::vector<std::uint64_t>;

bool is_one_number(NumberRange range) { return range.first == range.last; }

RouteKeys keys_in(const CommunitySet& set) {
  RouteKeys keys;
  for (const auto& fields : set.standard) {
    if (!std::ranges::all_of(fields, is_one_number)) return {};
    keys.push_back(RouteKey::of(Community{fields[0].first << 16 | fields[1].first}));
  }
  for (const auto& fields : set.large) {
    if (!std::ranges::all_of(fields, is_one_number)) return {};
    keys.push_back(RouteKey::of(LargeCommunity{fields[0].first, fields[1].first, fields[2].first}));
  }
  return keys;
}

RouteKeys keys_in(const AsnSet& set) {
  RouteKeys keys;
  for (const NumberRange range : set.ranges()) {
    if (!is_one_number(range)) return {};
    keys.push_back(RouteKey::of(Asn{range.first}));
  }
  return keys;
}

RouteKeys keys_in(const match::Path& path) {
  RouteKeys keys;
  for (const PathPattern& pattern : path.any_of) {
    const auto step = std::ranges::find_if(pattern.steps, is_one_number);
    if (step == pattern.steps.end()) return {};
    keys.push_back(RouteKey::of(Asn{step->first}));
  }
  return keys;
}

// A route that has none of them fails the test. Empty if there are no such.
RouteKeys keys_needed_by(const Condition::Test& test) {
  return std::visit(boost::hana::overload(
                        [](const match::Path& path) { return keys_in(path); },
                        [](const match::HasCommunity& has) { return keys_in(has.any_of); },
                        [](const match::HasAllCommunities& has) {
                          return has.each_of.empty() ? RouteKeys{} : keys_in(has.each_of.front());
                        },
                        [](const auto& other) {
                          if constexpr (requires { other.asns; }) return keys_in(other.asns);
                          return RouteKeys{};
                        }),
                    test);
}

}  // namespace

RuleTests::RuleTests(std::size_t bytes_for_entries)
    : most_entries_{std::min(most_indexed_entries, bytes_for_entries / bytes_for_an_entry)} {}

RuleTests::Id RuleTests::add(const Condition& condition, SlotMask users) {
  const auto [found, is_new] =
      by_fingerprint_.try_emplace(fingerprint_of(condition.test), tests_.size());
  if (is_new) {
    tests_.push_back({.condition = &condition, .is_on_prefix = condition.list() != nullptr});
    index(found->second);
  }
  tests_[found->second].users |= users;
  if (condition.reads() == RoutePart::prefix) reading_prefixes_ |= users;
  if (condition.reads() == RoutePart::communities) reading_communities_ |= users;
  return found->second;
}

RuleTests::Id RuleTests::add_presence(std::uint64_t key, SlotMask users) {
  const auto id = static_cast<Id>(tests_.size());
  tests_.push_back({.users = users});
  by_key_[key].push_back(id);
  reading_communities_ |= users;
  return id;
}

void RuleTests::index(Id id) {
  const Condition& condition = *tests_[id].condition;
  const PrefixList* const list = condition.list();
  const RouteKeys keys = list == nullptr ? keys_needed_by(condition.test) : RouteKeys{};
  const std::size_t size = list == nullptr ? keys.size() : list->size();
  if (size == 0 || size > longest_indexed_list || indexed_entries_ + size > most_entries_) {
    (list == nullptr ? without_keys_ : long_lists_).push_back(id);
    tests_[id].has_keys = false;
    return;
  }
  indexed_entries_ += size;
  effort::spend(8 * size);
  for (const std::uint64_t key : keys) by_key_[key].push_back(id);
  if (list != nullptr) {
    for (const auto& [prefix, shortest, longest] : list->ranges()) {
      prefixes_.add(prefix,
                    {static_cast<std::uint8_t>(shortest), static_cast<std::uint8_t>(longest), id});
    }
  }
}

bool RuleTests::is_any_sought(std::span<const std::uint32_t> asns, SlotMask users) const {
  return std::ranges::any_of(asns, [&](std::uint32_t asn) {
    const auto found = by_key_.find(RouteKey::of(Asn{asn}));
    return found != by_key_.end() && std::ranges::any_of(found->second, [&](Id id) {
             return (tests_[id].users & users) != 0;
           });
  });
}

void RuleTests::run(const Table& table, OfferId offer, std::span<const PrefixGroup> places,
                    SlotMask users) {
  for (const Id id : met_) tests_[id].hits = 0;
  met_.clear();
  label_count_ = prefix_count_ = 0;
  const Offer route = table.offers[offer];
  const bool reads_labels =
      route.is_labelled() && (route.is_tailed() || (users & reading_communities_) != 0);
  if (!reads_labels) try_attributes(table, offer, {}, users);
  for (const PrefixGroup group : reads_labels ? places : places.first(0)) {
    table.prefixes.labels(group.page).for_each(group.prefixes, [&](PrefixMask, Label label) {
      try_attributes(table, offer, label, users);
    });
  }
  for (const PrefixGroup group : (users & reading_prefixes_) != 0 ? places : places.first(0)) {
    for (const unsigned place : SetBits{group.prefixes})
      try_prefix(table.prefixes.prefix(prefix_id(group.page, place)), users);
  }
}

void RuleTests::try_attributes(const Table& table, OfferId offer, Label label, SlotMask users) {
  ++trial_;
  ++label_count_;
  const Asn own_asn = table.sources[local_slot].asn;
  bool is_unpacked = false;
  const auto try_test = [&](Id id) {
    Test& test = tests_[id];
    if ((test.users & users) == 0 || std::exchange(test.tried_at, trial_) == trial_) return;
    if (test.condition != nullptr) {
      if (!std::exchange(is_unpacked, true)) table.unpack(offer, route_, label);
      if (test.condition->holds_for(route_, own_asn,
                                    {.learned_next_hop = &route_.next_hop,
                                     .giver = table.giver_of(offer)}) != test.condition->expected)
        return;
    }
    note_hit(id);
  };
  const auto look_up = [&](auto value) {
    if (const auto found = by_key_.find(RouteKey::of(value)); found != by_key_.end())
      std::ranges::for_each(found->second, try_test);
  };
  const PackedAttributes stored = table.offers[offer].attributes();
  effort::spend(2 + stored.words().size() / 2 + without_keys_.size() / 8);
  std::ranges::for_each(without_keys_, try_test);
  if (by_key_.empty()) return;
  const auto [communities, tail] = parts_of(label);
  if (stored.path().empty()) look_up(own_asn);  // as its origin
  for (const std::uint32_t asn : stored.path()) look_up(Asn{asn});
  for (const std::uint32_t asn : words_in(tail)) look_up(Asn{asn});
  if ((users & reading_communities_) == 0) return;
  for (const std::uint32_t word : words_in(communities)) look_up(Community{word});
  for (const std::uint32_t word : stored.communities()) look_up(Community{word});
  for (auto rest = stored.large_communities(); !rest.empty(); rest = rest.subspan(3))
    look_up(LargeCommunity{rest[0], rest[1], rest[2]});
}

void RuleTests::try_prefix(const Prefix& prefix, SlotMask users) {
  ++trial_;
  ++prefix_count_;
  effort::spend(steps_to_search_a_list * (1 + long_lists_.size()));
  prefixes_.any_covering(prefix, [&](const auto& entries) {
    effort::spend(entries.size() / 4);
    for (const auto [shortest, longest, id] : entries) {
      if (shortest <= prefix.length() && prefix.length() <= longest &&
          std::exchange(tests_[id].tried_at, trial_) != trial_)
        note_hit(id);
    }
    return false;
  });
  for (const Id id : long_lists_) {
    if ((tests_[id].users & users) != 0 && tests_[id].condition->list()->contains(prefix))
      note_hit(id);
  }
}

}  // namespace kestrel
