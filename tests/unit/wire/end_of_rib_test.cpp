#include <gtest/gtest.h>

#include "core/wire/update_decoder.hpp"

namespace kestrel {
namespace {

class EndOfRib : public testing::Test {
 protected:
  using Field = std::vector<std::uint8_t>;

  static std::optional<Family> ended_by(const Field& withdrawn,
                                        std::initializer_list<Field> attributes,
                                        const Field& announced) {
    Buffer block;
    for (const Field& attribute : attributes) block.append(attribute);
    Buffer body;
    body.u16(withdrawn.size());
    body.append(withdrawn);
    body.u16(block.size());
    body.append(block.bytes());
    body.append(announced);
    UpdateDecoder decoder;
    return decoder.decode(body.bytes(), {}).value()->end_of_rib;
  }

  Field no_ipv6{0x80, 15, 3, 0, 2, 1};  // an empty MP_UNREACH_NLRI
  Field origin{0x40, 1, 1, 0};
  Field path{0x40, 2, 6, 2, 1, 0, 0, 0, 7};
  Field next_hop{0x40, 3, 4, 10, 0, 0, 2};
};

TEST_F(EndOfRib, HasThreeForms) {
  EXPECT_EQ(ended_by({}, {}, {}), Family::ipv4);
  EXPECT_EQ(ended_by({}, {no_ipv6}, {}), Family::ipv6);
  EXPECT_EQ(ended_by({}, {{0x90, 15, 0, 3, 0, 2, 1}}, {}), Family::ipv6);
}

TEST_F(EndOfRib, MustStandAlone) {
  const Field ipv6_route{0x80, 14, 23, 0, 2, 1, 16, 0xfd, 0, 0, 0, 0, 0,
                         0,    0,  0,  0, 0, 0, 0,  0,    0, 2, 0, 8, 0x2a};
  EXPECT_EQ(ended_by({}, {no_ipv6, origin, path, ipv6_route}, {}), std::nullopt);
  EXPECT_EQ(ended_by({}, {origin, path, next_hop, no_ipv6}, {8, 1}), std::nullopt);
  EXPECT_EQ(ended_by({}, {no_ipv6}, {8, 1}), std::nullopt);
  EXPECT_EQ(ended_by({0}, {no_ipv6}, {}), std::nullopt);
  EXPECT_EQ(ended_by({}, {no_ipv6, origin}, {}), std::nullopt);
}

}  // namespace
}  // namespace kestrel
