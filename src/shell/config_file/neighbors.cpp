#include "shell/config_file/neighbors.hpp"

#include <fmt/core.h>

#include <set>

#include "core/wire/open.hpp"
#include "shell/config_file/filters.hpp"
#include "shell/config_file/key_chains.hpp"
#include "shell/config_file/listener_layout.hpp"
#include "shell/config_file/password.hpp"
#include "shell/config_file/route_server.hpp"
#include "shell/config_file/syntax.hpp"
#include "shell/config_file/whereabouts.hpp"

namespace kestrel::config {
namespace {

// The first `own_key_count` name one neighbor, so a group cannot have them.
constexpr std::size_t own_key_count = 5;
constexpr auto neighbor_keys = std::to_array<std::string_view>({
    "address",
    "range",
    "name",
    "id",
    "group",
    "description",
    "port",
    "max_neighbors",
    "local_address",
    "interface",
    "asn",
    "local_as",
    "relationship",
    "enabled",
    "passive",
    "hold_time",
    "send_hold_time",
    "families",
    "password",
    "password_file",
    "keys",
    "tcp_mss",
    "ttl_security",
    "route_groups",
    "graceful_restart",
    "bfd",
    "bfd_port",
    "bfd_interval_ms",
    "bfd_multiplier",
    "avoid_poor_link",
    "max_prefixes",
    "max_prefixes_ipv4",
    "max_prefixes_ipv6",
    "max_prefixes_action",
    "max_prefixes_restart",
    "reflector_client",
    "add_path",
    "send_backup",
    "flowspec",
    "max_filters",
    "ours",
    "blackhole",
    "default_route",
    "accept_default_route",
    "drop_attributes",
    "remove_private_as",
    "shared_as",
    "replace_as",
    "allow_prefixes_file",
    "allow_origins",
    "allow_origins_file",
    "allow_rpki_valid",
    "next_hops",
    "internet_baseline",
    "import",
    "export",
});

constexpr std::size_t longest_name = 64;
constexpr std::size_t longest_description = 255;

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

GracefulRestart read_graceful_restart(const Section& section, GracefulRestart otherwise) {
  if (!section.find("graceful_restart")) return otherwise;
  return section.flag("graceful_restart") ? GracefulRestart::on : GracefulRestart::off;
}

Relationship read_relationship(const Section& neighbor, bool internal) {
  const auto value = neighbor.find("relationship");
  if (internal) {
    if (value) value->fail("a neighbor in our own AS is internal, and takes no relationship");
    return Relationship::internal;
  }
  if (!value) {
    neighbor.value().fail(
        "\"relationship\" is required for a neighbor in another AS: customer, peer, provider, "
        "sibling, route-server, route-server-client, collector or feed");
  }
  std::array<std::string_view, neighbor_kinds.size() - 1> external;
  std::ranges::transform(std::span{neighbor_kinds}.subspan(1), external.begin(),
                         &NeighborKind::name);
  return static_cast<Relationship>(1 + value->one_of(external));
}

void read_asn(const Value& value, SessionConfig& session) {
  const std::string_view text = value.node().is_string() ? value.text() : "";
  if (is_same_word(text, "external")) {
    session.asn_spans = {NumberRange{}};
  } else if (text.contains('-')) {
    session.asn_spans = {value.parsed(parse_asn_range)};
  } else {
    session.asn = value.asn();
  }
}

// No OPEN may make an eBGP neighbor one of our own ASes, AS 0 (RFC 7607) or AS_TRANS (RFC 6793).
std::vector<NumberRange> external_parts_of(NumberRange span, std::set<Asn> own) {
  own.insert({Asn{0}, as_trans});
  std::vector<NumberRange> parts;
  for (const Asn asn : own) {
    const std::uint32_t number = std::to_underlying(asn);
    if (!span.contains(number)) continue;
    if (number > span.first) parts.push_back({span.first, number - 1});
    if (number == span.last) return parts;
    span.first = number + 1;
  }
  parts.push_back(span);
  return parts;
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

SessionConfig read_session(const Section& neighbor, Asn own_asn, const SessionConfig& defaults) {
  SessionConfig session = defaults;
  read_asn(neighbor.require("asn"), session);
  session.relationship = read_relationship(neighbor, session.asn == own_asn);
  if (const auto value = neighbor.find("local_as"); value && value->asn() != own_asn) {
    if (session.asn == own_asn) value->fail("is only for a neighbor in another AS");
    session.local_as = value->asn();
  }
  if (const auto value = neighbor.find("id")) session.id = value->router_id();
  if (const auto value = neighbor.find("hold_time")) session.hold_time = read_hold_time(*value);
  if (const auto value = neighbor.find("send_hold_time")) {
    session.send_hold_time = Seconds{value->number<std::uint32_t>(1, 86'400)};
    if (session.hold_time == Seconds{0}) value->fail("has no effect with a hold time of 0");
    if (session.send_hold_time <= session.hold_time) {  // RFC 9687 §4.4
      value->fail(
          fmt::format("must be more than the hold time of {} s", session.hold_time.count()));
    }
  }
  if (const auto value = neighbor.find("families")) session.families = read_families(*value);
  if (const auto value = neighbor.find("tcp_mss"))
    session.tcp_mss = value->number<std::uint16_t>(88, 32'767);  // Linux's bounds
  session.graceful_restart = read_graceful_restart(neighbor, defaults.graceful_restart);
  session.flowspec = neighbor.flag("flowspec");
  if (const auto value = neighbor.find("add_path")) {
    session.add_path = static_cast<AddPath>(
        value->one_of(std::to_array<std::string_view>({"off", "receive", "send", "both"})));
  }
  session.ttl_security = neighbor.flag("ttl_security");
  session.route_groups = neighbor.flag("route_groups", defaults.route_groups);
  // A catalog stands for routes that go on by the business rules, which these two do not follow.
  if (has_trait(session.relationship, trait::only_observes)) session.route_groups = false;
  session.negotiates_meds &= session.relationship == Relationship::internal;
  return session;
}

bool flag_only_for(const Section& neighbor, std::string_view key, bool fits, std::string_view who) {
  const bool set = neighbor.flag(key);
  if (set && !fits) neighbor.require(key).fail(fmt::format("is only for {}", who));
  return set;
}

DefaultRoute read_default_route(const Section& neighbor, bool fits) {
  const auto value = neighbor.find("default_route");
  if (!value || value->node().value_exact<bool>() == false) return DefaultRoute::no;
  if (!fits) value->fail("is only for a customer or a neighbor in our own AS");
  if (value->node().is_boolean()) return DefaultRoute::always;
  if (value->node().value_exact<std::string_view>() != "while-provider")
    value->fail(R"(must be true, false or "while-provider")");
  return DefaultRoute::while_provider;
}

void read_path_changes(const Section& section, NeighborConfig& neighbor) {
  const Relationship relationship = neighbor.session.relationship;
  const auto read = [&](std::string_view key) {
    const bool set = flag_only_for(section, key, relationship != Relationship::internal,
                                   "a neighbor in another AS");
    if (set && relationship == Relationship::route_server_client) {
      section.require(key).fail("a route server passes paths on unchanged, and to no AS in them");
    }
    return set;
  };
  neighbor.remove_private_as = read("remove_private_as");
  neighbor.shared_as = read("shared_as");
  neighbor.replace_as = read("replace_as");
}

std::string read_name(const Value& value) {
  std::string name = read_text(value, longest_name);
  if (name.starts_with('-') ||
      std::ranges::any_of(name, [](unsigned char byte) { return byte <= ' ' || byte == 0x7f; })) {
    value.fail("must have no spaces, and not start with \"-\"");
  }
  return name;
}

NeighborConfig read_neighbor(const Section& section, Asn own_asn, const SessionConfig& defaults,
                             const Named<KeyChain>& chains) {
  NeighborConfig neighbor{.session = read_session(section, own_asn, defaults)};
  read_signing(section, chains, neighbor.session);
  if (const auto value = section.find("name")) neighbor.name = read_name(*value);
  if (const auto value = section.find("description")) {
    neighbor.description = read_text(*value, longest_description);
  }
  neighbor.enabled = section.flag("enabled", true);
  neighbor.passive = section.flag("passive");
  read_whereabouts(section, neighbor);
  if (section.find("bfd")) neighbor.bfd = section.flag("bfd") ? BfdUse::on : BfdUse::off;
  if (const auto value = section.find("bfd_port")) neighbor.bfd_port = value->port();
  if (const auto value = section.find("bfd_interval_ms")) {
    const Milliseconds interval{value->number<std::uint16_t>(10)};
    if (interval != usual_bfd_interval(neighbor.bfd)) neighbor.bfd_interval = interval;
  }
  if (const auto value = section.find("bfd_multiplier")) {
    neighbor.bfd_multiplier = value->number<std::uint8_t>(2);
  }
  neighbor.avoid_poor_link = section.flag("avoid_poor_link", true);
  if (const auto value = section.find("max_filters"))
    neighbor.max_filters = value->number<std::uint32_t>(0, 100'000);
  if (const auto value = section.find("max_prefixes")) {
    neighbor.max_prefixes = value->number<std::uint32_t>(1);
  }
  for (const Family family : all_families) {
    if (const auto value = section.find(fmt::format("max_prefixes_{}", to_string(family)))) {
      neighbor.max_prefixes_of[family] = value->number<std::uint32_t>(1);
    }
  }
  if (const auto value = section.find("max_prefixes_restart"))
    neighbor.max_prefixes_restart = Seconds{value->number<std::uint32_t>(1, 365 * 86'400)};
  if (const auto value = section.find("max_prefixes_action")) {
    neighbor.stays_down_over_limit =
        value->one_of(std::to_array<std::string_view>({"restart", "disable"})) == 1;
  }
  const bool internal = neighbor.session.relationship == Relationship::internal;
  const bool customer = neighbor.session.relationship == Relationship::customer;
  neighbor.reflector_client =
      flag_only_for(section, "reflector_client", internal, "a neighbor in our own AS");
  neighbor.send_backup =
      flag_only_for(section, "send_backup", internal, "a neighbor in our own AS");
  neighbor.default_route = read_default_route(section, customer || internal);
  const Relationship relationship = neighbor.session.relationship;
  neighbor.blackhole = flag_only_for(
      section, "blackhole", has_trait(relationship, trait::joins_blackholes),
      "a customer, a provider, a route server or its client, or an internal neighbor");
  if (neighbor.may_ask_to_discard() && !section.find("allow_prefixes_file")) {
    section.require("blackhole")
        .fail("needs allow_prefixes_file, which says what this neighbor may blackhole");
  }
  read_path_changes(section, neighbor);
  return neighbor;
}

// The standard port is no setting, unless it tells apart routers that share an address.
void drop_standard_bfd_ports(std::vector<NeighborConfig>& neighbors) {
  std::set<Address> with_other_ports;
  for (const NeighborConfig& neighbor : neighbors) {
    if (neighbor.bfd_port != 0 && neighbor.bfd_port != standard_bfd_port)
      with_other_ports.insert(neighbor.session.address);
  }
  for (NeighborConfig& neighbor : neighbors) {
    if (!with_other_ports.contains(neighbor.session.address)) neighbor.bfd_port = 0;
  }
}

void check_listeners(const std::vector<NeighborConfig>& neighbors,
                     const std::vector<Section>& sections) {
  for (const Family family : all_families) {
    const auto first = std::ranges::find_if(neighbors, [&](const NeighborConfig& neighbor) {
      const SessionConfig& session = neighbor.session;
      return (session.tcp_mss || !session.keys.empty()) && session.address.family() == family;
    });
    const std::size_t most = ListenerLayout::most_spans[family];
    if (first == neighbors.end() || ListenerLayout::of(neighbors, family).spans.size() < most)
      continue;
    const bool is_size = first->session.tcp_mss.has_value();
    sections[first - neighbors.begin()]
        .require(is_size ? "tcp_mss" : "keys")
        .fail(fmt::format("divides the {} neighbors into more than {} runs of addresses; {}",
                          to_string(family), most,
                          is_size ? "give adjacent ones the same value"
                                  : "use fewer keys, or fewer neighbors inside a signed range"));
  }
}

void gather_own_asns(std::vector<NeighborConfig>& neighbors, const std::vector<Value>& sources,
                     Config& config) {
  std::set<Asn> own{config.other_asns.begin(), config.other_asns.end()};
  for (const NeighborConfig& neighbor : neighbors)
    own.insert(neighbor.session.local_as.value_or(config.asn));
  own.insert(config.asn);
  for (std::size_t i = 0; i < neighbors.size(); ++i) {
    std::vector<NumberRange>& spans = neighbors[i].session.asn_spans;
    if (spans.empty()) continue;
    spans = external_parts_of(spans.front(), own);
    if (spans.empty()) sources[i].fail("its span has no AS that an eBGP neighbor could have");
  }
  own.erase(config.asn);
  for (std::size_t i = 0; i < neighbors.size(); ++i) {
    if (!own.contains(neighbors[i].session.asn)) continue;
    sources[i].fail(
        fmt::format("{} is ours by local_as or other_asns, but is also the AS of this "
                    "neighbor, whose every route would look like a loop",
                    std::to_underlying(neighbors[i].session.asn)));
  }
  config.other_asns.assign(own.begin(), own.end());
}

}  // namespace

std::vector<NeighborConfig> read_neighbors(const Section& file, const Section& router,
                                           Config& config) {
  const SessionConfig defaults{
      .hold_time = default_hold_time(router),
      .negotiates_meds = config.med != MedRule::standard,
      .route_groups = router.flag("route_groups", true),
      .graceful_restart = read_graceful_restart(router, GracefulRestart::by_default)};
  const Named<Section> groups{file, "group", [](const Value& value) {
                                return value.section(Keys{neighbor_keys}.subspan(own_key_count));
                              }};
  const Named<KeyChain> chains{file, "key", read_key_chain};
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
    neighbors.push_back(read_neighbor(section, config.asn, defaults, chains));
    neighbors.back().is_hold_time_default = !section.find("hold_time") && !router.find("hold_time");
  }
  name_and_tell_apart(neighbors, sources);
  check_listeners(neighbors, sections);
  // On another port of our own, no packet shows which standard port its sender has.
  if (config.bfd_port == 0 || config.bfd_port == standard_bfd_port)
    drop_standard_bfd_ports(neighbors);
  gather_own_asns(neighbors, sources, config);
  config.restarts_gracefully = defaults.graceful_restart == GracefulRestart::on ||
                               std::ranges::any_of(neighbors, [](const NeighborConfig& neighbor) {
                                 return neighbor.session.graceful_restart == GracefulRestart::on;
                               });
  config.blackholes = std::ranges::any_of(neighbors, &NeighborConfig::blackhole);
  read_route_server(file, sections, neighbors, config);
  FilterReader filters{file, router, config};
  for (std::size_t i = 0; i < neighbors.size(); ++i) filters.read(sections[i], neighbors[i]);
  filters.missing_safeguards().warn(file, config);
  return neighbors;
}

}  // namespace kestrel::config
