#include "core/base/address.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "core/base/number.hpp"

namespace kestrel {
namespace {

constexpr std::array<std::uint8_t, 12> mapped_ipv4_lead{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

}  // namespace

Address Address::ipv4(std::uint32_t host_order) {
  Address address;
  store_big_u32(address.bytes_.data(), host_order);
  return address;
}

std::optional<Address> Address::parse(std::string_view text) {
  std::array<char, INET6_ADDRSTRLEN> terminated{};
  if (text.size() >= terminated.size() || text.contains('\0')) return std::nullopt;
  std::ranges::copy(text, terminated.begin());
  Address address;
  address.family_ = text.contains(':') ? Family::ipv6 : Family::ipv4;
  const int domain = address.family_ == Family::ipv6 ? AF_INET6 : AF_INET;
  if (inet_pton(domain, terminated.data(), address.bytes_.data()) != 1) return std::nullopt;
  return address;
}

bool Address::is_link_local() const {
  return family_ == Family::ipv6 && bytes_[0] == 0xfe && (bytes_[1] & 0xc0) == 0x80;
}

bool Address::is_loopback() const {
  constexpr decltype(bytes_) ipv6_loopback{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
  return family_ == Family::ipv4 ? bytes_[0] == 127 : bytes_ == ipv6_loopback;
}

bool Address::is_multicast() const {
  return family_ == Family::ipv4 ? (bytes_[0] & 0xf0) == 0xe0 : bytes_[0] == 0xff;
}

Address Address::mapped_to_ipv6() const {
  if (family_ == Family::ipv6) return *this;
  Address mapped{Family::ipv6, mapped_ipv4_lead};
  std::ranges::copy(bytes(), mapped.bytes_.begin() + mapped_ipv4_lead.size());
  return mapped;
}

Address Address::unmapped() const {
  const bool is_mapped =
      family_ == Family::ipv6 &&
      std::ranges::equal(bytes().first(mapped_ipv4_lead.size()), mapped_ipv4_lead);
  return is_mapped ? Address{Family::ipv4, bytes().subspan(mapped_ipv4_lead.size())} : *this;
}

std::optional<Endpoint> Endpoint::parse(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return std::nullopt;
  std::string_view host = text.substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);
  const auto address = Address::parse(host);
  const auto port = parse_number<std::uint16_t>(text.substr(colon + 1));
  if (!address || !port || bracketed != (address->family() == Family::ipv6)) return std::nullopt;
  return Endpoint{*address, *port};
}

std::expected<Prefix, std::string> Prefix::parse(std::string_view text) {
  const std::size_t slash = text.find('/');
  if (slash == std::string_view::npos) {
    return std::unexpected("a prefix needs a length, as in 192.0.2.0/24");
  }
  const auto address = Address::parse(text.substr(0, slash));
  if (!address) return std::unexpected("the part before the slash is not an IP address");
  const auto length = parse_number<unsigned>(text.substr(slash + 1));
  const unsigned longest = address_bits(address->family());
  if (!length || *length > longest) {
    return std::unexpected(fmt::format("the length must be a number from 0 to {}", longest));
  }
  const Prefix prefix{*address, *length};
  if (prefix.address() != *address) {
    return std::unexpected(
        fmt::format("bits are set past the length; did you mean {}?", to_string(prefix)));
  }
  return prefix;
}

bool Prefix::contains(const Prefix& other) const {
  return family() == other.family() && length_ <= other.length_ &&
         Prefix{other.address_, length_}.address_.bytes_ == address_.bytes_;
}

std::string to_string(const Endpoint& endpoint) {
  const std::string host = to_string(endpoint.address);
  return endpoint.address.family() == Family::ipv4 ? fmt::format("{}:{}", host, endpoint.port)
                                                   : fmt::format("[{}]:{}", host, endpoint.port);
}

std::string to_string(RouterId id) { return to_string(Address::ipv4(std::to_underlying(id))); }

}  // namespace kestrel
