#pragma once

#include "host/link.hpp"
#include "neighbors/crowd.hpp"
#include "neighbors/senders.hpp"
#include "routers/router.hpp"

namespace kestrel::bench {

// The router was still at work when its time or memory ran out. Any other error is a wrong answer.
struct OverLimit : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// What a scenario runs with.
struct Context {
  const Link& link;
  const Router& router;
  const Workload& workload;
  std::uint64_t seed = 0;
  std::chrono::seconds limit{};  // for each step
  double gibibytes = 0;          // the most that the router may hold
  // Takes a figure. Its name ends with its unit.
  std::function<void(const std::string& name, double value)> record;
};

struct Cost {
  double seconds = 0;
  double cpu_seconds = 0;
};

// One life of a router among its neighbors. The feeds are the first of them.
class Trial {
 public:
  // Writes the router's files, with the workload's feeds added to `setup`.
  Trial(const Context& context, Setup setup);

  void start_router();
  void connect(std::size_t index);
  // Starts the router, connects all but `spare` neighbors and waits until it is idle.
  void bring_up(std::size_t spare = 0);
  void expect_best(std::size_t first_feed = 0);

  // Times `action` until every receiver is right, then waits for the router to be idle.
  Cost time(const std::function<void()>& action);
  // Sends the feeds' tables all at once.
  Cost load();
  // Writes the new files, then times their loading.
  Cost reload(const Setup& setup);
  // Only writes them, and returns what sets the router loading them.
  std::function<void()> prepare_reload(const Setup& setup);
  // Runs the router's client, and returns the seconds that it took and its output.
  std::pair<double, std::string> ask(const Command& command);
  // The seconds by which the router was most overdue at the first `count` neighbors, since the last
  // call.
  double take_lateness(std::size_t count);

  // Throws once the router has failed, or gone idle for long, or passed the limit.
  void wait_until(const std::function<bool()>& done);
  void wait_until_right();
  void wait_until_idle();

  [[nodiscard]] Crowd& crowd() { return crowd_; }
  [[nodiscard]] const Process& process() const { return *process_; }
  [[nodiscard]] const Setup& setup() const { return setup_; }
  [[nodiscard]] const Context& context() const { return context_; }

 private:
  void check_health();
  bool all_right();
  std::string first_wrong();

  const Context& context_;
  Setup setup_;
  Crowd crowd_;
  Senders senders_;  // after the router dies, they cannot be blocked
  std::unique_ptr<Process> process_;
  std::optional<Process> reloader_;
};

std::vector<Peer> customers(std::uint32_t count);

}  // namespace kestrel::bench
