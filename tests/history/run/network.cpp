#include "run/network.hpp"

#include <fmt/format.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

namespace history {
namespace {

// Runs in the calling thread's namespace.
void run_ip(const std::filesystem::path& folder, const std::string& commands) {
  const auto script = folder / "ip-commands";
  write_file(script, commands);
  const pid_t child = must(fork(), "fork");
  if (child == 0) {
    execlp("ip", "ip", "-batch", script.c_str(), nullptr);
    _exit(127);
  }
  int status = 0;
  must(waitpid(child, &status, 0), "waitpid");
  if (status != 0) throw std::runtime_error("ip failed on " + script.string());
}

// A route server passes on its clients' next hops, so those must seem to be on the link to it.
// An IPv6 host route's metric would count as a cost.
std::string routes_to_clients(const Scenario& scenario, const Link& to_server) {
  std::string commands;
  for (const Link& to_client : scenario.routers[to_server.neighbor].links) {
    if (to_client.session == to_server.session) continue;
    const Side side = other(to_client.side);
    commands += fmt::format(
        "route add {1} dev {0}\nroute add {2}/64 dev {0}\n", interface_name(to_server.session),
        dotted(address_of(to_client.session, side)), ipv6_address_of(to_client.session, side));
  }
  return commands;
}

}  // namespace

void enter_private_network(Hosts& hosts) {
  if (hosts.are_several()) {
    hosts.real_network = present_network();
    must(unshare(CLONE_NEWNET), "on several hosts, a network namespace must be made as root");
  } else {
    namespaces::become_root();
    namespaces::enter_new_network();
  }
  rlimit files{};
  must(getrlimit(RLIMIT_NOFILE, &files), "getrlimit");
  files.rlim_cur = files.rlim_max;
  must(setrlimit(RLIMIT_NOFILE, &files), "setrlimit");
}

Network::Network(const Scenario& scenario, const std::filesystem::path& folder, bool separate)
    : scenario_{scenario} {
  if (!separate) {
    run_ip(folder, "link set lo up\nroute add local 10.0.0.0/8 dev lo\n");
    return;
  }
  while (namespaces_.size() < scenario.routers.size()) {
    namespaces::enter_new_network();
    write_file("/proc/sys/net/ipv4/ip_forward", "1");
    write_file("/proc/sys/net/ipv6/conf/all/forwarding", "1");
    namespaces_.push_back(present_network());
  }
  wire_up(folder);
}

void Network::wire_up(const std::filesystem::path& folder) const {
  std::string pairs;
  for (SessionId id = 0; id < scenario_.sessions.size(); ++id) {
    const auto [first, second] = scenario_.sessions[id].routers;
    pairs += fmt::format(
        "link add {0} netns /proc/{1}/fd/{2} type veth peer name {0} netns /proc/{1}/fd/{3}\n",
        interface_name(id), getpid(), namespaces_[first].get(), namespaces_[second].get());
  }
  run_ip(folder, pairs);
  for (RouterId id = 0; id < scenario_.routers.size(); ++id) {
    std::string commands = "link set lo up\n";
    for (const Link& link : scenario_.routers[id].links) {
      commands += fmt::format(
          "address add {1}/30 dev {0}\naddress add {2}/64 dev {0} nodad\n"
          "link set {0} up\n",
          interface_name(link.session), dotted(address_of(link.session, link.side)),
          ipv6_address_of(link.session, link.side));
      if (link.relation == Relation::route_server) commands += routes_to_clients(scenario_, link);
    }
    enter(id);
    write_file("/proc/sys/net/ipv6/conf/all/keep_addr_on_down", "1");
    run_ip(folder, commands);
  }
}

void Network::enter(RouterId router) const {
  if (!namespaces_.empty()) namespaces::enter_network(namespaces_[router].get());
}

Descriptor Network::bound_socket(SessionId session, Side side, int type, std::uint16_t port) const {
  enter(scenario_.sessions[session].routers.at(side));
  Descriptor socket = open_socket(type);
  bind_to(socket, address_of(session, side), port);
  return socket;
}

void Network::set_carrier(SessionId session, bool up) const {
  const Descriptor socket = bound_socket(session, 0, SOCK_DGRAM, 0);
  ifreq request{};
  interface_name(session).copy(std::data(request.ifr_name), IFNAMSIZ - 1);
  request.ifr_flags = IFF_MULTICAST | (up ? IFF_UP : 0);
  must(ioctl(socket.get(), SIOCSIFFLAGS, &request), "cannot change a link");
}

std::string interface_name(SessionId session) { return fmt::format("s{}", session); }

std::string ipv6_address_of(SessionId session, Side side) {
  return fmt::format("fd00:{:x}::{}", session, side + 1);
}

}  // namespace history
