// Sends datagrams to a list of addresses, round after round, until all of them arrive at the
// expected socket. Prints a line for each address: the Unix time in nanoseconds since which every
// datagram has arrived there, and how many reached the other socket.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "core/base/time.hpp"
#include "shell/io/socket_address.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel {
namespace {

constexpr std::uint16_t discard_port = 9;
constexpr std::size_t sends_between_reads = 32;

struct Datagram {
  std::uint32_t target = 0;
  std::uint32_t round = 0;
  std::int64_t sent_ns = 0;
};

struct Target {
  Address address;
  std::uint32_t next_round = 0;
  std::int64_t repaired_ns = 0;
  std::uint64_t at_other = 0;
  bool at_expected = false;
};

struct Probe {
  int source = -1;
  int expected = -1;
  int other = -1;
  std::vector<Target> targets;
  Instant last_trouble = Clock::now();

  void receive(int socket) {
    for (Datagram datagram; recv(socket, &datagram, sizeof(datagram), MSG_DONTWAIT) > 0;) {
      Target& target = targets.at(datagram.target);
      if (datagram.round > target.next_round || (socket == expected && !target.at_expected)) {
        target.repaired_ns = datagram.sent_ns;
        last_trouble = Clock::now();
      }
      target.next_round = std::max(target.next_round, datagram.round + 1);
      target.at_expected = socket == expected;
      if (socket == other) ++target.at_other;
    }
  }

  // True if every target was reached in the right place.
  bool send_round(std::uint32_t round) {
    for (std::uint32_t index = 0; index < targets.size(); ++index) {
      const SocketAddress to{{targets[index].address, discard_port}};
      const Datagram datagram{index, round,
                              std::chrono::system_clock::now().time_since_epoch().count()};
      checked(sendto(source, &datagram, sizeof(datagram), 0, to.get(), to.size), "sendto");
      if (index % sends_between_reads != 0 && index + 1 != targets.size()) continue;
      receive(other);
      receive(expected);
    }
    return std::ranges::all_of(targets, [&](const Target& target) {
      return target.at_expected && target.next_round >= round;
    });
  }
};

int run(int argc, char** argv) {
  Probe probe;
  std::string file;
  int quiet = 0;
  int patience = 0;
  CLI::App app{"Times the loss of packets to many addresses."};
  app.add_option("addresses", file, "a file with one address a line")->required();
  app.add_option("--source", probe.source, "inherited socket to send from")->required();
  app.add_option("--expected", probe.expected, "inherited socket that all must reach")->required();
  app.add_option("--other", probe.other, "inherited socket that they may reach first")->required();
  app.add_option("--quiet", quiet, "seconds without loss that end the run");
  app.add_option("--patience", patience, "seconds after which it fails")->required();
  CLI11_PARSE(app, argc, argv);

  std::ifstream lines{file};
  for (std::string line; lines >> line;)
    probe.targets.push_back({Address::parse(line).value()});  // NOLINT(*-optional-access)
  const Instant give_up = Clock::now() + Seconds{patience};
  for (std::uint32_t round = 0; Clock::now() < give_up; ++round) {
    if (!probe.send_round(round)) {
      probe.last_trouble = Clock::now();
    } else if (Clock::now() >= probe.last_trouble + Seconds{quiet}) {
      for (const Target& target : probe.targets)
        fmt::print("{} {}\n", target.repaired_ns, target.at_other);
      return 0;
    }
  }
  fmt::print(stderr, "{} addresses never reached the expected place\n",
             std::ranges::count(probe.targets, false, &Target::at_expected));
  return 1;
}

}  // namespace
}  // namespace kestrel

int main(int argc, char** argv) try {
  return kestrel::run(argc, argv);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
