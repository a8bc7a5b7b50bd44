#include "run/hosts.hpp"

#include <netdb.h>

namespace history {
namespace {

constexpr SessionId most_sessions = 16'384 - session_port(0);

std::uint32_t resolve(const std::string& name) {
  const addrinfo wanted{.ai_family = AF_INET};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(name.c_str(), nullptr, &wanted, &found); error != 0) {
    throw std::runtime_error("cannot find the host " + name + ": " + gai_strerror(error));
  }
  const auto address = ntohl(reinterpret_cast<sockaddr_in*>(found->ai_addr)->sin_addr.s_addr);
  freeaddrinfo(found);
  return address;
}

}  // namespace

Hosts::Hosts(const Scenario& whole, const Settings& chosen, const std::vector<std::string>& names,
             HostId index)
    : scenario{whole}, settings{chosen}, own{index} {
  if (own >= count()) throw std::runtime_error("--host-index is past the end of --hosts");
  if (are_several() && scenario.sessions.size() > most_sessions) {
    throw std::runtime_error("--hosts takes " + std::to_string(most_sessions) +
                             " sessions at most");
  }
  for (const std::string& name : names) addresses.push_back(resolve(name));
}

std::uint32_t Hosts::address_of(SessionId session, Side side) const {
  const RouterId router = scenario.sessions[session].routers.at(side);
  return addresses[settings.host_of(scenario.routers[router].member)];
}

Descriptor Hosts::socket(int type) const {
  const Descriptor private_network = present_network();
  namespaces::enter_network(real_network.get());
  Descriptor socket = open_socket(type);
  namespaces::enter_network(private_network.get());
  return socket;
}

Descriptor Hosts::bound_socket(int type, std::uint16_t port) const {
  Descriptor bound = socket(type);
  // An earlier run's connections may linger.
  if (type == SOCK_STREAM) set_option(bound, SOL_SOCKET, SO_REUSEADDR, 1);
  bind_to(bound, INADDR_ANY, port);
  return bound;
}

}  // namespace history
