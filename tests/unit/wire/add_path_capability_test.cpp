#include <gtest/gtest.h>

#include "core/wire/message.hpp"
#include "core/wire/open.hpp"

namespace kestrel {
namespace {

PerFamily<AddPath> modes_read_from(PerFamily<std::uint8_t> values) {
  Buffer message;
  encode(Open{.asn = Asn{1}, .id = RouterId{1}, .add_path = {AddPath::both, AddPath::both}},
         message);
  const Bytes body = frame_message(message.bytes()).value().value().body;
  std::vector changed(body.begin(), body.end());
  changed.at(changed.size() - 5) = values.ipv4;  // it is the last capability
  changed.back() = values.ipv6;
  return decode_open(changed).value().add_path;
}

TEST(AddPathCapability, AnUnknownValueTurnsOffOnlyItsOwnFamily) {
  using Modes = PerFamily<AddPath>;
  for (const std::uint8_t unknown : {0, 4, 255}) {
    EXPECT_EQ(modes_read_from({unknown, 1}), (Modes{AddPath::off, AddPath::receive}));
    EXPECT_EQ(modes_read_from({3, unknown}), (Modes{AddPath::both, AddPath::off}));
  }
}

}  // namespace
}  // namespace kestrel
