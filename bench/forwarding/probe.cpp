// Sends datagrams from each source to a list of addresses, round after round, until its input ends
// and all of them arrive at an expected socket. Prints a line for each source and address, with
// Unix times in nanoseconds:
//   since when every datagram has arrived there, how many reached the other socket,
//   how many were lost, and when the last one before the first loss was sent.

#include <fmt/format.h>
#include <poll.h>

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
  int source = -1;
  Address address;
  std::uint32_t next_round = 0;
  std::uint32_t arrivals = 0;
  std::int64_t unharmed_ns = 0;
  std::int64_t repaired_ns = 0;
  std::uint64_t at_other = 0;
  bool at_expected = false;
};

struct Probe {
  std::vector<int> expected;
  int other = -1;
  std::vector<Target> targets;

  void receive(int socket) {
    const bool is_expected = socket != other;
    for (Datagram datagram; recv(socket, &datagram, sizeof(datagram), MSG_DONTWAIT) > 0;) {
      Target& target = targets.at(datagram.target);
      if (datagram.round > target.next_round || (is_expected && !target.at_expected))
        target.repaired_ns = datagram.sent_ns;
      if (datagram.round <= target.arrivals++) target.unharmed_ns = datagram.sent_ns;
      target.next_round = std::max(target.next_round, datagram.round + 1);
      target.at_expected = is_expected;
      if (!is_expected) ++target.at_other;
    }
  }

  // True if every target was reached in the right place.
  bool send_round(std::uint32_t round) {
    for (std::uint32_t index = 0; index < targets.size(); ++index) {
      const SocketAddress to{{targets[index].address, discard_port}};
      const Datagram datagram{index, round,
                              std::chrono::system_clock::now().time_since_epoch().count()};
      checked(sendto(targets[index].source, &datagram, sizeof(datagram), 0, to.get(), to.size),
              "sendto");
      if (index % sends_between_reads != 0 && index + 1 != targets.size()) continue;
      if (other >= 0) receive(other);
      for (const int socket : expected) receive(socket);
    }
    return std::ranges::all_of(targets, [&](const Target& target) {
      return target.at_expected && target.next_round >= round;
    });
  }
};

// Waits a millisecond for that, so that other programs get a turn.
bool has_input_ended() {
  pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
  return poll(&input, 1, 1) > 0;
}

int run(int argc, char** argv) {
  Probe probe;
  std::vector<int> sources;
  std::string file;
  int patience = 0;
  CLI::App app{"Times the loss of packets to many addresses."};
  app.add_option("addresses", file, "a file with one address a line")->required();
  app.add_option("--source", sources, "inherited sockets to send from")->required();
  app.add_option("--expected", probe.expected, "inherited sockets to reach")->required();
  app.add_option("--other", probe.other, "inherited socket that they may reach first");
  app.add_option("--patience", patience, "seconds after which it fails")->required();
  CLI11_PARSE(app, argc, argv);

  for (const int source : sources) {
    std::ifstream lines{file};
    for (std::string line; lines >> line;)
      probe.targets.push_back({source, Address::parse(line).value()});  // NOLINT(*-optional-access)
  }
  const Instant give_up = Clock::now() + Seconds{patience};
  for (std::uint32_t round = 0; Clock::now() < give_up; ++round) {
    const bool have_all_arrived = probe.send_round(round);
    if (round == 0) std::cout << "started" << std::endl;  // NOLINT(*-avoid-endl): it must flush
    if (!has_input_ended() || !have_all_arrived) continue;
    for (const Target& target : probe.targets) {
      fmt::print("{} {} {} {}\n", target.repaired_ns, target.at_other,
                 target.next_round - target.arrivals, target.unharmed_ns);
    }
    return 0;
  }
  fmt::print(stderr, "not all addresses reached an expected place\n");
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
