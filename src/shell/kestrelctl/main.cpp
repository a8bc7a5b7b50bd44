#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <span>

#include "core/base/file_descriptor.hpp"
#include "core/config/config.hpp"
#include "shell/control/socket/protocol.hpp"
#include "shell/control/usage.hpp"
#include "shell/io/system_error.hpp"
#include "shell/kestrelctl/conversation.hpp"

namespace kestrel::ctl {
namespace {

std::string command_help() {
  std::string help = "Commands:\n";
  for (const control::Usage& usage : control::usages) {
    constexpr std::size_t width = 38;
    const std::string form = fmt::format("  {} {}", usage.name, usage.arguments);
    help += form.size() < width ? fmt::format("{:{}}", form, width)
                                : fmt::format("{}\n{:{}}", form, "", width);
    help += fmt::format("{}\n", usage.summary);
  }
  return fmt::format("{}\n{}", help, control::usage_notes);
}

// It stops once there is too much, which the daemon then refuses.
std::string read_input(const std::string& path) {
  const std::string failure = "cannot read " + path;
  const FileDescriptor file{
      checked(path == "-" ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY), failure.c_str())};
  std::string text;
  std::array<char, 64 << 10> block;
  while (text.size() <= control::largest_input) {
    const ssize_t count = checked(read(file.get(), block.data(), block.size()), failure.c_str());
    if (count == 0) break;
    text.append(block.data(), count);
  }
  return text;
}

// What only this end can know.
void prepare(Command& command) {
  std::vector<std::string>& words = command.words;
  if (words[0] == "announce" || words[0] == "withdraw") {
    const auto option = std::ranges::find(words, "--file");
    if (words.end() - option > 1) command.input = read_input(option[1]);
  }
  if (words[0] == "dump" && isatty(STDOUT_FILENO) != 0) {
    throw std::runtime_error{"a dump is binary; send it to a file or a pipe"};
  }
  if (words[0] != "plan") return;
  if (std::ranges::count(words, "--lose") != 0) return;
  for (std::string& word : std::span{words}.subspan(1)) {
    if (!word.starts_with('-')) word = std::filesystem::absolute(word);
  }
}

void complain(const std::exception& error) {
  std::fprintf(stderr, "kestrelctl: %s\n", error.what());
}

// A healthy router's answer is empty.
int consult_doctor(const Command& command) {
  enum Status : std::uint8_t { healthy, has_findings, could_not_ask };
  std::string findings;
  try {
    converse(command, [&](std::string_view part) { findings += part; });
    write_all(STDOUT_FILENO, findings);
  } catch (const std::exception& error) {
    complain(error);
    return could_not_ask;
  }
  return findings.empty() ? healthy : has_findings;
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
  if (command.words[0] == "doctor") return consult_doctor(command);
  prepare(command);
  converse(command, STDOUT_FILENO);
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace kestrel::ctl

int main(int argc, char** argv) {
  try {
    return kestrel::ctl::run(argc, argv);
  } catch (const std::exception& error) {
    kestrel::ctl::complain(error);
    return EXIT_FAILURE;
  }
}
