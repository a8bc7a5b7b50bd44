#pragma once

#include <array>
#include <optional>

#include "core/base/bytes.hpp"
#include "core/base/link_faults.hpp"

namespace kestrel::bfd {

// What one Kestrel puts after a control packet for another, where RFC 9764 has its padding.
struct Tally {
  static constexpr std::size_t size = 12;
  static constexpr std::uint16_t unknown_loss = 0xffff;
  static constexpr std::uint16_t total_loss = 10'000;

  bool is_probe = false;  // the packet is only there to be counted, and is no news for BFD
  bool is_large = false;  // such a probe has no serial of its own
  bool wants_probes = false;
  LinkFaults found;  // just now, among the packets that its sender receives
  std::uint16_t loss = unknown_loss;
  std::uint16_t large_sent = 0;
  std::uint32_t serial = 0;

  static std::optional<Tally> decode(Bytes bytes) {
    Reader reader{bytes};
    if (bytes.size() < size || reader.u16() != magic) return std::nullopt;
    const unsigned flags = reader.u8();
    return Tally{.is_probe = (flags & 1U) != 0,
                 .is_large = (flags & 2U) != 0,
                 .wants_probes = (flags & 4U) != 0,
                 .found = {reader.u8()},
                 .loss = reader.u16(),
                 .large_sent = reader.u16(),
                 .serial = reader.u32()};
  }
  [[nodiscard]] std::array<std::uint8_t, size> encode() const {
    std::array<std::uint8_t, size> bytes{};
    const unsigned flags = (is_probe ? 1U : 0U) | (is_large ? 2U : 0U) | (wants_probes ? 4U : 0U);
    store_big_u32(bytes.data(), magic << 16U | flags << 8U | found.bits);
    store_big_u32(&bytes[4], std::uint32_t{loss} << 16U | large_sent);
    store_big_u32(&bytes[8], serial);
    return bytes;
  }
  bool operator==(const Tally&) const = default;

 private:
  static constexpr std::uint32_t magic = 0x4b54;  // "KT"
};

}  // namespace kestrel::bfd
