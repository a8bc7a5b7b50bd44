#include <future>

#include "scenarios/scenarios.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::bench {
namespace {

constexpr std::size_t block_size = std::size_t{256} * 1024;

std::vector<FileDescriptor> accept_sessions(int listener, std::size_t count) {
  const Stream open = open_message(router_asn, router_host.id(), {.ipv4 = true}, 600);
  std::vector<FileDescriptor> sessions;
  while (sessions.size() < count) {
    sessions.emplace_back(checked(accept4(listener, nullptr, nullptr, SOCK_CLOEXEC), "accept"));
    send_all(sessions.back().get(), open);
    send_all(sessions.back().get(), keepalive_message());
  }
  return sessions;
}

void read_feeds(const Workload& workload, std::span<const FileDescriptor> sessions) {
  Stream block(block_size);
  for (std::size_t index = 0; index < workload.feeds.size(); ++index) {
    for (ssize_t left = std::ssize(workload.feeds[index].stream); left > 0;) {
      left -= checked(recv(sessions[index].get(), block.data(), block.size(), 0), "recv");
    }
  }
}

void write_table(Bytes stream, std::span<const FileDescriptor> sessions, unsigned threads) {
  std::vector<std::jthread> writers;
  writers.reserve(threads);
  for (unsigned first = 0; first < threads; ++first) {
    writers.emplace_back([=] {
      for (Reader table{stream}; !table.empty();) {
        const Bytes part = table.take(std::min(block_size, table.rest().size()));
        for (std::size_t index = first; index < sessions.size(); index += threads) {
          send_all(sessions[index].get(), part);
        }
      }
    });
  }
}

// When a receiver has read all that was relayed to it.
Time wait_for(Crowd& crowd, std::size_t index, std::size_t bytes, bool checked) {
  const auto finished = [&](Speaker& speaker) -> std::optional<Time> {
    const Tally& tally = speaker.tally();
    if (!tally.fault.empty()) throw std::runtime_error{tally.fault};
    if (tally.bytes < bytes || speaker.has_backlog()) return std::nullopt;
    if (checked && speaker.ledger()->wrong() > 0) {
      throw std::runtime_error{"a relayed table came out wrong"};
    }
    return tally.last_heard;
  };
  while (true) {
    if (const auto time = crowd.with(index, finished)) return *time;
    std::this_thread::sleep_for(std::chrono::milliseconds{5});
  }
}

}  // namespace

double measure_ceiling(const Link& link, const Workload& workload, std::uint32_t receivers,
                       Relaying relaying) {
  std::vector<Peer> peers = workload.feeds_then(customers(receivers));
  for (Peer& peer : peers) peer.asn = router_asn;  // so that paths pass unchanged
  const std::size_t first_receiver = workload.has_clients() ? 0 : workload.feeds.size();
  const Feed& table = workload.relayed();
  Crowd crowd{workload, peers, link.neighbor_cores()};
  crowd.expect([&](PrefixId id) { return table.offers[id].fingerprint; });

  auto router = std::async(std::launch::async, [&] {
    link.enter_router_side();
    auto sessions = accept_sessions(listen_on(router_host, bgp_port).get(), peers.size());
    read_feeds(workload, sessions);
    write_table(table.stream, std::span{sessions}.subspan(first_receiver), relaying.threads);
    return sessions;
  });
  for (std::size_t index = 0; index < peers.size(); ++index) {
    if (!relaying.checked) crowd.with(index, [](Speaker& speaker) { speaker.count_bytes_only(); });
    while (!crowd.open(index)) std::this_thread::yield();
  }
  Senders senders;
  const auto send = senders.prepare(crowd, workload);
  const Time start = Clock::now();
  send();
  const std::vector<FileDescriptor> sessions = router.get();
  Time end = start;
  for (std::size_t index = first_receiver; index < peers.size(); ++index) {
    end = std::max(end, wait_for(crowd, index, table.stream.size(), relaying.checked));
  }
  return seconds(end - start);
}

}  // namespace kestrel::bench
