#include "policy/rule_filter.hpp"

#include <fmt/core.h>

#include <boost/hana/functional/overload.hpp>
#include <utility>

#include "policy/fingerprint.hpp"

namespace kestrel {
namespace {

using boost::hana::overload;

std::uint64_t fingerprint_of(const Condition::Test& test) {
  Fingerprint hash;
  hash.add(test.index());
  std::visit(overload([&](const match::PrefixIn& in) { hash.add(in.list->fingerprint()); },
                      [&](const match::RpkiState& state) { hash.add(state.any_of); },
                      [&](const match::Path& path) {
                        for (const PathPattern& pattern : path.any_of) hash.add_each(pattern.steps);
                      },
                      [&](const match::PathLongerThan& longer) { hash.add(longer.length); },
                      [&](const match::HasCommunity& has) {
                        hash.add_each(has.any_of.standard);
                        hash.add_each(has.any_of.large);
                      },
                      [&](const auto& on_asns) { hash.add_each(on_asns.asns.ranges()); }),
             test);
  return hash.value();
}

// All of the rule but what its prefix lists contain.
void add_shape(Fingerprint& hash, const Rule& rule, Asn prepended_asn) {
  hash.add(rule.outcome, rule.conditions.size());
  for (const Condition& condition : rule.conditions) {
    const bool is_list = std::holds_alternative<match::PrefixIn>(condition.test);
    hash.add(is_list ? 0 : fingerprint_of(condition.test), condition.expected);
  }
  const Changes& changes = rule.changes;
  for (const auto& value : {changes.preference, changes.med}) {
    hash.add(value.has_value(), value.value_or(0));
  }
  hash.add(changes.prepend, changes.prepend == 0 ? Asn{} : prepended_asn);
  hash.add_each(changes.remove_communities.standard);
  hash.add_each(changes.remove_communities.large);
  hash.add_each(changes.add_communities);
  hash.add_each(changes.add_large_communities);
}

Asn origin_of(const Attributes& attributes, Asn own_asn) {
  return attributes.path.empty() ? own_asn : attributes.path.back();
}

// The tests on attributes. Those on the prefix were answered by classify().
struct AttributeTests {
  const Attributes& route;
  Asn own_asn;

  bool operator()(const match::PrefixIn&) const { std::unreachable(); }
  bool operator()(const match::RpkiState&) const { std::unreachable(); }
  bool operator()(const match::Path& test) const {
    return std::ranges::any_of(test.any_of,
                               [&](auto& pattern) { return pattern.matches(route.path); });
  }
  bool operator()(const match::PathContains& test) const {
    return std::ranges::any_of(route.path, [&](Asn asn) { return test.asns.contains(asn); });
  }
  bool operator()(const match::FirstAs& test) const {
    return !route.path.empty() && test.asns.contains(route.path.front());
  }
  bool operator()(const match::OriginAs& test) const {
    return test.asns.contains(origin_of(route, own_asn));
  }
  bool operator()(const match::PathLongerThan& test) const {
    return route.path.size() > test.length;
  }
  bool operator()(const match::HasCommunity& test) const { return test.any_of.is_on(route); }
};

void change(Attributes& route, const Changes& changes, Asn prepended_asn) {
  if (changes.preference) route.local_pref = changes.preference;
  if (changes.med) route.med = changes.med;
  route.path.insert(route.path.begin(), changes.prepend, prepended_asn);
  const auto removed = [&](const auto& one) { return changes.remove_communities.contains(one); };
  std::erase_if(route.communities, removed);
  std::erase_if(route.large_communities, removed);
  for (const Community community : changes.add_communities) {
    if (!route.has(community)) route.communities.push_back(community);
  }
  auto& large = route.large_communities;
  for (const LargeCommunity& community : changes.add_large_communities) {
    const auto place = std::ranges::lower_bound(large, community);
    if (place == large.end() || *place != community) large.insert(place, community);
  }
}

class RuleFilter final : public Filter {
 public:
  RuleFilter(const Rules& rules, FilterContext context) : context_{context} {
    Fingerprint hash;
    hash.add(context.own_asn);
    for (const auto& rule : rules) {
      add_shape(hash, *rule, context.prepended_asn);
      steps_.push_back(compile(rule));
    }
    shape_ = hash.value();
    for (const SharedList& list : list_uses_) hash.add(list->fingerprint());
    fingerprint_ = hash.value();
  }

  [[nodiscard]] std::size_t prefix_test_count() const { return prefix_tests_.size(); }

  [[nodiscard]] bool depends_on_prefix() const override { return !prefix_tests_.empty(); }
  [[nodiscard]] bool uses_rpki() const override { return uses_rpki_; }
  [[nodiscard]] std::uint64_t fingerprint() const override { return fingerprint_; }

  [[nodiscard]] AffectedPrefixes differences_from(const Filter& before) const override {
    const auto* old = dynamic_cast<const RuleFilter*>(&before);
    if (old == nullptr || old->shape_ != shape_) return {};
    std::vector<std::pair<SharedList, SharedList>> changed;
    for (std::size_t i = 0; i < list_uses_.size(); ++i) {
      const std::pair lists{old->list_uses_[i], list_uses_[i]};
      if (lists.first->fingerprint() == lists.second->fingerprint()) continue;
      if (std::ranges::find(changed, lists) == changed.end()) changed.push_back(lists);
    }
    return [changed = std::move(changed)](const Prefix& prefix) {
      bool differs = false;
      for (const auto& [was, is] : changed)
        differs |= was->contains(prefix) != is->contains(prefix);
      return differs;
    };
  }

