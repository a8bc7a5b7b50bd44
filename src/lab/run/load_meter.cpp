#include "lab/run/load_meter.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>

#include "core/base/number.hpp"
#include "lab/support/text.hpp"

namespace kestrel::lab {
namespace {

double counter_in(std::string_view word) {
  return static_cast<double>(parse_number<std::uint64_t>(word).value_or(0));
}

// Joins those that overlap.
std::vector<Stretch> united(std::vector<Stretch> stretches) {
  std::ranges::sort(stretches, {}, &Stretch::from);
  std::vector<Stretch> joined;
  for (const Stretch& next : stretches) {
    if (joined.empty() || next.from > joined.back().to) joined.push_back(next);
    joined.back().to = std::max(joined.back().to, next.to);
  }
  return joined;
}

}  // namespace

LoadMeter::LoadMeter(EventLoop& loop, const Fleet& fleet)
    : fleet_{fleet}, timer_{loop, [this] { take_reading(); }}, daemons_(fleet.routers().size()) {
  for (const unsigned core : core_numbers()) cores_.insert(fmt::format("cpu{}", core));
}

void LoadMeter::begin() {
  readings_.clear();
  take_reading();
}

// Readings grow rarer as an episode lasts, so that their number is about the logarithm of its time.
void LoadMeter::take_reading() {
  constexpr double finest = 0.02;
  constexpr double resolution = 0.02;  // of the time so far
  // Opening a file costs more than reading it, but the lab's questions need descriptors too.
  const auto most_open = static_cast<std::size_t>(sysconf(_SC_OPEN_MAX)) / 4;
  Reading reading{unix_now(), read_cores()};
  const double elapsed = readings_.empty() ? 0 : reading.at - readings_.back().at;
  reading.daemons.reserve(daemons_.size());
  for (std::size_t place = 0; place < daemons_.size(); ++place) {
    read_daemon(fleet_.routers()[place], daemons_[place], elapsed);
    if (place >= most_open) daemons_[place].file = {};
    reading.daemons.push_back(daemons_[place].total);
  }
  readings_.push_back(std::move(reading));
  const double so_far = readings_.back().at - readings_.front().at;
  timer_.set(Clock::now() +
             as_duration(std::max({finest, fleet_.seconds_for_round(1000), so_far * resolution})));
}

Counters LoadMeter::read_cores() const {
  using enum Counter;
  // user, nice, system, idle, iowait, irq, softirq and steal, as in proc_stat(5).
  constexpr std::array columns{computing, computing, kernel, idle, disk, kernel, kernel, stolen};
  const auto ticks_per_second = static_cast<double>(sysconf(_SC_CLK_TCK));
  const std::string text = read_file("/proc/stat");
  Counters sum;
  for (const std::string_view line : split(text, "\n")) {
    if (!cores_.contains(line.substr(0, line.find(' ')))) continue;
    const Words words = split(line);
    for (std::size_t column = 1; const Counter counter : columns) {
      sum[counter] += counter_in(words.at(column++)) / ticks_per_second;
    }
  }
  return sum;
}

void LoadMeter::read_daemon(RouterIndex router, Daemon& daemon, double elapsed) const {
  const auto& process = fleet_.process(router);
  if (!process) return;
  if (daemon.id != process->id()) {
    daemon.id = process->id();
    daemon.read = {};
    daemon.file = {};
  }
  if (!daemon.file) {
    daemon.file = FileDescriptor{
        open(fmt::format("/proc/{}/schedstat", daemon.id).c_str(), O_RDONLY | O_CLOEXEC)};
  }
  std::array<char, 64> text{};
  const auto size = std::max(0Z, pread(daemon.file.get(), text.data(), text.size(), 0));
  const Words words = split({text.data(), static_cast<std::size_t>(size)});
  if (words.size() < 3) return;
  const Schedule now{.running = counter_in(words[0]) / 1e9,
                     .queued = counter_in(words[1]) / 1e9,
                     .turns = counter_in(words[2])};
  daemon.total.alive += elapsed;
  daemon.total.running += now.running - daemon.read.running;
  daemon.total.queued += now.queued - daemon.read.queued;
  daemon.total.turns += now.turns - daemon.read.turns;
  daemon.read = now;
}

LoadCurve LoadMeter::curve_of(std::size_t place, UnixTime zero) const {
  using enum Counter;
  LoadCurve curve;
  for (const Reading& reading : readings_) {
    const Schedule& schedule = reading.daemons[place];
    curve.times.push_back(reading.at - zero);
    Counters& total = curve.totals.emplace_back();
    total[alive] = schedule.alive;
    total[running] = schedule.running;
    total[queued] = schedule.queued;
    total[turns] = schedule.turns;
  }
  // The kernel counts a wait only when it ends, so what cannot fit between two readings is earlier.
  for (std::size_t i = readings_.size() - 1; i > 0; --i) {
    double& before = curve.totals[i - 1][queued];
    before = std::max(before, curve.totals[i][queued] - (curve.times[i] - curve.times[i - 1]));
  }
  return curve;
}

void LoadMeter::end(Episode& episode, std::optional<RouterIndex> last,
                    const std::vector<Monitor::Spell>& spells) {
  constexpr double most_awake = 0.1;  // of a spell, for keepalives and the lab's questions
  take_reading();
  timer_.set(never);
  std::multimap<RouterIndex, Stretch> pending;
  for (const Monitor::Spell& spell : spells) {
    pending.emplace(spell.router,
                    Stretch{spell.from - episode.started, spell.to - episode.started});
  }
  HostLoad load{fleet_.host(), static_cast<unsigned>(cores_.size())};
  for (const Reading& reading : readings_) {
    load.curve.times.push_back(reading.at - episode.started);
    load.curve.totals.push_back(reading.cores);
  }
  for (std::size_t place = 0; place < daemons_.size(); ++place) {
    const RouterIndex router = fleet_.routers()[place];
    const LoadCurve curve = curve_of(place, episode.started);
    for (std::size_t i = 0; i < readings_.size(); ++i) load.curve.totals[i].add(curve.totals[i]);
    for (auto [spell, beyond] = pending.equal_range(router); spell != beyond; ++spell) {
      const auto [from, to] = spell->second;
      const Counters used = curve.between(from, to);
      if (used[Counter::running] + used[Counter::queued] < most_awake * used[Counter::alive]) {
        episode.holds.push_back(spell->second);
      }
    }
    if (router != last) continue;
    episode.last_load = {load.host, fleet_.setup().scenario.routers[router].links.size(), curve};
  }
  episode.holds = united(std::move(episode.holds));
  episode.loads = {std::move(load)};
}

}  // namespace kestrel::lab
