#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "core/router/router.hpp"
#include "shell/bfd/rival_lookout.hpp"
#include "shell/bfd/service.hpp"
#include "shell/bfd/starvation.hpp"
#include "shell/kestreld/link_lookup.hpp"
#include "shell/kestreld/tcp_host.hpp"

namespace kestrel {

// Joins a Router to BFD. Until it has a session to run, there is no thread and no socket.
class BfdLink : private NeighborObserver {
 public:
  BfdLink(EventLoop& loop, Router& router, LinkLookup& links, const TcpHost& host);

  // Call before start(), except in an upgrade.
  void end_earlier_sessions() const;
  // Call first, with the service that has run through an upgrade, if any.
  void start(std::unique_ptr<bfd::Service> running = nullptr);
  [[nodiscard]] std::optional<bfd::Service::Saved> save() const {
    return service_ ? std::optional{service_->save()} : std::nullopt;
  }
  // See bfd::Service::hand_over().
  void hand_over(Duration silence,
                 const std::function<void(std::optional<bfd::Service::Saved>)>& exec) const {
    service_ ? service_->hand_over(silence, exec) : exec({});
  }
  // Takes up the router's neighbors as they now are. One whose port is taken goes without BFD.
  void configure();
  void configure_soon();
  void set_packed(bool is_packed);
  // The sessions go on until this is destroyed, whatever BGP's do.
  void outlast_sessions() { outlasts_sessions_ = true; }

 private:
  using Refusals = std::map<std::string, std::string>;  // why not, by neighbor

  [[nodiscard]] std::map<Slot, bfd::Peer> wanted_peers();
  [[nodiscard]] std::optional<bfd::Peer> carry_on(const Neighbor& neighbor, bool is_wanted) const;
  [[nodiscard]] bfd::Peer peer_for(const Neighbor& neighbor) const;
  Refusals run(const std::vector<bfd::Peer>& peers);
  static void do_without(Neighbor& neighbor, const Refusals& refusals);
  void patrol();
  [[nodiscard]] bool has_time_to_spare();
  void look_for_rival();
  void send_farewells();
  void changed(const bfd::Change& change);
  void neighbors_changed() override { configure_soon(); }
  void neighbor_up(const Neighbor& neighbor) override;
  void neighbor_down(const Neighbor& neighbor) override;

  EventLoop& loop_;
  Router& router_;
  LinkLookup& links_;
  const TcpHost& host_;
  // By name: the neighbors that have yet to read our NOTIFICATION, and on which connection.
  std::map<std::string, ConnectionId> farewells_;
  EventLoop::Timer farewell_timer_{loop_, [this] { send_farewells(); }};
  // By a neighbor's address and interface: our address on its last session.
  std::map<std::pair<Address, std::string>, Address> known_as_;
  std::map<Slot, bfd::Peer> running_;  // the neighbors that have a BFD session
  std::set<Slot> carried_on_;          // those whose session is no longer what the settings say
  std::unordered_map<std::string, Slot> slots_;  // of those that are running, by name
  std::unique_ptr<bfd::Service> service_;
  EventLoop::Timer configure_timer_{loop_, [this] { configure(); }};
  bool is_configure_due_ = false;
  bool outlasts_sessions_ = false;
  bool is_packed_ = false;
  bfd::Starvation starvation_{Clock::now()};
  bool is_crowded_ = true;                           // by other daemons, for all we know
  Instant next_census_ = Clock::now() + Seconds{3};  // by when those that start with us are there
  bfd::RivalLookout lookout_;
  EventLoop::Timer patrol_timer_{loop_, [this] { patrol(); }};
};

}  // namespace kestrel
