// What a BFD neighbor sends. The input is packets, each after a byte of delay and a byte of length.

#include "fuzz/fuzzing.hpp"
#include "shell/bfd/speaker.hpp"

namespace kestrel::fuzz {

void try_input(Bytes input) {
  const Address address = Address::ipv4(0x0a000002);
  const auto send = [](const bfd::Peer&, std::uint16_t, const bfd::Packet& packet) {
    bfd::Packet read = bfd::Packet::decode(packet.encode()).value_or(bfd::Packet{});
    if (packet.tally) read.tally = bfd::Tally::decode(packet.tally->encode());
    require(read == packet, "what it sends reads back");
  };
  bfd::Speaker speaker{1, send, [](const bfd::Change&) {}};
  Instant now = Instant{} + Seconds{1};
  speaker.configure(
      {{.name = "neighbor", .address = address, .is_gauged = true, .large_probe = 1500}}, now);
  for (Reader reader{input}; !reader.empty();) {
    const std::uint8_t delay = reader.u8();
    now += Milliseconds{10} * delay;
    const bfd::Envelope envelope{
        .source = {address, 49152}, .single_hop = delay % 2 == 0, .ttl = bfd::full_ttl};
    speaker.receive(envelope, take_up_to(reader, reader.u8()), now);
    require(speaker.advance(now) > now, "it does not spin");
  }
}

}  // namespace kestrel::fuzz
