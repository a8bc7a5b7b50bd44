#include "lab/forwarding/veth_network.hpp"

#include <linux/neighbour.h>
#include <linux/rtnetlink.h>

#include <map>
#include <numeric>
#include <set>

#include "core/config/config.hpp"
#include "lab/forwarding/cabling.hpp"
#include "lab/network/connection_reset.hpp"
#include "lab/network/iproute.hpp"
#include "lab/support/interruption.hpp"
#include "lab/support/refusal.hpp"
#include "lab/support/text.hpp"
#include "shell/io/socket_address.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::lab {
namespace {

// Behind a route that the daemon has learned, and ahead of its unreachable one.
constexpr unsigned local_metric = 1000;

void make_router() {
  // Packets come from cables' addresses, to which there is no route back.
  constexpr std::array settings{
      std::pair{"ipv4/ip_forward", "1"},
      std::pair{"ipv6/conf/all/forwarding", "1"},
      std::pair{"ipv4/conf/all/rp_filter", "0"},
      std::pair{"ipv4/conf/default/rp_filter", "0"},
      std::pair{"ipv4/conf/all/accept_local", "1"},
      std::pair{"ipv6/conf/default/accept_dad", "0"},
  };
  for (const auto& [name, value] : settings)
    write_file(std::string{"/proc/sys/net/"} + name, value);
}

std::string describe_end(CableEnd end) {
  return fmt::format("name {} index {} address {:02x}", end.name(), end.interface(),
                     fmt::join(end.hardware_address(), ":"));
}

}  // namespace

VethNetwork::VethNetwork(const Scenario& scenario, std::filesystem::path folder)
    : scenario_{scenario}, folder_{std::move(folder)} {
  if (scenario.sessions.size() > max_cables) {
    refuse("--forwarding has addresses for {} sessions at most", max_cables);
  }
  namespaces_.resize(scenario.routers.size());
  for (const Namespace& space : namespaces_) {
    space.within([&] {
      make_router();
      netlinks_.emplace_back();
    });
  }
  if (scenario.has_impaired_links()) start_delay_line();
  // A router's cables to later routers are made first, and those to earlier ones exist by then.
  for (RouterIndex router = 0; router < namespaces_.size(); ++router) {
    throw_if_interrupted();
    run(router, "ip", cable_commands(router) + address_commands(router));
  }
  Ways all(scenario.ways());
  std::iota(all.begin(), all.end(), 0);
  VethNetwork::silence(all, false);
  check_.emplace(scenario, namespaces_);
}

// A frame's source address tells from which end it comes.
void VethNetwork::start_delay_line() {
  write_file("/proc/sys/net/ipv6/conf/default/disable_ipv6", "1");  // the inner ends stay quiet
  std::string commands;
  for (WayIndex way = 0; way < scenario_.ways(); ++way) {
    if (!scenario_.is_impaired[session_of(way)]) continue;
    const CableEnd end{way};
    commands +=
        fmt::format("link add name {} index {} up type veth peer {} gso_max_segs 1 netns {}\n",
                    end.inner_name(), end.interface(), describe_end(end),
                    namespaces_[scenario_.sender_of(way)].path());
  }
  run_iproute("ip", commands, folder_);
  line_.emplace(scenario_, 0, [this](Bytes frame) -> std::optional<DelayLine::Passage> {
    const Bytes source = frame.subspan(6, 6);
    const WayIndex way = load_big_u32(&source[2]);
    const CableEnd end{way};
    if (way >= scenario_.ways() || !std::ranges::equal(source, end.hardware_address())) {
      return std::nullopt;
    }
    return DelayLine::Passage{way, end.other().interface()};
  });
}

std::string VethNetwork::cable_commands(RouterIndex router) const {
  std::string commands;
  for (const Link& link : scenario_.routers[router].links) {
    if (link.neighbor < router || scenario_.is_impaired[link.session]) continue;
    const CableEnd end{scenario_, link.session, router};
    commands += fmt::format("link add {} type veth peer {} netns {}\n", describe_end(end),
                            describe_end(end.other()), namespaces_[link.neighbor].path());
  }
  return commands;
}

