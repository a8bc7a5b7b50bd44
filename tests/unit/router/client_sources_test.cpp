#include "core/output/client_sources.hpp"

#include <gtest/gtest.h>

namespace kestrel::client_sources_test {
namespace {

// The holders who are unsure once two equal rows with these notes have merged.
SlotMask unsure_after_merging(const std::vector<ClientSources::Entry>& one,
                              const std::vector<ClientSources::Entry>& other, SlotMask holders) {
  Table table{1};
  ClientSources sources{table};
  table.rows.fit(1);
  for (const PrefixMask prefix : {1, 2}) {
    table.rows.change(
        {0, prefix}, [](RowId) { return true; },
        [&](RowId row) {
          table.rows[row].insert(0, offer_id(64, Family::ipv4));
          sources.set(row, prefix == 1 ? one : other, holders);
        });
  }
  table.rows.merge_in_page(0);
  EXPECT_EQ(table.rows.count(), 1);
  return sources.unsure(table.rows.row_of(0), holders);
}

TEST(ClientSources, OutlastAMergeInWhicheverOrderTheClientsWereServed) {
  EXPECT_EQ(unsure_after_merging({{1, 0b01}, {2, 0b10}}, {{2, 0b10}, {1, 0b01}}, 0b11), 0);
}

TEST(ClientSources, OutlastAMergeThoughOneRowStillNamesAClientThatHasGone) {
  EXPECT_EQ(unsure_after_merging({{2, 0b10}, {1, 0b01}}, {{1, 0b01}}, 0b01), 0);
}

TEST(ClientSources, AreLostInAMergeOnlyForAClientThatHasDifferentOnes) {
  EXPECT_EQ(unsure_after_merging({{1, 0b01}, {2, 0b10}}, {{1, 0b11}}, 0b11), 0b10);
}

}  // namespace
}  // namespace kestrel::client_sources_test
