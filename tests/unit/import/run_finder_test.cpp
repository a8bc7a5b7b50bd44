#include "core/import/run_finder.hpp"

#include "sim/random_routes.hpp"

namespace kestrel::sim {
namespace {

// Mostly of one cell size, so that runs are long and cross pages. Some ids are free again.
std::vector<Prefix> fill(Table& table, Dice& dice, Family family) {
  const unsigned usual = dice.one_in(2) ? 24 : dice.between(8, address_bits(family));
  std::vector<Prefix> known = several(1500, [&] {
    if (dice.one_in(30)) return random_prefix(dice, family);
    return Prefix{random_address(dice, family), dice.between(usual - 7, usual)};
  });
  for (const Prefix& prefix : known) table.prefixes.find_or_insert(prefix);
  table.add_pages();
  for (int holes = 0; holes < 10; ++holes) {
    table.prefixes.release({dice.below(table.page_count()), bit(dice.below(page_size))});
  }
  return known;
}

// With gaps, strangers, and bits set past the length.
Buffer garbled(Dice& dice, std::span<const Prefix> prefixes) {
  Buffer nlri;
  for (const Prefix& known : prefixes) {
    if (dice.one_in(50)) continue;
    const Prefix prefix = dice.one_in(100) ? random_prefix(dice, known.family()) : known;
    encode(prefix, nlri);
    if (dice.one_in(20)) nlri.data()[nlri.size() - 1] |= bit((8 - prefix.length() % 8) % 8) - 1;
  }
  return nlri;
}

std::vector<Prefix> decoded(Nlri nlri) {
  std::vector<Prefix> prefixes;
  for_each_prefix(nlri, [&](const Prefix& prefix, auto&&...) { prefixes.push_back(prefix); });
  return prefixes;
}

TEST(RunFinder, ItsRunsAndWhatItLeavesSpellTheInput) {
  std::size_t found = 0;
  std::size_t sent = 0;
  for_each_seed(200, [&](Dice& dice) {
    const Family family = dice.pick(all_families);
    Table table{dice.bits()};
    const std::vector<Prefix> known = fill(table, dice, family);
    RunFinder finder{table};
    std::vector<std::uint8_t> input;
    std::size_t size = 0;
    for (std::span rest{known}; !rest.empty();) {
      const std::size_t count = std::min<std::size_t>(rest.size(), 1U << dice.below(9));
      const Buffer piece = garbled(dice, rest.first(count));
      rest = rest.subspan(count);
      input.insert(input.begin() + size, piece.bytes().begin(), piece.bytes().end());
      const std::size_t start = std::exchange(size, size + piece.size());
      input.resize(size + PrefixIndex::overread, 0xff);
      input.shrink_to_fit();
      const Nlri nlri{family, Bytes{input}.first(size)};
      finder.add(nlri, start);
    }
    const Bytes bytes = Bytes{input}.first(size);
    finder.find(bytes);

    Buffer spelled;
    for (std::size_t number = 0; number < finder.stretches().size(); ++number) {
      for (const PrefixGroup run : finder.runs(number)) {
        table.prefixes.append_nlri(run, spelled);
        found += count_bits(run.prefixes);
        for (const unsigned place : SetBits{run.prefixes}) {
          const PrefixId id = prefix_id(run.page, place);
          ASSERT_EQ(table.prefixes.find(table.prefixes.prefix(id)), id);
        }
      }
      const RunFinder::Stretch& left = finder.stretches()[number];
      spelled.append(bytes.subspan(left.at, left.end - left.at));
    }
    EXPECT_TRUE(decoded({family, spelled.bytes()}) == decoded({family, bytes}));
    sent += decoded({family, bytes}).size();
  });
  EXPECT_GT(found, sent / 4);
}

}  // namespace
}  // namespace kestrel::sim
