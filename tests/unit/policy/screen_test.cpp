#include "core/policy/screen.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "core/policy/rule_filter.hpp"

namespace kestrel {
namespace {

constexpr Asn own{64500};

// Few enough that different filters often share them, and each can see what another has done.
std::shared_ptr<const Rule> draw_rule(std::mt19937& dice) {
  Rule rule{.outcome = static_cast<Outcome>(dice() % 4 % 3)};
  const auto number = static_cast<std::uint32_t>(1 + dice() % 2);
  const bool expected = dice() % 3 != 0;
  if (dice() % 2 == 0) {
    rule.conditions = {
        {match::HasCommunity{{.standard = {{{{0, 0}, {number, number}}}}}}, expected}};
  } else if (dice() % 2 == 0) {
    rule.conditions = {{match::PathLongerThan{number}, expected}};
  }
  if (rule.outcome != Outcome::reject) {
    const std::array<Changes, 6> changes{
        {{.med = number},
         {.add_med = number},
         {.prepend = 1},
         {.remove_communities = {.standard = {{{{0, 0}, {number, number}}}}}},
         {.add_communities = {Community{number}}},
         {}}};
    rule.changes = changes.at(dice() % changes.size());
  }
  return std::make_shared<const Rule>(std::move(rule));
}

std::set<std::uint64_t> screens_passed(const Filter& filter, const Attributes& route) {
  const auto holds = [&](const Condition* condition) { return condition->holds_for(route, own); };
  std::set<std::uint64_t> passed;
  for (const Screen& screen : filter.screens()) {
    if (std::ranges::all_of(screen.on_path, holds) &&
        std::ranges::all_of(screen.on_other_attributes, holds))
      passed.insert(screen.identity);
  }
  return passed;
}

TEST(Screens, FiltersTreatARouteAlikeIfItPassesTheSameOnes) {
  std::mt19937 dice{1};  // NOLINT(cert-msc*)
  for (const Attributes& route :
       {Attributes{.path = {Asn{1}}},
        Attributes{.path = {Asn{1}, Asn{2}}, .communities = {Community{1}}}}) {
    std::map<std::set<std::uint64_t>, std::optional<Attributes>> results;
    std::set<std::uint64_t> filters;
    for (int count = 0; count < 20'000; ++count) {
      Rules rules(1 + dice() % 4);
      std::ranges::generate(rules, [&] { return draw_rule(dice); });
      const auto filter = make_filter(rules, {own, own}).value();
      std::optional<Attributes> result = route;
      if (!filter->apply(*result, {}).accepted) result.reset();
      ASSERT_EQ(results.try_emplace(screens_passed(*filter, route), result).first->second, result);
      filters.insert(filter->fingerprint());
    }
    EXPECT_LT(results.size(), filters.size() * 3 / 4);
  }
}

TEST(Screens, StillTestACommunityAfterARuleThatCannotAddIt) {
  const auto passed_with = [](const Changes& first, std::uint32_t refused) {
    const Rule own_rule{
        .conditions = {{match::HasCommunity{{.standard = {{{{0, 0}, {refused, refused}}}}}}}},
        .outcome = Outcome::reject};
    const Rules rules{std::make_shared<const Rule>(Rule{.changes = first}),
                      std::make_shared<const Rule>(own_rule)};
    return screens_passed(*make_filter(rules, {own, own}).value(), {.path = {Asn{1}}});
  };
  const Changes adding{.add_communities = {Community{3}}};
  for (const Changes& first : {adding, Changes{.drop_attributes = {AttributeType{99}}},
                               Changes{.remove_communities = {.standard = {{}}}}})
    EXPECT_EQ(passed_with(first, 1), passed_with(first, 2));
  EXPECT_NE(passed_with(adding, 1), passed_with(adding, 3));
}

}  // namespace
}  // namespace kestrel
