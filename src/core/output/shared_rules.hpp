#pragma once

#include "core/output/recipients.hpp"
#include "core/output/rule_tests.hpp"

namespace kestrel {

// A tag (policy/screen.hpp) of one rule, which has another value for each of some recipients.
struct TagColumn {
  SlotMask members = 0;
  std::array<Tag, bank_size> values{};
};

// The tags that a route may have got, when the policy of the recipient at `position` made it.
struct OwnTags {
  boost::container::small_vector<const TagColumn*, 4> columns;
  unsigned position = 0;

  [[nodiscard]] bool empty() const { return columns.empty(); }
};

// The export rules of a bank's recipients, tried for all at once.
//
// Recipients form a *lot* for a route if it passes the same screens for them (policy/screen.hpp).
// The policy of any one of them then serves for all. Their messages differ only in our next hop and
// in their tags, and have the same size, so each recipient's own are written over a copy.
class SharedRules {
 public:
  struct Lot {
    SlotMask members = 0;
    // Stands for the screens passed, also in another bank's rules. It is 0 if there are none.
    std::uint64_t key = 0;
  };
  // Those who have one recipient's policy. Its keys hold in any bank.
  struct Kind {
    SlotMask members = 0;
    std::uint64_t dialect = 0;
    std::uint64_t key = 0;  // for that and the rules
    // For the dialect and the *broad* rules, which are those that seek no AS in the path.
    std::uint64_t broad_key = 0;
    SlotMask broadly_alike = 0;
    bool uses_roas = false;
  };
  struct Sorting {
    SlotMask refusing = 0;   // their rules refuse all of the prefixes, so no policy need run
    SlotMask by_prefix = 0;  // their rules may treat the prefixes differently
    std::span<const Lot> lots;
    std::span<const TagColumn* const> tags;  // that the route may get

    [[nodiscard]] OwnTags tags_of(unsigned position) const {
      OwnTags its{.position = position};
      for (const TagColumn* column : tags) {
        if ((column->members & bit(position)) != 0) its.columns.push_back(column);
      }
      return its;
    }
  };

  // Once for each position, and before any sort().
  void add(unsigned position, const ExportProfile& profile);
  [[nodiscard]] const ExportProfile& profile(unsigned position) const {
    return profiles_[position];
  }
  // The one that is quickest to run for a member of the lot.
  [[nodiscard]] const ExportProfile& profile(const Lot& lot, unsigned position) const {
    return lot.key == 0 ? without_rules_[position] : profiles_[position];
  }

  const Kind& kind_of(const Table& table, unsigned position) {
    if (dialects_.empty()) [[unlikely]]
      follow_budget(table);
    return kinds_[position];
  }

  // Divides `among` for these prefixes of a route. No lot has some of `apart` and some others. It
  // is valid until the next call.
  Sorting sort(const Table& table, OfferId offer, std::span<const PrefixGroup> places,
               SlotMask among, SlotMask apart);
  // False if a route with no other ASes in its path meets only their broad rules. It needs a call
  // of kind_of() first.
  [[nodiscard]] bool may_single_out(std::span<const std::uint32_t> asns, SlotMask among) const {
    return tests_.is_any_sought(asns, among);
  }

 private:
  struct Check {
    RuleTests::Id test = 0;
    bool expected = true;
    bool is_on_prefix = false;
  };
  struct SharedScreen {
    SlotMask members = 0;
    SlotMask refusing = 0;  // any route that surely passes
    bool needs_class = false;
    std::uint64_t key = 0;
    boost::container::small_vector<Check, 2> checks;
    std::vector<TagColumn> tags;
  };
  // What follows if a test is met.
  struct Consequences {
    std::vector<std::uint32_t> screens;  // that only then need a look
    SlotMask with_this_tag = 0;          // the route has it already
  };

  void follow_budget(const Table& table);
  void index();
  // Returns whether it is broad.
  bool add_screen(const Screen& screen, SlotMask kind,
                  boost::unordered_flat_map<std::uint64_t, std::uint32_t>& places);
  void index_tags(SharedScreen& screen);
  Consequences& consequences_of(RuleTests::Id test);
  void divide(SlotMask members, std::uint64_t key);

  SlotMask members_ = 0;
  std::vector<ExportProfile> profiles_;  // by position
  std::vector<ExportProfile> without_rules_;
  std::vector<Kind> kinds_;
  std::vector<Lot> dialects_;      // those who differ only in their rules. Empty until index()
  std::size_t allowed_bytes_ = 0;  // at the last index()
  RuleTests tests_{0};
  std::vector<SharedScreen> screens_;
  std::vector<std::uint32_t> open_screens_;  // they need no test to be met
  std::vector<Consequences> consequences_;   // by test

  std::vector<const SharedScreen*> passed_;
  std::vector<Lot> lots_;
  std::vector<const TagColumn*> tags_;
};

// Calls `visit(those, profile, tags)` for each part of `among` that one run of the policy can
// judge. The profile is that of the lowest. Returns those that it leaves out, since they refuse the
// route.
template <typename Visit>
SlotMask for_each_lot(const Table& table, const Recipients& bank, OfferId offer,
                      std::span<const PrefixGroup> places, SlotMask among, const Visit& visit) {
  const SlotMask apart = bank.at_next_hop(table, offer);
  if (!bank.have_different_rules(among)) {
    bank.for_each_kind(among, apart, [&](SlotMask those, const ExportProfile& profile) {
      visit(those, profile, OwnTags{});
    });
    return 0;
  }
  SharedRules& rules = bank.rules();
  const SharedRules::Sorting sorting = rules.sort(table, offer, places, among, apart);
  for (const SharedRules::Lot& lot : sorting.lots) {
    const unsigned first = lowest_bit(lot.members);
    visit(lot.members, rules.profile(lot, first), sorting.tags_of(first));
  }
  return sorting.refusing;
}

}  // namespace kestrel