std::string VethNetwork::address_commands(RouterIndex router) const {
  std::string commands = "link set lo up\n";
  for (const Link& link : scenario_.routers[router].links) {
    const CableEnd end{scenario_, link.session, router};
    commands += fmt::format(
        "link set {0} up\naddress add {1}/31 dev {0}\naddress add {2}/127 dev {0} nodad\n",
        end.name(), to_string(end.address(Family::ipv4)), to_string(end.address(Family::ipv6)));
  }
  for (const OriginationIndex index :
       scenario_.members[scenario_.routers[router].member].originations) {
    commands += fmt::format("route replace local {} dev lo table main metric {}\n",
                            to_string(scenario_.prefixes[scenario_.originations[index].prefix]),
                            local_metric);
  }
  return commands;
}

void VethNetwork::run(RouterIndex router, const std::string& program,
                      const std::string& commands) const {
  run_iproute(program, commands, folder_, namespaces_[router].descriptor());
}

Wire VethNetwork::wire(RouterIndex router, const Link& link) const {
  const CableEnd end{scenario_, link.session, router};
  return {.listen = {end.address(Family::ipv4), bgp_port},
          .dial = {end.other().address(Family::ipv4), bgp_port}};
}

void VethNetwork::silence(const Ways& ways, bool silent) {
  for (const WayIndex way : ways) set_neighbor(way, silent);
}

// Frames sent to a wrong hardware address vanish at the far end, while the carrier stays. Fixed
// entries also keep a large lab clear of the kernel's limit on learned ones.
void VethNetwork::set_neighbor(WayIndex way, bool silent) {
  const CableEnd end{way};
  auto hardware = end.other().hardware_address();
  if (silent) hardware[1] = 0xff;
  kernel::Netlink& netlink = netlinks_[scenario_.sender_of(way)];
  for (const Family family : all_families) {
    netlink.start<ndmsg>(RTM_NEWNEIGH, NLM_F_CREATE | NLM_F_REPLACE) = {
        .ndm_family = static_cast<std::uint8_t>(socket_domain(family)),
        .ndm_ifindex = static_cast<int>(end.interface()),
        .ndm_state = NUD_PERMANENT};
    const Address address = end.other().address(family);
    netlink.put(NDA_DST, address);
    netlink.put(NDA_LLADDR, hardware);
    netlink.finish(0);
  }
  for (const auto& refusal : netlink.commit()) {
    refuse("cannot set a neighbor's hardware address: {}", error_text(refusal.error));
  }
}

UnixTime VethNetwork::reset(const Sessions& sessions) {
  std::map<RouterIndex, std::set<Address>> ends;
  for (const SessionIndex session : sessions) {
    for (const RouterIndex router :
         {scenario_.sessions[session].a, scenario_.sessions[session].b}) {
      ends[router].insert(CableEnd{scenario_, session, router}.address(Family::ipv4));
    }
  }
  const UnixTime began = unix_now();
  for (const auto& end : ends) {
    namespaces_[end.first].within([&] {
      reset_connections([&](const Endpoint& local, const Endpoint&) {
        return end.second.contains(local.address);
      });
    });
  }
  return began;
}

// Only the session's TCP is slowed, so BFD and the probes pass as before.
void VethNetwork::limit_rate(SessionIndex session, RouterIndex sender,
                             std::uint64_t bytes_per_second) {
  std::string commands = "qdisc replace dev {0} root handle 2: pfifo\n";
  if (bytes_per_second > 0) {
    commands +=
        "qdisc replace dev {0} root handle 1: htb\n"
        "class add dev {0} parent 1: classid 1:1 htb rate {1}bps quantum 1500\n"
        "filter add dev {0} parent 1: protocol ip u32 match ip protocol 6 0xff flowid 1:1\n";
  }
  run(sender, "tc",
      fmt::format(fmt::runtime(commands), CableEnd{scenario_, session, sender}.name(),
                  bytes_per_second));
}

// What a crash leaves is often what a restart installs anyway, so add a route that never is.
void VethNetwork::router_killed(RouterIndex router) {
  run(router, "ip",
      fmt::format("route replace blackhole 2001:2:0:dead::/64 protocol {}\n",
                  FibConfig{}.protocol));
}

}  // namespace kestrel::lab
