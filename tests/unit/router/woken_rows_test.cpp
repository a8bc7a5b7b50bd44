#include <gtest/gtest.h>

#include "core/router/rib.hpp"

namespace kestrel::woken_rows_test {
namespace {

// A neighbor with ADD-PATH is owed nothing by row, so only a wake-up brings it the route.
TEST(WokenRows, EveryPartOfARowThatSplitsTwiceIsWoken) {
  Rib rib{1};
  for (std::uint32_t host = 0; host < 3; ++host) rib.reserve_id(Prefix::host(Address::ipv4(host)));
  const auto split_off = [&](PrefixMask prefixes) {
    rib.isolate(std::array{PrefixGroup{0, prefixes}}, [](RowId /*row*/) { return true; });
  };
  split_off(0b111);
  Waits& waits = rib.exporter().waits();
  waits.note_waiting(rib.table().rows.row_of(0));

  split_off(0b001);
  split_off(0b010);

  unsigned woken = 0;
  waits.take_woken([&](RowId row) { woken += rib.table().rows.size_of(row); });
  EXPECT_EQ(woken, 3);
}

}  // namespace
}  // namespace kestrel::woken_rows_test
