#include "lab/command_line.hpp"
#include "lab/report/report.hpp"
#include "lab/run/run.hpp"
#include "lab/support/interruption.hpp"
#include "lab/support/refusal.hpp"
#include "lab/support/text.hpp"

namespace kestrel::lab {
namespace {

namespace fs = std::filesystem;

enum ExitCode : std::uint8_t { passed = 0, failed = 1, refused = 2, interrupted = 130 };

void require_program(const fs::path& program, std::string_view advice) {
  if (access(program.c_str(), X_OK) != 0) refuse("cannot run {}; {}", program.string(), advice);
}

ExitCode report(const Record& record, const ReportOptions& options) {
  fmt::print("{}", options.json ? json_report(record) : text_report(record));
  std::fflush(stdout);
  if (!options.html.empty()) write_file(options.html, html_report(record));
  if (!options.svg.empty()) write_file(options.svg, svg_report(record));
  if (!options.time_svg.empty()) write_file(options.time_svg, time_plot(record));
  return record.passed() ? passed : failed;
}

ExitCode run_command(const RunOptions& options, const ReportOptions& reporting) {
  const FleetChoice& fleet = options.fleet;
  if (fleet.bird_share < 1) require_program(fleet.kestreld, "name the daemon with --kestreld");
  if (fleet.bird_share > 0) require_program(fleet.bird, "install bird2, or use --bird-program");
  if (fleet.other_share > 0) require_program(fleet.other_kestreld, "see --other-kestreld");
  if (fleet.bird_share + fleet.other_share > 1) refuse("--bird and --other add up to more than 1");
  ExitCode code = failed;
  run(options, [&](const Record& record) { code = report(record, reporting); });
  return code;
}

ExitCode merge_command(const std::vector<fs::path>& paths, const ReportOptions& reporting) {
  std::vector<Record> records;
  for (const fs::path& path : paths) {
    if (!fs::is_directory(path)) {
      records.push_back(load_record(path));
      continue;
    }
    for (const fs::path& file : fs::recursive_directory_iterator{path}) {
      if (file.extension() == ".json") records.push_back(load_record(file));
    }
  }
  return report(merge_records(std::move(records)), reporting);
}

int run_program(int argc, char** argv) {
  CLI::App app{"Generates, starts, disturbs and checks a whole exchange of BGP daemons.",
               "kestrel-lab"};
  app.require_subcommand(1);
  app.option_defaults()->always_capture_default();
  ReportOptions reporting;

  Recipe recipe;
  fs::path folder;
  auto* generating = app.add_subcommand("generate", "Write a scenario folder");
  generating->add_option("FOLDER", folder, "Where to write it")->required();
  describe(*generating, recipe);

  RunOptions options{
      .fleet = {.kestreld = fs::read_symlink("/proc/self/exe").replace_filename("kestreld"),
                .bird = "/usr/sbin/bird"}};
  auto* running = app.add_subcommand("run", "Play a scenario and check the promises");
  describe(*running, options);
  describe(*running, reporting);

  std::vector<fs::path> records;
  auto* merging = app.add_subcommand("merge", "Check the records of a run on several hosts");
  merging->add_option("RECORD", records, "Records, or folders of them")
      ->required()
      ->default_str("")
      ->check(CLI::ExistingPath);
  describe(*merging, reporting);

  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? passed : refused;
  }
  if (running->parsed()) return run_command(options, reporting);
  if (merging->parsed()) return merge_command(records, reporting);
  generate(recipe).write(folder);
  return passed;
}

}  // namespace
}  // namespace kestrel::lab

int main(int argc, char** argv) {
  try {
    return kestrel::lab::run_program(argc, argv);
  } catch (const kestrel::lab::Interrupted&) {
    std::fputs("kestrel-lab: interrupted\n", stderr);
    return kestrel::lab::interrupted;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "kestrel-lab: %s\n", error.what());
    return kestrel::lab::refused;
  }
}
