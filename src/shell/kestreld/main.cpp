#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "shell/config_file/load.hpp"
#include "shell/control/socket/socket_file.hpp"
#include "shell/io/descriptor_limit.hpp"
#include "shell/io/log.hpp"
#include "shell/io/memory.hpp"
#include "shell/io/scheduling.hpp"
#include "shell/kestreld/daemon.hpp"
#include "shell/netlink/name_tag.hpp"
#include "shell/netlink/vrf.hpp"
#include "shell/upgrade/rehearsal.hpp"

namespace kestrel {
namespace {

struct Options {
  std::filesystem::path config;
  bool check = false;
  std::optional<Draft> draft;
  bool clean_kernel = false;
  bool unless_graceful = false;
};

// Returns the exit status instead, if there is nothing left to do.
std::expected<Options, int> parse_options(int argc, char** argv) {
  Options options;
  CLI::App app{"Kestrel, a BGP-4 routing daemon. It runs in the foreground and logs to stderr."};
  app.set_version_flag("--version", "kestreld " KESTREL_VERSION);
  app.add_option("-c,--config", options.config, "The configuration file")
      ->required()
      ->type_name("FILE");
  auto* check = app.add_flag("--check", options.check, "Check the configuration, and exit");
  app.add_option_function<std::pair<std::string, std::string>>(
         "--draft", [&](const auto& files) { options.draft = {files.first, files.second}; },
         "With --check, read DRAFT in place of FILE")
      ->type_name("FILE DRAFT")
      ->needs(check);
  auto* clean = app.add_flag("--clean-kernel", options.clean_kernel,
                             "Remove the kernel routes that an earlier run left, and exit")
                    ->excludes(check);
  app.add_flag("--unless-graceful", options.unless_graceful,
               "With --clean-kernel, keep them if the configuration has graceful_restart")
      ->needs(clean);
  // For the running daemon, which gives its state as standard input.
  const auto rehearse = [] {
    upgrade::rehearse(STDIN_FILENO);
    throw CLI::Success{};
  };
  app.add_flag_callback("--rehearse", rehearse)->group("");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return std::unexpected(app.exit(error));
  }
  return options;
}

// The file may have been edited since the daemon read it, so the kernel is asked as well.
int clean_up(const std::filesystem::path& config, bool unless_graceful) {
  const auto fib = load_fib_config(config);
  if (!fib) fmt::print(stderr, "{}\n", fib.error());
  bool has_failed = !fib;
  SourceFiles files;
  const auto daemon = load_config_into(files, config);
  // With a faulty file, no daemon will come to adopt them.
  const bool spares_own = unless_graceful && daemon && daemon->restarts_gracefully;
  const std::optional<FibConfig> own = fib.value_or(std::nullopt);
  const auto clean = [&](const FibConfig& place) {
    if (spares_own && own && place.protocol == own->protocol &&
        (place.table == own->table || place.table == callers_table_for(own->table)))
      return;
    try {
      clean_kernel(kernel::Ownership{place});
    } catch (const std::runtime_error& error) {  // the other places are still to be cleaned
      fmt::print(stderr, "kestreld: {}\n", error.what());
      has_failed = true;
    }
  };
  if (own) clean(*own);
  // A file that names no place cannot tell our own name tag from another daemon's.
  std::ranges::for_each(fib ? kernel::places_that_no_other_awaits(daemon ? &*daemon : nullptr)
                            : kernel::abandoned_places(),
                        clean);
  return has_failed ? EXIT_FAILURE : EXIT_SUCCESS;
}

int run(int argc, char** argv) {
  FileDescriptor signals = capture_signals();
  const auto options = parse_options(argc, argv);
  if (!options) return options.error();
  if (options->clean_kernel) return clean_up(options->config, options->unless_graceful);
  allow_most_descriptors();
  auto files = std::make_shared<SourceFiles>();
  auto config = options->check ? load_config(options->config, options->draft)
                               : load_config_into(*files, options->config);
  if (!config) {
    fmt::print(stderr, "{}\n", config.error());
    return EXIT_FAILURE;
  }
  if (config->fib) kernel::check_table_of_own_vrf(*config->fib);
  if (options->check) {
    control::SocketFile::check_place(config->control, control::Access::full);
    if (!config->read_only_control.empty())
      control::SocketFile::check_place(config->read_only_control, control::Access::read_only);
    std::ranges::copy(warnings_of_what_the_host_lacks(*config),
                      std::back_inserter(config->warnings));
    for (const std::string& warning : config->warnings)
      fmt::print(stderr, "warning: {}\n", warning);
    fmt::print("{} is valid\n", options->config.string());
    return EXIT_SUCCESS;
  }
  if (config->mrt) monitor::wait_for_an_unused_second();
  Daemon daemon{{options->config, std::move(files)},
                std::make_shared<const Config>(std::move(*config)),
                std::move(signals)};
  daemon.run();
  return EXIT_SUCCESS;
}

// A thread that is stuck on a disk could wake among destroyed objects.
int end_with(int status) {
  if (!FileJob::is_any_running()) return status;
  std::ignore = flush_log();
  std::_Exit(status);
}

std::unique_ptr<Daemon> take_over(upgrade::Handoff handoff) {
  ask_for_usual_turns();  // before any thread is started
  FileDescriptor signals = capture_signals();
  set_up_allocator();
  upgrade::Takeover takeover{std::move(handoff)};
  const upgrade::Settings& settings = takeover.state().settings;
  return std::make_unique<Daemon>(settings, load_config_from(*settings.files, settings.path),
                                  std::move(signals), &takeover);
}

}  // namespace
}  // namespace kestrel

// The sanitizers bring their own.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
// NOLINTNEXTLINE(misc-new-delete-overloads,cert-dcl54-cpp): the usual delete calls free()
void* operator new(std::size_t size) { return kestrel::allocate(size); }
#endif

// NOLINTNEXTLINE(bugprone-exception-escape): a takeover that fails must unwind nothing
int main(int argc, char** argv) {
  const auto handoff = kestrel::upgrade::Handoff::take();
  auto upgraded = handoff ? kestrel::take_over(*handoff) : nullptr;
  try {
    if (!upgraded) return kestrel::end_with(kestrel::run(argc, argv));
    upgraded->run();
    upgraded.reset();
    return kestrel::end_with(EXIT_SUCCESS);
  } catch (const std::exception& error) {
    fmt::print(stderr, "kestreld: {}\n", error.what());
    return EXIT_FAILURE;
  }
}
