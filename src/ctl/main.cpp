#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "config/config.hpp"
#include "control/usage.hpp"
#include "ctl/conversation.hpp"

namespace kestrel::ctl {
namespace {

std::string command_help() {
  std::string help = "Commands:\n";
  for (const control::Usage& usage : control::usages) {
    help += fmt::format("  {:38}{}\n", fmt::format("{} {}", usage.name, usage.arguments),
                        usage.summary);
  }
  return fmt::format("{}\n{}", help, control::usage_notes);
}

int run(int argc, char** argv) {
  Command command{.socket = Config{}.control};
  unsigned patience = command.patience.count();
  CLI::App app{"Asks or instructs one running Kestrel router.", "kestrelctl"};
  app.set_version_flag("--version", "kestrelctl " KESTREL_VERSION);
  app.add_option("-s,--socket", command.socket, "The router's control socket")
      ->type_name("PATH")
      ->envname("KESTREL_SOCKET")
      ->capture_default_str();
  app.add_flag("-j,--json", command.json, "Print JSON Lines");
  app.add_option("--patience", patience, "Give up on a daemon that is silent for this long")
      ->type_name("SECONDS")
      ->check(CLI::Range(3, 86400))
      ->capture_default_str();
  app.allow_extras()->footer(command_help);
  CLI11_PARSE(app, argc, argv);
  command.words = app.remaining();
  command.patience = Seconds{patience};
  if (command.words.empty() || command.words[0] == "help") {
    fmt::print(command.words.empty() ? stderr : stdout, "{}", app.help());
    return command.words.empty() ? EXIT_FAILURE : EXIT_SUCCESS;
  }
  converse(command, STDOUT_FILENO);
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace kestrel::ctl

int main(int argc, char** argv) {
  try {
    return kestrel::ctl::run(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "kestrelctl: {}\n", error.what());
    return EXIT_FAILURE;
  }
}
