#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <random>

#include "report.hpp"
#include "scenarios/scenarios.hpp"

namespace kestrel::bench {
namespace {

namespace fs = std::filesystem;

constexpr const char* subject = "Kestrel";

struct Make {
  const char* name;
  const char* flag;
  const char* help;
  std::unique_ptr<Router> (*create)(const fs::path& program);
};

constexpr std::array makes{
    Make{subject, "--kestrel", "kestreld", make_kestrel},
    Make{"BIRD 2", "--bird2", "bird, version 2", make_bird2},
    Make{"BIRD 3", "--bird3", "bird, version 3", make_bird3},
    Make{"FRR", "--frr", "FRR's bgpd; vtysh must be on the PATH", make_frr},
    Make{"OpenBGPD", "--openbgpd", "OpenBGPD's bgpd, which needs root", make_openbgpd},
};

struct Options {
  std::vector<std::string> scenarios;
  std::map<std::string, fs::path> programs;  // by make
  fs::path real_table;
  std::uint64_t seed = std::random_device{}();
  unsigned runs = 1;
  unsigned limit = 300;
  double gibibytes = 24;
  double scale = 1;
  bool ceiling = false;
};

class Benchmark {
 public:
  explicit Benchmark(const Options& options) : options_{options} {
    for (const Make& make : makes) {
      const fs::path& program = options.programs.at(make.name);
      if (!program.empty()) routers_.emplace_back(make.name, make.create(program));
    }
    // This /run is the benchmark's own, so the routers' files vanish with it.
    fs::create_directory("/run/bench");
    fs::current_path("/run/bench");
  }

  // False if any router gave a wrong answer, or if Kestrel did not finish.
  bool run() {
    for (const Scenario& scenario : all_scenarios()) {
      const auto& wanted = options_.scenarios;
      if (!wanted.empty() && std::ranges::count(wanted, scenario.name) == 0) continue;
      for (unsigned round = 0; round < options_.runs; ++round) run(scenario, options_.seed + round);
    }
    fmt::print("Seeds from {}; {} cores for the router and {} for its neighbors.\n\n{}",
               options_.seed, link_.router_cores(), link_.neighbor_cores(), report_.table(subject));
    return passed_;
  }

 private:
  void run(const Scenario& scenario, std::uint64_t seed) {
    Shape shape = scenario.shape;
    const bool real = shape == Shape{};
    if (real && options_.real_table.empty()) {
      note(scenario.name + ": skipped without --real-table");
      return;
    }
    for (const Family family : all_families) {
      shape.prefixes[family] = std::ceil(shape.prefixes[family] * options_.scale);
    }
    if (shape.clients != Shape::Clients::none) {
      shape.feeds = std::ceil(shape.feeds * std::sqrt(options_.scale));
    }
    const Workload workload = real ? replay(options_.real_table) : synthesize(shape, seed);
    if (options_.ceiling && workload.families.ipv4 && !workload.feeds.empty()) {
      record_ceiling(scenario, workload);
    }
    for (const auto& [name, router] : routers_) {
      run(scenario, workload, seed, name, *router);
    }
  }

  void run(const Scenario& scenario, const Workload& workload, std::uint64_t seed,
           const std::string& name, const Router& router) {
    const Context context{link_,
                          router,
                          workload,
                          seed,
                          std::chrono::seconds{options_.limit},
                          options_.gibibytes,
                          [&](const std::string& figure, double value) {
                            record(scenario.name + ": " + figure, name, value);
                          }};
    try {
      scenario.run(context, {.peers = customers(scenario.receivers)});
    } catch (const std::runtime_error& error) {
      note(fmt::format("{}, {}, seed {}: {}", scenario.name, name, seed, error.what()));
      if (name == subject || dynamic_cast<const OverLimit*>(&error) == nullptr) passed_ = false;
    }
  }

  void record_ceiling(const Scenario& scenario, const Workload& workload) {
    const auto measure = [&](const char* figure, Relaying relaying) {
      record(fmt::format("{}: {}, s", scenario.name, figure), "no router",
             measure_ceiling(link_, workload, scenario.receivers, relaying));
    };
    measure("bare sockets", {.checked = false});
    measure("with every route checked", {});
    if (workload.has_clients()) {
      measure("checked, and written on every core", {.threads = link_.router_cores()});
    }
    const Feed& table = workload.relayed();
    fmt::print(stderr, "{}: the relayed table has {} bytes and {} attribute sets\n", scenario.name,
               table.stream.size(), table.attribute_sets);
  }

  void record(const std::string& row, const std::string& router, double value) {
    fmt::print(stderr, "{}\t{}\t{}\n", row, router, three_digits(value));
    report_.add(row, router, value);
  }

  void note(const std::string& text) {
    fmt::print(stderr, "{}\n", text);
    report_.add_note("- " + text);
  }

  const Options& options_;
  std::vector<std::pair<std::string, std::unique_ptr<Router>>> routers_;
  Link link_;
  Report report_;
  bool passed_ = true;
};

void add_routers(CLI::App& app, Options& options) {
  auto* group = app.add_option_group("Routers", "Each one's client is looked for beside it");
  for (const Make& make : makes) {
    group->add_option(make.flag, options.programs[make.name], make.help)->check(CLI::ExistingFile);
  }
  group->add_flag("--ceiling", options.ceiling, "Time the benchmark itself, with no router");
  group->require_option(1, 0);
}

int run(int count, char** words) {
  Options options;
  std::vector<std::string> names;
  for (const Scenario& scenario : all_scenarios()) names.push_back(scenario.name);
  CLI::App app{"Times BGP routers from outside, and checks every route that they send."};
  app.add_option("scenario", options.scenarios, "Default: all")->check(CLI::IsMember(names));
  add_routers(app, options);
  app.add_option("--real-table", options.real_table, "A gzipped MRT file of one table's UPDATEs")
      ->check(CLI::ExistingFile);
  app.add_option("--seed", options.seed, "The first run's seed. Default: a fresh one");
  app.option_defaults()->always_capture_default();
  app.add_option("--runs", options.runs, "Each has the next seed")->check(CLI::Range(1, 100));
  app.add_option("--limit", options.limit, "Seconds for a step")->check(CLI::Range(1, 86'400));
  app.add_option("--memory", options.gibibytes, "GiB for a router")->check(CLI::PositiveNumber);
  app.add_option("--scale", options.scale, "Shrinks the tables")->check(CLI::Range(0.001, 1.0));
  CLI11_PARSE(app, count, words);
  if (!options.real_table.empty()) options.real_table = fs::absolute(options.real_table);
  return Benchmark{options}.run() ? 0 : 1;
}

}  // namespace
}  // namespace kestrel::bench

int main(int count, char** words) {
  try {
    return kestrel::bench::run(count, words);
  } catch (const std::exception& error) {
    fmt::print(stderr, "kestrel-bench: {}\n", error.what());
    return 2;
  }
}
