#include "sim/random_routes.hpp"

namespace kestrel::sim {
namespace {

// Mostly four bytes each, and often just either side of that. Of the exact size, for the
// sanitizers.
std::vector<std::uint8_t> nearly_quartets(Dice& dice, Family family) {
  const Buffer nlri = as_nlri(several(dice.below(30), [&] {
    const unsigned odd =
        dice.one_in(2) ? dice.pick(std::array{16U, 25U}) : dice.between(0, address_bits(family));
    return Prefix{random_address(dice, family), dice.one_in(8) ? odd : dice.between(17, 24)};
  }));
  return {nlri.bytes().begin(), nlri.bytes().end()};
}

// Where the prefixes end, one by one, that are of a legal length and lie within `room`.
std::size_t end_of_whole_prefixes(Nlri nlri, std::size_t room) {
  std::size_t end = 0;
  while (end < nlri.bytes.size() && nlri.bytes[end] <= address_bits(nlri.family) &&
         end + encoded_size(nlri.bytes[end]) <= room) {
    end += encoded_size(nlri.bytes[end]);
  }
  return end;
}

TEST(Nlri, IsJudgedFourAtATimeAsOneAtATime) {
  for_each_seed(20'000, [](Dice& dice) {
    const Family family = dice.pick(all_families);
    std::vector<std::uint8_t> bytes = nearly_quartets(dice, family);
    if (!bytes.empty() && dice.one_in(2)) bytes[dice.below(bytes.size())] = dice.below(256);
    if (dice.one_in(3))
      bytes = std::vector(bytes.begin(), bytes.begin() + dice.below(bytes.size() + 1));
    EXPECT_EQ(is_well_formed({family, bytes}),
              end_of_whole_prefixes({family, bytes}, bytes.size()) == bytes.size());
  });
}

TEST(Nlri, IsCutAfterTheLastPrefixThatFits) {
  for_each_seed(2000, [](Dice& dice) {
    const Family family = dice.pick(all_families);
    const std::vector<std::uint8_t> bytes = nearly_quartets(dice, family);
    for (std::size_t room = 0; room <= bytes.size() + 1; ++room) {
      ASSERT_EQ(leading_prefixes(bytes, room).size(), end_of_whole_prefixes({family, bytes}, room));
    }
  });
}

}  // namespace
}  // namespace kestrel::sim
