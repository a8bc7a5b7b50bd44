// The neighbors and their sessions.

#include <fmt/format.h>

#include "core/handover/parts.hpp"
#include "core/router/received_paths.hpp"

namespace kestrel::handover {

// NOLINTNEXTLINE(misc-use-anonymous-namespace): argument-dependent lookup would not find it there
static void carry(auto& archive, Link& link) {
  archive("local", link.local);
  archive("remote", link.remote);
  archive("interface", link.interface);
  archive("other interface name", link.other_interface_names);
  archive("ipv4 next hop", link.ipv4);
  archive("ipv6 next hop", link.ipv6);
  archive("link-local next hop", link.link_local);
  archive("direct link", link.direct_link);
  archive("bound link", link.bound_link);
  archive("within host", link.is_within_host);
  archive("ipv4 doubtful", link.ipv4_is_doubtful);
}

namespace {

// What it takes to find a neighbor again, even one that the configuration does not name.
struct Identity {
  NeighborNumber number = 0;
  std::string name;
  std::optional<Link> found_at;

  void carry(auto& archive) {
    archive("number", number);
    archive("name", name);
    archive("found at", found_at);
  }
};

struct SavedSession {
  NeighborNumber neighbor = 0;
  ConnectionId connection{};
  bool is_outbound = false;
  Bytes our_open;
  Instant last_heard;
  std::vector<NeighborNumber> further_numbers;  // under which its further paths are saved
  Order::Exchange markers;
  // Set if any are in use, so that a program which could not read their records refuses the state.
  std::optional<std::uint16_t> features{};

  void carry(auto& archive) {
    archive("neighbor", neighbor);
    archive("connection", connection);
    archive("outbound", is_outbound);
    archive("our open", our_open);
    archive("last heard", last_heard);
    archive("further number", further_numbers);
    archive("markers?", markers);
    archive("features", features);
  }
};

Identity identity_of(const Neighbor& neighbor) {
  const NeighborConfig& config = neighbor.config();
  Identity identity{neighbor.slot(), config.name};
  if (config.range || config.is_unnumbered) {
    identity.found_at = Link{.local = {config.session.local_address.value_or(Address{})},
                             .remote = {config.session.address},
                             .interface = config.session.interface};
  }
  return identity;
}

Neighbor& find_or_admit(Loading& loading, const Identity& identity) {
  if (identity.found_at && !identity.found_at->remote.address.is_unspecified())
    std::ignore = loading.router.roster().admit(*identity.found_at, loading.now);
  Neighbor* neighbor = loading.router.find_neighbor(identity.name);
  if (neighbor == nullptr) throw Error{fmt::format("it has no neighbor {}", identity.name)};
  return *neighbor;
}

// Both OPENs count as they were sent, whatever this release would offer.
void load_session(Loading& loading, Neighbor& neighbor, const SavedSession& saved, Loader& record) {
  Connection& connection = neighbor.session().take_over(saved.connection, saved.is_outbound);
  connection.carry(record);
  neighbor.session().take_over_agreement(value_or_throw(
      negotiate(value_or_throw(decode_open(saved.our_open)),
                value_or_throw(decode_open(connection.their_open)), neighbor.config().session)));
  if (const Features used{saved.features.value_or(0)}; (used & our_features) != used)
    throw Error{"a session uses features that it lacks"};
  neighbor.take_over_session(saved.last_heard);
  loading.router.rib().exporter().cancel_resend(neighbor.slot());
  loading.router.rib().exporter().order().take_over(neighbor.slot(), saved.markers);
  loading.slots[saved.neighbor] = neighbor.slot();
  for (const NeighborNumber number : saved.further_numbers) {
    if (neighbor.received_paths() == nullptr) return;  // they were an earlier session's
    if (!neighbor.received_paths()->add_slot()) throw Error{"it has no room for the paths"};
    loading.slots[number] = neighbor.slots().back();
  }
}

}  // namespace

void save_neighbors(Router& router, Saver& state) {
  for (const auto& neighbor : router.neighbors()) {
    state.group("neighbor", [&](Saver& record) {
      identity_of(*neighbor).carry(record);
      neighbor->carry(record);
    });
    Connection* connection = neighbor->session().established();
    if (connection == nullptr) continue;
    Buffer open;
    encode(connection->agreement.ours, open);
    const std::uint16_t features = connection->agreement.features().bits;
    state.group("session", [&](Saver& record) {
      SavedSession{neighbor->slot(),
                   connection->id,
                   neighbor->session().is_outbound(*connection),
                   open.bytes().subspan(header_size),
                   router.selection().sources()[neighbor->slot()].last_heard,
                   {neighbor->slots().begin() + 1, neighbor->slots().end()},
                   router.output().order().exchange_with(neighbor->slot()),
                   features != 0 ? std::optional{features} : std::nullopt}
          .carry(record);
      connection->carry(record);
    });
  }
  router.roster().carry(state);
}

void load_neighbors(Loading& loading) {
  Router& router = loading.router;
  std::map<NeighborNumber, std::string> names;
  loading.state.group("neighbor", [&](Loader& record) {
    Identity identity;
    identity.carry(record);
    find_or_admit(loading, identity).carry(record);
    names[identity.number] = identity.name;
  });
  router.roster().carry(loading.state);
  router.roster().reconfigure(loading.now);  // clients from a range share their next hops
  loading.state.group("session", [&](Loader& record) {
    SavedSession saved;
    saved.carry(record);
    load_session(loading, find_or_admit(loading, {.name = names[saved.neighbor]}), saved, record);
  });
}

}  // namespace kestrel::handover
