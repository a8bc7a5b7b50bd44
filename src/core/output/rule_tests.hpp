#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "core/policy/screen.hpp"
#include "core/table/table.hpp"

namespace kestrel {

// Numbers for ASes and communities, so that one table can index them all. Large communities may
// share one.
struct RouteKey {
  static std::uint64_t of(Asn asn) { return std::to_underlying(asn); }
  static std::uint64_t of(Community community) { return bit(32) | std::to_underlying(community); }
  static std::uint64_t of(LargeCommunity large) {
    return bit(63) |
           ((std::uint64_t{large.first} << 32 | large.second) + large.global * 0x9e3779b1ULL);
  }
  static std::uint64_t of(const Tag& tag) {
    const auto words = words_in(tag.bytes());
    return tag.is_large ? of(LargeCommunity{words[0], words[1], words[2]})
                        : of(Community{words[0]});
  }
};

// The distinct tests of many recipients' rules. Most look for certain ASes, communities or
// prefixes, and a route finds those by what it has. So it costs about the same for any number.
class RuleTests {
 public:
  using Id = std::uint32_t;

  // Tests whose ASes, communities or prefixes do not fit are each tried by themselves.
  explicit RuleTests(std::size_t bytes_for_entries);

  // The condition must outlive this. `users` are the recipients who need it.
  Id add(const Condition& condition, SlotMask users);
  // A test that a route meets if it has a community with this key.
  Id add_presence(std::uint64_t key, SlotMask users);
  void seal() { prefixes_.seal(); }

  // Tries the tests that any of `users` needs on the offer, with each of these prefixes.
  void run(const Table& table, OfferId offer, std::span<const PrefixGroup> places, SlotMask users);
  // Whether a route meets the test only if its path has one of certain ASes.
  [[nodiscard]] bool seeks_an_as(Id id) const {
    return tests_[id].has_keys && tests_[id].condition->reads() == RoutePart::path;
  }
  // Whether such a test of theirs seeks any of these.
  [[nodiscard]] bool is_any_sought(std::span<const std::uint32_t> asns, SlotMask users) const;
  // Those that hold for any of the prefixes.
  [[nodiscard]] std::span<const Id> met() const { return met_; }
  [[nodiscard]] bool may_give(Id id, bool result) const {
    const Test& test = tests_[id];
    return result ? test.hits != 0
                  : test.hits != (test.is_on_prefix ? prefix_count_ : label_count_);
  }

 private:
  struct Test {
    const Condition* condition = nullptr;  // null for a presence
    SlotMask users = 0;
    std::uint64_t tried_at = 0;  // a value of `trial_`
    std::uint32_t hits = 0;
    bool is_on_prefix = false;
    bool has_keys = true;
  };
  struct ListEntry {
    std::uint8_t shortest = 0;
    std::uint8_t longest = 0;
    Id test = 0;
    auto operator<=>(const ListEntry&) const = default;
  };

  void index(Id id);
  void try_attributes(const Table& table, OfferId offer, Label label, SlotMask users);
  void try_prefix(const Prefix& prefix, SlotMask users);
  void note_hit(Id id) {
    if (tests_[id].hits++ == 0) met_.push_back(id);
  }

  std::vector<Test> tests_;
  boost::unordered_flat_map<std::uint64_t, Id> by_fingerprint_;
  boost::unordered_flat_map<std::uint64_t, boost::container::small_vector<Id, 2>> by_key_;
  std::vector<Id> without_keys_;
  CoveringIndex<ListEntry> prefixes_;  // of the short lists
  std::vector<Id> long_lists_;
  std::size_t most_entries_;
  std::size_t indexed_entries_ = 0;
  SlotMask reading_prefixes_ = 0;
  SlotMask reading_communities_ = 0;

  std::vector<Id> met_;
  std::uint64_t trial_ = 0;
  std::uint32_t label_count_ = 0;
  std::uint32_t prefix_count_ = 0;
  Attributes route_;
};

}  // namespace kestrel
