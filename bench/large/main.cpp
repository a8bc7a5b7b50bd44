// Plays every neighbor of one router, and checks some of them against a model. It first prints the
// number of prefixes. Then it reads one command a line, and answers each with a line of numbers.
//
//   open FIRST END      close FIRST END      feed FIRST END      replay
//   present FIRST END WHETHER      rules KIND EDITION      invalid IN_THOUSAND      demote FEED
//   expect              works out the right routes by those four
//   make-replay FILE LAPS      roas FILE      probe MICROSECONDS
//   mark                starts a step
//   status              sessions up and feeding; wrong routes; lost sessions; bytes; UPDATEs;
//                       seconds; those to the last UPDATE; the longest silence
//   cleaned             seconds until the first feed's routes had left, or -1
//   delays              the probes' median, 99th percentile and worst

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "connections.hpp"
#include "expectation.hpp"

namespace kestrel::bench::large {
namespace {

double seconds_in(Clock::duration span) { return std::chrono::duration<double>{span}.count(); }

class Neighbors {
 public:
  explicit Neighbors(const Setup& setup)
      : setup_{setup}, model_{setup}, tables_(setup.feeds), all_(setup.prober() + 1) {
    const std::size_t receivers = setup.prober() - setup.first_receiver();
    const std::size_t count = std::min<std::size_t>(setup.checked, receivers);
    for (std::size_t index = 0; index < count; ++index) {
      checked_.push_back(setup.first_receiver() +
                         index * (receivers - 1) / std::max(count - 1, 1UZ));
      all_[checked_.back()].routes = std::make_unique<HeldRoutes>(model_, setup, checked_.back());
    }
    setup.in_parallel(setup.feeds, [&](std::uint32_t feed) {
      tables_[feed] = std::make_shared<Buffer>(model_.table_of(setup.sender(feed)));
    });
    while (workers_.size() < setup.threads)
      workers_.emplace_back(setup, all_, probes_, workers_.size());
  }

  [[nodiscard]] std::size_t prefixes() const { return model_.keys.size(); }

  std::string obey(const std::string& verb, std::istream& words) {
    // The sessions go on meanwhile, since some of this takes seconds.
    change_expectation(verb, words);
    auto tables =
        verb == "expect" ? expectation_.tables(checked_) : std::vector<std::vector<Digest>>{};
    std::vector<std::unique_lock<std::mutex>> locks(workers_.size());
    std::ranges::transform(workers_, locks.begin(), &Worker::pause);
    for (std::size_t at = 0; at < tables.size(); ++at)
      all_[checked_[at]].routes->expect(std::move(tables[at]));
    if (verb == "status") return status();
    if (verb == "cleaned") return cleaned();
    if (verb == "delays") return delays();
    act(verb, words);
    return {};
  }

 private:
  void change_expectation(const std::string& verb, std::istream& words) {
    std::string file;
    std::uint32_t number = 0;
    std::uint32_t end = 0;
    bool is_present = false;
    if (verb == "rules") words >> expectation_.rules >> expectation_.edition;
    if (verb == "invalid") words >> expectation_.invalid_in_thousand;
    if (verb == "demote") words >> expectation_.demoted.emplace();
    if (verb == "present") words >> number >> end >> is_present;
    for (; number < end; ++number) expectation_.is_present.at(number) = is_present;
    if (verb == "make-replay" && words >> file >> number)
      replay_ = expectation_.replay(file, number);
    if (verb == "roas" && words >> file) {
      std::ofstream out{file};
      expectation_.write_roas(out);
    }
  }