  [[nodiscard]] PrefixClass classify(const Prefix& prefix, const Attributes& attributes,
                                     const RoaTable* roas) const override {
    std::uint64_t bits = 0;
    for (const auto& [list, bit] : lists_) bits |= list->contains(prefix) ? bit : 0;
    for (const Gate& gate : gates_) {
      if (gate.test.passes(bits)) return PrefixClass{bits & gate.bits_so_far};
    }
    const Validity validity = uses_rpki_ && roas != nullptr
                                  ? roas->validate(prefix, origin_of(attributes, context_.own_asn))
                                  : Validity::not_found;
    return PrefixClass{bits | bits_of_validity_[std::to_underlying(validity)]};
  }

  void prefetch(std::span<const Prefix> prefixes, const RoaTable* roas) const override {
    for (const auto level : {IndexLevel::directory, IndexLevel::fences, IndexLevel::entries}) {
      for (const auto& [list, bit] : lists_) {
        if (!list->is_large()) continue;
        for (const Prefix& prefix : prefixes) list->prefetch(prefix, level);
      }
      if (!uses_rpki_ || roas == nullptr) continue;
      for (const Prefix& prefix : prefixes) roas->prefetch(prefix, level);
    }
  }

  Verdict apply(Attributes& attributes, PrefixClass prefix_class) const override {
    const std::uint64_t bits = std::to_underlying(prefix_class);
    const auto holds = [&](const Condition* condition) {
      return std::visit(AttributeTests{attributes, context_.own_asn}, condition->test) ==
             condition->expected;
    };
    for (const Step& step : steps_) {
      if (!step.test.passes(bits)) continue;
      if (!std::ranges::all_of(step.attribute_conditions, holds)) continue;
      const Rule& rule = *step.rule;
      if (!rule.changes.empty()) change(attributes, rule.changes, context_.prepended_asn);
      if (rule.outcome != Outcome::next_rule) {
        return {rule.outcome == Outcome::accept, rule.description};
      }
    }
    return {};
  }

 private:
  using SharedList = std::shared_ptr<const PrefixList>;

  struct BitTest {
    std::uint64_t required = 0;
    std::uint64_t forbidden = 0;

    [[nodiscard]] bool passes(std::uint64_t bits) const {
      return ((~bits & required) | (bits & forbidden)) == 0;
    }
  };
  // A rule, ahead of any RPKI test, that decides by prefix lists alone. Where it does, the bits of
  // later rules cannot matter, so origin validation is spared and fewer classes arise.
  struct Gate {
    BitTest test;
    std::uint64_t bits_so_far = 0;
  };
  // A rule, with its conditions on the prefix turned into bits of the class.
  struct Step {
    std::shared_ptr<const Rule> rule;
    BitTest test;
    std::vector<const Condition*> attribute_conditions;
  };

  Step compile(const std::shared_ptr<const Rule>& rule) {
    Step step{.rule = rule};
    for (const Condition& condition : rule->conditions) {
      const auto* in = std::get_if<match::PrefixIn>(&condition.test);
      if (in != nullptr) list_uses_.push_back(in->list);
      if (in != nullptr || std::holds_alternative<match::RpkiState>(condition.test)) {
        (condition.expected ? step.test.required : step.test.forbidden) |= bit_for(condition.test);
      } else {
        step.attribute_conditions.push_back(&condition);
      }
    }
    if (!uses_rpki_ && step.attribute_conditions.empty() && rule->outcome != Outcome::next_rule) {
      gates_.push_back({step.test, lists_.empty() ? 0 : (lists_.back().second << 1U) - 1});
    }
    return step;
  }

  std::uint64_t bit_for(const Condition::Test& test) {
    const std::uint64_t identity = fingerprint_of(test);
    const std::size_t index = std::ranges::find(prefix_tests_, identity) - prefix_tests_.begin();
    // Past the limit the filter is thrown away.
    const std::uint64_t bit = std::uint64_t{1} << (index % max_prefix_tests);
    if (index < prefix_tests_.size()) return bit;
    prefix_tests_.push_back(identity);
    if (const auto* in = std::get_if<match::PrefixIn>(&test)) {
      lists_.emplace_back(in->list.get(), bit);
      return bit;
    }
    uses_rpki_ = true;
    for (std::size_t state = 0; state < bits_of_validity_.size(); ++state) {
      if (std::get<match::RpkiState>(test).any_of[state]) bits_of_validity_[state] |= bit;
    }
    return bit;
  }

  FilterContext context_;
  std::vector<Step> steps_;
  std::vector<std::uint64_t> prefix_tests_;  // their fingerprints, in the order of their bits
  std::vector<std::pair<const PrefixList*, std::uint64_t>> lists_;
  std::vector<SharedList> list_uses_;  // one for each condition on a list
  std::vector<Gate> gates_;
  std::array<std::uint64_t, 3> bits_of_validity_{};
  bool uses_rpki_ = false;
  std::uint64_t shape_ = 0;  // the fingerprint without the lists' contents
  std::uint64_t fingerprint_ = 0;
};

}  // namespace

std::expected<std::shared_ptr<const Filter>, std::string> make_filter(const Rules& rules,
                                                                      FilterContext context) {
  auto filter = std::make_shared<const RuleFilter>(rules, context);
  if (filter->prefix_test_count() > max_prefix_tests) {
    return std::unexpected{
        fmt::format("these rules use {} different prefix lists and RPKI tests; the limit is {}",
                    filter->prefix_test_count(), max_prefix_tests)};
  }
  return filter;
}

}  // namespace kestrel
