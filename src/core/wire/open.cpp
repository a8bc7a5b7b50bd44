#include "core/wire/open.hpp"

#include <fmt/format.h>

#include <utility>

#include "core/wire/catalog_records.hpp"
#include "core/wire/message.hpp"

namespace kestrel {
namespace {

constexpr std::uint8_t bgp_version = 4;
constexpr std::uint8_t capabilities_parameter = 2;
constexpr std::uint8_t long_form_marker = 255;  // RFC 9072
constexpr std::uint32_t catalogs_magic = 0x4b524750;
constexpr std::uint8_t catalogs_length = 5;
constexpr std::uint32_t features_magic = 0x4b524654;  // KRFT
constexpr std::uint8_t features_length = 6;
constexpr std::uint32_t meds_magic = 0x4b52464c;  // KRFL
constexpr std::uint8_t meds_length = 5;
constexpr std::uint8_t reflects_flag = 1;
constexpr std::uint16_t restarted_flag = 0x8000;
constexpr std::uint16_t notifications_flag = 0x4000;
constexpr std::uint16_t restart_time_mask = 0x0fff;
constexpr std::uint8_t forwarding_flag = 0x80;

enum class Capability : std::uint8_t {
  multiprotocol = 1,
  route_refresh = 2,
  extended_next_hop = 5,
  extended_messages = 6,
  role = 9,
  graceful_restart = 64,
  four_byte_as = 65,
  add_path = 69,
  catalogs = 239,  // for experiments, so others use it too
  meds = 240,      // likewise
};

std::unexpected<Notification> malformed(const char* what) {
  return std::unexpected(Notification{ErrorCode::malformed_open, what});
}

// One of a wrong length counts as absent. Routers that follow an early draft send it empty.
std::optional<RestartCapability> read_restart(Reader& value) {
  if (value.rest().size() % 4 != 2) return std::nullopt;
  const std::uint16_t head = value.u16();
  RestartCapability restart{.has_restarted = (head & restarted_flag) != 0,
                            .covers_notifications = (head & notifications_flag) != 0,
                            .time = static_cast<std::uint16_t>(head & restart_time_mask)};
  while (!value.empty()) {
    const std::uint16_t afi = value.u16();
    const std::optional<Family> family = family_of(afi, value.u8());
    const bool forwards = (value.u8() & forwarding_flag) != 0;
    if (!family) continue;
    restart.families[*family] = true;
    restart.forwarding[*family] = forwards;
  }
  return restart;
}

Buffer encode_restart(const RestartCapability& restart) {
  Buffer out;
  out.u16((restart.has_restarted ? restarted_flag : 0) |
          (restart.covers_notifications ? notifications_flag : 0) | restart.time);
  for (const Family family : all_families) {
    if (!restart.families[family]) continue;
    out.u16(afi_of(family));
    out.u8(unicast_safi);
    out.u8(restart.forwarding[family] ? forwarding_flag : 0);
  }
  return out;
}

// RFC 7911 §4 would ignore all of it for one unknown value. But FRR writes 0 for a family in which
// it is off, and holds to the other entries, so the two ends would disagree on the encoding.
void read_add_path(Reader& value, PerFamily<AddPath>& modes) {
  if (value.rest().size() % 4 != 0) return;
  while (!value.empty()) {
    const std::uint16_t afi = value.u16();
    const std::optional<Family> family = family_of(afi, value.u8());
    const AddPath mode{value.u8()};
    if (family && mode != AddPath::off && mode <= AddPath::both) modes[*family] = mode;
  }
}

Buffer encode_add_path(PerFamily<AddPath> modes) {
  Buffer out;
  for (const Family family : all_families) {
    if (modes[family] == AddPath::off) continue;
    out.u16(afi_of(family));
    out.u8(unicast_safi);
    out.u8(std::to_underlying(modes[family]));
  }
  return out;
}

class OpenDecoder {
 public:
  std::expected<Open, Notification> decode(Bytes body) {
    Reader reader{body};
    if (reader.u8() != bgp_version) {
      return std::unexpected(Notification{ErrorCode::unsupported_version, {}, {0, bgp_version}});
    }
    open_.asn = Asn{reader.u16()};
    open_.hold_time = reader.u16();
    open_.id = RouterId{reader.u32()};
    std::size_t length = reader.u8();
    const bool long_form = length > 0 && !reader.empty() && reader.rest()[0] == long_form_marker;
    if (long_form) {
      reader.u8();
      length = reader.u16();
    }
    if (!reader.ok() || length != reader.rest().size()) return malformed("wrong parameter length");
    while (!reader.empty()) {
      const std::uint8_t type = reader.u8();
      const Bytes value = reader.take(long_form ? reader.u16() : reader.u8());
      if (!reader.ok()) return malformed("a parameter overruns the message");
      if (type != capabilities_parameter) {
        return std::unexpected(
            Notification{ErrorCode::unsupported_optional_parameter, fmt::format("type {}", type)});
      }
      if (auto read = read_capabilities(value); !read) return std::unexpected(read.error());
    }
    if (!multiprotocol_) open_.families.ipv4 = true;
    return open_;
  }

 private:
  std::expected<void, Notification> read_capabilities(Bytes bytes) {
    for (Reader reader{bytes}; !reader.empty();) {
      const Capability code{reader.u8()};
      Reader value{reader.take(reader.u8())};
      const std::optional<Role> earlier_role = open_.role;
      read_capability(code, value);
      if (!reader.ok() || !value.ok() || !value.empty()) {
        return malformed("a capability has the wrong length");
      }
      if (earlier_role && earlier_role != open_.role) {
        return std::unexpected(Notification{ErrorCode::role_mismatch, "it names two roles"});
      }
    }
    return {};
  }

