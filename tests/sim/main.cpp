#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "sim/campaign/campaign.hpp"
#include "sim/study/corners.hpp"
#include "sim/study/study.hpp"
#include "sim/study/waves.hpp"

namespace {

using namespace kestrel::sim;

struct CampaignOptions {
  std::uint64_t first = 1;
  std::uint64_t seeds = 1;
  bool has_storms = false;
  bool has_reloads = false;
  bool has_overlaps = false;
  bool has_features = false;
  bool has_route_server = false;
  bool has_liars = false;
  bool sweeps = false;
  bool has_reflected_meds = false;
  bool has_upgrades = false;
  bool has_aggregates = false;
  bool has_rests = false;
  bool has_quick_bfd = false;
  bool compares = false;
  bool is_narrated = false;
};

std::string replay_hint;

// A failed assertion or a sanitizer ends the process, and must name the seed too.
void report_crash(int signal) {
  [[maybe_unused]] const auto written =
      write(STDOUT_FILENO, replay_hint.data(), replay_hint.size());
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

Tally run_seed(Seed seed, const CampaignOptions& options) {
  CampaignSettings settings{.weather = options.has_storms ? Weather::stormy : Weather::ordinary,
                            .catalogs = options.compares ? CatalogUse::all : CatalogUse::mixed,
                            .has_features = options.has_features,
                            .has_route_server = options.has_route_server,
                            .has_liars = options.has_liars,
                            .sweeps = options.sweeps,
                            .has_reflected_meds = options.has_reflected_meds,
                            .has_upgrades = options.has_upgrades,
                            .has_aggregates = options.has_aggregates,
                            .has_rests = options.has_rests,
                            .has_quick_bfd = options.has_quick_bfd,
                            .is_narrated = options.is_narrated,
                            .records_tables = options.compares};
  if (options.has_reloads) settings.weather = Weather::reloading;
  if (options.has_overlaps) settings.weather = Weather::overlapping;
  const Outcome outcome = run_campaign(seed, settings);
  if (!options.compares) return outcome.total;
  settings.catalogs = CatalogUse::none;
  if (const auto difference = first_difference(outcome, run_campaign(seed, settings))) {
    throw BrokenPromise{"with and without catalogs, " + *difference};
  }
  return outcome.total;
}

std::string hint_for(const CampaignOptions& options, std::uint64_t seed) {
  return fmt::format(
      "  replay: kestrel-sim campaign{}{}{}{}{}{}{}{}{}{}{}{}{} --first {} --narrate\n",
      options.has_storms ? " --storms" : "", options.has_overlaps ? " --overlaps" : "",
      options.has_reloads ? " --reloads" : "", options.has_features ? " --features" : "",
      options.has_route_server ? " --route-server" : "", options.has_liars ? " --liars" : "",
      options.sweeps ? " --sweeps" : "", options.has_reflected_meds ? " --meds" : "",
      options.has_upgrades ? " --upgrades" : "", options.has_quick_bfd ? " --quick-bfd" : "",
      options.has_aggregates ? " --aggregates" : "", options.has_rests ? " --rests" : "",
      options.compares ? " --compare" : "", seed);
}

int run_campaigns(const CampaignOptions& options) {
  for (const int signal : {SIGABRT, SIGSEGV, SIGFPE}) std::signal(signal, report_crash);
  std::uint64_t failures = 0;
  Tally total;
  for (std::uint64_t seed = options.first; seed < options.first + options.seeds; ++seed) {
    replay_hint = hint_for(options, seed);
    try {
      total += run_seed(Seed{seed}, options);
    } catch (const BrokenPromise& broken) {
      fmt::print("seed {}: {}\n{}", seed, broken.what(), replay_hint);
      std::fflush(stdout);
      ++failures;
    }
  }
  fmt::print(
      "{} routes announced, {} of them by name; {} bodies sent; {} names refused, {} forgotten\n",
      total.announced, total.announced_by_name, total.bodies, total.refusals, total.forgotten);
  fmt::print("{} routes withdrawn, {} of them as a last resort; {} suspicions\n", total.withdrawn,
             total.last_resorts, total.suspicions);
  fmt::print("{} blackhole requests passed on; {} routes shared; {} leases ended\n",
             total.blackholes, total.shared, total.leases_ended);
  fmt::print("{} routes hidden inside aggregates\n", total.hidden);
  fmt::print("{} second choices sent to a route server's clients\n", total.second_choices);
  fmt::print("{} questions asked; {} losses passed on; {} lies told\n", total.questions,
             total.losses, total.lies);
  fmt::print("{} waves ended on sessions\n", total.waves);
  fmt::print("{} of {} seeds failed\n", failures, options.seeds);
  return failures == 0 ? 0 : 1;
}

void add_study_command(CLI::App& app, StudyOptions& options) {
  using kestrel::lab::Shape;
  const std::map<std::string, Shape> shapes{
      {"tiered", Shape::tiered}, {"dense", Shape::dense}, {"chain", Shape::chain}};
  CLI::App* study = app.add_subcommand("study", "measure updates, repair and lost reachability");

  study->add_option("--routers", options.recipe.routers, "the size of the exchange");
  study->add_option("--seed", options.recipe.seed, "of the topology and the events");
  study->add_option("--trials", options.trials, "how many events of each kind")
      ->check(CLI::PositiveNumber);
  study->add_option("--delay", options.delay_ms, "the longest link's delay, in ms");
  study->add_option("--lag", options.lag_ms, "the longest wait for a processor, in ms");
  study->add_flag("--sudden", options.is_lag_sudden, "that lag begins with each event");
  study->add_option("--shape", options.recipe.shape, "as in kestrel-lab generate")
      ->transform(CLI::CheckedTransformer(shapes));
}

CLI::App* add_waves_command(CLI::App& app, WaveOptions& options) {
  CLI::App* waves = app.add_subcommand("waves", "measure large repairs on idle or crowded hosts");
  waves->add_option("scenario", options.scenario, "a folder from kestrel-lab generate")->required();
  waves->add_option("--seed", options.seed, "of the timing");
  waves->add_option("--cores", options.machines.cores, "that the routers share");
  waves->add_option("--slowness", options.machines.slowness, "of those cores");
  waves->add_option("--delay", options.delay_ms, "of each link, in ms");
  waves->add_flag("--unordered", options.is_unordered, "no change counts as large");
  waves->add_flag("--probes", options.sends_probes, "time unrelated changes during each event");
  return waves;
}

}  // namespace

extern "C" const char* __asan_default_options() { return "abort_on_error=1"; }   // NOLINT
extern "C" const char* __ubsan_default_options() { return "abort_on_error=1"; }  // NOLINT

int main(int argc, char** argv) try {
  CLI::App app{"Runs Kestrel's routers on a simulated network, in virtual time."};
  app.require_subcommand(1);
  CampaignOptions options;
  CLI::App* campaign = app.add_subcommand("campaign", "check the promises under random faults");
  campaign->add_option("--first", options.first, "the first seed");
  campaign->add_option("--seeds", options.seeds, "how many seeds");
  campaign->add_flag("--storms", options.has_storms, "give late routers heavy losses");
  campaign->add_flag("--features", options.has_features, "use and change the optional keys too");
  campaign
      ->add_flag("--route-server", options.has_route_server, "add one, with control communities")
      ->excludes("--features");
  campaign->add_flag("--reloads", options.has_reloads, "let them overlap, on large tables")
      ->excludes("--storms", "--features");
  campaign->add_flag("--meds", options.has_reflected_meds, "send MEDs to members with reflectors");
  campaign->add_flag("--overlaps", options.has_overlaps, "let many origins' catalogs overlap")
      ->excludes("--storms", "--reloads");
  campaign->add_flag("--quick-bfd", options.has_quick_bfd,
                     "BFD is quick wherever it does not rest");
  campaign->add_flag("--aggregates", options.has_aggregates,
                     "routers aggregate, and hide specifics");
  campaign->add_flag("--rests", options.has_rests, "BFD rests on half of the links");
  campaign->add_flag("--upgrades", options.has_upgrades,
                     "upgrade routers in the middle of their work");
  campaign->add_flag("--liars", options.has_liars, "some routers never answer, or falsely");
  campaign->add_flag("--sweeps", options.sweeps, "waves are as on a packed host under overload");
  campaign->add_flag("--compare", options.compares, "the tables with catalogs and without")
      ->excludes("--meds");  // whose rule is negotiated only with catalogs
  campaign->add_flag("--narrate", options.is_narrated, "print the faults and the routers' logs");
  StudyOptions study;
  add_study_command(app, study);
  unsigned trials = 4;
  CLI::App* corners = app.add_subcommand("corners", "measure the repairs that are hard to pace");
  corners->add_option("--trials", trials, "how many of each kind")->check(CLI::PositiveNumber);
  WaveOptions wave_options;
  const CLI::App* waves = add_waves_command(app, wave_options);
  CLI11_PARSE(app, argc, argv);
  if (*corners) return study_corners(trials) ? 0 : 1;
  if (*campaign) return run_campaigns(options);
  *waves ? study_waves(wave_options) : run_study(study);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "kestrel-sim: %s\n", error.what());
  return 2;
}
