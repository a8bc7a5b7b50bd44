#include "scenarios/scenarios.hpp"
#include "scenarios/script.hpp"

// The first feed alone has the watched prefixes. It withdraws them and announces them again, while
// the other feeds and the last receiver give the router one long job after another.

namespace kestrel::bench {
namespace {

using namespace std::chrono_literals;

constexpr double jobs_a_second = 500;
constexpr std::size_t events_in_a_job = 2000;

class Jobs {
 public:
  explicit Jobs(Trial& trial) : trial_{trial}, workload_{trial.context().workload} {}

  // The job leaves the feeds from `first_feed` on.
  void measure(const std::string& name, std::size_t first_feed, const std::function<void()>& job) {
    Crowd& crowd = trial_.crowd();
    crowd.expect([&](PrefixId id) {
      const bool is_first_feeds = workload_.feeds[0].offers[id].fingerprint != no_route;
      return is_first_feeds ? crowd.expectation()[id] : workload_.best(id, first_feed);
    });
    Script script = write_script();
    {
      const std::jthread player{[&] { script.play(jobs_a_second); }};
      std::this_thread::sleep_for(100ms);
      job();
    }
    script.settle();
    trial_.wait_until_idle();
    const std::size_t receivers = crowd.size() - workload_.feeds.size() - 1;
    const auto all = [](const Script::Event&) { return true; };
    trial_.context().record(name + ", p99 ms", script.p99(receivers, all));
    trial_.context().record(name + ", worst ms", script.percentile(100, receivers, all));
  }

  void bring_back(std::size_t feed) {
    trial_.connect(feed);
    trial_.crowd().send(feed, workload_.feeds[feed].stream);
  }

 private:
  Script write_script() {
    Script script{trial_};
    const std::size_t shared = workload_.keys.size() - workload_.feeds.size();
    const std::size_t end = std::min(shared, events_in_a_job * watch_stride);
    for (PrefixId id = 0; id < end; id += watch_stride) {
      const bool is_there = trial_.crowd().expectation()[id] != no_route;
      const bool is_its_turn = (id / watch_stride + jobs_done_) % 2 == 0;
      is_there&& is_its_turn ? script.withdraw(id, no_route) : script.announce(id);
    }
    ++jobs_done_;
    return script;
  }

  Trial& trial_;
  const Workload& workload_;
  unsigned jobs_done_ = 0;
};

// New export rules for the feeds and the last receiver, which is no longer checked.
std::function<void()> prepare_reload(Trial& trial) {
  Setup changed = trial.setup();
  for (Peer& peer : changed.peers) peer.tag = peer.feeds ? 1 : 0;
  changed.peers.back().tag = 2;
  trial.crowd().with(changed.peers.size() - 1, [](Speaker& speaker) {
    speaker.count_bytes_only();
    speaker.ledger().reset();
  });
  return trial.prepare_reload(changed);
}

}  // namespace

void run_jobs(const Context& context, Setup setup) {
  Trial trial{context, std::move(setup)};
  Crowd& crowd = trial.crowd();
  trial.bring_up();
  trial.expect_best();
  trial.load();
  Jobs jobs{trial};
  jobs.measure("no job", 1, [] {});
  jobs.measure("a session is lost", 2, [&] { crowd.close(1); });
  jobs.measure("it sends its table again", 1, [&] { jobs.bring_back(1); });
  jobs.measure("one is lost and returns at once", 1, [&] {
    crowd.close(1);
    jobs.bring_back(1);
  });
  jobs.measure("a resend", 1, [&] { resend(trial, crowd.size() - 1); });
  jobs.measure("a reload", 1, prepare_reload(trial));
  jobs.measure("three are lost", 4, [&] {
    for (const std::size_t feed : {1, 2, 3}) {
      crowd.close(feed);
      std::this_thread::sleep_for(50ms);
    }
  });
}

}  // namespace kestrel::bench
