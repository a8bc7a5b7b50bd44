#include "shell/bfd/speaker.hpp"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <utility>

namespace kestrel::bfd {
namespace {

// Long enough to repeat the farewell, in case the first is lost.
constexpr Seconds farewell_time{3};
// A packet that went missing in our upgrade may be the one in which the neighbor excused its own.
constexpr Seconds longest_excuse{3};

// With any more, a neighbor at the quick pace would miss our packets.
constexpr Duration longest_lateness = 2 * quick_bfd_interval;

bool sent_by(const Envelope& envelope, const Peer& peer) {
  return envelope.source.address == peer.address &&
         (peer.port == 0 || envelope.source.port == peer.port) &&
         (envelope.interface == peer.interface ||
          (peer.interface == 0 && !peer.address.is_link_local()));
}

// Whether the neighbor knows us by the packet's destination, if we can tell. RFC 5883 §4.1.
std::optional<bool> is_sent_to(const Envelope& envelope, const Peer& peer) {
  const Address ours = peer.source.value_or(peer.local);
  if (!envelope.destination || ours.is_unspecified()) return std::nullopt;
  return ours == envelope.destination;
}

// During a move, other sessions keep both ports open, and the neighbor may send to both.
bool is_at_own_port(const Envelope& envelope, const Peer& peer) {
  const auto unless_standard = [](std::uint16_t port) {
    return port == single_hop_port || port == multihop_port ? 0 : port;
  };
  return unless_standard(envelope.port) == unless_standard(peer.own_port);
}

// The same end, with the standard port written out if it was not, or left out if it was.
auto respelled_end(Peer peer) {
  if (peer.port == 0 || peer.port == single_hop_port) peer.port = single_hop_port - peer.port;
  return remote_end(peer);
}

}  // namespace

// A neighbor that has just restarted says Down, and so does FRR when its BGP session comes up. If
// it means it, its NOTIFICATION follows by the same path.
bool Change::ends_session(Instant since) const {
  constexpr Seconds settling_time{1};
  return failure != Failure::none &&
         when >= (failure == Failure::declared_down ? since + settling_time : since);
}

void Speaker::configure(const std::vector<Peer>& peers, Instant now) {
  std::map<decltype(remote_end({})), const Peer*> wanted;
  for (const Peer& peer : peers) wanted[remote_end(peer)] = &peer;
  std::set<std::string> hailed;  // one whose remote end changes has its BGP session up still
  for (Entry& entry : std::exchange(entries_, {})) {
    auto successor = wanted.find(remote_end(entry.peer));
    const bool is_current = entry.forget_at == never;
    if (successor == wanted.end() && is_current && entry.session.state() == State::up) {
      const auto respelled = wanted.find(respelled_end(entry.peer));
      if (respelled != wanted.end() && respelled->second->name == entry.peer.name) {
        successor = respelled;
        entry.port_while_up = entry.destination_port();
      }
    }
    if (successor != wanted.end()) {
      if (!is_current) continue;
      const bool has_moved = entry.peer.adjacent != successor->second->adjacent;
      entry.peer = *successor->second;
      if (has_moved && entry.session.state() != State::up) entry.single_hop = entry.peer.adjacent;
      entry.session.set_timing(entry.peer.timing);
      wanted.erase(successor);
    } else if (is_current) {
      if (entry.is_hailed) hailed.insert(entry.peer.name);
      entry.session.shut_down();
      entry.forget_at = now + farewell_time;
      transmit(entry, now);
    }
    entries_.push_back(std::move(entry));
  }
  for (const Peer* peer : wanted | std::views::values) {
    entries_.push_back({.peer = *peer,
                        .session = {discriminator_for(*peer), peer->timing},
                        .single_hop = peer->adjacent,
                        .is_hailed = hailed.contains(peer->name)});
  }
  index_entries();
}

void Speaker::excuse_silence(Instant now, Duration length) {
  for (Entry& entry : entries_) {
    entry.session.excuse_silence(now + length);
    transmit(entry, now);
  }
}

void Speaker::take_over(std::vector<Entry> entries, Instant now, bool may_have_missed_packets) {
  entries_ = std::move(entries);
  for (Entry& entry : entries_) {
    const bool may_be_excused = may_have_missed_packets && !entry.peer.is_optional;
    entry.session.resume(may_be_excused ? now + longest_excuse : now);
    entry.reported = entry.session.heartbeat();
    entry.reported_silence = entry.session.silent_since();
    entry.reported_times = entry.session.times();
  }
}

void Speaker::restart(std::string_view name, Instant now) {
  for (Entry& entry : entries_) {
    if (entry.peer.name != name || entry.forget_at != never) continue;
    const State before = entry.session.state();
    if (before == State::up || entry.peer.is_optional) {
      entry.session.shut_down();  // so that the neighbor sees no failure
      transmit(entry, now);
      entry.session = {discriminator_for(entry.peer), entry.peer.timing};
      entry.single_hop = entry.peer.adjacent;
      entry.reported = Heartbeat::absent;
      entry.reported_silence = never;
      report_({name, State::down, {}});
    }
    entry.is_hailed = false;
    entry.first_heard = never;
  }
  index_entries();
}

void Speaker::report_all() {
  for (const Entry& entry : entries_) {
    if (entry.forget_at == never) report_(last_report(entry));
  }
}

Change Speaker::last_report(const Entry& entry) {
  return {.name = entry.peer.name,
          .state = entry.session.state(),
          .heartbeat = entry.reported,
          .silent_since = entry.reported_silence,
          .times = entry.reported_times};
}

bool Speaker::is_any_up() const {
  return std::ranges::any_of(entries_,
                             [](const Entry& entry) { return entry.session.state() == State::up; });
}

bool Speaker::is_any_coming_up() const {
  return std::ranges::any_of(entries_,
                             [](const Entry& entry) { return entry.session.is_coming_up(); });
}

Duration Speaker::shortest_interval() const {
  Duration shortest = Duration::max();
  for (const Entry& entry : entries_)
    shortest = std::min<Duration>(shortest, entry.session.shortest_interval());
  return shortest;
}

void Speaker::hail(std::string_view name) {
  for (Entry& entry : entries_) {
    if (entry.peer.name != name) continue;
    entry.is_hailed = true;
    entry.session.hail();
  }
}

void Speaker::watch(std::string_view name) {
  for (Entry& entry : entries_) {
    if (entry.peer.name != name) continue;
    entry.is_hailed = false;
    entry.first_heard = never;
  }
}

void Speaker::receive(const Envelope& envelope, Bytes bytes, Instant arrival) {
  const std::optional<Packet> packet = Packet::decode(bytes);
  Entry* entry = packet ? find(envelope, *packet) : nullptr;
  if (entry == nullptr || !is_at_own_port(envelope, entry->peer)) return;
  if ((envelope.single_hop || entry->peer.ttl_security) && envelope.ttl != full_ttl) return;
  if (!entry->is_running()) {
    note_first_packet(*entry, arrival);
    return;
  }
  const State before = entry->session.state();
  // Makes differ on which sessions are multihop, so do as the neighbor does. But no packet from
  // afar touches a running single-hop session (RFC 5881 §5).
  if (before != State::up) entry->single_hop = envelope.single_hop;
  if (entry->single_hop && envelope.ttl != full_ttl) return;
  // A new session of the other kind may be read ahead of the old one's farewell, at the other port.
  if (entry->single_hop != envelope.single_hop && packet->your_discriminator == 0 &&
      packet->state == State::down)
    return;
  entry->gauge.receive(packet->tally, envelope.drops, arrival);
  if (packet->tally && packet->tally->is_probe) return;
  if (before != State::up) {
    note_first_packet(*entry, arrival);
    if (!entry->is_hailed && arrival < entry->first_heard + entry->peer.head_start_of_bgp) return;
  }
  entry->session.receive(*packet, arrival);
  report_change(*entry, before, arrival);
}

void Speaker::note_first_packet(Entry& entry, Instant arrival) {
  const bool is_first = entry.first_heard == never;
  entry.first_heard = std::min(entry.first_heard, arrival);
  if (!is_first || entry.is_hailed || entry.forget_at != never) return;
  Change change = last_report(entry);
  change.is_first_packet = true;
  report_(change);
}

Instant Speaker::advance(Instant now) {
  if (std::erase_if(entries_, [&](const Entry& entry) { return entry.forget_at <= now; }) > 0) {
    index_entries();
  }
  const bool is_time_to_send = now >= next_transmission();
  const bool has_stalled = now - longest_lateness > next_advance_;
  Instant next_check = never;
  for (Entry& entry : entries_) {
    if (has_stalled) entry.session.note_stall(now);
    const State before = entry.session.state();
    entry.session.check_silence(now, entry.peer.is_optional ? ports_ours_at_ : never);
    // The neighbor may no longer be where it was when we took up its kind of session.
    if (entry.session.silent_since() != never) entry.single_hop = entry.peer.adjacent;
    // Silence ends the neighbor's wish for fewer packets, so one may have just become due.
    const bool is_due = is_time_to_send || now >= entry.session.transmit_time(jitter_);
    if (is_due || entry.session.has_urgent_packet()) transmit(entry, now);
    report_change(entry, before, now);
    next_check = std::min(next_check, entry.session.next_silence_check());
  }
  const Instant next = std::min({next_check, next_transmission(), run_gauges(now)});
  next_advance_ = std::max(next, now);
  return next;
}

// A link whose BFD rests has an end that lacks processor time, and gets no more work.
Instant Speaker::run_gauges(Instant now) {
  Instant next = never;
  turns_.begin_round();
  for (Entry& entry : entries_) {
    entry.gauge.set_on(entry.peer.is_gauged && entry.session.state() == State::up &&
                       !entry.session.times().is_at_rest());
    while (const auto probe = entry.gauge.poll_probe(turns_, entry.peer.large_probe != 0, now))
      send_(entry.peer, entry.destination_port(), *probe);
    next = std::min(next, entry.gauge.next_probe());
    if (const auto reading = entry.gauge.take_reading(now); reading && entry.forget_at == never)
      report_({.name = entry.peer.name, .reading = reading});
  }
  return next;
}

Instant Speaker::next_transmission() const {
  Instant next = never;
  for (const Entry& entry : entries_) {
    if (entry.is_running()) next = std::min(next, entry.session.transmit_time(jitter_));
  }
  return next;
}

Speaker::Entry* Speaker::find(const Envelope& envelope, const Packet& packet) {
  if (packet.your_discriminator != 0) {
    const auto known = by_discriminator_.find(packet.your_discriminator);
    return known == by_discriminator_.end() ? nullptr : &entries_[known->second];
  }
  const auto find_with = [&](std::optional<bool> is_our_address) {
    return std::ranges::find_if(entries_, [&](const Entry& entry) {
      return sent_by(envelope, entry.peer) && is_sent_to(envelope, entry.peer) == is_our_address;
    });
  };
  auto found = find_with(true);
  if (found == entries_.end()) found = find_with(std::nullopt);
  // What we send to a neighbor on this host may come back to us.
  const bool is_new =
      found != entries_.end() && found->session.discriminator() != packet.my_discriminator;
  return is_new ? &*found : nullptr;
}

void Speaker::index_entries() {
  by_discriminator_.clear();
  for (std::size_t i = 0; i < entries_.size(); ++i) {
    by_discriminator_[entries_[i].session.discriminator()] = i;
  }
}

// The generator repeats nothing in two billion draws, and never draws zero or the highest bit.
std::uint32_t Speaker::discriminator_for(const Peer& peer) {
  const auto has_taken_it = [&](const Entry& other) {
    return &other.peer != &peer && other.session.discriminator() == peer.lasting_discriminator;
  };
  if (peer.lasting_discriminator && std::ranges::none_of(entries_, has_taken_it))
    return *peer.lasting_discriminator;
  return static_cast<std::uint32_t>(random_());
}

void Speaker::transmit(Entry& entry, Instant now) {
  if (!entry.is_running()) return;
  const bool rests_anyway = entry.peer.always_rests && entry.session.has_usual_times();
  entry.session.set_resting((is_resting_ || rests_anyway) && entry.peer.is_optional);
  entry.session.allow_quick(has_time_to_spare_ && entry.peer.may_be_quick);
  while (std::optional<Packet> packet = entry.session.poll_transmit(now)) {
    entry.gauge.stamp(*packet, now);
    send_(entry.peer, entry.destination_port(), *packet);
    jitter_ = std::uniform_real_distribution{0.7, 1.0}(random_);  // late, for fewer packets
  }
  if (entry.session.state() == State::down) entry.port_while_up = 0;
}

void Speaker::report_change(Entry& entry, State before, Instant now) {
  const Session& session = entry.session;
  if (session.state() == before && session.heartbeat() == entry.reported &&
      session.silent_since() == entry.reported_silence && session.times() == entry.reported_times)
    return;
  entry.reported_silence = session.silent_since();
  entry.reported = session.heartbeat();
  entry.reported_times = session.times();
  Change change{entry.peer.name, session.state(),        Failure::none,       now,
                entry.reported,  entry.reported_silence, entry.reported_times};
  // RFC 5882 §4.2: a neighbor that turns BFD off has not failed.
  if (before == State::up && session.state() != before && !session.neighbor_is_admin_down()) {
    change.failure = session.diagnostic() == Diagnostic::detection_time_expired
                         ? Failure::silence
                         : Failure::declared_down;
  }
  report_(change);
}

}  // namespace kestrel::bfd
