#include "run/relay.hpp"

#include <fmt/format.h>
#include <sys/epoll.h>

#include <algorithm>
#include <future>

namespace history {
namespace {

constexpr Millis tick_length = 10;
constexpr Millis notable_lateness = 50;
constexpr std::size_t sessions_per_thread = 200;

}  // namespace

Relay::Relay(const Scenario& scenario, const Network& network, const Hosts& hosts,
             const std::filesystem::path& folder, bool drop_packets)
    : bfd_filter_{scenario, network}, cuts_(scenario.sessions.size()) {
  while (shards_.size() * sessions_per_thread * hosts.count() < scenario.sessions.size()) {
    shards_.emplace_back(network, hosts, folder, shards_.size(), drop_packets);
  }
  for (SessionId session = 0; session < scenario.sessions.size(); ++session) {
    Shard& shard = shards_[session % shards_.size()];
    if (!hosts.has(session, 0) && !hosts.has(session, 1)) continue;
    shard.wires.try_emplace(session, shard.context, session, scenario.sessions[session].internal);
  }
  for (Shard& shard : shards_) {
    threads_.emplace_back([&shard](const std::stop_token& stop) { shard.run(stop); });
  }
}

void Relay::cut(SessionId session, Side from) {
  if (++cuts_[session].at(from) != 1) return;
  post(session, [=](Wire& wire) { wire.set_cut(from, true); });
  bfd_filter_.set_cut(session, from, true);
}

void Relay::restore(SessionId session, Side from) {
  if (--cuts_[session].at(from) != 0) return;
  bfd_filter_.set_cut(session, from, false);
  post(session, [=](Wire& wire) { wire.set_cut(from, false); });
}

bool Relay::is_cut(SessionId session) const { return cuts_[session][0] + cuts_[session][1] > 0; }

void Relay::post(SessionId session, std::function<void(Wire&)> action) {
  Shard& shard = shards_[session % shards_.size()];
  const auto found = shard.wires.find(session);
  if (found == shard.wires.end()) return;
  shard.post([&wire = found->second, action = std::move(action)] { action(wire); });
}

void Relay::finish_posted() {
  std::vector<std::future<void>> done;
  for (Shard& shard : shards_) {
    const auto promise = std::make_shared<std::promise<void>>();
    done.push_back(promise->get_future());
    shard.post([promise] { promise->set_value(); });
  }
  std::ranges::for_each(done, &std::future<void>::wait);
}

Millis Relay::last_update() const {
  Millis latest = 0;
  for (const Shard& shard : shards_) latest = std::max(latest, shard.context.last_update.load());
  return latest;
}

Relay::Shard::Shard(const Network& network, const Hosts& hosts, const std::filesystem::path& folder,
                    std::size_t number, bool drop_packets)
    : context{network,
              hosts,
              drop_packets,
              {folder, fmt::format("relay{}", number), hosts.are_several()},
              Descriptor{must(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")}} {}

void Relay::Shard::run(const std::stop_token& stop) {
  for (Millis last_tick = millis_now(); !stop.stop_requested();) {
    std::array<epoll_event, 256> ready{};
    const int count = epoll_wait(context.epoll.get(), ready.data(), ready.size(), tick_length);
    for (int i = 0; i < count; ++i) {
      const std::uint64_t tag = ready.at(i).data.u64;
      wires.at(static_cast<SessionId>(tag >> 32U)).service(static_cast<int>(tag & 0xffffffffU));
    }
    if (const Millis now = millis_now(); now - last_tick >= tick_length) {
      tick(now - std::exchange(last_tick, now));
    }
  }
}

void Relay::Shard::post(std::function<void()> action) {
  const std::scoped_lock lock{mutex};
  actions.push_back(std::move(action));
}

void Relay::Shard::tick(Millis elapsed) {
  if (elapsed > notable_lateness) {
    context.record.write(
        {.kind = Kind::relay_late, .subject = context.hosts.own, .value = elapsed});
  }
  std::unique_lock lock{mutex};
  const auto due = std::exchange(actions, {});
  lock.unlock();
  for (const auto& action : due) action();
  for (auto& [session, wire] : wires) wire.refill(elapsed);
}

}  // namespace history
