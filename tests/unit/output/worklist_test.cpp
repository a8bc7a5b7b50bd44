#include "core/output/worklist.hpp"

#include <map>

#include "sim/random_routes.hpp"

namespace kestrel::sim {
namespace {

TEST(Worklist, KeepsARoutesRowsTogetherAndSmallRoutesInTheOrderOfTheirFirstPrefixes) {
  for_each_seed(40, [](Dice& dice) {
    const std::size_t count = dice.below(dice.one_in(2) ? 30 : 20'000);
    const auto routes = several(1 + count / dice.between(1, dice.one_in(4) ? 50 : 2),
                                [&] { return dice.below(1U << 24); });
    Worklist worklist{1, {}};
    std::map<std::uint32_t, std::vector<PrefixId>> by_route;
    for (PrefixId row = 0, prefix = 0; row < count; ++row, prefix += dice.between(1, 64)) {
      const std::uint32_t route = dice.pick(routes);
      worklist.add(OfferId{route}, prefix, 1);
      by_route[route].push_back(prefix);
      if (dice.one_in(700)) worklist.end_gathering_slice(false);
    }
    worklist.end_gathering_slice(true);
    while (worklist.stage() == Worklist::Stage::sorting) worklist.sort_slice(dice.between(1, 3000));

    std::vector<std::vector<PrefixId>> groups;
    groups.reserve(by_route.size());
    for (const auto& [route, rows] : by_route) groups.push_back(rows);
    if (2 * groups.size() > count) std::ranges::sort(groups);
    std::vector<PrefixId> expected;
    for (const auto& rows : groups) expected.insert(expected.end(), rows.begin(), rows.end());
    EXPECT_TRUE(std::ranges::equal(worklist.rows(), expected));
  });
}

}  // namespace
}  // namespace kestrel::sim
