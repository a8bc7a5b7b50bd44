#include <future>

#include "scenarios/scenarios.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::bench {
namespace {

constexpr std::size_t block_size = std::size_t{256} * 1024;

std::vector<FileDescriptor> accept_sessions(int listener, std::size_t count) {
  const Stream open = open_message({.host = router_host, .asn = router_asn}, {.ipv4 = true}, 600);
  std::vector<FileDescriptor> sessions;
  while (sessions.size() < count) {
    sessions.emplace_back(checked(accept4(listener, nullptr, nullptr, SOCK_CLOEXEC), "accept"));
    send_all(sessions.back().get(), open);
    send_all(sessions.back().get(), keepalive_message());
  }
  return sessions;
}

void relay(const Workload& workload, std::span<const FileDescriptor> sessions) {
  Stream block(block_size);
  for (std::size_t index = 0; index < workload.feeds.size(); ++index) {
    for (ssize_t left = std::ssize(workload.feeds[index].stream); left > 0;) {
      left -= checked(recv(sessions[index].get(), block.data(), block.size(), 0), "recv");
    }
  }
  for (Reader table{workload.feeds.front().stream}; !table.empty();) {
    const Bytes part = table.take(std::min(block_size, table.rest().size()));
    for (const auto& session : sessions.subspan(workload.feeds.size())) {
      send_all(session.get(), part);
    }
  }
}

// When a receiver has read all that was relayed to it.
Time wait_for(Crowd& crowd, std::size_t index, std::size_t bytes, bool checked) {
  while (true) {
    const Tally tally = crowd.with(index, [](Speaker& speaker) { return speaker.tally(); });
    if (!tally.fault.empty()) throw std::runtime_error{tally.fault};
    if (tally.bytes >= bytes) {
      const auto wrong =
          crowd.with(index, [](Speaker& speaker) { return speaker.ledger()->wrong(); });
      if (checked && wrong > 0) throw std::runtime_error{"a relayed table came out wrong"};
      return tally.last_heard;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds{5});
  }
}

}  // namespace

double measure_ceiling(const Link& link, const Workload& workload, std::uint32_t receivers,
                       bool checked) {
  std::vector<Peer> internal = customers(receivers);
  for (Peer& peer : internal) peer.asn = router_asn;  // so that paths pass unchanged
  const std::vector<Peer> peers = workload.feeds_then(internal);
  Crowd crowd{workload, peers, link.neighbor_cores()};
  crowd.expect([&](PrefixId id) { return workload.feeds.front().offers[id].fingerprint; });

  auto router = std::async(std::launch::async, [&] {
    link.enter_router_side();
    auto sessions = accept_sessions(listen_on(router_host, bgp_port).get(), peers.size());
    relay(workload, sessions);
    return sessions;
  });
  for (std::size_t index = 0; index < peers.size(); ++index) {
    if (!checked) crowd.with(index, [](Speaker& speaker) { speaker.count_bytes_only(); });
    while (!crowd.open(index)) std::this_thread::yield();
  }
  const Time start = Clock::now();
  std::vector<std::jthread> senders;
  senders.reserve(workload.feeds.size());
  for (std::size_t index = 0; index < workload.feeds.size(); ++index) {
    senders.emplace_back([&, index] { crowd.send(index, workload.feeds[index].stream); });
  }
  const std::vector<FileDescriptor> sessions = router.get();
  Time end = start;
  for (std::size_t index = workload.feeds.size(); index < peers.size(); ++index) {
    end = std::max(end, wait_for(crowd, index, workload.feeds.front().stream.size(), checked));
  }
  return seconds(end - start);
}

}  // namespace kestrel::bench
