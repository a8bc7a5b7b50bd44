#include "lab/network/loopback_network.hpp"

#include <net/if.h>
#include <sys/resource.h>

#include <set>

#include "lab/network/connection_reset.hpp"
#include "lab/network/iproute.hpp"
#include "lab/support/refusal.hpp"
#include "lab/support/text.hpp"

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

LoopbackNetwork::LoopbackNetwork(const Scenario& scenario, std::string table,
                                 const std::filesystem::path& folder)
    : scenario_{scenario}, table_{std::move(table)}, relayed_(scenario.sessions.size()) {
  if (scenario.has_impaired_links()) start_delay_line(folder);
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
    relay_.emplace(relay_port, listen_port, directions_of(relayed));
  }
}

// The firewall turns impaired sessions' packets from loopback into a veth pair, which cuts them to
// the size of Ethernet's. The line takes them from there, and puts them back with a mark.
void LoopbackNetwork::start_delay_line(const std::filesystem::path& folder) {
  run_iproute("ip",
              fmt::format("link set lo mtu {}\n"
                          "link add line-in up gso_max_segs 1 type veth peer name line-out\n"
                          "link set line-out up\n",
                          PacketRing::mtu),
              folder);
  // They come back as if from outside.
  write_file("/proc/sys/net/ipv4/conf/lo/route_localnet", "1");
  write_file("/proc/sys/net/ipv4/conf/lo/accept_local", "1");
  firewall_.run(fmt::format(R"(table netdev {} {{
      flags owner
      set impaired {{ type ipv4_addr . ipv4_addr; }}
      chain ingress {{
        type filter hook ingress device lo priority 0
        meta mark != {} ip saddr . ip daddr @impaired fwd to line-in
      }}
    }})",
                            table_, passed_mark));

  Ways ways;
  boost::unordered_flat_map<std::uint64_t, WayIndex> by_addresses;
  for (WayIndex way = 0; way < scenario_.ways(); ++way) {
    if (!scenario_.is_impaired[session_of(way)]) continue;
    ways.push_back(way);
    const auto [from, to] = direction_of(way);
    by_addresses[std::uint64_t{load_big_u32(from.bytes().data())} << 32U |
                 load_big_u32(to.bytes().data())] = way;
  }
  // Without privileges, a transaction must fit a socket's buffer.
  constexpr std::size_t most_at_once = 2000;
  for (std::span rest{ways}; !rest.empty();) {
    const auto some = rest.first(std::min(rest.size(), most_at_once));
    firewall_.run(
        fmt::format("add element netdev {} impaired {{ {} }}", table_, elements_of(some)));
    rest = rest.subspan(some.size());
  }

  line_.emplace(scenario_, if_nametoindex("line-out"),
                [by_addresses = std::move(by_addresses),
                 exit = if_nametoindex("lo")](Bytes frame) -> std::optional<DelayLine::Passage> {
                  constexpr std::size_t addresses_at = 14 + 12;  // in Ethernet and IPv4
                  if (frame.size() < addresses_at + 8) return std::nullopt;
                  const auto found =
                      by_addresses.find(boost::endian::load_big_u64(&frame[addresses_at]));
                  if (found == by_addresses.end()) return std::nullopt;
                  return DelayLine::Passage{found->second, exit};
                });
}

Wire LoopbackNetwork::wire(RouterIndex router, const Link& link) const {
  return {.listen = {address_of(router), listen_port},
          .dial = {address_of(link.neighbor), relayed_[link.session] ? relay_port : listen_port},
          .neighbor_bfd_port = bfd_port(link.neighbor)};
}

std::uint16_t LoopbackNetwork::bfd_port(RouterIndex /*router*/) const { return multihop_bfd_port; }

void LoopbackNetwork::silence(const Ways& ways, bool silent) {
  if (ways.empty()) return;
  if (!std::exchange(has_rules_, true)) {
    // Dropping on input keeps the sender from hearing of it.
    firewall_.run(fmt::format(R"(table ip {} {{
      flags owner
      set silent {{ type ipv4_addr . ipv4_addr; }}
      chain input {{ type filter hook input priority 0; ip saddr . ip daddr @silent drop; }}
    }})",
                              table_));
  }
  firewall_.run(fmt::format("{} element ip {} silent {{ {} }}", silent ? "add" : "delete", table_,
                            elements_of(ways)));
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
  relay_->limit_rate(direction_of(scenario_.way_of(session, sender)), bytes_per_second);
}

Relay::Direction LoopbackNetwork::direction_of(WayIndex way) const {
  return {address_of(scenario_.sender_of(way)), address_of(scenario_.receiver_of(way))};
}

std::string LoopbackNetwork::elements_of(std::span<const WayIndex> ways) const {
  std::string elements;
  for (const WayIndex way : ways) {
    const auto [from, to] = direction_of(way);
    elements += fmt::format("{} . {},", to_string(from), to_string(to));
  }
  return elements;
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
