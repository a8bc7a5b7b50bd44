#include "core/table/prefix_index.hpp"

#include <map>

#include "sim/random_routes.hpp"

namespace kestrel::sim {
namespace {

// Most are of the usual lengths, as those take paths of their own.
std::vector<ListedPrefix> random_entries(Dice& dice, std::span<const Label> labels) {
  const Family family = dice.pick(all_families);
  const bool is_usual = !dice.one_in(4);
  Label label;
  return several(dice.pick(std::array{1, 63, 64, 65, 2000}), [&] {
    if (dice.one_in(5)) label = dice.pick(labels);
    const Address address = random_address(dice, family);
    const Prefix usual{address, family == Family::ipv4 ? 24U : 56U};
    const Prefix prefix = is_usual && !dice.one_in(20) ? usual : random_prefix(dice, family);
    return ListedPrefix{prefix.length() <= usual.length() || !is_usual ? prefix : usual, label};
  });
}

TEST(PrefixIndex, TakesCatalogsWithTheirLabelsAndReportsEachRepeat) {
  static constexpr std::array<std::uint8_t, 8> communities{0, 1, 0, 1, 0, 1, 0, 2};
  const std::array labels{Label{communities}, Label{communities}.first(4), Label{}};
  for_each_seed(5, [&](Dice& dice) {
    PrefixIndex index{dice.bits()};
    std::map<Prefix, PrefixId> ids;
    for (int round = 0; round < 100; ++round) {
      const auto entries = random_entries(dice, std::span{labels}.first(2 + round % 2));
      Buffer bytes;
      write_body(entries, bytes);
      std::fill_n(bytes.prepare(PrefixIndex::overread), PrefixIndex::overread, 0);
      index.expect(dice.bits() % 100'000, dice.one_in(4) ? 0 : SIZE_MAX);
      std::vector<PrefixIndex::Repeat> repeats;
      const auto pages = index.insert_pinned(read_body(bytes.bytes()).value(), repeats);

      auto repeat = repeats.begin();
      for (std::size_t entry = 0; entry < entries.size(); ++entry) {
        const PrefixId place = prefix_id(pages[entry / page_size], entry % page_size);
        ASSERT_EQ(index.prefix(place), entries[entry].prefix);
        ASSERT_TRUE(is_same_label(index.label(place), entries[entry].label));
        const bool is_repeat = repeat != repeats.end() && repeat->entry == entry;
        const PrefixId id = is_repeat ? (repeat++)->id : place;
        ASSERT_EQ(ids.emplace(entries[entry].prefix, id).first->second, id);
        ASSERT_EQ((index.used(page_of(place)) & bit(place_of(place))) == 0, is_repeat);
      }
      ASSERT_EQ(index.size(), ids.size());
      if (dice.one_in(2)) continue;
      index.unpin(pages);
      for (std::size_t entry = 0; entry < entries.size(); ++entry) {
        const PrefixId place = prefix_id(pages[entry / page_size], entry % page_size);
        if (ids.at(entries[entry].prefix) != place) continue;
        ASSERT_TRUE(is_same_label(index.label(place), entries[entry].label));
      }
    }
    for (const auto& [prefix, id] : ids) ASSERT_EQ(index.find(prefix), id);
  });
}

}  // namespace
}  // namespace kestrel::sim
