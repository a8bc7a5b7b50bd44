// The MARKER record of docs/catalogs.md.

#include <gmock/gmock.h>

#include "core/wire/catalog_records.hpp"

namespace kestrel::marker_test {
namespace {

using Octets = std::vector<std::uint8_t>;

std::optional<Marker> read(const Octets& bytes, Features features = our_features) {
  Reader reader{bytes};
  Record record;
  if (!read_record(reader, record, features)) return std::nullopt;
  EXPECT_TRUE(reader.empty());
  return record.marker;
}

TEST(MarkerRecord, HasAPlaceForEachField) {
  for (const auto& [marker, bytes] : std::vector<std::pair<Marker, Octets>>{
           {{}, {19, 6, 0, 0}},
           {{.stage = Stage::below, .hops = 255}, {19, 0, 255, 0}},
           {{.stage = Stage::up, .has_losses = true}, {19, 2, 0, 1}},
           {{.abstains = true}, {19, 6, 0, 2}},
           {{.stage = Stage::above, .is_outside = true}, {19, 3, 0, 4}}}) {
    Buffer out;
    encode({.kind = RecordKind::marker, .marker = marker}, out);
    EXPECT_THAT(out.bytes(), testing::ElementsAreArray(bytes));
    EXPECT_EQ(read(bytes), marker);
  }
}

TEST(MarkerRecord, MayHaveUnknownFlags) { EXPECT_EQ(read({19, 6, 0, 0x80}), Marker{}); }

TEST(MarkerRecord, IsRefusedIfFaultyOrNotAgreed) {
  EXPECT_EQ(read({19, 7, 0, 0}), std::nullopt);
  EXPECT_EQ(read({19, 6, 0}), std::nullopt);
  EXPECT_EQ(read({19, 6, 0, 0}, Features{0b11}), std::nullopt);
}

}  // namespace
}  // namespace kestrel::marker_test
