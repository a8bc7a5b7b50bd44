#include "shell/bfd/packet.hpp"

#include <utility>

namespace kestrel::bfd {
namespace {

constexpr unsigned version = 1;
constexpr unsigned poll_flag = 0x20;
constexpr unsigned final_flag = 0x10;
constexpr unsigned authentication_flag = 0x04;
constexpr unsigned demand_flag = 0x02;
constexpr unsigned multipoint_flag = 0x01;

}  // namespace

const char* to_string(State state) {
  constexpr std::array names{"admin-down", "down", "init", "up"};
  return names.at(std::to_underlying(state));
}

std::optional<Packet> Packet::decode(Bytes bytes) {
  Reader reader{bytes};
  const unsigned version_and_diagnostic = reader.u8();
  const unsigned flags = reader.u8();
  Packet packet{.diagnostic = static_cast<Diagnostic>(version_and_diagnostic & 0x1fU),
                .state = static_cast<State>(flags >> 6U),
                .poll = (flags & poll_flag) != 0,
                .final = (flags & final_flag) != 0,
                .demand = (flags & demand_flag) != 0,
                .multiplier = reader.u8()};
  const std::size_t length = reader.u8();
  packet.my_discriminator = reader.u32();
  packet.your_discriminator = reader.u32();
  packet.desired_transmit = Microseconds{reader.u32()};
  packet.required_receive = Microseconds{reader.u32()};

  if (version_and_diagnostic >> 5U != version || length < size || length > bytes.size()) return {};
  if ((flags & (authentication_flag | multipoint_flag)) != 0) return {};
  if (packet.multiplier == 0 || packet.my_discriminator == 0) return {};
  if (packet.your_discriminator == 0 && packet.state > State::down) return {};
  packet.tally = Tally::decode(bytes.subspan(length));
  return packet;
}

std::array<std::uint8_t, Packet::size> Packet::encode() const {
  std::array<std::uint8_t, size> bytes{};
  bytes[0] = version << 5U | std::to_underlying(diagnostic);
  bytes[1] = static_cast<unsigned>(state) << 6U | (poll ? poll_flag : 0) |
             (final ? final_flag : 0) | (demand ? demand_flag : 0);
  bytes[2] = multiplier;
  bytes[3] = size;
  store_big_u32(&bytes[4], my_discriminator);
  store_big_u32(&bytes[8], your_discriminator);
  store_big_u32(&bytes[12], desired_transmit.count());
  store_big_u32(&bytes[16], required_receive.count());
  return bytes;
}

}  // namespace kestrel::bfd
