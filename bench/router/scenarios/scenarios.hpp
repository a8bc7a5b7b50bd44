#pragma once

#include "scenarios/trial.hpp"

namespace kestrel::bench {

struct Scenario {
  std::string name;
  Shape shape;  // at full scale; with no prefixes, the real table is used
  std::uint32_t receivers = 1;
  std::function<void(const Context&, Setup)> run;
};

const std::vector<Scenario>& all_scenarios();

// Sends the feeds' tables and records the time, CPU and memory that it took.
void load_and_record(Trial& trial);
// Reconnects a receiver, and returns when its session came up and when it had the table again.
std::pair<Time, Time> resend(Trial& trial, std::size_t index);

void run_delays(const Context& context, Setup setup);
void run_backups(const Context& context, Setup setup);
void run_jobs(const Context& context, Setup setup);
void run_churn(const Context& context, Setup setup);
void run_filtered(const Context& context, Setup setup);
void run_route_server(const Context& context, Setup setup);
void run_route_server_and_drop(const Context& context, Setup setup);
void run_route_server_filtered(const Context& context, Setup setup);

struct Relaying {
  bool checked = true;  // if not, bytes are only counted, which gives the time of bare sockets
  unsigned threads = 1;
};

// The seconds that the feeds and receivers take with no router between them, only a relay that
// reads all the feeds and writes one table to every receiver.
double measure_ceiling(const Link& link, const Workload& workload, std::uint32_t receivers,
                       Relaying relaying);

}  // namespace kestrel::bench
