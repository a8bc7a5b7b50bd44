#include "lab/network/loopback_network.hpp"

#include <sys/resource.h>

#include <set>

#include "lab/network/connection_reset.hpp"
#include "lab/support/refusal.hpp"

namespace kestrel::lab {
namespace {

constexpr std::uint16_t listen_port = 1179;
constexpr std::uint16_t relay_port = 1180;
constexpr std::uint16_t multihop_bfd_port = 4784;  // RFC 5883

Address address_of(RouterIndex router) {
  return Address::ipv4(0x7f010001 + (router / 250 << 8U) + router % 250);
}

void require_descriptors(std::size_t count) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  if (limit.rlim_cur < count) {
    refuse("relaying these sessions takes {} open files, but the limit is {} (ulimit -Hn)", count,
           limit.rlim_cur);
  }
}

}  // namespace

LoopbackNetwork::LoopbackNetwork(const Scenario& scenario, std::string table, Duration delay)
    : scenario_{scenario},
      table_{std::move(table)},
      relayed_(scenario.sessions.size(), delay > Duration{}) {
  for (const Event& event : scenario.events) {
    if (event.verb == Verb::slow) relayed_[event.session] = true;
  }
  Sessions relayed;
  for (SessionIndex session = 0; session < relayed_.size(); ++session) {
    if (relayed_[session]) relayed.push_back(session);
  }
  if (!relayed.empty()) {
    // Both ends may dial at once, and each connection has two halves.
    require_descriptors(4 * relayed.size() + scenario.routers.size());
    relay_.emplace(relay_port, listen_port, delay, directions_of(relayed));
  }
}

Wire LoopbackNetwork::wire(RouterIndex router, const Link& link) const {
  return {.listen = {address_of(router), listen_port},
          .dial = {address_of(link.neighbor), relayed_[link.session] ? relay_port : listen_port},
          .neighbor_bfd_port = bfd_port(link.neighbor)};
}

std::uint16_t LoopbackNetwork::bfd_port(RouterIndex /*router*/) const { return multihop_bfd_port; }

void LoopbackNetwork::silence(const Sessions& sessions, bool silent) {
  if (sessions.empty()) return;
  if (!std::exchange(has_rules_, true)) {
    // Dropping on input keeps the sender from hearing of it.
    firewall_.run(fmt::format(R"(table ip {} {{
      flags owner
      set silent {{ type ipv4_addr . ipv4_addr; }}
      chain input {{ type filter hook input priority 0; ip saddr . ip daddr @silent drop; }}
    }})",
                              table_));
  }
  std::string elements;
  for (const auto& [from, to] : directions_of(sessions)) {
    elements += fmt::format("{} . {},", to_string(from), to_string(to));
  }
  firewall_.run(
      fmt::format("{} element ip {} silent {{ {} }}", silent ? "add" : "delete", table_, elements));
}

UnixTime LoopbackNetwork::reset(const Sessions& sessions) {
  const auto list = directions_of(sessions);
  const std::set directions(list.begin(), list.end());
  return reset_connections([&](const Endpoint& local, const Endpoint& remote) {
    return directions.contains({local.address, remote.address});
  });
}

void LoopbackNetwork::limit_rate(SessionIndex session, RouterIndex sender,
                                 std::uint64_t bytes_per_second) {
  const auto [a, b] = scenario_.sessions[session];
  relay_->limit_rate({address_of(sender), address_of(sender == a ? b : a)}, bytes_per_second);
}

std::vector<Relay::Direction> LoopbackNetwork::directions_of(const Sessions& sessions) const {
  std::vector<Relay::Direction> directions;
  for (const SessionIndex session : sessions) {
    const auto [a, b] = scenario_.sessions[session];
    directions.emplace_back(address_of(a), address_of(b));
    directions.emplace_back(address_of(b), address_of(a));
  }
  return directions;
}

}  // namespace kestrel::lab
