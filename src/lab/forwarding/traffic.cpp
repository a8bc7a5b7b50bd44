#include "lab/forwarding/traffic.hpp"

#include <random>
#include <utility>

namespace kestrel::lab {
namespace {

constexpr std::uint16_t traffic_port = 7001;
constexpr std::size_t most_streams = 256;
constexpr std::size_t streams_for_each_router = 4;
constexpr Duration round_interval = Milliseconds{20};

}  // namespace

Traffic::Traffic(const Scenario& scenario, const Destinations& destinations,
                 const std::vector<Namespace>& namespaces)
    : destinations_{destinations},
      prober_{namespaces, traffic_port,
              [this](std::uint64_t tag, RouterIndex) { note_arrival(tag); }} {
  std::minstd_rand random{static_cast<std::uint32_t>(scenario.digest)};
  const std::size_t count =
      std::min(most_streams, streams_for_each_router * scenario.routers.size());
  for (std::size_t tries = 0; tries < count; ++tries) {
    // Members in turn, since the largest has most of the prefixes.
    const auto& originations = scenario.members[tries % scenario.members.size()].originations;
    if (originations.empty()) continue;
    const Flow flow{static_cast<RouterIndex>(random() % scenario.routers.size()),
                    scenario.originations[originations[random() % originations.size()]].prefix};
    if (destinations.can_probe(flow.prefix)) streams_.push_back({flow});
  }
  thread_ = std::jthread{[this](const std::stop_token& stop) { run(stop); }};
}

void Traffic::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const std::uint64_t round = round_times_.size();
    {
      const std::scoped_lock lock{mutex_};
      round_times_.push_back(Clock::now());
    }
    for (std::size_t index = 0; index < streams_.size(); ++index) {
      const Flow flow = streams_[index].flow;
      prober_.send(flow.source, destinations_.address_in(flow.prefix),
                   round * most_streams + index);
    }
    prober_.listen(round_times_.back() + round_interval);
  }
}

void Traffic::note_arrival(std::uint64_t tag) {
  const std::scoped_lock lock{mutex_};
  Stream& stream = streams_.at(tag % most_streams);
  const auto round = static_cast<std::uint32_t>(tag / most_streams);
  if (round >= stream.arrived.size()) stream.arrived.resize(round + 1);
  stream.arrived[round] = true;
}

Duration Traffic::take_longest_gap(Stream& stream) const {
  Duration longest{};
  for (std::size_t round = stream.first_unjudged; round < stream.arrived.size(); ++round) {
    if (!stream.arrived[round]) continue;
    longest = std::max(longest, round_times_.at(round) - round_times_[stream.first_unjudged]);
    stream.first_unjudged = round + 1;
  }
  return longest;
}

std::optional<double> Traffic::take_longest_outage(const Oracle& oracle) {
  // A flow that was only just repaired has yet to show it.
  std::this_thread::sleep_for(3 * round_interval);
  const std::scoped_lock lock{mutex_};
  std::optional<double> longest;
  for (Stream& stream : streams_) {
    const bool has_a_way = oracle.conditions().is_present(stream.flow.source) &&
                           destinations_.end_of(oracle, stream.flow) != Destinations::nowhere;
    const std::chrono::duration<double> gap = take_longest_gap(stream);
    if (std::exchange(stream.had_a_way, has_a_way) && has_a_way) {
      longest = std::max(longest.value_or(0), gap.count());
    }
  }
  return longest;
}

}  // namespace kestrel::lab
