#include "shell/kestreld/bfd_link.hpp"

#include <set>
#include <system_error>

#include "shell/io/log.hpp"

namespace kestrel {
namespace {

// The wildcard, unless we listen on just one address of the family.
Address likely_local_address(const Config& config, Family family) {
  std::set<Address> addresses;
  for (const Endpoint& endpoint : config.listen) {
    if (endpoint.address.family() == family) addresses.insert(endpoint.address);
  }
  return addresses.size() == 1 ? *addresses.begin() : Address{family, {}};
}

}  // namespace

BfdLink::BfdLink(EventLoop& loop, Router& router, const NetworkView& view)
    : loop_{loop}, router_{router}, view_{view} {
  router.add_observer(*this);
  configure(router.config());
}

void BfdLink::configure(const Config& config) {
  std::vector<bfd::Peer> peers;
  for (const NeighborConfig& neighbor : config.neighbors) {
    if (neighbor.bfd) peers.push_back(peer_for(config, neighbor));
  }
  if (!service_ && peers.empty()) return;
  if (!service_) {
    service_ = std::make_unique<bfd::Service>(
        loop_, [this](const bfd::Change& change) { changed(change); });
  }
  service_->configure(std::move(peers), config.bfd_port);
}

bfd::Peer BfdLink::peer_for(const Config& config, const NeighborConfig& neighbor) const {
  const SessionConfig& session = neighbor.session;
  const unsigned link = view_.link_of(session.address, session.interface);
  const auto known = known_as_.find(session.address);
  const Address guess = known != known_as_.end()
                            ? known->second
                            : likely_local_address(config, session.address.family());
  return {.name = neighbor.name,
          .address = session.address,
          .local = session.local_address.value_or(guess),
          .interface = session.address.is_link_local() ? link : 0,
          .port = neighbor.bfd_port,
          .adjacent = link != 0 || session.address.is_loopback(),
          .ttl_security = session.ttl_security,
          .timing = {neighbor.bfd_interval, neighbor.bfd_multiplier}};
}

void BfdLink::changed(const bfd::Change& change) {
  Neighbor* neighbor = router_.find_neighbor(change.name);
  if (neighbor == nullptr) return;
  neighbor->set_bfd_state(to_string(change.state));
  if (!neighbor->is_established() ||
      !change.ends_session(neighbor->history().last_up.value_or(never)))
    return;
  const char* reason = change.failure == bfd::Failure::silence
                           ? "BFD: the neighbor went silent"
                           : "BFD: the neighbor declared the path down";
  router_.set_time(Clock::now());
  neighbor->session().reset({ErrorCode::bfd_down, reason}, router_.time());
}

// The connection shows by which address the neighbor knows us, and that the path works again.
void BfdLink::neighbor_up(const Neighbor& neighbor) {
  if (!neighbor.config().bfd) return;
  const bfd::Peer peer = peer_for(router_.config(), neighbor.config());
  const Address& local = neighbor.session().established()->link.local.address;
  const bool is_known = peer.local == local || (peer.local.is_unspecified() && peer.adjacent);
  if (!is_known) known_as_[peer.address] = local;
  try {
    // A link that was made anew has another index.
    if (!is_known || peer.address.is_link_local()) configure(router_.config());
  } catch (const std::system_error& error) {
    log_line(error.what());
  }
  service_->hail(peer.name);
}

void BfdLink::neighbor_down(const Neighbor& neighbor) {
  if (neighbor.config().bfd) service_->restart(neighbor.config().name);
}

}  // namespace kestrel
