#pragma once

#include <expected>
#include <optional>

#include "core/base/add_path.hpp"
#include "core/base/address.hpp"
#include "core/base/buffer.hpp"
#include "core/wire/features.hpp"
#include "core/wire/notification.hpp"

namespace kestrel {

// What a two-byte field holds in place of a larger AS (RFC 6793).
inline constexpr Asn as_trans{23456};
constexpr bool needs_four_bytes(Asn asn) { return asn > Asn{0xffff}; }
constexpr std::uint16_t two_byte_form(Asn asn) {
  return static_cast<std::uint16_t>(needs_four_bytes(asn) ? as_trans : asn);
}

// The sender's own role (RFC 9234 §4.1).
enum class Role : std::uint8_t { provider, route_server, route_server_client, customer, peer };

// RFC 4724 §3.
struct RestartCapability {
  bool has_restarted = false;
  bool covers_notifications = false;  // RFC 8538 §2
  std::uint16_t time = 0;             // in seconds
  PerFamily<bool> families;           // whose routes are to be kept during its restarts
  PerFamily<bool> forwarding;         // which it has gone on forwarding during the last

  [[nodiscard]] bool lists_a_family() const { return families.ipv4 || families.ipv6; }
  bool operator==(const RestartCapability&) const = default;
};

struct Open {
  Asn asn{};
  std::uint16_t hold_time = 0;
  RouterId id{};
  PerFamily<bool> families;
  std::optional<Role> role;
  bool four_byte_as = false;
  bool route_refresh = false;
  bool extended_messages = false;
  bool extended_next_hop = false;  // IPv4 routes may have IPv6 next hops (RFC 8950)
  bool catalogs = false;           // docs/catalogs.md
  std::optional<bool> reflects;    // present if it removes MEDs beside a reflector
  bool has_other_version = false;  // of the capability for catalogs. Only read, never sent
  std::optional<RestartCapability> restart{};
  PerFamily<AddPath> add_path{};
  bool has_unknown_capability = false;  // only read, never sent
  Features features{};                  // sent only along with `catalogs`
  PerFamily<bool> flowspec{};

  [[nodiscard]] bool is_from_kestrel() const { return catalogs || has_other_version; }
  // Some settings turn off both of Kestrel's own capabilities, so their absence proves nothing.
  // After refusals it also concedes extended messages, but never to one that offers catalogs.
  // An OPEN without four-byte ASes is not judged (journal/bugs/424).
  [[nodiscard]] bool cannot_be_from_kestrel(const Open& ours) const {
    return four_byte_as && !is_from_kestrel() && !reflects.has_value() &&
           (has_unknown_capability || (!extended_messages && ours.catalogs));
  }
  [[nodiscard]] bool restarts_gracefully() const { return restart && restart->lists_a_family(); }
  bool operator==(const Open&) const = default;
};

std::expected<Open, Notification> decode_open(Bytes body);
void encode(const Open& open, Buffer& out);
Buffer encode_capabilities(const Open& open);

}  // namespace kestrel
