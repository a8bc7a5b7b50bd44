#pragma once

#include "model/record.hpp"
#include "run/sockets.hpp"

namespace history {

constexpr std::uint16_t heartbeat_port = 5000;  // UDP
constexpr std::uint16_t session_port(SessionId session) {
  return static_cast<std::uint16_t>(5000 + session);
}

// The machines of a campaign: which routers run on this one, and how to reach the others.
struct Hosts {
  // Without names there is one host.
  Hosts(const Scenario& whole, const Settings& chosen, const std::vector<std::string>& names,
        HostId index);

  [[nodiscard]] HostId count() const { return settings.host_count; }
  [[nodiscard]] bool are_several() const { return count() > 1; }
  [[nodiscard]] bool has_member(MemberId member) const { return settings.host_of(member) == own; }
  [[nodiscard]] bool has(RouterId id) const { return has_member(scenario.routers[id].member); }
  [[nodiscard]] bool has(SessionId session, Side side) const {
    return has(scenario.sessions[session].routers.at(side));
  }
  [[nodiscard]] std::uint32_t address_of(SessionId session, Side side) const;
  // These two are on the real network.
  [[nodiscard]] Descriptor socket(int type) const;
  [[nodiscard]] Descriptor bound_socket(int type, std::uint16_t port) const;

  const Scenario& scenario;
  Settings settings;
  HostId own;
  std::vector<std::uint32_t> addresses;
  std::uint32_t earlier_runs = 0;  // of the recorder on this host, in this campaign
  Descriptor real_network;
};

}  // namespace history
