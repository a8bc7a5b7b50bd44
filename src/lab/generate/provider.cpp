#include <fmt/format.h>

#include <boost/unordered/unordered_flat_set.hpp>

#include "lab/generate/parts.hpp"
#include "lab/support/text.hpp"

namespace kestrel::lab {
namespace {

constexpr std::uint32_t provider_asn = std::to_underlying(feeder_asn) - 1;
constexpr std::size_t sets_for_each_kept = 10;

bool buys_transit(const Scenario& topology, const Member& member) {
  return std::ranges::any_of(member.routers, [&](RouterIndex router) {
    return std::ranges::count(topology.routers[router].links, Relationship::provider,
                              &Link::relationship) > 0;
  });
}

}  // namespace

std::string take_providers_share(std::string& prefixes) {
  std::string kept;
  std::string taken;
  // Prefixes that share their attributes stay together.
  boost::unordered_flat_map<std::string_view, bool> is_set_kept;
  boost::unordered_flat_map<std::string_view, std::size_t> sets_of_member;
  boost::unordered_flat_set<std::string_view> taken_prefixes;
  for (const std::string_view line : split(prefixes, "\n")) {
    const Words words = split(line);
    const std::string_view set = line.substr(words[0].size() + 1);
    const auto [entry, is_new] = is_set_kept.try_emplace(set);
    if (is_new) entry->second = sets_of_member[words[1]]++ % sets_for_each_kept == 0;
    if (entry->second) {
      kept += fmt::format("{}\n", line);
    } else if (taken_prefixes.insert(words[0]).second) {
      taken += fmt::format("{} {}{}\n", words[0], provider_asn, set.substr(words[1].size()));
    }
  }
  prefixes = std::move(kept);
  return taken;
}

void add_provider(const Scenario& topology, const std::string& prefixes, ScenarioText& text) {
  text.routers += fmt::format("provider {} plain\n", provider_asn);
  for (const Member& member : topology.members) {
    if (buys_transit(topology, member)) continue;
    text.sessions +=
        fmt::format("provider {} provider-of\n", topology.routers[member.routers.front()].name);
  }
  text.prefixes += prefixes;
}

}  // namespace kestrel::lab
