#include <bit>
#include <charconv>
#include <cstring>
#include <utility>

#include "core/base/address.hpp"

// Listing a table is mostly this, and inet_ntop() would take several times as long.

namespace kestrel {
namespace {

struct Decimal {
  std::array<char, 3> digits;
  std::uint8_t size;
};

constexpr auto decimals = [] {
  std::array<Decimal, 256> table{};
  for (unsigned value = 0; value < table.size(); ++value) {
    Decimal& entry = table[value];
    for (const unsigned unit : {100, 10, 1}) {
      if (value < unit && unit > 1) continue;
      entry.digits[entry.size++] = static_cast<char>('0' + value / unit % 10);
    }
  }
  return table;
}();

char* write_decimal(std::uint8_t value, char* out) {
  const Decimal decimal = decimals[value];
  std::memcpy(out, &decimal, sizeof(decimal));
  return out + decimal.size;
}

char* write_dotted(std::span<const std::uint8_t, 4> bytes, char* out) {
#pragma GCC unroll 4
  for (const std::uint8_t byte : bytes) {
    out = write_decimal(byte, out);
    *out++ = '.';
  }
  return out - 1;
}

// RFC 5952 §4: lower case, and the first of the longest runs of two or more zeros is left out.
char* write_groups(Bytes bytes, char* out) {
  constexpr unsigned groups = 8;
  const auto group = [&](std::size_t index) { return load_big_u16(&bytes[2 * index]); };
  unsigned gap_end = groups + 1;
  unsigned gap_size = 1;
  for (unsigned index = 0, zeros = 0; index < groups; ++index) {
    zeros = group(index) == 0 ? zeros + 1 : 0;
    if (zeros <= gap_size) continue;
    gap_size = zeros;
    gap_end = index + 1;
  }
  for (unsigned index = 0; index < groups; ++index) {
    if (index == gap_end - gap_size) {
      out = std::fill_n(out, 2, ':');
      index = gap_end - 1;
      continue;
    }
    if (index != 0 && index != gap_end) *out++ = ':';
    out = std::to_chars(out, out + 4, group(index), 16).ptr;
  }
  return out;
}

template <typename Value>
std::string text_of(const Value& value) {
  std::array<char, room_for_text> text;
  return {text.data(), write_text(value, text.data())};
}

}  // namespace

// Up to eight digits at once, each in a byte of one word, so that their count needs no branch.
char* write_text(std::uint32_t number, char* out) {
  if (number >= 100'000'000) return std::to_chars(out, out + room_for_text, number).ptr;
  const std::uint64_t fours = number / 10'000 | std::uint64_t{number % 10'000} << 32;
  const std::uint64_t hundreds = fours * 10'486 >> 20 & 0x7f'0000'007f;
  const std::uint64_t pairs = hundreds | (fours - 100 * hundreds) << 16;
  const std::uint64_t tens = pairs * 103 >> 10 & 0xf'000f'000f'000f;
  const std::uint64_t digits = tens | (pairs - 10 * tens) << 8;
  const unsigned leading_zeros = std::countr_zero(digits | std::uint64_t{1} << 56) / 8;
  boost::endian::store_little_u64(reinterpret_cast<std::uint8_t*>(out),
                                  (digits + 0x3030'3030'3030'3030) >> 8 * leading_zeros);
  return out + 8 - leading_zeros;
}

char* write_text(const Address& address, char* out) {
  if (address.family() == Family::ipv4) return write_dotted(address.bytes().first<4>(), out);
  if (address.unmapped() == address) return write_groups(address.bytes(), out);
  out = std::ranges::copy(std::string_view{"::ffff:"}, out).out;  // RFC 5952 §5
  return write_dotted(address.bytes().last<4>(), out);
}

char* write_text(const Prefix& prefix, char* out) {
  out = write_text(prefix.address(), out);
  *out++ = '/';
  return write_decimal(static_cast<std::uint8_t>(prefix.length()), out);
}

std::string to_string(const Address& address) { return text_of(address); }

std::string to_string(const Prefix& prefix) { return text_of(prefix); }

}  // namespace kestrel
