#pragma once

#include <map>

#include "core/fib/network_view.hpp"
#include "core/router/router.hpp"
#include "shell/bfd/service.hpp"

namespace kestrel {

// Joins a Router to BFD. Until some neighbor asks for it, there is no thread and no socket.
class BfdLink : private NeighborObserver {
 public:
  BfdLink(EventLoop& loop, Router& router, const NetworkView& view);

  // Throws std::system_error, and changes nothing, if a socket cannot be had.
  void configure(const Config& config);

 private:
  [[nodiscard]] bfd::Peer peer_for(const Config& config, const NeighborConfig& neighbor) const;
  void changed(const bfd::Change& change);
  void neighbor_up(const Neighbor& neighbor) override;
  void neighbor_down(const Neighbor& neighbor) override;

  EventLoop& loop_;
  Router& router_;
  const NetworkView& view_;
  std::map<Address, Address> known_as_;  // by neighbor: our address, where it was not the guess
  std::unique_ptr<bfd::Service> service_;
};

}  // namespace kestrel
