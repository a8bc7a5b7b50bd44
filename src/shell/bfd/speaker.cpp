#include "shell/bfd/speaker.hpp"

#include <algorithm>
#include <tuple>

namespace kestrel::bfd {
namespace {

// Long enough to repeat the farewell, in case the first is lost.
constexpr Seconds farewell_time{3};

auto remote_end(const Peer& peer) { return std::tie(peer.address, peer.interface, peer.port); }

bool same_session(const Peer& left, const Peer& right) {
  return remote_end(left) == remote_end(right) && left.local == right.local &&
         left.timing == right.timing;
}

bool sent_by(const Envelope& envelope, const Peer& peer) {
  return envelope.source.address == peer.address &&
         (peer.port == 0 || envelope.source.port == peer.port) &&
         (!peer.address.is_link_local() || envelope.interface == peer.interface);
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
  for (Entry& entry : entries_) {
    if (entry.forget_at != never) continue;
    const auto kept = std::ranges::find_if(
        peers, [&](const Peer& peer) { return same_session(peer, entry.peer); });
    if (kept != peers.end()) continue;
    entry.session.shut_down();
    entry.forget_at = now + farewell_time;
    transmit(entry, now);
  }
  for (const Peer& peer : peers) {
    const auto same_end = [&](const Entry& entry) {
      return remote_end(entry.peer) == remote_end(peer);
    };
    std::erase_if(entries_,
                  [&](const Entry& old) { return same_end(old) && old.forget_at != never; });
    auto entry = std::ranges::find_if(entries_, same_end);
    if (entry == entries_.end()) {
      entry = entries_.insert(entry, {peer, {unused_discriminator(), peer.timing}, peer.adjacent});
    }
    entry->peer = peer;
  }
}

void Speaker::restart(std::string_view name, Instant now) {
  for (Entry& entry : entries_) {
    if (entry.peer.name != name || entry.session.state() != State::up) continue;
    entry.session.shut_down();  // so that the neighbor sees no failure
    transmit(entry, now);
    entry.session = {unused_discriminator(), entry.peer.timing};
    report_({name, State::down, {}});
  }
}

void Speaker::report_all() {
  for (const Entry& entry : entries_) {
    if (entry.forget_at == never) report_({entry.peer.name, entry.session.state()});
  }
}

void Speaker::hail(std::string_view name) {
  for (Entry& entry : entries_) {
    if (entry.peer.name == name) entry.session.hail();
  }
}

void Speaker::receive(const Envelope& envelope, Bytes bytes, Instant now) {
  const std::optional<Packet> packet = Packet::decode(bytes);
  Entry* entry = packet ? find(envelope, *packet) : nullptr;
  if (entry == nullptr) return;
  if ((envelope.single_hop || entry->peer.ttl_security) && envelope.ttl != full_ttl) return;
  const State before = entry->session.state();
  // Makes differ on which sessions are multihop, so do as the neighbor does. But no packet from
  // afar touches a running single-hop session (RFC 5881 §5).
  if (before != State::up) entry->single_hop = envelope.single_hop;
  if (entry->single_hop && envelope.ttl != full_ttl) return;
  entry->session.receive(*packet, now);
  report_change(*entry, before, now);
}

Instant Speaker::advance(Instant now) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.forget_at <= now; });
  for (Entry& entry : entries_) {
    const State before = entry.session.state();
    entry.session.check_silence(now);
    transmit(entry, now);
    report_change(entry, before, now);
  }
  Instant deadline = never;
  for (const Entry& entry : entries_)
    deadline = std::min(deadline, entry.session.deadline(jitter_));
  return deadline;
}

Speaker::Entry* Speaker::find(const Envelope& envelope, const Packet& packet) {
  const auto found = std::ranges::find_if(entries_, [&](const Entry& entry) {
    return packet.your_discriminator == 0
               ? sent_by(envelope, entry.peer)
               : packet.your_discriminator == entry.session.discriminator();
  });
  return found == entries_.end() ? nullptr : &*found;
}

std::uint32_t Speaker::unused_discriminator() {
  while (true) {
    const auto candidate = static_cast<std::uint32_t>(random_());  // never zero
    const auto taken = [&](const Entry& entry) {
      return entry.session.discriminator() == candidate;
    };
    if (std::ranges::none_of(entries_, taken)) return candidate;
  }
}

void Speaker::transmit(Entry& entry, Instant now) {
  const std::uint16_t standard_port = entry.single_hop ? single_hop_port : multihop_port;
  while (const std::optional<Packet> packet = entry.session.poll_transmit(now)) {
    send_(entry.peer, entry.peer.port != 0 ? entry.peer.port : standard_port, *packet);
    jitter_ = std::uniform_real_distribution{}(random_);
  }
}

void Speaker::report_change(const Entry& entry, State before, Instant now) {
  const Session& session = entry.session;
  if (session.state() == before) return;
  Change change{entry.peer.name, session.state(), Failure::none, now};
  // RFC 5882 §4.2: a neighbor that turns BFD off has not failed.
  if (before == State::up && !session.neighbor_is_admin_down()) {
    change.failure = session.diagnostic() == Diagnostic::detection_time_expired
                         ? Failure::silence
                         : Failure::declared_down;
  }
  report_(change);
}

}  // namespace kestrel::bfd
