#include "lab/run/meter.hpp"

#include "lab/support/parallel.hpp"
#include "lab/support/refusal.hpp"

namespace kestrel::lab {

Meter::Meter(EventLoop& loop, Fleet& fleet, const Monitor& monitor)
    : fleet_{fleet}, monitor_{monitor}, timer_{loop, [this] { sample(); }} {
  timer_.set(Clock::now());
}

void Meter::sample() {
  fleet_.require_all_alive();
  constexpr std::uint64_t reserve = 200 << 20;
  if (available_memory() < reserve) refuse("too big for this machine: its memory has run out");

  std::map<std::string, std::uint64_t> by_make;
  for (const RouterIndex router : fleet_.routers()) {
    const auto& process = fleet_.process(router);
    if (process) by_make[fleet_.make(router).name()] += process->private_memory();
  }
  Sample& sample = timeline_.emplace_back(
      Sample{unix_now(), monitor_.totals().updates_sent, monitor_.totals().changes});
  for (const auto& [make, bytes] : by_make) {
    private_peaks_[make] = std::max(private_peaks_[make], bytes);
    sample.memory += bytes;
  }
  timer_.set(Clock::now() + as_duration(std::max(0.1, fleet_.seconds_for_round(150))));
}

void Meter::measure_settled() {
  const auto routers = fleet_.present();
  std::vector<std::uint64_t> sizes(routers.size());
  parallel_for(routers.size(), [&](std::size_t i) {
    sizes[i] = fleet_.process(routers[i])->proportional_memory();
  });
  for (std::size_t i = 0; i < routers.size(); ++i) {
    const std::string make = fleet_.make(routers[i]).name();
    settled_[make].push_back(sizes[i]);
    shared_[make] += sizes[i] - std::min(sizes[i], fleet_.process(routers[i])->private_memory());
  }
}

void Meter::write_to(Record& record) const {
  record.timelines = {timeline_};
  for (const auto& [make, peak] : private_peaks_) record.usage[make].peak_memory = peak;
  for (const auto& [make, shared] : shared_) {
    record.usage[make].peak_memory += shared;
    record.usage[make].settled_memory = settled_.at(make);
    for (Sample& sample : record.timelines[0]) sample.memory += shared;
  }
}

}  // namespace kestrel::lab
