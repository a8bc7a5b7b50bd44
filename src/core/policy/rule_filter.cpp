#include "core/policy/rule_filter.hpp"

#include <fmt/core.h>

#include <utility>

#include "core/policy/binding.hpp"
#include "core/policy/fingerprint.hpp"
#include "core/policy/label_tests.hpp"
#include "core/policy/rule_difference.hpp"
#include "core/policy/screen.hpp"

namespace kestrel {
namespace {

std::size_t size_of_lists(const Attributes& route) {
  return std::span{route.path}.size_bytes() + std::span{route.communities}.size_bytes() +
         std::span{route.large_communities}.size_bytes() + route.opaque.size();
}

bool lacks_aspas(const Condition& condition) {
  const auto* state = std::get_if<match::AspaState>(&condition.test);
  return state != nullptr && !state->records;
}

class RuleFilter final : public Filter {
 public:
  RuleFilter(const Rules& rules, FilterContext context)
      : rules_{rules}, context_{context}, makes_requests_{make_requests(rules)} {
    Fingerprint hash;
    hash.add(context.own_asn, context.carries_blackholes);
    for (const auto& rule : rules) {
      hash.add(shape_of(*rule, context.prepended_asn));
      for (const Condition& condition : rule->conditions) {
        if (const PrefixList* list = condition.list()) hash.add(list->fingerprint());
      }
      touches_communities_ |= rule->touches_standard_communities();
      needs_binding_ |= needs_binding(*rule);
      steps_.push_back(compile(*rule));
      label_tests_.add(*rule);
    }
    fingerprint_ = hash.value();
  }

  [[nodiscard]] const Rules& rules() const { return rules_; }
  [[nodiscard]] FilterContext context() const { return context_; }
  [[nodiscard]] std::size_t prefix_test_count() const { return prefix_tests_.size(); }

  [[nodiscard]] bool depends_on_prefix() const override { return !prefix_tests_.empty(); }
  [[nodiscard]] bool uses_rpki() const override { return rpki_bits_ != 0; }
  [[nodiscard]] bool tells_valid_from_not_found() const override {
    return bits_of_validity_[std::to_underlying(Validity::valid)] !=
           bits_of_validity_[std::to_underlying(Validity::not_found)];
  }
  [[nodiscard]] bool touches_communities() const override { return touches_communities_; }
  [[nodiscard]] bool gives_next_hop(const Address& address) const override {
    return std::ranges::any_of(rules_, [&](const auto& rule) {
      return rule->changes.given_next_hop[address.family()] == address;
    });
  }
  [[nodiscard]] bool defines_ours() const override {
    return std::ranges::any_of(rules_, &Rule::marks_as_ours);
  }
  [[nodiscard]] bool sets_next_hops() const override {
    return std::ranges::any_of(
        rules_, [](const auto& rule) { return rule->changes.next_hop != NextHopChoice::usual; });
  }
  [[nodiscard]] bool depends_on_label() const override { return !label_tests_.empty(); }
  [[nodiscard]] std::optional<std::uint64_t> classify(LabelParts label) const override {
    return label_tests_.classify(label);
  }
  [[nodiscard]] std::uint64_t fingerprint() const override { return fingerprint_; }
  [[nodiscard]] std::vector<Screen> screens() const override {
    return screens_of(rules_, context_);
  }

  [[nodiscard]] std::shared_ptr<const Filter> bound_to(
      const FilterSession& session) const override {
    FilterContext context = context_;
    if (context.prepended_asn == Asn{}) context.prepended_asn = session.asn;
    if (!needs_binding_ && context == context_) return nullptr;
    Rules bound = rules_;
    for (auto& rule : bound) {
      if (needs_binding(*rule))
        rule = std::make_shared<const Rule>(bind_rule(*rule, session, context_.own_asn));
    }
    return std::make_shared<const RuleFilter>(bound, context);
  }

  [[nodiscard]] std::optional<AffectedRoutes> differences_from(
      const Filter& before) const override {
    const auto* old = dynamic_cast<const RuleFilter*>(&before);
    if (old == nullptr || old->context_ != context_) return std::nullopt;
    return difference(old->rules_, rules_, context_);
  }