  void read_capability(Capability code, Reader& value) {
    switch (code) {
      case Capability::multiprotocol: {
        multiprotocol_ = true;
        const std::uint16_t afi = value.u16();
        value.u8();
        const std::uint8_t safi = value.u8();
        const auto family = family_of(afi, unicast_safi);
        if (family && safi == unicast_safi) open_.families[*family] = true;
        if (family && safi == flowspec_safi) open_.flowspec[*family] = true;
        return;
      }
      case Capability::extended_next_hop:
        while (!value.empty()) {
          const std::uint16_t afi = value.u16();
          const bool is_ipv4 = family_of(afi, value.u16()) == Family::ipv4;
          if (value.u16() == afi_of(Family::ipv6) && is_ipv4) open_.extended_next_hop = true;
        }
        return;
      case Capability::role:
        open_.role = Role{value.u8()};
        return;
      case Capability::four_byte_as:
        open_.four_byte_as = true;
        open_.asn = Asn{value.u32()};
        return;
      case Capability::route_refresh:
        open_.route_refresh = true;
        break;
      case Capability::extended_messages:
        open_.extended_messages = true;
        break;
      case Capability::graceful_restart:
        open_.restart = read_restart(value);
        break;
      case Capability::add_path:
        read_add_path(value, open_.add_path);
        break;
      case Capability::meds:
        if (value.rest().size() >= meds_length && value.u32() == meds_magic)
          open_.reflects = (value.u8() & reflects_flag) != 0;
        break;
      case Capability::catalogs:
        read_catalogs_or_features(value);
        break;
      default:
        open_.has_unknown_capability = true;
        break;
    }
    value.take_rest();  // RFC 5492 §3: an unknown capability is ignored
  }

  void read_catalogs_or_features(Reader& value) {
    const std::size_t length = value.rest().size();
    const std::uint32_t magic = length >= catalogs_length ? value.u32() : 0;
    if (magic == features_magic && length >= features_length) open_.features = {value.u16()};
    if (magic == catalogs_magic) {
      const bool is_ours = value.u8() == catalogs_version && value.rest().empty();
      (is_ours ? open_.catalogs : open_.has_other_version) = true;
    }
  }

  Open open_;
  bool multiprotocol_ = false;
};

}  // namespace

Buffer encode_capabilities(const Open& open) {
  Buffer out;
  const auto begin = [&](Capability code, std::uint8_t length) {
    out.u8(std::to_underlying(code));
    out.u8(length);
  };
  for (const Family family : all_families) {
    if (!open.families[family]) continue;
    begin(Capability::multiprotocol, 4);
    out.u16(afi_of(family));
    out.u16(unicast_safi);
  }
  for (const Family family : all_families) {
    if (!open.flowspec[family]) continue;
    begin(Capability::multiprotocol, 4);
    out.u16(afi_of(family));
    out.u16(flowspec_safi);
  }
  if (open.route_refresh) begin(Capability::route_refresh, 0);
  if (open.extended_next_hop) {
    begin(Capability::extended_next_hop, 6);
    out.u16(afi_of(Family::ipv4));
    out.u16(unicast_safi);
    out.u16(afi_of(Family::ipv6));
  }
  if (open.extended_messages) begin(Capability::extended_messages, 0);
  if (open.role) {
    begin(Capability::role, 1);
    out.u8(std::to_underlying(*open.role));
  }
  if (open.restart) {
    const Buffer value = encode_restart(*open.restart);
    begin(Capability::graceful_restart, static_cast<std::uint8_t>(value.size()));
    out.append(value.bytes());
  }
  if (open.four_byte_as) {
    begin(Capability::four_byte_as, 4);
    out.u32(std::to_underlying(open.asn));
  }
  if (const Buffer value = encode_add_path(open.add_path); !value.empty()) {
    begin(Capability::add_path, static_cast<std::uint8_t>(value.size()));
    out.append(value.bytes());
  }
  if (open.reflects.has_value()) {
    begin(Capability::meds, meds_length);
    out.u32(meds_magic);
    out.u8(*open.reflects ? reflects_flag : 0);
  }
  if (open.catalogs && open.features != Features{}) {
    begin(Capability::catalogs, features_length);
    out.u32(features_magic);
    out.u16(open.features.bits);
  }
  if (open.catalogs) {
    begin(Capability::catalogs, catalogs_length);
    out.u32(catalogs_magic);
    out.u8(catalogs_version);
  }
  return out;
}

std::expected<Open, Notification> decode_open(Bytes body) { return OpenDecoder{}.decode(body); }

void encode(const Open& open, Buffer& out) {
  const Buffer capabilities = encode_capabilities(open);
  const std::size_t start = begin_message(MessageType::open, out);
  out.u8(bgp_version);
  out.u16(two_byte_form(open.asn));
  out.u16(open.hold_time);
  out.u32(std::to_underlying(open.id));
  out.u8(static_cast<std::uint8_t>(capabilities.size() + 2));
  out.u8(capabilities_parameter);
  out.u8(static_cast<std::uint8_t>(capabilities.size()));
  out.append(capabilities.bytes());
  finish_message(start, out);
}

}  // namespace kestrel
