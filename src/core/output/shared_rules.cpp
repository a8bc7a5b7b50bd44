#include "core/output/shared_rules.hpp"

#include "core/policy/business_rules.hpp"
#include "core/policy/fingerprint.hpp"

namespace kestrel {
namespace {

// Export adds or removes a few communities before the rules run, so the table cannot tell of those.
bool is_told_by_the_table(const Condition& condition, Asn own_asn) {
  const auto is_stable = [&](const CommunitySet& set) {
    using enum Community;
    const auto is_in_set = [&](auto community) { return set.contains(community); };
    return std::ranges::none_of(
               std::array{graceful_shutdown, blackhole, no_export, no_export_subconfed},
               is_in_set) &&
           std::ranges::none_of(
               std::array{customer_tag(own_asn), discard_tag(own_asn), linger_tag(own_asn)},
               is_in_set);
  };
  if (const auto* has = std::get_if<match::HasCommunity>(&condition.test))
    return is_stable(has->any_of);
  const auto* has_all = std::get_if<match::HasAllCommunities>(&condition.test);
  return has_all == nullptr || std::ranges::all_of(has_all->each_of, is_stable);
}

// More is of no use to 64 filters, so a larger share may change freely.
constexpr std::size_t most_index_bytes = 16 << 20;

// About what they add to an index, but for the entries of their lists.
std::size_t bytes_for(std::span<const Screen> screens) {
  constexpr std::size_t for_each_part = 160;
  std::size_t parts = 0;
  for (const Screen& screen : screens) {
    parts += 1 + screen.on_prefix.size() + screen.on_path.size() +
             screen.on_other_attributes.size() + 2 * screen.tags.size();
  }
  return parts * for_each_part;
}

}  // namespace

void SharedRules::add(unsigned position, const ExportProfile& profile) {
  assert(dialects_.empty());
  if (position >= profiles_.size()) {
    profiles_.resize(position + 1);
    without_rules_.resize(position + 1);
  }
  profiles_[position] = profile;
  without_rules_[position] = profile.without_rules();
  members_ |= bit(position);
}

// The budget changes only between turns, when nothing points into the index. In a reload, each bank
// has two.
void SharedRules::follow_budget(const Table& table) {
  const std::size_t bytes =
      std::min(most_index_bytes, table.budget.share(Scratch::rules) / table.bank_count() / 2);
  if (!dialects_.empty() && bytes >= allowed_bytes_ / 4 && bytes / 4 <= allowed_bytes_) return;
  SharedRules fresh;
  for (const unsigned position : SetBits{members_}) fresh.add(position, profiles_[position]);
  fresh.allowed_bytes_ = bytes;
  *this = std::move(fresh);
  index();
}

void SharedRules::index() {
  tests_ = RuleTests{allowed_bytes_ / 2};
  kinds_.resize(profiles_.size());
  std::size_t bytes_left = allowed_bytes_ / 2;
  const auto for_each_alike = [this](const std::vector<ExportProfile>& all, const auto& visit) {
    for (SlotMask left = members_, alike = 0; left != 0; left &= ~alike) {
      const ExportProfile& first = all[lowest_bit(left)];
      effort::spend(effort::Steps{2} * count_bits(left));
      keep_alike(alike = left, [&](unsigned at) { return all[at].encodes_like(first); });
      visit(alike, first);
    }
  };
  for_each_alike(without_rules_,
                 [&](SlotMask alike, const ExportProfile&) { dialects_.push_back({alike}); });
  boost::unordered_flat_map<std::uint64_t, std::uint32_t> places;
  for_each_alike(profiles_, [&](SlotMask kind, const ExportProfile& profile) {
    const std::uint64_t dialect = profile.dialect();
    Kind its{kind, dialect, dialect, dialect, 0, profile.roas != nullptr};
    if (profile.filter) {
      its.key += profile.filter->fingerprint() + 1;
      std::vector<Screen> screens = profile.filter->screens();
      // Without room, the filter counts as one rule that any route may meet.
      if (bytes_for(screens) > bytes_left) screens = profile.filter->Filter::screens();
      bytes_left -= std::min(bytes_left, bytes_for(screens));
      for (const Screen& screen : screens)
        its.broad_key += add_screen(screen, kind, places) ? screen.identity : 0;
    }
    for (const unsigned position : SetBits{kind}) kinds_[position] = its;
  });
  for (SlotMask left = members_, alike = 0; left != 0; left &= ~alike) {
    keep_alike(alike = left, [&](unsigned at) { return kinds_[at].broad_key; });
    for (const unsigned position : SetBits{alike}) kinds_[position].broadly_alike = alike;
  }
  for (SharedScreen& screen : screens_) index_tags(screen);
  tests_.seal();
}

bool SharedRules::add_screen(const Screen& screen, SlotMask kind,
                             boost::unordered_flat_map<std::uint64_t, std::uint32_t>& places) {
  effort::spend(200);
  const ExportProfile& profile = profiles_[lowest_bit(kind)];
  Fingerprint key;
  key.add(screen.identity_without_tags,
          screen.needs_class ? std::bit_cast<std::uintptr_t>(profile.roas.get()) : 0);
  const auto [place, is_new] = places.try_emplace(key.value(), screens_.size());
  if (is_new)
    screens_.push_back({.key = key.value(), .tags = std::vector<TagColumn>(screen.tags.size())});
  SharedScreen& shared = screens_[place->second];
  shared.members |= kind;
  shared.needs_class = screen.needs_class;
  shared.checks.clear();
  bool is_exact = true;
  for (const auto* conditions : {&screen.on_prefix, &screen.on_path, &screen.on_other_attributes}) {
    for (const Condition* condition : *conditions) {
      if (is_told_by_the_table(*condition, profile.own_asn)) {
        shared.checks.push_back(
            {tests_.add(*condition, kind), condition->expected, conditions == &screen.on_prefix});
      } else {
        is_exact = false;
      }
    }
  }
  if (is_exact && screen.refuses) shared.refusing |= kind;
  for (std::size_t at = 0; at < screen.tags.size(); ++at) {
    for (const unsigned position : SetBits{kind})
      shared.tags[at].values[position] = screen.tags[at];
  }
  const bool is_broad = std::ranges::none_of(
      shared.checks, [&](Check check) { return check.expected && tests_.seeks_an_as(check.test); });
  if (!is_new) return is_broad;
  const auto needed = std::ranges::find_if(shared.checks, &Check::expected);
  (needed == shared.checks.end() ? open_screens_ : consequences_of(needed->test).screens)
      .push_back(place->second);
  return is_broad;
}

void SharedRules::index_tags(SharedScreen& screen) {
  Fingerprint key;
  key.add(screen.key);
  std::vector<TagColumn> varying;
  for (TagColumn& column : screen.tags) {
    column.members = screen.members;
    for (SlotMask left = column.members, alike = 0; left != 0; left &= ~alike) {
      const Tag tag = keep_alike(alike = left, [&](unsigned at) { return column.values[at]; });
      if (alike == column.members) {
        key.add(&column - screen.tags.data(), tag);
        break;
      }
      // A rule adds nothing to a route that has its tag, so those recipients must leave the lot.
      consequences_of(tests_.add_presence(RouteKey::of(tag), alike)).with_this_tag = alike;
      if (left == column.members) varying.push_back(column);
    }
  }
  screen.key = key.value();
  screen.tags = std::move(varying);
}

SharedRules::Consequences& SharedRules::consequences_of(RuleTests::Id test) {
  if (test >= consequences_.size()) consequences_.resize(test + 1);
  return consequences_[test];
}

SharedRules::Sorting SharedRules::sort(const Table& table, OfferId offer,
                                       std::span<const PrefixGroup> places, SlotMask among,
                                       SlotMask apart) {
  follow_budget(table);
  tests_.run(table, offer, places, among);
  SlotMask refusing = 0;
  SlotMask by_prefix = 0;
  passed_.clear();
  const auto try_screen = [&](std::uint32_t index) {
    const SharedScreen& screen = screens_[index];
    const auto may_fail = [&](Check check) { return tests_.may_give(check.test, !check.expected); };
    const auto may_hold = [&](Check check) { return tests_.may_give(check.test, check.expected); };
    if ((screen.members & among) == 0 || !std::ranges::all_of(screen.checks, may_hold)) return;
    if (screen.refusing != 0 && std::ranges::none_of(screen.checks, may_fail))
      refusing |= screen.refusing & among;
    const auto may_part = [&](Check check) { return check.is_on_prefix && may_fail(check); };
    if (screen.needs_class || std::ranges::any_of(screen.checks, may_part))
      by_prefix |= screen.members;
    passed_.push_back(&screen);
  };
  effort::spend(3 + open_screens_.size() / 2);
  std::ranges::for_each(open_screens_, try_screen);
  for (const RuleTests::Id test : tests_.met())
    std::ranges::for_each(consequences_of(test).screens, try_screen);

  among &= ~refusing;
  lots_.clear();
  tags_.clear();
  for (const Lot& dialect : dialects_) {
    if ((dialect.members & among) != 0) lots_.push_back({dialect.members & among});
  }
  divide(apart & among, 0);
  for (const RuleTests::Id test : tests_.met())
    divide(consequences_[test].with_this_tag & among, 0);
  for (const SharedScreen* screen : passed_) {
    divide(screen->members & among, screen->key);
    for (const TagColumn& column : screen->tags) tags_.push_back(&column);
  }
  return {refusing, by_prefix & among, lots_, tags_};
}

void SharedRules::divide(SlotMask members, std::uint64_t key) {
  if (members == 0) return;
  effort::spend(1 + lots_.size() / 8);
  for (std::size_t at = 0, count = lots_.size(); at < count; ++at) {
    const Lot lot = lots_[at];
    if ((lot.members & members) == 0) continue;
    if ((lot.members & ~members) != 0) lots_.push_back({lot.members & ~members, lot.key});
    lots_[at] = {lot.members & members, lot.key + key};
  }
}

}  // namespace kestrel
