#include "run/heartbeat.hpp"

#include <poll.h>

#include <boost/endian/arithmetic.hpp>

namespace history {
namespace {

constexpr Nanos interval = 50'000'000;
constexpr Nanos shortest_outage = 1'000'000'000;

struct Packet {
  boost::endian::big_int64_t start_at;
  boost::endian::big_uint32_t host;
  boost::endian::big_int64_t time;
};

}  // namespace

Heartbeat::Heartbeat(const Hosts& hosts, RecordWriter& record)
    : hosts_{hosts},
      record_{record},
      socket_{hosts.bound_socket(SOCK_DGRAM, heartbeat_port)},
      peers_(hosts.count()) {
  note(Kind::joined, last_beat_);
  thread_ = std::jthread{[this](const std::stop_token& stop) { run(stop); }};
}

void Heartbeat::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    pollfd readable{.fd = socket_.get(), .events = POLLIN};
    poll(&readable, 1, to_millis(interval) / 5);
    listen();
    if (clock_now() - last_beat_ >= interval) beat();
  }
}

void Heartbeat::beat() {
  const Nanos now = clock_now();
  const Nanos before = std::exchange(last_beat_, now);
  if (now - before >= shortest_outage) {
    note(Kind::frozen, before);
    note(Kind::thawed, now);
    for (Peer& peer : peers_) peer.heard = now;
  }
  note(Kind::beat, now, greatest_lead_);
  for (HostId host = 0; host < peers_.size(); ++host) {
    if (host == hosts_.own) continue;
    const Packet packet{hosts_.settings.start_at, hosts_.own, clock_now()};
    const sockaddr_in to = endpoint(hosts_.addresses[host], heartbeat_port);
    // A failure is a lost packet, and the other host records those.
    sendto(socket_.get(), &packet, sizeof packet, 0, reinterpret_cast<const sockaddr*>(&to),
           sizeof to);
    Peer& peer = peers_[host];
    if (now - peer.heard >= shortest_outage && !std::exchange(peer.silent, true)) {
      note(Kind::deaf_to, peer.heard, host);
    }
  }
}

void Heartbeat::listen() {
  for (Packet packet{}; recv(socket_.get(), &packet, sizeof packet, MSG_TRUNC) == sizeof packet;) {
    if (packet.start_at != hosts_.settings.start_at || packet.host >= peers_.size()) continue;
    Peer& peer = peers_[packet.host];
    peer.heard = clock_now();
    greatest_lead_ = std::max(greatest_lead_, packet.time - peer.heard);
    if (std::exchange(peer.silent, false)) note(Kind::hears, peer.heard, packet.host);
  }
}

void Heartbeat::note(Kind kind, Nanos time, std::int64_t value) {
  record_.write({.time = time, .kind = kind, .subject = hosts_.own, .value = value});
}

}  // namespace history
