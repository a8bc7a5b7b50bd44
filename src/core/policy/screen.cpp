#include "core/policy/screen.hpp"

#include "core/policy/business_rules.hpp"
#include "core/policy/earlier_changes.hpp"
#include "core/policy/fingerprint.hpp"

namespace kestrel {
namespace {

bool needs_rpki(const Condition& condition) {
  const auto* aspa = std::get_if<match::AspaState>(&condition.test);
  return aspa != nullptr ? !aspa->records
                         : std::holds_alternative<match::RpkiState>(condition.test);
}

// Finding each takes a pass over the filter.
constexpr std::size_t most_tags_tried = 16;

// Export acts on these after the rules have run.
bool is_reserved(Community community, Asn /*own*/) { return is_well_known(community); }
bool is_reserved(LargeCommunity community, Asn own) {
  return community == customer_tag(own) || community == discard_tag(own) ||
         community == linger_tag(own) || is_reason(community, own);
}

bool looks_for(const Condition& condition, auto community) {
  const auto has_it = [&](const CommunitySet& set) { return set.contains(community); };
  if (const auto* has = std::get_if<match::HasCommunity>(&condition.test))
    return has_it(has->any_of);
  const auto* has_all = std::get_if<match::HasAllCommunities>(&condition.test);
  return has_all != nullptr && std::ranges::any_of(has_all->each_of, has_it);
}

// Takes the rule's tags out of one of its lists of additions, and returns a fingerprint of their
// places.
template <typename Value>
std::uint64_t take_tags(std::vector<Value> Changes::* list, Changes& changes, const Rules& rules,
                        std::size_t at, Asn own_asn, std::vector<Tag>& tags) {
  const auto is_tag = [&](Value value) {
    std::size_t additions = 0;
    for (const auto& rule : rules) additions += std::ranges::count(rule->changes.*list, value);
    const auto depends_on_it = [&](const auto& later) {
      return later->changes.remove_communities.contains(value) ||
             std::ranges::any_of(later->conditions,
                                 [&](const Condition& one) { return looks_for(one, value); });
    };
    return additions == 1 && !is_reserved(value, own_asn) &&
           std::ranges::none_of(std::span{rules}.subspan(at + 1), depends_on_it);
  };
  Fingerprint places;
  (changes.*list).clear();
  for (const Value value : rules[at]->changes.*list) {
    const bool is_taken = is_tag(value);
    places.add(is_taken);
    is_taken ? tags.push_back(Tag{value}) : (changes.*list).push_back(value);
  }
  return places.value();
}

std::uint64_t shape_without_tags(const Rules& rules, std::size_t at, FilterContext context,
                                 std::vector<Tag>& tags) {
  Rule rule = *rules[at];
  Fingerprint shape;
  shape.add(take_tags(&Changes::add_communities, rule.changes, rules, at, context.own_asn, tags));
  shape.add(
      take_tags(&Changes::add_large_communities, rule.changes, rules, at, context.own_asn, tags));
  shape.add(shape_of(rule, context.prepended_asn));
  return shape.value();
}

bool is_told_by_its_screen(const Rule& rule, const EarlierChanges* earlier) {
  return std::ranges::none_of(rule.conditions, [=](const Condition& condition) {
    return needs_rpki(condition) ||
           (earlier != nullptr && (earlier->may_satisfy(condition) ||
                                   earlier->may_satisfy({condition.test, !condition.expected})));
  });
}

std::uint64_t joined(std::uint64_t shape, Fingerprint rest) {
  rest.add(shape);
  return rest.value();
}

}  // namespace

std::vector<Screen> Filter::screens() const {
  return {{.identity = fingerprint(),
           .needs_class = depends_on_prefix(),
           .identity_without_tags = fingerprint()}};
}

// Rules that only reject may come in any order. So an identity tells how many of the other rules
// come before, and a set of identities then fixes all of the order that matters.
std::vector<Screen> screens_of(const Rules& rules, FilterContext context) {
  const bool makes_requests = make_requests(rules);
  std::vector<Screen> screens;
  std::size_t stage = 0;
  std::size_t additions = 0;
  bool may_have_accepted = false;
  EarlierChanges earlier;
  for (const auto& rule : rules) {
    Screen& screen = screens.emplace_back();
    Fingerprint identity;
    identity.add(context.own_asn, stage);
    const bool only_rejects =
        rule->outcome == Outcome::reject && !rule->spares_requests && !rule->only_requests;
    screen.refuses = only_rejects && !may_have_accepted &&
                     is_told_by_its_screen(*rule, stage != 0 ? &earlier : nullptr);
    for (const Condition& condition : rule->conditions) {
      if (const PrefixList* list = condition.list()) {
        identity.add(list->fingerprint());
        screen.on_prefix.push_back(&condition);
      } else if (needs_rpki(condition)) {
        identity.add(context.carries_blackholes, makes_requests);
        screen.needs_class = true;
      } else if (earlier.may_satisfy(condition)) {
        identity.add(&condition - rule->conditions.data());
      } else if (condition.reads() == RoutePart::path) {
        screen.on_path.push_back(&condition);
      } else {
        screen.on_other_attributes.push_back(&condition);
      }
    }
    screen.identity_without_tags = screen.identity =
        joined(shape_of(*rule, context.prepended_asn), identity);
    if (only_rejects) continue;
    const std::size_t added =
        rule->changes.add_communities.size() + rule->changes.add_large_communities.size();
    additions += added;
    if (added != 0 && additions <= most_tags_tried) {
      screen.identity_without_tags =
          joined(shape_without_tags(rules, screens.size() - 1, context, screen.tags), identity);
    }
    may_have_accepted |= rule->outcome == Outcome::accept;
    ++stage;
    earlier.add(rule->changes);
  }
  return screens;
}

}  // namespace kestrel
