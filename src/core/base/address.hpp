#pragma once

#include <algorithm>
#include <array>
#include <cassert>
#include <compare>
#include <expected>
#include <optional>
#include <string>
#include <string_view>

#include "core/base/bytes.hpp"
#include "core/base/identity.hpp"

namespace kestrel {

enum class Family : std::uint8_t { ipv4, ipv6 };
inline constexpr std::array all_families{Family::ipv4, Family::ipv6};

constexpr std::size_t address_size(Family family) { return family == Family::ipv4 ? 4 : 16; }
constexpr unsigned address_bits(Family family) { return family == Family::ipv4 ? 32 : 128; }

// One value for each address family.
template <typename T>
struct PerFamily {
  T ipv4{};
  T ipv6{};

  T& operator[](Family family) { return family == Family::ipv4 ? ipv4 : ipv6; }
  const T& operator[](Family family) const { return family == Family::ipv4 ? ipv4 : ipv6; }
  bool operator==(const PerFamily&) const = default;
};

class Address {
 public:
  Address() = default;
  // `leading` may be shorter than an address; the rest is zero.
  Address(Family family, Bytes leading) : family_{family} {
    std::copy_n(leading.begin(), std::min(leading.size(), address_size(family)), bytes_.begin());
  }
  static Address ipv4(std::uint32_t host_order);
  static std::optional<Address> parse(std::string_view text);

  [[nodiscard]] Family family() const { return family_; }
  [[nodiscard]] Bytes bytes() const { return Bytes{bytes_}.first(address_size(family_)); }
  [[nodiscard]] bool is_unspecified() const { return bytes_ == decltype(bytes_){}; }
  [[nodiscard]] bool is_link_local() const;
  [[nodiscard]] bool is_multicast() const;
  [[nodiscard]] bool is_loopback() const;
  // It can name one host to others beyond its link.
  [[nodiscard]] bool is_routable() const {
    return !is_unspecified() && !is_multicast() && !is_loopback() && !is_link_local() &&
           *this != ipv4(0xffff'ffff) && unmapped() == *this;
  }
  [[nodiscard]] Address mapped_to_ipv6() const;  // a.b.c.d becomes ::ffff:a.b.c.d
  [[nodiscard]] Address unmapped() const;        // the reverse; other addresses stay as they are

  bool operator==(const Address&) const = default;
  auto operator<=>(const Address&) const = default;

 private:
  friend class Prefix;

  Family family_ = Family::ipv4;
  std::array<std::uint8_t, 16> bytes_{};
};

struct Endpoint {
  Address address;
  std::uint16_t port = 0;

  // "10.0.0.1:179" or "[2001:db8::1]:179".
  static std::optional<Endpoint> parse(std::string_view text);
  auto operator<=>(const Endpoint&) const = default;
};

class Prefix {
 public:
  Prefix() = default;
  // Clears the bits past `length`, which must not exceed the family's.
  Prefix(const Address& address, unsigned length)
      : Prefix{address.family_, load_big_u64(address.bytes_.data()),
               load_big_u64(&address.bytes_[8]), length} {}
  // The same from the address's first and last 64 bits. Working in whole words spares the processor
  // from waiting for a run of single bytes to be stored.
  Prefix(Family family, std::uint64_t first, std::uint64_t last, unsigned length)
      : length_{static_cast<std::uint8_t>(length)} {
    assert(length <= address_bits(family));
    const auto leading = [](unsigned count) { return count >= 64 ? ~0ULL : ~(~0ULL >> count); };
    address_.family_ = family;
    store_big_u64(address_.bytes_.data(), first & leading(length));
    store_big_u64(&address_.bytes_[8], last & leading(std::max(length, 64U) - 64));
  }
  static Prefix host(const Address& address) { return {address, address_bits(address.family())}; }
  static Prefix default_route(Family family) { return {Address{family, {}}, 0}; }
  // Refuses bits set past the length: in a file, that is usually a typo.
  static std::expected<Prefix, std::string> parse(std::string_view text);

  [[nodiscard]] const Address& address() const { return address_; }
  [[nodiscard]] Family family() const { return address_.family(); }
  [[nodiscard]] unsigned length() const { return length_; }
  [[nodiscard]] bool contains(const Prefix& other) const;

  bool operator==(const Prefix&) const = default;
  auto operator<=>(const Prefix&) const = default;

 private:
  Address address_;
  std::uint8_t length_ = 0;
};

// These need `room_for_text` bytes at `out`, and return the end of the text.
inline constexpr std::size_t room_for_text = 48;
char* write_text(std::uint32_t number, char* out);
char* write_text(const Address& address, char* out);
char* write_text(const Prefix& prefix, char* out);

std::string to_string(const Address& address);
std::string to_string(const Endpoint& endpoint);
std::string to_string(const Prefix& prefix);
std::string to_string(RouterId id);
constexpr const char* to_string(Family family) { return family == Family::ipv4 ? "ipv4" : "ipv6"; }

}  // namespace kestrel
