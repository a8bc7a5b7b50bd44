#include "shell/kestreld/bfd_link.hpp"

#include <fmt/format.h>

#include <fstream>
#include <ranges>
#include <system_error>
#include <utility>

#include "core/router/bfd_use.hpp"
#include "shell/io/crowding.hpp"
#include "shell/io/descriptor_limit.hpp"
#include "shell/io/log.hpp"
#include "shell/io/main_thread.hpp"
#include "shell/io/stolen_time.hpp"

namespace kestrel {
namespace {

constexpr Duration gathering_time = Milliseconds{50};  // sessions come up in crowds
// Each time, all BFD sessions are set up again. So the total does not grow with their square.
constexpr Duration gathering_time_for_each = std::chrono::microseconds{250};
constexpr Duration wait_for_descriptors = Seconds{2};  // for descriptors that were lacking
// FRR makes its BFD session anew as BGP comes up, and ends BGP if the old one was up. Other routers
// may wait for BFD, so this is only two redials.
constexpr Seconds head_start_of_bgp{4};
// Quick BFD then takes a few hundredths of a core at most (journal/quick-bfd.md).
constexpr std::size_t most_sessions_for_quick = 32;
constexpr int most_daemons_on_a_core_for_quick = 8;
constexpr const char* unavailable = "unavailable";

bfd::Timing timing_for(const NeighborConfig& neighbor) {
  const bfd::Timing asked_for;
  bfd::Timing timing{neighbor.bfd_interval.value_or(usual_bfd_interval(neighbor.bfd)),
                     neighbor.bfd_multiplier};
  // With times of the operator's own, no packet is late until those have run out.
  if (neighbor.bfd_interval || neighbor.bfd_multiplier != NeighborConfig{}.bfd_multiplier)
    timing.misses_for_alarm = neighbor.bfd_multiplier;
  if (neighbor.bfd == BfdUse::on) return timing;
  // The neighbor may end its session by BFD, so the haste must not make it do that sooner.
  timing.least_detection_time = asked_for.interval * asked_for.multiplier;
  return timing;
}

// Only where the neighbor's report of a loss can name the link, and there is one to be cut.
bool gains_by_quick_bfd(const NeighborConfig& neighbor) {
  const Relationship relationship = neighbor.session.relationship;
  return neighbor.bfd != BfdUse::on && timing_for(neighbor).misses_for_alarm == 1 &&
         !neighbor.session.address.is_loopback() && relationship != Relationship::internal &&
         relationship != Relationship::route_server &&
         relationship != Relationship::route_server_client;
}

// A packed host stalls often, and pays most for the packets that leave it. An eBGP link within the
// host has neither fault, and its loss is the one that moves most routes.
bool rests_on_a_packed_host(const SessionConfig& session) {
  return !session.address.is_loopback() || session.relationship == Relationship::internal;
}

// The wildcard, unless we listen on just one address of the family.
Address likely_local_address(const Config& config, Family family) {
  std::set<Address> addresses;
  for (const Endpoint& endpoint : config.listen) {
    if (endpoint.address.family() == family) addresses.insert(endpoint.address);
  }
  return addresses.size() == 1 ? *addresses.begin() : Address{family, {}};
}

// BFD that was asked for goes on through the neighbor's graceful restart, to tell if it has died.
bool is_watched(const Neighbor& neighbor) {
  return neighbor.is_restarting() && neighbor.config().bfd == BfdUse::on;
}

// Whether the neighbor keeps our routes through a crash, and its BFD session for a while too.
bool may_outlive_us(const NeighborConfig& neighbor) {
  return neighbor.session.graceful_restart == GracefulRestart::on && neighbor.bfd != BfdUse::off;
}

// While its session is up, BIRD heeds only the discriminator that it knows. This one is the same
// in each of our runs until a reboot, and as hard to guess from afar as a random one.
std::uint32_t lasting_discriminator(const Config& config, const NeighborConfig& neighbor) {
  static const std::string boot = [] {
    std::string id;
    std::ifstream{"/proc/sys/kernel/random/boot_id"} >> id;
    return id;
  }();
  const std::string key = fmt::format("{} {} {} {} {}", boot, to_string(config.id), neighbor.name,
                                      to_string(neighbor.session.address), neighbor.bfd_port);
  return static_cast<std::uint32_t>(std::hash<std::string>{}(key)) | 1U << 31U;
}

// The loopback drops no packet for its size.
std::uint16_t large_probe_for(const Neighbor& neighbor) {
  constexpr std::uint32_t smallest_worth_trying = 576;
  const std::uint32_t mtu = neighbor.history().path_mtu;
  if (mtu < smallest_worth_trying || neighbor.config().session.address.is_loopback()) return 0;
  return static_cast<std::uint16_t>(std::min<std::uint32_t>(mtu, bfd::largest_probe));
}

std::pair<Address, std::string> place_of(const Neighbor& neighbor) {
  return {neighbor.config().session.address, neighbor.config().session.interface};
}

}  // namespace

BfdLink::BfdLink(EventLoop& loop, Router& router, LinkLookup& links, const TcpHost& host)
    : loop_{loop}, router_{router}, links_{links}, host_{host} {
  router.add_observer(*this);
}

void BfdLink::start(std::unique_ptr<bfd::Service> running) {
  service_ = std::move(running);
  if (service_) {
    for (const bfd::Speaker::Entry& entry : service_->save().sessions) {
      const Neighbor* neighbor = router_.find_neighbor(entry.peer.name);
      if (neighbor != nullptr && entry.forget_at == never) running_[neighbor->slot()] = entry.peer;
    }
    service_->report_to(loop_, std::bind_front(&BfdLink::changed, this));
  }
  configure();
}

// After a crash, a neighbor's BFD session with the old process may still be up. If it failed only
// once BGP was back, it would end that session too, and with it the graceful restart.
void BfdLink::end_earlier_sessions() const {
  for (const auto& neighbor : router_.neighbors()) {
    const NeighborConfig& config = neighbor->config();
    if (!may_outlive_us(config) || config.session.address.is_unspecified()) continue;
    const bfd::Peer peer = peer_for(*neighbor);
    // The neighbor finds the session by our address (RFC 5880 §6.8.6).
    const bfd::Packet farewell{.diagnostic = bfd::Diagnostic::administratively_down,
                               .state = bfd::State::admin_down,
                               .multiplier = peer.timing.multiplier,
                               .my_discriminator = lasting_discriminator(router_.config(), config),
                               .desired_transmit = Seconds{1},
                               .required_receive = Seconds{1}};
    // If another daemon has the port, the session is that daemon's, and these send nothing.
    const bfd::Sockets sockets{{peer}, {}};
    sockets.send(peer, peer.port != 0 ? peer.port : bfd::single_hop_port, farewell);
    if (peer.port == 0) sockets.send(peer, bfd::multihop_port, farewell);
  }
}

void BfdLink::configure() {
  if (outlasts_sessions_) return;
  is_configure_due_ = false;
  configure_timer_.set(never);
  running_ = wanted_peers();
  const auto peers = running_ | std::views::values;
  const Refusals refusals = run({peers.begin(), peers.end()});
  std::erase_if(running_, [&](const auto& entry) { return refusals.contains(entry.second.name); });
  slots_.clear();
  for (const auto& [slot, peer] : running_) slots_.emplace(peer.name, slot);
  auto earlier = std::exchange(known_as_, {});
  for (const auto& neighbor : router_.neighbors()) {
    known_as_.insert(earlier.extract(place_of(*neighbor)));
    if (running_.contains(neighbor->slot())) {
      const std::string& name = neighbor->config().name;
      if (!farewells_.contains(name)) service_->follow_session(name, neighbor->is_established());
    } else {
      do_without(*neighbor, refusals);
    }
  }
}

BfdLink::Refusals BfdLink::run(const std::vector<bfd::Peer>& peers) {
  if (!service_ && peers.empty()) return {};
  try {
    if (!service_) {
      auto service = std::make_unique<bfd::Service>();
      service->report_to(loop_, std::bind_front(&BfdLink::changed, this));
      service_ = std::move(service);
    }
  } catch (const std::system_error& error) {  // out of descriptors or threads
    Refusals refusals;
    for (const bfd::Peer& peer : peers) refusals[peer.name] = error.what();
    configure_timer_.set(Clock::now() + wait_for_descriptors);
    return refusals;
  }
  service_->configure(peers);
  if (service_->sockets().lacks_resources())
    configure_timer_.set(Clock::now() + wait_for_descriptors);
  const bool is_any_optional = std::ranges::any_of(peers, &bfd::Peer::is_optional);
  patrol_timer_.set(is_any_optional ? starvation_.next_sample() : never);
  return service_->sockets().refusals();
}

// Default BFD begins with the first BGP session, which shows that the neighbor is there.
std::map<Slot, bfd::Peer> BfdLink::wanted_peers() {
  const auto& neighbors = router_.neighbors();
  std::vector<const NeighborConfig*> configs;
  configs.reserve(neighbors.size());
  for (const auto& neighbor : neighbors) configs.push_back(&neighbor->config());
  const std::vector<bool> uses_bfd = bfd_users(configs);
  const std::set<Slot> were_carried_on = std::exchange(carried_on_, {});
  // Each may take a socket. Default BFD leaves BGP its own, and half of the rest.
  std::ptrdiff_t room = (most_descriptors() - std::ssize(neighbors)) / 2 - std::ssize(running_);
  const auto may_begin = [&](const Neighbor& neighbor) {
    return neighbor.history().last_up && (running_.contains(neighbor.slot()) || --room >= 0);
  };
  std::map<Slot, bfd::Peer> peers;
  for (std::size_t i = 0; i < neighbors.size(); ++i) {
    const Neighbor& neighbor = *neighbors[i];
    if (const std::optional<bfd::Peer> kept = carry_on(neighbor, uses_bfd[i])) {
      peers.emplace(neighbor.slot(), *kept);
      carried_on_.insert(neighbor.slot());
      if (were_carried_on.contains(neighbor.slot())) continue;
      log_line(
          fmt::format("neighbor {}: BFD goes on as before until it or the session ends, since the "
                      "neighbor would end BGP without it",
                      kept->name));
    } else if (uses_bfd[i] && (configs[i]->bfd == BfdUse::on || may_begin(neighbor))) {
      peers.emplace(neighbor.slot(), peer_for(neighbor));
    }
  }
  return peers;
}

// The peer, if the settings would stop or move a BFD session on which BGP depends.
std::optional<bfd::Peer> BfdLink::carry_on(const Neighbor& neighbor, bool is_wanted) const {
  const auto running = running_.find(neighbor.slot());
  if (running == running_.end() || !is_under_bfd(neighbor)) return std::nullopt;
  const bfd::Peer& before = running->second;
  bfd::Peer peer = peer_for(neighbor);
  const auto effective = [](std::uint16_t port) { return port != 0 ? port : standard_bfd_port; };
  const bool is_stopped = !is_wanted || peer.port != before.port;
  // A Kestrel accepts that BFD stops, but nobody can be told that our port has moved.
  if (is_stopped ? !depends_on_bfd(neighbor)
                 : effective(peer.own_port) == effective(before.own_port))
    return std::nullopt;
  peer.port = before.port;
  peer.own_port = before.own_port;
  return peer;
}

void BfdLink::do_without(Neighbor& neighbor, const Refusals& refusals) {
  const NeighborConfig& config = neighbor.config();
  if (config.session.address.is_unspecified()) return;  // not yet found
  const bool has_tried = config.bfd == BfdUse::on || neighbor.history().last_up;
  if (config.bfd == BfdUse::on && std::string_view{neighbor.bfd_state()} != unavailable) {
    log_line(
        fmt::format("neighbor {}: runs without BFD: {}", config.name, refusals.at(config.name)));
  }
  neighbor.set_bfd_state(has_tried && config.bfd != BfdUse::off ? unavailable : "down");
  neighbor.set_heartbeat(Heartbeat::absent, Clock::now());
  neighbor.set_bfd_silence(never, Clock::now());
}

// Default BFD gives way to the routing, and to another daemon that wants its port.
void BfdLink::patrol() {
  starvation_.sample(main_thread_waited(), stolen_time(), Clock::now());
  service_->set_resting(starvation_.is_starved());
  service_->set_time_to_spare(has_time_to_spare());
  patrol_timer_.set(starvation_.next_sample());
  look_for_rival();
}

bool BfdLink::has_time_to_spare() {
  if (is_packed_ || running_.size() > most_sessions_for_quick ||
      std::ranges::none_of(running_ | std::views::values, &bfd::Peer::may_be_quick))
    return false;
  if (const Instant now = Clock::now(); now >= next_census_) {
    is_crowded_ = has_more_namesakes_on_a_core_than(most_daemons_on_a_core_for_quick);
    next_census_ = now + (is_crowded_ ? Seconds{600} : Seconds{60});
  }
  return !is_crowded_;
}

void BfdLink::look_for_rival() {
  const Instant now = Clock::now();
  const auto has_rival = [&] {
    if (service_->sockets().has_rival()) return true;
    service_->set_ports_ours_at(now);
    return false;
  };
  if (lookout_.sees_rival(now, has_rival)) configure();
}

bfd::Peer BfdLink::peer_for(const Neighbor& neighbor) const {
  const NeighborConfig& config = neighbor.config();
  const SessionConfig& session = config.session;
  const Connection* connection = neighbor.session().established();
  const unsigned link =
      connection != nullptr ? connection->link.direct_link : links_.direct_link_to(session);
  const bool is_adjacent = link != 0 || session.address.is_loopback();
  const bool is_tied_to_link = session.address.is_link_local() || !session.interface.empty();
  Address local = likely_local_address(router_.config(), session.address.family());
  std::optional<Address> source;
  if (const auto known = known_as_.find(place_of(neighbor)); known != known_as_.end()) {
    // On the neighbor's own link the wildcard serves, and takes fewer sockets.
    if (local.is_unspecified() && is_adjacent && !session.local_address) {
      source = known->second;
    } else {
      local = known->second;
    }
  }
  return {.name = config.name,
          .address = session.address,
          .local = session.local_address.value_or(local),
          .source = source,
          .interface = is_tied_to_link ? link : 0,
          .port = config.bfd_port,
          .own_port = router_.config().bfd_port,
          .is_local_fixed = session.local_address.has_value(),
          .adjacent = is_adjacent,
          .ttl_security = session.ttl_security,
          .timing = timing_for(config),
          .is_optional = config.bfd != BfdUse::on,
          .may_be_quick = gains_by_quick_bfd(config),
          .always_rests = is_packed_ && rests_on_a_packed_host(session),
          .must_stay = depends_on_bfd(neighbor),
          .head_start_of_bgp = head_start_of_bgp,
          .lasting_discriminator = may_outlive_us(config) ? std::optional{lasting_discriminator(
                                                                router_.config(), config)}
                                                          : std::nullopt,
          .is_gauged = config.avoid_poor_link && neighbor.history().is_kestrel,
          .large_probe = large_probe_for(neighbor)};
}

void BfdLink::changed(const bfd::Change& change) {
  const auto slot = slots_.find(std::string{change.name});
  Neighbor* neighbor = slot == slots_.end() ? nullptr : router_.roster().at(slot->second);
  if (neighbor == nullptr || neighbor->config().name != change.name)  // since configure()
    neighbor = router_.find_neighbor(change.name);
  if (neighbor == nullptr) return;
  if (change.reading) {
    neighbor->take_reading(*change.reading, Clock::now());
    return;
  }
  neighbor->set_bfd_state(to_string(change.state));
  neighbor->set_bfd_times(change.times);
  // A neighbor that restarts is about to call, and only its own time says when it is ready.
  if (change.is_first_packet && !neighbor->is_restarting())
    neighbor->session().path_returned(Clock::now());
  // A session that was too slow to give a heartbeat still tells of a silence.
  if (change.failure == bfd::Failure::silence)
    neighbor->set_heartbeat(Heartbeat::missed, Clock::now());
  neighbor->set_heartbeat(change.heartbeat, Clock::now());
  neighbor->set_bfd_silence(change.silent_since, Clock::now());
  if (change.state != bfd::State::up && (carried_on_.contains(neighbor->slot()) ||
                                         service_->sockets().stays_beside_rival(change.name))) {
    configure_soon();
  }
  if (neighbor->config().bfd != BfdUse::on) {
    if (change.heartbeat >= Heartbeat::missed) look_for_rival();
    return;
  }
  // A neighbor that is back from a restart says Down at first.
  const bool is_gone = neighbor->is_restarting() && change.failure == bfd::Failure::silence;
  if (!(neighbor->is_established() || is_gone) ||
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
  known_as_[place_of(neighbor)] = neighbor.session().established()->link.local.address;
  farewells_.erase(neighbor.config().name);
  if (neighbor.config().bfd == BfdUse::off) return;
  const bfd::Peer peer = peer_for(neighbor);
  const auto running = running_.find(neighbor.slot());
  // Back from a restart, FRR is about to make its BFD session anew, as in its first BGP session.
  if (running != running_.end() && running->second == peer && !neighbor.is_restarting()) {
    service_->follow_session(peer.name, true);
  } else {
    configure_soon();
  }
}

void BfdLink::set_packed(bool is_packed) {
  is_packed_ = is_packed;
  configure_soon();
}

void BfdLink::configure_soon() {
  if (std::exchange(is_configure_due_, true)) return;
  configure_timer_.set(
      Clock::now() +
      std::max(gathering_time, gathering_time_for_each * std::ssize(router_.neighbors())));
}

void BfdLink::neighbor_down(const Neighbor& neighbor) {
  if (outlasts_sessions_) return;
  if (service_) {
    const std::string& name = neighbor.config().name;
    const Connection& ended = *neighbor.session().established();
    if (is_watched(neighbor)) {
      service_->watch_restart(name);
    } else if (may_outlive_us(neighbor.config()) && ended.ending.is_ours &&
               ended.ending.notification) {
      farewells_[name] = ended.id;
      farewell_timer_.set(Clock::now());
    } else {
      service_->follow_session(name, false);
    }
  }
  if (carried_on_.contains(neighbor.slot())) configure_soon();
}

// BIRD takes an AdminDown that overtakes our NOTIFICATION for a restart, and keeps our routes. Once
// it has closed its end, it has read that.
void BfdLink::send_farewells() {
  std::erase_if(farewells_, [this](const auto& farewell) {
    const auto& [name, connection] = farewell;
    if (host_.is_closing(connection)) return false;
    service_->follow_session(name, false);
    return true;
  });
  if (!farewells_.empty()) farewell_timer_.set(Clock::now() + gathering_time);
}

}  // namespace kestrel