  [[nodiscard]] std::shared_ptr<const Filter> telltale(const Filter* other) const override {
    const auto* old = dynamic_cast<const RuleFilter*>(other);
    if (other != nullptr && (old == nullptr || old->context_ != context_)) return nullptr;
    const auto rules = telltale_rules(old != nullptr ? old->rules_ : Rules{}, rules_, context_);
    return rules ? make_filter(*rules, context_).value_or(nullptr) : nullptr;
  }

  [[nodiscard]] PrefixClass classify(const Prefix& prefix, const Attributes& attributes,
                                     const RoaTable* roas) const override {
    std::uint64_t bits = 0;
    for (const auto& [list, bit] : lists_) bits |= list->contains(prefix) ? bit : 0;
    for (const Gate& gate : gates_) {
      if (gate.test.failures(bits) == 0) return PrefixClass{bits & gate.bits_so_far};
    }
    const Asn origin = attributes.origin_as(context_.own_asn);
    if (uses_rpki() && roas != nullptr && roas->keeps_waiting(prefix, origin)) {
      return {.tests_passed = bits, .awaits_validation = true};
    }
    const Validity validity = uses_rpki() && roas != nullptr ? roas->validate(prefix, origin, false)
                                                             : Validity::not_found;
    return {.tests_passed = bits | bits_of_validity_[std::to_underlying(validity)],
            .is_valid_as_request = validity == Validity::invalid && context_.carries_blackholes &&
                                   (makes_requests_ || attributes.has(Community::blackhole)) &&
                                   roas->validate(prefix, origin, true) == Validity::valid};
  }

  void prefetch(std::span<const Prefix> prefixes, const RoaTable* roas) const override {
    for (const auto level : {IndexLevel::directory, IndexLevel::fences, IndexLevel::entries}) {
      for (const auto& [list, bit] : lists_) {
        if (!list->is_large()) continue;
        for (const Prefix& prefix : prefixes) list->prefetch(prefix, level);
      }
      if (!uses_rpki() || roas == nullptr) continue;
      for (const Prefix& prefix : prefixes) roas->prefetch(prefix, level);
    }
  }

  Verdict apply(Attributes& attributes, PrefixClass prefix_class) const override {
    return run(attributes, prefix_class, {});
  }
  Verdict apply_to_stored(Attributes& attributes, PrefixClass prefix_class,
                          RoutePast past) const override {
    return run(attributes, prefix_class, past);
  }

 private:
  Verdict run(Attributes& attributes, PrefixClass prefix_class, RoutePast past) const {
    std::uint64_t bits = prefix_class.tests_passed;
    const auto note_request = [&, as_a_route = bits] {
      const bool is_spared =
          prefix_class.is_valid_as_request && attributes.has(Community::blackhole);
      bits = is_spared ? (as_a_route & ~rpki_bits_) |
                             bits_of_validity_[std::to_underlying(Validity::valid)]
                       : as_a_route;
    };
    note_request();
    const Rule* unless_request = nullptr;
    const Rule* if_request = nullptr;
    const std::uint64_t unknown = prefix_class.awaits_validation ? rpki_bits_ : 0;
    NextHopChoice next_hop = NextHopChoice::usual;
    Verdict verdict;
    const std::size_t largest = size_of_lists(attributes) + most_added_bytes;
    for (const Step& step : steps_) {
      if ((step.test.failures(bits) & ~unknown) != 0) continue;
      if (!attributes_may_match(step, attributes, past, prefix_class.awaits_validation)) continue;
      if (((step.test.required | step.test.forbidden) & unknown) != 0) {
        return {.accepted = false,
                .reason = "it waits for the first RPKI records",
                .code = "rpki_pending"};
      }
      const Rule& rule = *step.rule;
      verdict.is_ours |= rule.marks_as_ours;
      if (!rule.changes.empty()) {
        if (!make(rule.changes, attributes, past, next_hop) ||
            size_of_lists(attributes) > largest) {
          return {.accepted = false,
                  .reason = "the rules add more to it than any message can hold",
                  .code = "too_many_communities"};
        }
        note_request();
      }
      if (rule.spares_requests) {
        unless_request = &rule;
      } else if (rule.only_requests) {
        if_request = &rule;
      } else if (rule.outcome != Outcome::next_rule) {
        verdict.accepted = rule.outcome == Outcome::accept;
        verdict.reason = rule.description;
        verdict.code = rule.code;
        break;
      }
    }
    if (const Rule* late = attributes.has(Community::blackhole) ? if_request : unless_request)
      return {.accepted = false, .reason = late->description, .code = late->code};
    verdict.next_hop = next_hop;
    return verdict;
  }

