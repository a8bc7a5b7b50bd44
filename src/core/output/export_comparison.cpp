#include "core/output/export_comparison.hpp"

#include "core/output/shared_rules.hpp"

namespace kestrel {
namespace {

// Those who refuse the route are one more lot, with this key.
constexpr std::uint64_t key_of_refusal = 1;

template <typename Visit>
void visit_lots(const SharedRules::Sorting& sorting, const Visit& visit) {
  std::ranges::for_each(sorting.lots, visit);
  if (sorting.refusing != 0) visit(SharedRules::Lot{sorting.refusing, key_of_refusal});
}

// A community of the first of some recipients. The others have their own in its place if it is a
// tag.
struct OwnCommunity {
  Tag first;
  const TagColumn* column = nullptr;

  [[nodiscard]] const Tag& of(unsigned position) const {
    return column != nullptr ? column->values[position] : first;
  }
};
using OwnCommunities = boost::container::small_vector<OwnCommunity, 4>;

// Those for whom the two are not the same set.
SlotMask with_other_values(const OwnCommunities& was, const OwnCommunities& is, SlotMask those) {
  effort::spend(was.size() * count_bits(those) / 4);
  for (const unsigned position : SetBits{those}) {
    const auto value = [=](const OwnCommunity& one) -> const Tag& { return one.of(position); };
    if (std::ranges::is_permutation(was, is, {}, value, value)) those &= ~bit(position);
  }
  return those;
}

}  // namespace

// The route and the policy of the first of some recipients, before or after.
struct ExportComparison::Side {
  OfferId route = OfferId::none;
  const ExportProfile& profile;
  OwnTags tags;

  [[nodiscard]] OwnCommunity own(auto community, SlotMask those) const {
    const Tag value{community};
    const auto found = std::ranges::find_if(tags.columns, [&](const TagColumn* column) {
      return column->values[lowest_bit(those)] == value;
    });
    return {value, found == tags.columns.end() ? nullptr : *found};
  }
  // Leaves out those that all of the recipients have on both sides.
  [[nodiscard]] OwnCommunities in_question(std::span<const LargeCommunity> list, const Side& other,
                                           std::span<const LargeCommunity> others_list,
                                           SlotMask those) const {
    OwnCommunities found;
    for (const LargeCommunity community : list) {
      const OwnCommunity one = own(community, those);
      if (one.column != nullptr || other.own(community, those).column != nullptr ||
          !std::ranges::binary_search(others_list, community))
        found.push_back(one);
    }
    return found;
  }
};

Differences ExportComparison::run(const Recipients& bank, Past past, OfferId route,
                                  std::span<const PrefixGroup> ids, SlotMask among,
                                  SlotMask with_other_changes) {
  places_.clear();
  for (const PrefixGroup group : ids) {
    table_.for_each_place(route, group,
                          [&](PrefixGroup /*ids*/, PrefixGroup some) { places_.push_back(some); });
  }
  SharedRules& rules = bank.rules();
  const SlotMask apart = bank.at_next_hop(table_, route);
  const auto was =
      past.rules.sort(table_, past.route, places_, among,
                      past.route == route ? apart : bank.at_next_hop(table_, past.route));
  const auto is = rules.sort(table_, route, places_, among, apart);
  Differences found;
  visit_lots(was, [&](const SharedRules::Lot& old_lot) {
    effort::spend(1 + is.lots.size() / 8);
    visit_lots(is, [&](const SharedRules::Lot& lot) {
      const SlotMask those = old_lot.members & lot.members & ~(was.refusing & is.refusing);
      if (those == 0) return;
      const unsigned first = lowest_bit(those);
      const Side before{past.route, past.rules.profile(old_lot, first), was.tags_of(first)};
      const Side after{route, rules.profile(lot, first), is.tags_of(first)};
      if (past.route != route || old_lot.key != lot.key || (those & with_other_changes) != 0 ||
          !before.tags.empty() || !after.tags.empty())
        compare(before, after, those, found);
    });
  });
  return found;
}

void ExportComparison::compare(const Side& before, const Side& after, SlotMask those,
                               Differences& found) {
  const bool is_whole =
      before.profile.reads_labels() || after.profile.reads_labels() ||
      table_.offers[before.route].is_labelled() != table_.offers[after.route].is_labelled();
  old_judge_.begin(before.route, before.profile, is_whole);
  judge_.begin(after.route, after.profile, is_whole);
  // Null stands for a refusal.
  const auto differing = [&](const ExportedRoute* one, const ExportedRoute* other) -> SlotMask {
    if (one == nullptr || other == nullptr) return one == other ? 0 : those;
    if (one->has_our_next_hop() != other->has_our_next_hop()) return those;
    return told_apart(before, one->attributes(), after, other->attributes(), those);
  };
  const auto judge_anew = [&](const ExportJudge::Outcome& old) {
    judge_.for_each(old.places, [&](const ExportJudge::Outcome& now) {
      if (const SlotMask some = differing(old.route, now.route); some != 0)
        table_.for_each_id(now.places, [&](PrefixGroup ids) { add_difference(found, some, ids); });
    });
  };
  for (const PrefixGroup places : places_) old_judge_.for_each(places, judge_anew);
}

// Those for whom the two differ, once each has its own tags in them.
SlotMask ExportComparison::told_apart(const Side& before, const Attributes& old_route,
                                      const Side& after, const Attributes& route, SlotMask those) {
  if (before.tags.empty() && after.tags.empty()) return old_route == route ? 0 : those;
  scratch_ = old_route;
  scratch_.communities = route.communities;
  scratch_.large_communities = route.large_communities;
  if (scratch_ != route || old_route.communities.size() != route.communities.size()) return those;
  // Large communities are kept sorted, so the place of the first's tag says nothing of the others'.
  SlotMask found = with_other_values(
      before.in_question(old_route.large_communities, after, route.large_communities, those),
      after.in_question(route.large_communities, before, old_route.large_communities, those),
      those);
  for (std::size_t at = 0; at < route.communities.size(); ++at) {
    const OwnCommunity was = before.own(old_route.communities[at], those);
    const OwnCommunity is = after.own(route.communities[at], those);
    if (was.column != nullptr || is.column != nullptr || was.first != is.first)
      found |= with_other_values({was}, {is}, those & ~found);
  }
  return found;
}

}  // namespace kestrel
