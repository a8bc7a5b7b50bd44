#include "core/policy/screen.hpp"

#include "core/policy/earlier_changes.hpp"
#include "core/policy/fingerprint.hpp"

namespace kestrel {
namespace {

bool needs_rpki(const Condition& condition) {
  const auto* aspa = std::get_if<match::AspaState>(&condition.test);
  return aspa != nullptr ? !aspa->records
                         : std::holds_alternative<match::RpkiState>(condition.test);
}

std::vector<std::uint32_t> asns_needed(const Condition& condition) {
  const auto ranges_of = [](const auto& test) {
    if constexpr (requires { test.asns; }) return test.asns.ranges();
    return std::span<const NumberRange>{};
  };
  std::vector<std::uint32_t> asns;
  for (const auto [first, last] : std::visit(ranges_of, condition.test)) {
    if (first != last || !condition.expected) return {};
    asns.push_back(first);
  }
  return asns;
}

}  // namespace

std::vector<Screen> Filter::screens() const {
  return {{.identity = fingerprint(), .needs_class = depends_on_prefix()}};
}

// Rules that only reject may come in any order. So an identity tells how many of the other rules
// come before, and a set of identities then fixes all of the order that matters.
std::vector<Screen> screens_of(const Rules& rules, FilterContext context) {
  const bool makes_requests = make_requests(rules);
  std::vector<Screen> screens;
  std::size_t stage = 0;
  EarlierChanges earlier;
  for (const auto& rule : rules) {
    Screen& screen = screens.emplace_back();
    Fingerprint identity;
    identity.add(shape_of(*rule, context.prepended_asn), context.own_asn, stage);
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
        if (screen.needs_one_of.empty()) screen.needs_one_of = asns_needed(condition);
      } else {
        screen.on_other_attributes.push_back(&condition);
      }
    }
    screen.identity = identity.value();
    if (rule->outcome == Outcome::reject && !rule->spares_requests && !rule->only_requests)
      continue;
    ++stage;
    earlier.add(rule->changes);
  }
  return screens;
}

}  // namespace kestrel