  bool make(const Changes& changes, Attributes& route, RoutePast& past,
            NextHopChoice& next_hop) const {
    const bool fits = change(route, changes, context_.prepended_asn, next_hop);
    past.prepended += changes.prepend;
    if (next_hop == NextHopChoice::given) past.learned_next_hop = nullptr;
    if (changes.touches_med()) past.learned_med = 0;
    return fits;
  }

  struct BitTest {
    std::uint64_t required = 0;
    std::uint64_t forbidden = 0;

    [[nodiscard]] std::uint64_t failures(std::uint64_t bits) const {
      return (~bits & required) | (bits & forbidden);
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
    const Rule* rule = nullptr;
    BitTest test;
    std::vector<const Condition*> attribute_conditions;
  };

  [[nodiscard]] bool attributes_may_match(const Step& step, const Attributes& route, RoutePast past,
                                          bool awaits_records) const {
    return std::ranges::all_of(step.attribute_conditions, [&](const Condition* condition) {
      return (awaits_records && lacks_aspas(*condition)) ||
             condition->holds_for(route, context_.own_asn, past);
    });
  }

  Step compile(const Rule& rule) {
    Step step{.rule = &rule};
    for (const Condition& condition : rule.conditions) {
      if (condition.depends_on_prefix()) {
        (condition.expected ? step.test.required : step.test.forbidden) |= bit_for(condition.test);
      } else {
        step.attribute_conditions.push_back(&condition);
      }
      // A test of ROAs that every route passes, so that both kinds of record share one wait.
      if (lacks_aspas(condition))
        step.test.required |= bit_for(match::RpkiState{{true, true, true}});
    }
    if (!uses_rpki() && step.attribute_conditions.empty() && rule.outcome != Outcome::next_rule) {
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
    rpki_bits_ |= bit;
    for (std::size_t state = 0; state < bits_of_validity_.size(); ++state) {
      if (std::get<match::RpkiState>(test).any_of[state]) bits_of_validity_[state] |= bit;
    }
    return bit;
  }

  Rules rules_;
  FilterContext context_;
  bool makes_requests_;
  std::vector<Step> steps_;
  std::vector<std::uint64_t> prefix_tests_;  // their fingerprints, in the order of their bits
  std::vector<std::pair<const PrefixList*, std::uint64_t>> lists_;
  std::vector<Gate> gates_;
  LabelTests label_tests_;
  std::array<std::uint64_t, 3> bits_of_validity_{};
  std::uint64_t rpki_bits_ = 0;
  bool touches_communities_ = false;
  bool needs_binding_ = false;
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

std::optional<std::shared_ptr<const Filter>> with_first_rule(Rule rule, const Filter* filter) {
  const auto* rest = dynamic_cast<const RuleFilter*>(filter);
  Rules rules = rest != nullptr ? rest->rules() : Rules{};
  rule.spares_requests = rule.spares_requests && make_requests(rules);
  rules.insert(rules.begin(), std::make_shared<const Rule>(std::move(rule)));
  const auto made = make_filter(rules, rest != nullptr ? rest->context() : FilterContext{});
  return made ? std::optional{*made} : std::nullopt;
}

bool have_same_reason_codes(const Filter& one, const Filter& other) {
  const auto* first = dynamic_cast<const RuleFilter*>(&one);
  const auto* second = dynamic_cast<const RuleFilter*>(&other);
  return first != nullptr && second != nullptr &&
         std::ranges::equal(first->rules(), second->rules(), {}, &Rule::code, &Rule::code);
}

}  // namespace kestrel
