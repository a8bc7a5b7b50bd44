#include "shell/config_file/neighbors.hpp"

#include <fmt/core.h>
#include <net/if.h>

#include <map>

#include "shell/config_file/filters.hpp"

namespace kestrel::config {
namespace {

// The first `own_key_count` name one neighbor, so a group cannot have them.
constexpr std::size_t own_key_count = 4;
constexpr auto neighbor_keys = std::to_array<std::string_view>({
    "address",
    "name",
    "id",
    "group",
    "port",
    "local_address",
    "interface",
    "asn",
    "relationship",
    "enabled",
    "passive",
    "hold_time",
    "families",
    "password",
    "ttl_security",
    "route_groups",
    "bfd",
    "bfd_port",
    "bfd_interval_ms",
    "bfd_multiplier",
    "max_prefixes",
    "max_prefixes_action",
    "reflector_client",
    "default_route",
    "accept_default_route",
    "drop_attributes",
    "remove_private_as",
    "allow_prefixes_file",
    "internet_baseline",
    "import",
    "export",
});

constexpr std::size_t longest_password = 80;  // Linux's TCP_MD5SIG_MAXKEYLEN
constexpr std::size_t longest_name = 64;

// RFC 4271 §4.2.
Seconds read_hold_time(const Value& value) {
  const auto seconds = value.number<std::uint16_t>();
  if (seconds == 1 || seconds == 2) value.fail("must be at least 3 seconds");
  return Seconds{seconds};
}

Seconds default_hold_time(const Section& router) {
  const auto value = router.find("hold_time");
  if (!value) return SessionConfig{}.hold_time;
  const Seconds hold_time = read_hold_time(*value);
  if (hold_time == Seconds{0}) {
    value->fail("0 would hide every silent failure; set it only on a neighbor that needs it");
  }
  return hold_time;
}

Relationship read_relationship(const Section& neighbor, bool internal) {
  const auto value = neighbor.find("relationship");
  if (internal) {
    if (value) value->fail("a neighbor in our own AS is internal, and takes no relationship");
    return Relationship::internal;
  }
  if (!value) {
    neighbor.value().fail(
        "\"relationship\" is required for a neighbor in another AS: customer, peer, provider or "
        "route-server");
  }
  constexpr std::array kinds{Relationship::customer, Relationship::peer, Relationship::provider,
                             Relationship::route_server};
  return kinds.at(value->one_of(
      std::to_array<std::string_view>({"customer", "peer", "provider", "route-server"})));
}

PerFamily<bool> read_families(const Value& value) {
  PerFamily<bool> families;
  for (const Value& item : value.items()) {
    families[all_families.at(item.one_of(std::to_array<std::string_view>({"ipv4", "ipv6"})))] =
        true;
  }
  if (!families.ipv4 && !families.ipv6) value.fail("must name ipv4, ipv6 or both");
  return families;
}

std::string read_text(const Value& value, std::size_t longest) {
  const std::string_view text = value.text();
  if (text.empty() || text.size() > longest) {
    value.fail(fmt::format("must be 1 to {} bytes long", longest));
  }
  return std::string{text};
}

// It has a key of its own, and may also follow a link-local address.
std::string read_interface(const Section& neighbor) {
  constexpr std::size_t longest = IF_NAMESIZE - 1;
  std::string interface;
  if (const auto value = neighbor.find("interface")) interface = read_text(*value, longest);
  for (const std::string_view key : {"address", "local_address"}) {
    const auto value = neighbor.find(key);
    const auto zone = value ? value->zone() : std::nullopt;
    if (!zone) continue;
    if (zone->empty() || zone->size() > longest) {
      value->fail(fmt::format("an interface's name is 1 to {} bytes long", longest));
    }
    if (!interface.empty() && interface != *zone) {
      value->fail(fmt::format("one session cannot have two interfaces, {} and {}",
                              excerpt(interface), excerpt(*zone)));
    }
    interface = *zone;
  }
  return interface;
}

void read_addresses(const Section& neighbor, SessionConfig& session) {
  const Value address = neighbor.require("address");
  session.address = address.address();
  if (session.address.is_unspecified() || session.address.is_multicast()) {
    address.fail("must be the address of one router");
  }
  if (const auto value = neighbor.find("port")) session.port = value->port();
  if (const auto value = neighbor.find("local_address")) {
    session.local_address = value->address();
    if (session.local_address->family() != session.address.family()) {
      value->fail("must be of the same family as the neighbor's address");
    }
  }
  session.interface = read_interface(neighbor);
  if (session.interface.empty() && session.address.is_link_local()) {
    address.fail("a link-local address needs \"interface\", or the form fe80::2%eth0");
  }
}

SessionConfig read_session(const Section& neighbor, Asn own_asn, const SessionConfig& defaults) {
  SessionConfig session = defaults;
  read_addresses(neighbor, session);
  session.asn = neighbor.require("asn").asn();
  session.relationship = read_relationship(neighbor, session.asn == own_asn);
  if (const auto value = neighbor.find("id")) session.id = value->router_id();
  if (const auto value = neighbor.find("hold_time")) session.hold_time = read_hold_time(*value);
  if (const auto value = neighbor.find("families")) session.families = read_families(*value);
  if (const auto value = neighbor.find("password")) {
    session.password = read_text(*value, longest_password);
  }
  session.ttl_security = neighbor.flag("ttl_security");
  session.route_groups = neighbor.flag("route_groups", defaults.route_groups);
  return session;
}

bool flag_only_for(const Section& neighbor, std::string_view key, bool fits, std::string_view who) {
  const bool set = neighbor.flag(key);
  if (set && !fits) neighbor.require(key).fail(fmt::format("is only for {}", who));
  return set;
}

std::string read_name(const Value& value) {
  std::string name = read_text(value, longest_name);
  if (name.starts_with('-') ||
      std::ranges::any_of(name, [](unsigned char byte) { return byte <= ' ' || byte == 0x7f; })) {
    value.fail("must have no spaces, and not start with \"-\"");
  }
  return name;
}

NeighborConfig read_neighbor(const Section& section, Asn own_asn, const SessionConfig& defaults) {
  NeighborConfig neighbor{.session = read_session(section, own_asn, defaults)};
  if (const auto value = section.find("name")) neighbor.name = read_name(*value);
  neighbor.enabled = section.flag("enabled", true);
  neighbor.passive = section.flag("passive");
  if (section.find("bfd")) neighbor.bfd = section.flag("bfd") ? BfdUse::on : BfdUse::off;
  if (const auto value = section.find("bfd_port")) neighbor.bfd_port = value->port();
  if (const auto value = section.find("bfd_interval_ms")) {
    neighbor.bfd_interval = Milliseconds{value->number<std::uint16_t>(10)};
  }
  if (const auto value = section.find("bfd_multiplier")) {
    neighbor.bfd_multiplier = value->number<std::uint8_t>(2);
  }
  if (const auto value = section.find("max_prefixes")) {
    neighbor.max_prefixes = value->number<std::uint32_t>(1);
  }
  if (const auto value = section.find("max_prefixes_action")) {
    neighbor.stays_down_over_limit =
        value->one_of(std::to_array<std::string_view>({"restart", "disable"})) == 1;
  }
  const bool internal = neighbor.session.relationship == Relationship::internal;
  const bool customer = neighbor.session.relationship == Relationship::customer;
  neighbor.reflector_client =
      flag_only_for(section, "reflector_client", internal, "a neighbor in our own AS");
  neighbor.default_route = flag_only_for(section, "default_route", customer, "a customer");
  neighbor.remove_private_as =
      flag_only_for(section, "remove_private_as", !internal, "a neighbor in another AS");
  return neighbor;
}

// Why two neighbors behind one address cannot both be served, if so.
std::optional<std::string_view> conflict(const SessionConfig& one, const SessionConfig& other) {
  if (one.password != other.password) return "the kernel keeps one password for an address";
  if (one.interface != other.interface) return std::nullopt;
  if (one.local_address && other.local_address && one.local_address != other.local_address) {
    return std::nullopt;
  }
  if (one.port == other.port) return "they need different ports or local addresses";
  return std::nullopt;
}

void name_and_tell_apart(std::vector<NeighborConfig>& neighbors,
                         const std::vector<Value>& sources) {
  std::map<Address, std::vector<std::size_t>> by_address;
  for (std::size_t i = 0; i < neighbors.size(); ++i) {
    const SessionConfig& session = neighbors[i].session;
    for (const std::size_t earlier : by_address[session.address]) {
      if (const auto why = conflict(neighbors[earlier].session, session)) {
        sources[i].fail(fmt::format("{} is also the neighbor at {}; {}", to_string(session.address),
                                    sources[earlier].location(), *why));
      }
    }
    by_address[session.address].push_back(i);
  }
  std::map<std::string_view, std::size_t> by_name;
  for (std::size_t i = 0; i < neighbors.size(); ++i) {
    std::string& name = neighbors[i].name;
    const SessionConfig& session = neighbors[i].session;
    if (name.empty()) {
      const std::vector<std::size_t>& namesakes = by_address[session.address];
      const auto shares_port = [&](std::size_t other) {
        return other != i && neighbors[other].session.port == session.port;
      };
      name = to_string(session.address);
      if (!session.interface.empty() && std::ranges::any_of(namesakes, shares_port)) {
        name += "%" + session.interface;
      } else if (namesakes.size() > 1) {
        name = to_string(Endpoint{session.address, session.port});
      }
    }
    if (const auto [entry, is_new] = by_name.emplace(name, i); !is_new) {
      sources[i].fail(
          fmt::format("the neighbor at {} is also called {}; give each its own \"name\"",
                      sources[entry->second].location(), name));
    }
  }
}

}  // namespace

std::vector<NeighborConfig> read_neighbors(const Section& file, const Section& router,
                                           Config& config) {
  const SessionConfig defaults{.hold_time = default_hold_time(router),
                               .route_groups = router.flag("route_groups", true)};
  const Named<Section> groups{file, "group", [](const Value& value) {
                                return value.section(Keys{neighbor_keys}.subspan(own_key_count));
                              }};
  const std::vector<Value> sources = file.items("neighbor");
  if (sources.size() > max_neighbors) {
    sources[max_neighbors].fail(fmt::format("more than {} neighbors", max_neighbors));
  }
  std::vector<NeighborConfig> neighbors;
  neighbors.reserve(sources.size());
  std::vector<Section> sections;
  for (const Value& source : sources) {
    Section& section = sections.emplace_back(source.section(neighbor_keys));
    if (const auto group = section.find("group")) section.inherit(groups.at(*group));
    neighbors.push_back(read_neighbor(section, config.asn, defaults));
    neighbors.back().is_hold_time_default = !section.find("hold_time") && !router.find("hold_time");
  }
  name_and_tell_apart(neighbors, sources);
  FilterReader filters{file, router, config};
  for (std::size_t i = 0; i < neighbors.size(); ++i) filters.read(sections[i], neighbors[i]);
  return neighbors;
}

}  // namespace kestrel::config
