#include "core/wire/catalog_body.hpp"

#include <gtest/gtest.h>

namespace kestrel::catalog_body_test {
namespace {

using Labels = std::vector<std::vector<std::uint32_t>>;

// Each of a block's entries starts a label. They have one to four communities.
Labels ordinary_labels() {
  Labels labels(block_size);
  for (std::uint32_t entry = 0; entry < block_size; ++entry)
    labels[entry].assign(1 + entry % 4, 0x10000 + entry);
  return labels;
}

// A body's last block is never read the quick way, so two follow the one with these labels.
std::string_view fault_in(const Labels& labels, std::optional<unsigned> with_stray_bit = {}) {
  Buffer body;
  begin_body(Family::ipv4, 3UZ * block_size, body);
  for (unsigned block = 0; block < 3; ++block) {
    store_big_u64(body.extend(8), block == 0 ? ~0ULL : 0);
    for (unsigned place = 0; place < block_size; ++place) {
      const unsigned last_byte = place == with_stray_bit ? 1 : 0;
      store_big_u32(body.extend(4), (17 + place % 7) << 24 | block << 16 | place << 8 | last_byte);
    }
    for (const auto& label : block == 0 ? labels : Labels{}) {
      body.u8(static_cast<std::uint8_t>(label.size()));
      for (const std::uint32_t community : label) store_big_u32(body.extend(4), community);
    }
  }
  const auto outcome = read_body(body.bytes());
  return outcome ? "" : outcome.error();
}

TEST(CatalogBody, AWellKnownCommunityIsFoundAnywhere) {
  for (unsigned entry = 0; entry < block_size; ++entry) {
    for (unsigned at = 0; at <= entry % 4; ++at) {
      Labels labels = ordinary_labels();
      labels[entry][at] = 0xffff0001;
      EXPECT_EQ(fault_in(labels), "a label is too long or has a well-known community");
      labels[entry][at] = 0xfeffffff;
      EXPECT_EQ(fault_in(labels), "");
    }
  }
}

TEST(CatalogBody, OnlyAWhollyEqualLabelStartsTwice) {
  for (unsigned entry = 1; entry < block_size; ++entry) {
    Labels labels = ordinary_labels();
    labels[entry] = labels[entry - 1] = {1, 2, 3};
    EXPECT_EQ(fault_in(labels), "a label starts twice");
    labels[entry] = {1, 4, 3};
    EXPECT_EQ(fault_in(labels), "");
  }
}

TEST(CatalogBody, ALabelHasALimit) {
  Labels labels = ordinary_labels();
  labels[5].resize(most_communities_in_a_label);
  EXPECT_EQ(fault_in(labels), "");
  labels[5].push_back(0);
  EXPECT_EQ(fault_in(labels), "a label is too long or has a well-known community");
}

TEST(CatalogBody, AStrayBitIsFoundInAnyPrefix) {
  for (unsigned place = 0; place < block_size; ++place)
    EXPECT_EQ(fault_in(ordinary_labels(), place), "a prefix has bits set past its length");
}

}  // namespace
}  // namespace kestrel::catalog_body_test