  void act(const std::string& verb, std::istream& words) {
    std::uint32_t first = 0;
    std::uint32_t end = 0;
    words >> first >> end;
    for (std::uint32_t session = first; session < end; ++session) {
      all_.at(session).is_wanted = verb != "close";
      if (verb == "close") all_[session].hang_up();
      if (verb == "feed") all_[session].once_up = {tables_.at(session)};
    }
    for (std::size_t feed = 0; verb == "replay" && feed < replay_.size(); ++feed) {
      if (all_[feed].is_wanted)
        all_[feed].once_up.push_back(std::make_shared<Buffer>(std::move(replay_[feed])));
    }
    if (verb == "probe") {
      probes_.interval = std::chrono::microseconds{first};
      probes_.next = Clock::now();
    }
    if (verb != "mark") return;
    marked_ = Clock::now();
    for (auto& sent : probes_.sent_at) sent = Clock::time_point{};
    for (Worker& worker : workers_) worker.counts = {.last_update = marked_};
  }

  [[nodiscard]] std::string status() const {
    std::size_t wrong = 0;
    for (const std::uint32_t session : checked_)
      wrong += all_[session].is_wanted ? all_[session].routes->wrong() : 0;
    Worker::Counts sum;
    for (const Worker& worker : workers_) {
      sum.losses += worker.counts.losses;
      sum.bytes += worker.counts.bytes;
      sum.updates += worker.counts.updates;
      sum.last_update = std::max(sum.last_update, worker.counts.last_update);
      sum.longest_silence = std::max(sum.longest_silence, worker.counts.longest_silence);
    }
    return fmt::format("{} {} {} {} {} {} {} {} {}",
                       std::ranges::count_if(all_, &Connection::is_up),
                       std::ranges::count_if(all_, &Connection::is_feeding), wrong, sum.losses,
                       sum.bytes, sum.updates, seconds_in(Clock::now() - marked_),
                       seconds_in(sum.last_update - marked_), seconds_in(sum.longest_silence));
  }

  [[nodiscard]] std::string cleaned() const {
    Clock::time_point last = marked_;
    for (const std::uint32_t session : checked_)
      last = std::max(last, all_[session].routes->rid_of_first_feed());
    return fmt::to_string(last == Clock::time_point::max() ? -1 : seconds_in(last - marked_));
  }

  // Each sample is one probe at one receiver.
  [[nodiscard]] std::string delays() const {
    std::vector<Clock::duration> all;
    for (const Worker& worker : workers_)
      all.insert(all.end(), worker.counts.delays.begin(), worker.counts.delays.end());
    if (all.empty()) return "-1 -1 -1";
    std::ranges::sort(all);
    return fmt::format("{} {} {}", seconds_in(all[all.size() / 2]),
                       seconds_in(all[all.size() * 99 / 100]), seconds_in(all.back()));
  }

  const Setup& setup_;
  Model model_;
  Expectation expectation_{model_, setup_};
  std::vector<Messages> tables_;  // by feed
  std::vector<Buffer> replay_;
  std::vector<Connection> all_;
  std::vector<std::uint32_t> checked_;
  Probes probes_;
  Clock::time_point marked_;
  std::deque<Worker> workers_;
};

int run(int argc, char** argv) {
  Setup setup;
  CLI::App app{"Plays the neighbors of a large router."};
  app.add_option("kind", setup.kind)->required();
  app.add_option("table", setup.table)->required();
  app.add_option("--feeds", setup.feeds)->required();
  app.add_option("--clients", setup.clients);
  app.add_option("--checked", setup.checked);
  app.add_option("--threads", setup.threads);
  app.add_option("--share", setup.share);
  app.add_flag("--add-path", setup.add_path);
  app.add_flag("--own-address", setup.own_address);
  app.add_flag("--ipv6", setup.ipv6);
  CLI11_PARSE(app, argc, argv);

  Neighbors neighbors{setup};
  std::cout << neighbors.prefixes() << '\n' << std::flush;
  for (std::string line, verb; std::getline(std::cin, line);) {
    std::istringstream words{line};
    words >> verb;
    std::cout << neighbors.obey(verb, words) << '\n' << std::flush;
  }
  return 0;
}

}  // namespace
}  // namespace kestrel::bench::large

int main(int argc, char** argv) try {
  return kestrel::bench::large::run(argc, argv);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
