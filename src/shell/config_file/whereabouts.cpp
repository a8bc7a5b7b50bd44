#include "shell/config_file/whereabouts.hpp"

#include <fmt/core.h>
#include <net/if.h>

#include <map>

namespace kestrel::config {
namespace {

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

void forbid(const Section& section, std::string_view key, std::string_view why) {
  if (const auto value = section.find(key)) value->fail(why);
}

void read_address(const Value& address, SessionConfig& session) {
  session.address = address.address();
  if (session.address.is_unspecified() || session.address.is_multicast()) {
    address.fail("must be the address of one router");
  }
  if (session.interface.empty() && session.address.is_link_local()) {
    address.fail("a link-local address needs \"interface\", or the form fe80::2%eth0");
  }
}

void read_range(const Section& section, const Value& value, NeighborConfig& neighbor) {
  const auto range = Prefix::parse(value.text());
  if (!range)
    value.fail(fmt::format("{} is not a prefix: {}", excerpt(value.text()), range.error()));
  if (range->address().is_link_local()) {
    value.fail("cannot be link-local; give each link a neighbor with only \"interface\"");
  }
  if (range->address().is_multicast()) value.fail("must hold the addresses of routers");
  if (range->address().unmapped() != range->address() && neighbor.session.is_signed())
    value.fail("is IPv4-mapped, which cannot have a password or keys; write it as an IPv4 prefix");
  if (range->address().is_unspecified() && range->length() > 0 && !neighbor.session.keys.empty())
    value.fail("starts at the address zero, where Linux allows TCP-AO keys only for /0");
  for (const std::string_view key : {"address", "name", "id", "interface"}) {
    forbid(section, key, "names one neighbor, so it cannot go with \"range\"");
  }
  if (!section.flag("passive", true)) forbid(section, "passive", "a range cannot be dialled");
  if (const auto limit = section.find("max_neighbors")) {
    neighbor.most_in_range = limit->number<std::uint16_t>(1, max_neighbors);
  }
  neighbor.range = *range;
  neighbor.name = to_string(*range);
  neighbor.passive = true;
  neighbor.session.address = range->address();
}

void read_unnumbered(const Section& section, NeighborConfig& neighbor) {
  if (!section.find("interface")) {
    section.value().fail(
        R"("address" is required, or else "range", or "interface" for an unnumbered link)");
  }
  for (const std::string_view key : {"password", "password_file", "keys", "local_address"}) {
    forbid(section, key, "needs the neighbor's \"address\", which may be link-local");
  }
  neighbor.is_unnumbered = true;
  neighbor.session.address = Address{Family::ipv6, {}};
  if (neighbor.name.empty()) neighbor.name = neighbor.session.interface;
}

// Why two neighbors behind one address cannot both be served, if so.
std::optional<std::string_view> conflict(const SessionConfig& one, const SessionConfig& other) {
  if (one.password != other.password) return "the kernel keeps one password for an address";
  if (one.keys != other.keys) return "the kernel keeps one set of keys for an address";
  if (one.interface != other.interface) return std::nullopt;
  if (one.local_address && other.local_address && one.local_address != other.local_address) {
    return std::nullopt;
  }
  if (one.port == other.port) return "they need different ports or local addresses";
  return std::nullopt;
}

// Why `other` cannot be served beside the range, if so.
std::optional<std::string_view> conflict(const NeighborConfig& range, const NeighborConfig& other) {
  if (other.range == range.range) return "a range may be given only once";
  const auto called = Address::parse(other.name);
  if (called && called != other.session.address && range.range->contains(Prefix::host(*called))) {
    return "a caller from there would have the same name";
  }
  const Prefix place = other.range.value_or(Prefix::host(other.session.address));
  if (!other.is_unnumbered && range.range->contains(place) && range.session.is_signed() &&
      !other.session.is_signed()) {
    return "the kernel would demand that range's password or key, so this neighbor needs one too";
  }
  return std::nullopt;
}

void check_ranges(const std::vector<NeighborConfig>& neighbors, const std::vector<Value>& sources) {
  std::size_t total = neighbors.size();
  for (std::size_t i = 0; i < neighbors.size(); ++i) {
    if (!neighbors[i].range) continue;
    total += neighbors[i].most_in_range - 1;
    if (total > max_neighbors) {
      sources[i].fail(fmt::format("with its max_neighbors of {}, there could be over {} neighbors",
                                  neighbors[i].most_in_range, max_neighbors));
    }
    for (std::size_t other = 0; other < neighbors.size(); ++other) {
      const auto why = other == i ? std::nullopt : conflict(neighbors[i], neighbors[other]);
      if (!why) continue;
      sources[other].fail(fmt::format("clashes with the range {} at {}; {}", neighbors[i].name,
                                      sources[i].location(), *why));
    }
  }
}

void check_unnumbered(const std::vector<NeighborConfig>& neighbors,
                      const std::vector<Value>& sources) {
  std::map<std::string_view, std::size_t> by_interface;
  for (std::size_t i = 0; i < neighbors.size(); ++i) {
    const SessionConfig& session = neighbors[i].session;
    if (!neighbors[i].is_unnumbered && !session.address.is_link_local()) continue;
    const auto [first, is_new] = by_interface.emplace(session.interface, i);
    if (!is_new && (neighbors[i].is_unnumbered || neighbors[first->second].is_unnumbered)) {
      sources[i].fail(fmt::format("the neighbor at {} is also on {}, so each needs an \"address\"",
                                  sources[first->second].location(), excerpt(session.interface)));
    }
  }
}

}  // namespace

std::string read_text(const Value& value, std::size_t longest) {
  const std::string_view text = value.text();
  if (text.empty() || text.size() > longest) {
    value.fail(fmt::format("must be 1 to {} bytes long", longest));
  }
  return std::string{text};
}

void read_whereabouts(const Section& section, NeighborConfig& neighbor) {
  SessionConfig& session = neighbor.session;
  session.interface = read_interface(section);
  if (const auto range = section.find("range")) {
    read_range(section, *range, neighbor);
  } else if (const auto address = section.find("address")) {
    read_address(*address, session);
  } else {
    read_unnumbered(section, neighbor);
  }
  // A group may serve both a range and single neighbors.
  if (!neighbor.range && section.value().node().as_table()->contains("max_neighbors")) {
    forbid(section, "max_neighbors", "is only for a \"range\"");
  }
  if (const auto value = section.find("port")) session.port = value->port();
  if (const auto value = section.find("local_address")) {
    session.local_address = value->address();
    if (session.local_address->family() != session.address.family()) {
      value->fail("must be of the same family as the neighbor's address");
    }
  }
}

void name_and_tell_apart(std::vector<NeighborConfig>& neighbors,
                         const std::vector<Value>& sources) {
  check_ranges(neighbors, sources);
  check_unnumbered(neighbors, sources);
  std::map<Address, std::vector<std::size_t>> by_address;
  for (std::size_t i = 0; i < neighbors.size(); ++i) {
    if (neighbors[i].range || neighbors[i].is_unnumbered) continue;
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

}  // namespace kestrel::config
