#include "lab/command_line.hpp"

namespace kestrel::lab {
namespace {

template <typename Enum>
CLI::Validator one_of(const std::map<std::string, Enum>& choices) {
  std::vector<std::string> names;
  names.reserve(choices.size());
  for (const auto& [name, value] : choices) names.push_back(name);
  return CLI::IsMember{names} & CLI::Transformer{choices}.description("");
}

// Returns --hosts, which all the others of its group need.
CLI::Option* describe_hosts(CLI::App& command, RunOptions& options) {
  auto* group = command.add_option_group("Several hosts");
  auto* hosts = group->add_option("--hosts", options.hosts, "Every host's name or IPv4 address")
                    ->delimiter(',')
                    ->allow_extra_args(false)
                    ->default_str("");
  for (auto* needed :
       {group->add_option("--host-index", options.fleet.host,
                          "This host's place in the list, from 0"),
        group->add_option("--start-at", options.start_at, "Unix time of the cold start"),
        group->add_option("--record", options.record_folder,
                          "The folder for this host's record")}) {
    hosts->needs(needed->needs(hosts)->default_str(""));
  }
  group
      ->add_option("--start-window", options.start_window,
                   "Seconds for the cold start and its check")
      ->check(CLI::Range(1.0, 1e6))
      ->needs(hosts);
  group->add_option("--check-window", options.check_window, "Seconds for each other check")
      ->check(CLI::Range(1.0, 1e6))
      ->needs(hosts);
  return hosts;
}

}  // namespace

void describe(CLI::App& command, Recipe& recipe) {
  const CLI::Range share{0.0, 1.0};
  command.add_option("--seed", recipe.seed, "The same seed gives the same files");
  command.add_option("--routers", recipe.routers)->check(CLI::Range(std::size_t{2}, max_routers));
  command.add_option("--members", recipe.members, "Default: a quarter of the routers")
      ->check(CLI::Range(std::size_t{2}, max_routers))
      ->default_str("");
  command
      .add_option("--shape", recipe.shape, "6 sessions a router; 15; or deep chains of providers")
      ->transform(one_of<Shape>(
          {{"tiered", Shape::tiered}, {"dense", Shape::dense}, {"chain", Shape::chain}}))
      ->default_str("tiered");
  auto* graph = command
                    .add_option("--as-rel", recipe.as_graph,
                                "A file of AS relationships, with one router for each AS")
                    ->check(CLI::ExistingFile)
                    ->excludes("--routers", "--members", "--shape");
  command.add_option("--largest", recipe.largest, "Only the ASes with the largest customer cones")
      ->check(CLI::Range(std::size_t{2}, max_routers))
      ->default_str("")
      ->needs(graph);
  command.add_option("--prefixes", recipe.prefixes)->check(CLI::Range(1, 3'000'000));
  command
      .add_option("--set-size", recipe.set_size, "Prefixes that share their attributes, on average")
      ->check(CLI::Range(1.0, 1e6));
  command.add_flag("--heavy-tail", recipe.heavy_tail,
                   "Many tiny sets and a few huge ones, as on the Internet");
  command.add_option("--ipv6", recipe.ipv6_share, "The share of IPv6 prefixes")->check(share);
  command.add_option("--multi-origin", recipe.multi_origin_share, "The share with a second origin")
      ->check(share);
  command
      .add_option("--real", recipe.real_table,
                  "An MRT file of UPDATEs, whose table is hung behind the members")
      ->check(CLI::ExistingFile)
      ->excludes("--prefixes", "--set-size", "--heavy-tail", "--ipv6", "--multi-origin");
  command.add_flag("--from-provider", recipe.from_provider,
                   "Nine tenths of the table come from a provider, in standard BGP");
  command.add_option("--cut", recipe.cuts, "What is cut and restored, in turn")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->transform(one_of<Victim>({{"small", Victim::small},
                                  {"carrier", Victim::carrier},
                                  {"large", Victim::large},
                                  {"prefix", Victim::prefix},
                                  {"withdrawal", Victim::withdrawal},
                                  {"partition", Victim::partition},
                                  {"brief-partition", Victim::brief_partition}}))
      ->default_str("small");
  command.add_option("--rounds", recipe.rounds, "Times to go through --cut; 0 for no cuts")
      ->check(CLI::Range(0, 1000));
  command.add_flag("--reset", recipe.reset, "Use reset-member in place of cut-member");
  command.add_flag("--brief", recipe.brief,
                   "Restore a cut without waiting for its sessions to end");
  command.add_option("--heal-after", recipe.heal_after, "Seconds that a brief-partition lasts")
      ->check(CLI::Range(0.001, 3600.0));
  command
      .add_option("--faults", recipe.random_faults, "Random faults of all kinds, after the cuts")
      ->check(CLI::Range(0, 100'000));
  command.add_option("--churn", recipe.churn_rate, "Withdrawals and announcements a second")
      ->check(CLI::Range(0.0, 1000.0));
  command.add_option("--churn-seconds", recipe.churn_seconds, "How long churn goes on after a cut")
      ->check(CLI::Range(0.1, 3600.0));
  command.add_option("--burst", recipe.burst, "Prefixes in the one burst of each spell of churn");
}

void describe(CLI::App& command, ReportOptions& options) {
  command.add_flag("--json", options.json, "Print the report as one line of JSON");
  command.add_option("--html", options.html, "Also write the report as a page with plots");
  command.add_option("--svg", options.svg, "Also write the plot of routers still wrong");
  command.add_option("--time-svg", options.time_svg, "Also write the plot of where the time goes");
}

void describe(CLI::App& command, RunOptions& options) {
  command.add_option("FOLDER", options.scenario, "The scenario")
      ->required()
      ->check(CLI::ExistingDirectory);
  command.add_option("--hold", options.hold_seconds, "Hold time in seconds")
      ->check(CLI::Range(3, 65535));
  command.add_flag("--bfd", options.bfd, "BFD on every session");
  command.add_flag("--plain", options.plain, "Standard BGP only: no catalogs");
  command.add_flag("--equal-shares", options.fleet.equal_shares,
                   "No niceness by sessions in a large exchange");
  command.add_flag("--keep", options.keep, "Leave the exchange running until Ctrl-C");
  command.add_option("--work-dir", options.work_folder,
                     "Where to keep configurations, sockets and logs");
  command.add_option("--kestreld", options.fleet.kestreld, "The daemon to run");
  auto* other = command.add_option("--other-kestreld", options.fleet.other_kestreld,
                                   "A second build of the daemon");
  other->needs(
      command
          .add_option("--other", options.fleet.other_share, "The share of routers on that build")
          ->check(CLI::Range(0.0, 1.0))
          ->needs(other));
  command.add_option("--bird-program", options.fleet.bird, "The BIRD to run");
  command.add_option("--bird", options.fleet.bird_share, "The share of routers on BIRD")
      ->check(CLI::Range(0.0, 1.0));
  auto* delay = command
                    .add_option("--link-delay", options.link_delay_ms,
                                "Milliseconds each way, on every session that states no delay")
                    ->check(CLI::Range(0.0, longest_delay_ms));
  command.add_option("--deadline", options.deadline, "Seconds allowed for convergence")
      ->check(CLI::Range(1.0, 60.0));
  command
      .add_option("--timeout", options.timeout, "Seconds to wait for a mesh that is still at work")
      ->check(CLI::Range(60.0, 1e6));

  auto* hosts = describe_hosts(command, options)->excludes(delay);
  command
      .add_flag("--forwarding", options.forwarding,
                "A network namespace for each router, kernel routes, and real packets")
      ->excludes(hosts);
}

}  // namespace kestrel::lab
