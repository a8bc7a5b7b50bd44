#include "scenarios/script.hpp"

#include <algorithm>

namespace kestrel::bench {

void Script::announce(PrefixId id) {
  static std::uint32_t serial = 0;
  const Peer& feed = trial_.setup().peers.front();
  const Route route{.path = {feed.asn, 100'000'000 + (++serial % 1000)},
                    .communities = {(feed.asn << 16U) + serial}};
  append_announcement(stream_, route, feed.host, std::array{trial_.context().workload.keys[id]});
  events_.push_back({.id = id, .outcome = fingerprint(route), .stream_end = stream_.size()});
}

void Script::withdraw(PrefixId id, Fingerprint outcome) {
  append_withdrawal(stream_, trial_.context().workload.keys[id]);
  events_.push_back({.id = id, .outcome = outcome, .stream_end = stream_.size()});
}

void Script::play(double events_a_second, std::uint32_t share, const std::stop_token& stop) {
  Crowd& crowd = trial_.crowd();
  for (std::size_t index = 0; index < crowd.size(); ++index) {
    crowd.with(index, [&](Speaker& speaker) {
      if (auto& ledger = speaker.ledger()) ledger->start_log(share, index);
    });
  }
  const Time start = Clock::now();
  const std::chrono::duration<double> gap{1 / events_a_second};
  std::size_t next = 0;
  std::size_t sent = 0;
  const auto due = [&] { return start + std::chrono::round<Clock::duration>(gap * next); };
  // A delay counts from the due time, so a router that blocks the sender hides nothing. Sleeping
  // would add its own delay, so the last of the wait is spent awake.
  while (next < events_.size() && !stop.stop_requested()) {
    std::this_thread::sleep_until(due() - std::chrono::microseconds{300});
    const Time now = Clock::now();
    if (now < due()) continue;
    for (; next < events_.size() && due() <= now; ++next) events_[next].due = due();
    const std::size_t end = events_[next - 1].stream_end;
    crowd.send(0, Bytes{stream_}.subspan(sent, end - sent));
    sent = end;
  }
  events_.resize(next);
}

void Script::settle() {
  Crowd& crowd = trial_.crowd();
  by_prefix_.assign((crowd.expectation().size() / watch_stride) + 1, {});
  for (std::uint32_t index = 0; index < events_.size(); ++index) {
    by_prefix_[events_[index].id / watch_stride].push_back(index);
  }
  crowd.expect([&](PrefixId id) {
    const auto& history = by_prefix_[id / watch_stride];
    return is_watched(id) && !history.empty() ? events_[history.back()].outcome
                                              : crowd.expectation()[id];
  });
  trial_.wait_until_right();
  logs_.resize(crowd.size());
  for (std::size_t index = 0; index < crowd.size(); ++index) {
    crowd.with(index, [&](Speaker& speaker) {
      if (auto& ledger = speaker.ledger()) logs_[index] = ledger->take_log();
    });
  }
}

void Script::add_delays(std::size_t index, const std::function<bool(const Event&)>& count,
                        std::vector<float>& delays) {
  std::vector<std::ptrdiff_t> delivered(by_prefix_.size());
  for (const Sighting& sighting : logs_[index]) {
    const std::vector<std::uint32_t>& history = by_prefix_[sighting.id / watch_stride];
    std::ptrdiff_t& done = delivered[sighting.id / watch_stride];
    const auto match = std::find_if(history.begin() + done, history.end(), [&](std::size_t event) {
      return events_[event].outcome == sighting.fingerprint;
    });
    for (; match != history.end() && done <= match - history.begin(); ++done) {
      const Event& event = events_[history[done]];
      if (count(event)) delays.push_back(static_cast<float>(seconds(sighting.time - event.due)));
    }
  }
}

double Script::percentile(int rank, std::size_t receivers,
                          const std::function<bool(const Event&)>& count) {
  std::vector<float> delays;
  const std::size_t first = trial_.context().workload.feeds.size();
  for (std::size_t index = first; index < first + receivers; ++index) {
    add_delays(index, count, delays);
  }
  if (delays.empty()) throw std::runtime_error{"no change was timed: the table is too small"};
  const auto chosen =
      delays.begin() + std::min(std::ssize(delays) * rank / 100, std::ssize(delays) - 1);
  std::ranges::nth_element(delays, chosen);
  return 1000.0 * *chosen;
}

}  // namespace kestrel::bench
