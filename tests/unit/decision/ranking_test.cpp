#include "core/decision/best_path.hpp"
#include "sim/random_routes.hpp"

namespace kestrel::sim {
namespace {

// Mostly ties, from few ASes, so that MEDs reorder them.
OfferId random_offer(Table& table, Dice& dice, Slot slot) {
  Attributes attributes{.path = {Asn{dice.between(1, 5)}}, .med = dice.below(4)};
  if (dice.one_in(4)) attributes.path.push_back(Asn{9});
  std::vector<std::uint32_t> words;
  Offer::pack(Assessment{.preference = dice.one_in(8) ? 0U : 100U,
                         .source = slot,
                         .is_served = true,
                         .rejection = dice.one_in(12) ? Rejection::filter : Rejection::none},
              attributes, nullptr, {}, words);
  return table.offers.intern(words);
}

TEST(Ranking, IsTheDecisionAgainAndAgain) {
  for_each_seed(300, [](Dice& dice) {
    Table table{1};
    std::vector<std::uint32_t> offers;
    for (Slot slot = 1, last = dice.between(1, 40); slot <= last; ++slot) {
      table.sources.push_back(
          {.address = Address::ipv4(slot),
           .id = RouterId{dice.below(30)},
           .relationship = Relationship::route_server_client,
           .state = static_cast<SourceState>(dice.one_in(4) ? dice.below(4) : 0)});
      offers.push_back(
          std::to_underlying(dice.one_in(8) ? OfferId::none : random_offer(table, dice, slot)));
    }
    Ranking ranking{table, offers, choose_best(table, offers)};
    for (std::vector<Column> ahead; ahead.size() < offers.size() + 2;) {
      const Column next = choose_best_without(table, offers, ahead);
      ASSERT_EQ(ranking.at(ahead.size()), next);
      ahead.push_back(next);
    }
  });
}

}  // namespace
}  // namespace kestrel::sim
