#include <arpa/inet.h>
#include <gtest/gtest.h>

#include "core/base/address.hpp"

namespace kestrel {
namespace {

TEST(AddressText, EveryPatternOfZeroGroupsReadsAsTheSystemWritesIt) {
  for (const std::uint16_t filler : {0x1, 0xab, 0xfedc, 0xffff}) {
    for (unsigned pattern = 0; pattern < 256; ++pattern) {
      std::array<std::uint8_t, 16> bytes{};
      for (std::size_t group = 0; group < 8; ++group) {
        if ((pattern >> group & 1) != 0) store_big_u16(&bytes[2 * group], filler);
      }
      const Address address{Family::ipv6, bytes};
      EXPECT_EQ(Address::parse(to_string(address)), address);
      // The system has a dotted form for the deprecated IPv4-compatible addresses.
      if (pattern % 128 == 64) continue;
      std::array<char, INET6_ADDRSTRLEN> text{};
      EXPECT_EQ(to_string(address), inet_ntop(AF_INET6, bytes.data(), text.data(), text.size()));
    }
  }
}

TEST(AddressText, NumbersReadAsTheLibraryWritesThem) {
  for (std::uint32_t step = 0; step <= 20'000; ++step) {
    for (const std::uint32_t number :
         {step, step * 9'999, step * 10'000, 100'010'000 - step, 0xffff'ffff - step}) {
      std::array<char, room_for_text> text{};
      ASSERT_EQ(std::string(text.data(), write_text(number, text.data())), std::to_string(number));
    }
  }
}

TEST(AddressText, PrefixesComeOutAsTheyWentIn) {
  for (const char* text : {"0.0.0.0/0", "9.10.99.100/32", "255.255.255.0/24", "::/0",
                           "::ffff:1.2.3.0/120", "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff/128"}) {
    EXPECT_EQ(to_string(*Prefix::parse(text)), text);
  }
}

}  // namespace
}  // namespace kestrel
