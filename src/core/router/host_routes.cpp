#include "core/router/host_routes.hpp"

#include <fmt/format.h>

#include <expected>

namespace kestrel {
namespace {

// What `ip route add` sets by default and with `proto static`, and FRR's staticd.
constexpr std::array<std::uint8_t, 3> static_protocols{3, 4, 196};

// The attributes that the rule gives a prefix of the host, or why it leaves that out.
std::expected<Attributes, std::string_view> redistributed(const Origination& rule,
                                                          const Prefix& prefix) {
  const Address address = prefix.address();
  if (address.is_link_local() || address.is_loopback() || address.is_multicast() ||
      Prefix{Address::ipv4(0xa9fe'0000), 16}.contains(prefix))  // RFC 3927 §2.7
    return std::unexpected{"it is link-local, loopback or multicast"};
  if (prefix.length() == 0 && !rule.takes_default_route[prefix.family()])
    return std::unexpected{"no rule of the policy names the default route"};
  Attributes attributes{.origin = Origin::incomplete};
  if (rule.filter) {
    const PrefixClass prefix_class = rule.filter->classify(prefix, attributes, nullptr);
    if (!rule.filter->apply(attributes, prefix_class).accepted)
      return std::unexpected{"the policy rejects it"};
  }
  return attributes;
}

// Empty if `from = "static"` takes the route.
std::string_view why_not_static(const OtherRoute& route, const NetworkView& host) {
  if (!host.is_main_or_own(route.table)) return "it is in another table";
  if (route.throws) return "it is a throw route";
  if (std::ranges::count(static_protocols, route.protocol) == 0)
    return R"("static" takes only the routes of `ip route add` and of FRR's staticd)";
  return !route.forwards || host.is_live(route) ? "" : "it does not work";
}

// The host's subnets and routes for the prefix that the rule could take, each with any fault.
std::set<std::pair<std::string, std::string_view>> candidates_for(const Origination& rule,
                                                                  const NetworkView& host,
                                                                  const Prefix& prefix) {
  std::set<std::pair<std::string, std::string_view>> found;
  for (const auto* addresses : {&host.addresses(), &host.host_addresses()}) {
    for (const LinkAddress& address : *addresses) {
      if (rule.takes_connected && address.subnet == prefix)
        found.emplace("this subnet", host.has_carrier(address.interface) ? "" : "its link is down");
    }
  }
  for (const OtherRoute& route : host.routes()) {
    if (rule.takes_static && route.prefix == prefix)
      found.emplace(fmt::format("a route of protocol {}", route.protocol),
                    why_not_static(route, host));
  }
  return found;
}

class Survey {
 public:
  explicit Survey(const NetworkView& host) : host_{host} {
    for (const LinkAddress& address : host.addresses()) note(address);
    for (const LinkAddress& address : host.host_addresses()) note(address);
  }

  [[nodiscard]] std::vector<Prefix>::const_iterator witness_of(const Origination& rule) const {
    return std::ranges::find_if(rule.witnesses, [&](auto& it) { return has(it); });
  }

  void add(const Origination& rule) {
    const auto witness = witness_of(rule);
    for (const auto& [prefix, attributes] : rule.prefixes) {
      if (rule.witnesses.empty() ? !has(prefix) : witness == rule.witnesses.end()) continue;
      const std::string cause =
          fmt::format("the host has {} ({})", to_string(rule.witnesses.empty() ? prefix : *witness),
                      rule.location);
      routes_.try_emplace(prefix, attributes, cause, rule.hides_specifics);
    }
    if (rule.takes_connected) {
      for (const Prefix& subnet : subnets_) offer(rule, subnet, "connected");
    }
    if (!rule.takes_static) return;
    for (const OtherRoute& route : host_.routes()) {
      if (why_not_static(route, host_).empty()) offer(rule, route.prefix, "static");
    }
  }

  LiveRouteMap finish() && { return std::move(routes_); }

 private:
  void note(const LinkAddress& address) {
    if (address.fitness == LinkAddress::Fitness::tentative) return;
    if (!host_.has_carrier(address.interface)) return;
    subnets_.insert(address.subnet);
    addresses_.insert(Prefix::host(address.local));
  }

  [[nodiscard]] bool has(const Prefix& prefix) const {
    return subnets_.contains(prefix) || addresses_.contains(prefix) || host_.forwards(prefix) ||
           host_.answers_for(prefix);
  }

  void offer(const Origination& rule, const Prefix& prefix, std::string_view kind) {
    if (auto attributes = redistributed(rule, prefix)) {
      routes_.try_emplace(prefix, std::move(*attributes),
                          fmt::format("a {} route ({})", kind, rule.location));
    }
  }

  const NetworkView& host_;
  std::set<Prefix> subnets_;
  std::set<Prefix> addresses_;
  LiveRouteMap routes_;
};

}  // namespace

HostFindings host_routes(const Config& config, const NetworkView& host) {
  if (config.originations.empty()) return {};
  Survey survey{host};
  HostFindings findings;
  for (std::size_t table = 0; const Origination& rule : config.originations) {
    if (!rule.follows_learned_routes()) {
      survey.add(rule);
    } else if (!rule.witnesses.empty() && survey.witness_of(rule) == rule.witnesses.end()) {
      findings.without_witness.insert(table);
    }
    ++table;
  }
  findings.routes = std::move(survey).finish();
  return findings;
}

std::string condition_of_host(const Origination& rule, const Prefix& prefix) {
  std::vector<std::string> witnesses;
  witnesses.reserve(rule.witnesses.size());
  for (const Prefix& witness : rule.witnesses) witnesses.push_back(to_string(witness));
  if (witnesses.empty()) witnesses.push_back(to_string(prefix));
  return fmt::format(
      "the host has no working route or address for {} ({}); Kestrel's own kernel routes do not "
      "count",
      fmt::join(witnesses, " or "), rule.location);
}

std::vector<std::string> why_not_redistributed(const Config& config, const NetworkView& host,
                                               const Prefix& prefix) {
  std::vector<std::string> reasons;
  for (const Origination& rule : config.originations) {
    const auto taken = redistributed(rule, prefix);
    for (auto [what, why] : candidates_for(rule, host, prefix)) {
      if (why.empty() && taken) continue;
      reasons.push_back(fmt::format("the host has {}, but {} ({})", what,
                                    why.empty() ? taken.error() : why, rule.location));
    }
  }
  return reasons;
}

}  // namespace kestrel
