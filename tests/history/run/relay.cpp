#include "run/relay.hpp"

#include <fmt/format.h>
#include <sys/epoll.h>

#include <algorithm>

namespace history {
namespace {

constexpr Millis tick_length = 10;
constexpr Millis notable_lateness = 50;
constexpr std::size_t sessions_per_thread = 200;

Descriptor make_epoll() { return Descriptor{must(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")}; }

void for_each_ready(const Descriptor& epoll, const std::function<void(std::uint64_t)>& handle) {
  std::array<epoll_event, 256> ready{};
  const int count = epoll_wait(epoll.get(), ready.data(), ready.size(), tick_length);
  for (int i = 0; i < count; ++i) handle(ready.at(i).data.u64);
}

void note_lateness(RecordWriter& record, Millis turn) {
  if (turn > notable_lateness) record.write({.kind = Kind::relay_late, .value = turn});
}

}  // namespace

Relay::Relay(const Scenario& scenario, const Network& network, const std::filesystem::path& folder,
             bool bfd)
    : cuts_(scenario.sessions.size()) {
  while (shards_.size() * sessions_per_thread < scenario.sessions.size()) {
    shards_.emplace_back(network, folder, shards_.size());
  }
  for (SessionId session = 0; session < scenario.sessions.size(); ++session) {
    Shard& shard = shards_[session % shards_.size()];
    shard.wires.try_emplace(session, shard.context, session);
  }
  for (Shard& shard : shards_) {
    threads_.emplace_back([&shard](const std::stop_token& stop) { shard.run(stop); });
  }
  if (bfd) {
    threads_.emplace_back([&](const std::stop_token& stop) { relay_bfd(stop, network); });
  }
}

void Relay::cut(SessionId session, Side from) {
  if (cuts_[session].at(from)++ == 0) post(session, [=](Wire& wire) { wire.set_cut(from, true); });
}

void Relay::restore(SessionId session, Side from) {
  if (--cuts_[session].at(from) == 0) post(session, [=](Wire& wire) { wire.set_cut(from, false); });
}

bool Relay::is_cut(SessionId session) const { return cuts_[session][0] + cuts_[session][1] > 0; }

void Relay::post(SessionId session, std::function<void(Wire&)> action) {
  Shard& shard = shards_[session % shards_.size()];
  const std::scoped_lock lock{shard.mutex};
  shard.actions.emplace_back(session, std::move(action));
}

Millis Relay::last_update() const {
  Millis latest = 0;
  for (const Shard& shard : shards_) latest = std::max(latest, shard.context.last_update.load());
  return latest;
}

Relay::Shard::Shard(const Network& network, const std::filesystem::path& folder, std::size_t number)
    : context{network, {folder, fmt::format("relay{}", number)}, make_epoll()} {}

void Relay::Shard::run(const std::stop_token& stop) {
  for (Millis last_tick = millis_now(); !stop.stop_requested();) {
    for_each_ready(context.epoll, [&](std::uint64_t tag) {
      wires.at(static_cast<SessionId>(tag >> 32U)).service(static_cast<int>(tag & 0xffffffffU));
    });
    if (const Millis now = millis_now(); now - last_tick >= tick_length) {
      tick(now - std::exchange(last_tick, now));
    }
  }
}

void Relay::Shard::tick(Millis elapsed) {
  note_lateness(context.record, elapsed);
  std::unique_lock lock{mutex};
  const auto due = std::exchange(actions, {});
  lock.unlock();
  for (const auto& [session, action] : due) action(wires.at(session));
  for (auto& [session, wire] : wires) wire.refill(elapsed);
}

// A neighbor with a `bfd_port` is expected to send from that port too, so one socket stands in for
// each router: it takes what is meant for that router, and speaks in its name.
void Relay::relay_bfd(const std::stop_token& stop, const Network& network) {
  std::vector<std::array<Descriptor, 2>> stand_ins(cuts_.size());
  const Descriptor epoll = make_epoll();
  for (SessionId session = 0; session < cuts_.size(); ++session) {
    for (const Side side : both_sides) {
      Descriptor& socket = stand_ins[session].at(side);
      socket = network.bound_socket(session, side, SOCK_DGRAM, bfd_relay_port);
      set_option(socket, IPPROTO_IP, IP_TTL, 255);
      epoll_event wanted{EPOLLIN, {.u64 = (std::uint64_t{session} * 2) + side}};
      must(epoll_ctl(epoll.get(), EPOLL_CTL_ADD, socket.get(), &wanted), "epoll_ctl");
    }
  }
  for (Millis last_turn = millis_now(); !stop.stop_requested();) {
    const Millis now = millis_now();
    note_lateness(shards_.front().context.record, now - std::exchange(last_turn, now));
    for_each_ready(epoll, [&](std::uint64_t tag) {
      const auto session = static_cast<SessionId>(tag / 2);
      const auto to = static_cast<Side>(tag % 2);
      std::array<std::uint8_t, 128> packet{};
      const auto size = recv(stand_ins[session].at(to).get(), packet.data(), packet.size(), 0);
      if (size <= 0 || cuts_[session].at(other(to)) > 0) return;
      send_to(stand_ins[session].at(other(to)), std::span{packet}.first(size),
              address_of(session, to), bfd_port);
    });
  }
}

}  // namespace history
