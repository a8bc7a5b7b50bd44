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

// The seconds that the feeds and receivers take with no router between them, only one thread that
// reads all the feeds and writes the first to every receiver. Unless `checked`, bytes are only
// counted, which gives the time of bare sockets.
double measure_ceiling(const Link& link, const Workload& workload, std::uint32_t receivers,
                       bool checked);

}  // namespace kestrel::bench
