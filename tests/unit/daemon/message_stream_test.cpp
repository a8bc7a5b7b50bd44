#include "shell/kestreld/message_stream.hpp"

#include <gtest/gtest.h>

#include <random>

#include "core/wire/message.hpp"

namespace kestrel {
namespace {

// A writer like Connection and a stand-in take turns at a socket that takes any part of a write.
struct SharedSocket {
  std::size_t up_to(std::size_t most) { return random() % (most + 1); }

  void queue_update() {
    Buffer update;
    const std::size_t start = begin_message(MessageType::update, update);
    for (std::size_t left = 4 + up_to(8); left > 0; --left) update.u8(up_to(255));
    finish_message(start, update);
    updates.append(update.bytes());
    output.append(update.bytes().subspan(std::exchange(probed, 0)));
  }
  std::size_t write(Bytes bytes, std::size_t room) {
    const std::size_t lead = stream.take_lead();
    bytes = bytes.subspan(lead);
    const std::size_t taken = std::min(room, bytes.size());
    if (!bytes.empty()) stream.note_write(bytes, taken);
    wire.append(bytes.first(taken));
    return lead + taken;
  }
  void flush(std::size_t room) { output.drop_front(write(output.bytes(), room)); }
  void stand_in() {
    const Bytes sign = stream.sign_of_life();
    const std::size_t taken = sign.size() == header_size ? header_size : up_to(sign.size());
    wire.append(sign.first(taken));
    EXPECT_TRUE(stream.note_sign_of_life(taken));
  }
  void take_a_turn() {
    constexpr std::array<std::uint8_t, 1> probe{0xff};
    const std::size_t turn = up_to(7);
    if (turn < 2) stand_in();
    if (turn > 3 && output.empty() && probed < marker_size) probed += write(probe, up_to(1));
    if (turn == 2) queue_update();
    if (turn >= 2 && !output.empty()) flush(up_to(3) == 0 ? 0 : up_to(40));
  }

  std::minstd_rand random{1};
  MessageStream stream;
  Buffer updates;
  Buffer output;
  Buffer wire;
  std::size_t probed = 0;
};

TEST(MessageStream, PutsKeepalivesOnlyBetweenMessagesAndLosesNoByte) {
  SharedSocket socket;
  for (int turn = 0; turn < 100'000; ++turn) socket.take_a_turn();
  socket.queue_update();
  socket.flush(socket.output.size());

  Buffer updates;
  std::size_t keepalives = 0;
  for (Bytes rest = socket.wire.bytes(); !rest.empty();) {
    const Message message = frame_message(rest).value().value();
    if (message.type == MessageType::keepalive) ++keepalives;
    if (message.type == MessageType::update) updates.append(rest.first(message.size()));
    rest = rest.subspan(message.size());
  }
  EXPECT_TRUE(std::ranges::equal(updates.bytes(), socket.updates.bytes()));
  EXPECT_GT(keepalives, 1000);
}

}  // namespace
}  // namespace kestrel
