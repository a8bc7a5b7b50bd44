#include "updates.hpp"

namespace kestrel::bench::large {
namespace {

constexpr std::uint16_t ipv6_head = 0x2a01;
constexpr std::size_t nearly_full = 4080;

std::size_t begin_message(Buffer& out, std::uint8_t type) {
  std::fill_n(out.extend(18), 18, 0xff);
  out.u8(type);
  return out.size() - 19;
}

void end_message(Buffer& out, std::size_t start) {
  store_big_u16(out.data() + start + 16, out.size() - start);
}

// Puts the length of what `write` appends before that.
void with_length(Buffer& out, const auto& write) {
  out.u16(0);
  const std::size_t start = out.size();
  write();
  store_big_u16(out.data() + start - 2, out.size() - start);
}

void append_attributes(Buffer& out, Sender sender, const Route& route) {
  out.u32(0x40010100);  // ORIGIN
  out.u16(0x4002);
  out.u8(2 + 4 * route.path.size());
  out.u16(0x200 + route.path.size());
  for (const std::uint32_t asn : route.path) out.u32(asn);
  const auto append_number = [&](std::uint8_t type, std::uint32_t value) {
    out.append(std::array<std::uint8_t, 3>{0x40, type, 4});
    out.u32(value);
  };
  if (!sender.is_ipv6) append_number(3, first_address + sender.session);
  if (sender.is_internal) append_number(5, 100);
  if (route.communities.empty()) return;
  const std::size_t size = 4 * route.communities.size();
  out.u16(size > 0xff ? 0xd008 : 0xc008);
  size > 0xff ? out.u16(size) : out.u8(size);
  for (const std::uint32_t community : route.communities) out.u32(community);
}

// Takes as many of the keys as fit.
void append_update(Buffer& out, Sender sender, const Route* route, std::span<const Key>& keys) {
  const std::size_t start = begin_message(out, 2);
  const auto append_keys = [&] {
    for (; !keys.empty() && out.size() - start < nearly_full; keys = keys.subspan(1)) {
      out.u8(length_of(keys.front()) + (sender.is_ipv6 ? 16 : 0));
      if (sender.is_ipv6) out.u16(ipv6_head);
      out.u32(address_of(keys.front()));
      out.truncate(out.size() - 4 + (length_of(keys.front()) + 7) / 8);
    }
  };
  const auto append_multiprotocol = [&] {
    out.append(std::array<std::uint8_t, 3>{0, 2, 1});
    if (route != nullptr) {
      out.u8(16);
      for (const std::uint32_t word : {0xfd000000U, 0U, 0U, 0x10001 + sender.session})
        out.u32(word);
      out.u8(0);
    }
    append_keys();
  };
  with_length(out, [&] {
    if (route == nullptr && !sender.is_ipv6) append_keys();
  });
  with_length(out, [&] {
    if (route != nullptr) append_attributes(out, sender, *route);
    if (!sender.is_ipv6) return;
    out.u16(route != nullptr ? 0x900e : 0x900f);
    with_length(out, append_multiprotocol);
  });
  if (route != nullptr && !sender.is_ipv6) append_keys();
  end_message(out, start);
}

}  // namespace

Key take_key(Reader& nlri, bool is_ipv6) {
  const std::uint32_t length = nlri.u8() - (is_ipv6 ? 16 : 0);
  if (is_ipv6 && nlri.u16() != ipv6_head) return 0;
  std::uint32_t address = 0;
  for (unsigned shift = 32; const std::uint8_t byte : nlri.take(std::min((length + 7) / 8, 4U)))
    address |= std::uint32_t{byte} << (shift -= 8);
  return key_of(address, length);
}

std::uint64_t Route::hash() const {
  std::uint64_t sum = 1;
  for (const std::uint32_t asn : path) sum = mix(sum + asn);
  for (const std::uint32_t community : communities) sum += mix(community);
  return sum;
}

void append_updates(Buffer& out, Sender sender, const Route* route, std::span<const Key> keys) {
  while (!keys.empty()) append_update(out, sender, route, keys);
}

void append_end_of_rib(Buffer& out, bool is_ipv6) {
  std::span<const Key> none;
  append_update(out, {.is_ipv6 = is_ipv6}, nullptr, none);
}

void append_open(Buffer& out, Sender sender, bool takes_path_ids) {
  Buffer capabilities;
  capabilities.append(std::array<std::uint8_t, 10>{1, 4, 0, 1, 0, 1, 2, 0, 65, 4});
  capabilities.u32(sender.is_internal ? router_asn : first_asn + sender.session);
  if (sender.is_ipv6) capabilities.append(std::array<std::uint8_t, 6>{1, 4, 0, 2, 0, 1});
  if (takes_path_ids) {
    capabilities.u16(0x4504);
    capabilities.u32(sender.is_ipv6 ? 0x00020101 : 0x00010101);
  }
  const std::size_t start = begin_message(out, 1);
  out.u8(4);
  out.u16(23456);
  out.u16(180);
  out.u32(first_address + sender.session);
  out.u8(capabilities.size() + 2);
  out.u16(0x200 + capabilities.size());
  out.append(capabilities.bytes());
  end_message(out, start);
}

void append_keepalive(Buffer& out) { end_message(out, begin_message(out, 4)); }

}  // namespace kestrel::bench::large
