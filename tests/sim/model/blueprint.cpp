#include "sim/model/blueprint.hpp"

#include <fmt/format.h>

#include <stdexcept>

#include "shell/config_file/load.hpp"

namespace kestrel::sim {
namespace {

std::string to_toml(CommunityRange range) {
  const auto first = std::to_underlying(range.first);
  const auto last = std::to_underlying(range.last);
  return fmt::format("'{}-{}:{}-{}'", first >> 16, last >> 16, first & 0xffff, last & 0xffff);
}

std::string to_toml(const Rule& rule, std::string_view direction) {
  std::string text = fmt::format("[[neighbor.{}]]\n", direction);
  if (rule.within) {
    text += fmt::format("if.prefix = '{} le {}'\n", to_string(*rule.within),
                        address_bits(rule.within->family()));
  }
  if (rule.path_contains) {
    text += fmt::format("if.path_contains = {}\n", std::to_underlying(*rule.path_contains));
  }
  if (rule.has_community) text += fmt::format("if.community = {}\n", to_toml(*rule.has_community));
  if (rule.reject) return text + "then = 'reject'\n";
  if (rule.preference) text += fmt::format("set_preference = {}\n", *rule.preference);
  if (rule.med) text += fmt::format("set_med = {}\n", *rule.med);
  if (rule.prepend > 0) text += fmt::format("prepend = {}\n", rule.prepend);
  if (rule.remove_communities) {
    text += fmt::format("remove_communities = {}\n", to_toml(*rule.remove_communities));
  }
  if (rule.add_community) {
    const auto value = std::to_underlying(*rule.add_community);
    text += fmt::format("add_communities = '{}:{}'\n", value >> 16, value & 0xffff);
  }
  return text;
}

// The rules go through the real parser, so that the router runs its real filters.
NeighborConfig with_filters(const Identity& self, const NeighborPlan& plan) {
  if (plan.imports.empty() && plan.exports.empty()) return {};
  std::string text = fmt::format(
      "[router]\nasn = {}\nid = '10.0.0.1'\n[[neighbor]]\naddress = '10.0.0.2'\nasn = {}\n",
      std::to_underlying(self.asn), std::to_underlying(plan.who.asn));
  if (plan.relationship != Relationship::internal) {
    text += fmt::format("relationship = '{}'\n", to_string(plan.relationship));
  }
  const auto config = parse_config(text + filters_as_toml(plan), "simulated.toml");
  if (!config) throw std::invalid_argument{config.error()};
  return config->neighbors.front();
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
  neighbor.passive = plan.passive;
  neighbor.reflector_client = plan.reflector_client;
  neighbor.max_prefixes = plan.max_prefixes;
  return neighbor;
}

}  // namespace

std::string filters_as_toml(const NeighborPlan& plan) {
  std::string text;
  for (const Rule& rule : plan.imports) text += to_toml(rule, "import");
  for (const Rule& rule : plan.exports) text += to_toml(rule, "export");
  return text;
}

std::shared_ptr<const Config> make_config(const Blueprint& blueprint) {
  Config config{.asn = blueprint.self.asn, .id = blueprint.self.id};
  for (const auto& [index, plan] : blueprint.neighbors) {
    if (plan.is_configured) config.neighbors.push_back(make_neighbor(blueprint.self, plan));
  }
  std::map<Communities, std::vector<Prefix>> groups;
  for (const auto& [prefix, tags] : blueprint.originated) groups[tags].push_back(prefix);
  for (auto& [communities, prefixes] : groups) {
    config.originated.push_back({.communities = communities, .prefixes = std::move(prefixes)});
  }
  return std::make_shared<const Config>(std::move(config));
}

}  // namespace kestrel::sim
