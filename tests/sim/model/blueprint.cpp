#include "sim/model/blueprint.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <stdexcept>

#include "core/base/file_descriptor.hpp"
#include "shell/config_file/load.hpp"

namespace kestrel::sim {
namespace {

std::string to_text(Community one) {
  const auto value = std::to_underlying(one);
  return fmt::format("{}:{}", value >> 16, value & 0xffff);
}

std::string to_toml(CommunityRange range) {
  const auto first = std::to_underlying(range.first);
  const auto last = std::to_underlying(range.last);
  return fmt::format("'{}-{}:{}-{}'", first >> 16, last >> 16, first & 0xffff, last & 0xffff);
}

std::string to_toml(const Rule& rule, std::string_view table) {
  std::string text = fmt::format("[[{}]]\n", table);
  if (rule.within) {
    text += fmt::format("if.prefix = '{} le {}'\n", to_string(*rule.within),
                        address_bits(rule.within->family()));
  }
  if (rule.path_contains) {
    text += fmt::format("if.path_contains = {}\n", std::to_underlying(*rule.path_contains));
  }
  if (rule.has_community) text += fmt::format("if.community = {}\n", to_toml(*rule.has_community));
  if (rule.has_member_tag) text += "if.community = '*:1:1'\n";
  if (rule.rpki) {
    constexpr std::array names{"valid", "invalid", "not-found"};
    text += fmt::format("if.rpki = '{}'\n", names.at(std::to_underlying(*rule.rpki)));
  }
  if (rule.reject) return text + "then = 'reject'\n";
  if (rule.preference) text += fmt::format("set_preference = {}\n", *rule.preference);
  if (rule.med) text += fmt::format("set_med = {}\n", *rule.med);
  if (rule.prepend > 0) text += fmt::format("prepend = {}\n", rule.prepend);
  if (rule.remove_communities) {
    text += fmt::format("remove_communities = {}\n", to_toml(*rule.remove_communities));
  }
  if (rule.add_community) {
    text += fmt::format("add_communities = '{}'\n", to_text(*rule.add_community));
  }
  return rule.keeps_next_hop ? text + "set_next_hop = 'unchanged'\n" : text;
}

// Rules go through the real parser, so that the router runs its real filters.
Config parsed(const Identity& self, const std::string& tables) {
  auto config = parse_config(
      fmt::format("[router]\nasn = {}\nid = '10.0.0.1'\n{}", std::to_underlying(self.asn), tables),
      "simulated.toml");
  if (!config) throw std::invalid_argument{config.error()};
  return std::move(*config);
}

FileDescriptor list_file_of(const std::set<Prefix>& allowed) {
  std::string list;
  for (const Prefix& prefix : allowed) {
    list += fmt::format("{} le {}\n", to_string(prefix), usual_length(prefix.family()));
  }
  FileDescriptor file{memfd_create("allowed", MFD_CLOEXEC)};
  if (write(file.get(), list.data(), list.size()) != std::ssize(list)) {
    throw std::runtime_error{"cannot write a prefix list"};
  }
  return file;
}

NeighborConfig with_filters(const Identity& self, const NeighborPlan& plan) {
  if (plan.imports.empty() && plan.exports.empty() && plan.allowed.empty()) return {};
  std::string text = fmt::format("[[neighbor]]\naddress = '10.0.0.2'\nasn = {}\n",
                                 std::to_underlying(plan.who.asn));
  if (plan.relationship != Relationship::internal) {
    text += fmt::format("relationship = '{}'\n", to_string(plan.relationship));
  }
  if (plan.local_as) text += fmt::format("local_as = {}\n", std::to_underlying(*plan.local_as));
  if (plan.blackhole) text += "blackhole = true\n";
  const FileDescriptor list = plan.allowed.empty() ? FileDescriptor{} : list_file_of(plan.allowed);
  if (list) text += fmt::format("allow_prefixes_file = '/proc/self/fd/{}'\n", list.get());
  return parsed(self, text + filters_as_toml(plan) + "[rpki]\ncaches = ['10.0.0.3']\n")
      .neighbors.front();
}

NeighborConfig make_neighbor(const Identity& self, const NeighborPlan& plan) {
  NeighborConfig neighbor = with_filters(self, plan);
  neighbor.name = fmt::format("r{}", plan.who.index);
  neighbor.session = {.address = plan.who.address,
                      .port = plan.who.port(),
                      .asn = plan.who.asn,
                      .id = plan.who.id,
                      .relationship = plan.relationship,
                      .hold_time = plan.hold_time,
                      .families = plan.families,
                      .route_groups = plan.route_groups};
  neighbor.session.local_as = plan.local_as;
  neighbor.range = plan.range;
  neighbor.blackhole = plan.blackhole;
  neighbor.max_prefixes_of = plan.max_prefixes_of;
  neighbor.passive = plan.passive || plan.range;
  neighbor.reflector_client = plan.reflector_client;
  neighbor.max_prefixes = plan.max_prefixes;
  return neighbor;
}

void add_route_server(const Blueprint& blueprint, Config& config) {
  for (NeighborConfig& client : config.neighbors) {
    if (client.session.relationship != Relationship::route_server_client) continue;
    client.next_hops = {Identity{.address = client.session.address}.next_hop(Family::ipv6)};
    if (config.server) continue;
    config.server =
        parsed(blueprint.self,
               fmt::format("[route_server]\nprepend_once = '{}:PEER'\nprepend_twice = '{}:PEER'\n"
                           "prepend_thrice = '{}:PEER'\npass_no_export = {}\n"
                           "[[neighbor]]\naddress = '192.0.2.1'\nasn = 1\nrelationship = "
                           "'route-server-client'\n",
                           no_prepends + 1, no_prepends + 2, no_prepends + 3,
                           blueprint.passes_no_export))
            .server;
  }
}

std::vector<Origination> make_originations(const Blueprint& blueprint) {
  std::string text;
  for (const auto& [prefixes, witnesses] : blueprint.conditional) {
    text += "[[originate]]\nprefixes = [";
    for (const auto& [prefix, communities] : prefixes) {
      text += "'" + to_string(prefix);
      for (const Community one : communities) text += " " + to_text(one);
      text += "', ";
    }
    text += witnesses.empty() ? "" : "]\nwhile_host_has = [";
    for (const Prefix& witness : witnesses) text += fmt::format("'{}', ", to_string(witness));
    text += "]\n";
  }
  for (const auto& [prefix, aggregate] : blueprint.aggregates) {
    text += fmt::format(
        "[[originate]]\nprefixes = '{}'\nwhile_learned = '{} le {}'\nhide_specifics = {}\n",
        to_string(prefix), to_string(aggregate.range), address_bits(prefix.family()),
        aggregate.hides_specifics);
  }
  if (blueprint.host_policy) {
    text += "[[originate]]\nfrom = ['connected', 'static']\npolicy = 'host'\n";
    for (const Rule& rule : *blueprint.host_policy) text += to_toml(rule, "policy.host");
  }
  return text.empty() ? std::vector<Origination>{} : parsed(blueprint.self, text).originations;
}

}  // namespace

std::string filters_as_toml(const NeighborPlan& plan) {
  std::string text;
  for (const Rule& rule : plan.imports) text += to_toml(rule, "neighbor.import");
  for (const Rule& rule : plan.exports) text += to_toml(rule, "neighbor.export");
  return text;
}

FibConfig fib_of(const Blueprint& blueprint) {
  FibConfig fib{.multipath = blueprint.multipath, .smallest_branch = 4};
  for (const Family family : all_families) {
    if (blueprint.has_source) fib.source[family] = blueprint.self.next_hop(family);
  }
  return fib;
}

std::shared_ptr<const Config> make_config(const Blueprint& blueprint) {
  Config config{.asn = blueprint.self.asn,
                .id = blueprint.self.id,
                .originations = make_originations(blueprint),
                .blackholes = blueprint.blackholes()};
  if (blueprint.second_number) config.other_asns = {*blueprint.second_number};
  for (const auto& [index, plan] : blueprint.neighbors) {
    if (plan.is_configured) config.neighbors.push_back(make_neighbor(blueprint.self, plan));
  }
  if (blueprint.has_standard_meds) config.med = MedRule::standard;
  for (NeighborConfig& neighbor : config.neighbors) {
    neighbor.session.negotiates_meds =
        !blueprint.has_standard_meds && neighbor.session.relationship == Relationship::internal;
  }
  add_route_server(blueprint, config);
  std::map<Communities, std::vector<Prefix>> groups;
  for (const auto& [prefix, tags] : blueprint.originated) groups[tags].push_back(prefix);
  for (auto& [communities, prefixes] : groups) {
    config.originated.push_back(
        {.communities = communities, .prefixes = SharedPrefixes{std::move(prefixes)}});
  }
  return std::make_shared<const Config>(std::move(config));
}

}  // namespace kestrel::sim
