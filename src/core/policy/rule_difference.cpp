#include "core/policy/rule_difference.hpp"

#include "core/policy/earlier_changes.hpp"

namespace kestrel {
namespace {

// Cheap tests, of which at least one holds for every route that is affected.
class Suspects {
 public:
  Suspects(Rules before, Rules after, Asn own_asn)
      : before_{std::move(before)}, after_{std::move(after)}, own_asn_{own_asn} {}

  // For two rules of the same shape.
  void add_changed_lists(const Rule& was, const Rule& is) {
    for (std::size_t i = 0; i < is.conditions.size(); ++i) {
      const std::pair lists{was.conditions[i].list(), is.conditions[i].list()};
      if (lists.first == nullptr || lists.first->fingerprint() == lists.second->fingerprint())
        continue;
      if (std::ranges::find(changed_lists_, lists) == changed_lists_.end()) {
        changed_lists_.push_back(lists);
        for (const bool was_in : {true, false})
          add_telltale({{was.conditions[i].test, was_in}, {is.conditions[i].test, !was_in}});
      }
    }
  }

  // Later rules may see other attributes than those received.
  void note_earlier(const Changes& changes) {
    earlier_.add(changes);
    may_be_request_ |= std::ranges::count(changes.add_communities, Community::blackhole) != 0;
  }

  // A rule fires only if all its conditions hold, so any one of them will do. False if none is
  // cheap and reliable.
  bool add_edited(const Rule& rule) {
    const auto found = std::ranges::find_if(
        rule.conditions, [&](const Condition& condition) { return is_telling(condition); });
    if (found == rule.conditions.end()) return false;
    (found->list() != nullptr ? on_prefix_ : on_attributes_).push_back(&*found);
    return true;
  }

  // False if no condition is reliable.
  bool add_telltale_of(const Rule& rule) {
    std::vector<Condition> conditions;
    std::ranges::copy_if(rule.conditions, std::back_inserter(conditions),
                         [&](const Condition& one) {
                           return is_telling(one) || (one.depends_on_prefix() && !may_be_request_);
                         });
    if (conditions.empty()) return false;
    add_telltale(std::move(conditions));
    return true;
  }
  [[nodiscard]] const Rules& telltales() const { return telltales_; }

  [[nodiscard]] bool tests_prefixes() const {
    return !changed_lists_.empty() || !on_prefix_.empty();
  }
  [[nodiscard]] bool tests_attributes() const { return !on_attributes_.empty(); }

  // Without branches, so that the look-ups of successive prefixes overlap.
  [[nodiscard]] bool include(const Prefix& prefix) const {
    bool found = false;
    for (const auto& [was, is] : changed_lists_)
      found |= was->contains(prefix) != is->contains(prefix);
    for (const Condition* test : on_prefix_)
      found |= test->list()->contains(prefix) == test->expected;
    return found;
  }
  [[nodiscard]] bool include(const Attributes& route) const {
    return std::ranges::any_of(
        on_attributes_, [&](const Condition* test) { return test->holds_for(route, own_asn_); });
  }

 private:
  void add_telltale(std::vector<Condition> conditions) {
    telltales_.push_back(std::make_shared<const Rule>(
        Rule{.conditions = std::move(conditions), .outcome = Outcome::reject}));
  }

  [[nodiscard]] bool is_telling(const Condition& condition) const {
    return condition.depends_on_prefix() ? condition.list() != nullptr
                                         : !earlier_.may_satisfy(condition);
  }

  Rules before_;  // these two own all that the pointers below refer to
  Rules after_;
  Asn own_asn_;
  std::vector<std::pair<const PrefixList*, const PrefixList*>> changed_lists_;
  std::vector<const Condition*> on_prefix_;
  std::vector<const Condition*> on_attributes_;
  Rules telltales_;
  bool may_be_request_ = false;
  EarlierChanges earlier_;
};

// For two conditions of the same shape.
bool have_same_list(const Condition& one, const Condition& other) {
  return one.list() == nullptr || one.list()->fingerprint() == other.list()->fingerprint();
}

// Null if `add_edited` fails for a rule.
std::shared_ptr<const Suspects> compare(const Rules& before, const Rules& after,
                                        FilterContext context,
                                        bool (Suspects::*add_edited)(const Rule&)) {
  const auto suspects = std::make_shared<Suspects>(before, after, context.own_asn);
  std::span was{before};
  std::span is{after};
  // First those whose lists have stayed too, or an added rule could be paired with its neighbor.
  for (const bool lists_may_differ : {false, true}) {
    const auto pair_up = [&](const Rule& old_rule, const Rule& new_rule) {
      const Asn asn = context.prepended_asn;
      const bool alike =
          shape_of(old_rule, asn) == shape_of(new_rule, asn) &&
          (lists_may_differ ||
           std::ranges::equal(old_rule.conditions, new_rule.conditions, have_same_list));
      if (alike) suspects->add_changed_lists(old_rule, new_rule);
      return alike;
    };
    while (!was.empty() && !is.empty() && pair_up(*was.front(), *is.front())) {
      suspects->note_earlier(is.front()->changes);
      was = was.subspan(1);
      is = is.subspan(1);
    }
    while (!was.empty() && !is.empty() && pair_up(*was.back(), *is.back())) {
      was = was.first(was.size() - 1);
      is = is.first(is.size() - 1);
    }
  }
  const auto add = [&](const auto& rule) { return std::invoke(add_edited, *suspects, *rule); };
  if (!std::ranges::all_of(was, add) || !std::ranges::all_of(is, add)) return nullptr;
  return suspects;
}

}  // namespace

std::optional<Rules> telltale_rules(const Rules& before, const Rules& after,
                                    FilterContext context) {
  const auto suspects = compare(before, after, context, &Suspects::add_telltale_of);
  return suspects ? std::optional{suspects->telltales()} : std::nullopt;
}

std::optional<AffectedRoutes> difference(const Rules& before, const Rules& after,
                                         FilterContext context) {
  const auto suspects = compare(before, after, context, &Suspects::add_edited);
  if (!suspects) return std::nullopt;
  AffectedRoutes affected;
  const auto include = [suspects](const auto& part) { return suspects->include(part); };
  if (suspects->tests_prefixes()) affected.by_prefix = include;
  if (suspects->tests_attributes()) affected.by_attributes = include;
  return affected;
}

}  // namespace kestrel
