// Plays thousands of neighbors. It reads one command a line, and answers each with a line of
// numbers. Sessions are numbered from 0, in the order in which they are added.
//
//   add HOST OVER_IPV6 IPV4 IPV6 ASN HOLD_TIME IS_CHECKED
//   open SESSION...      close SESSION...      feed SESSION FILE ...
//   probe FROM TO MICROSECONDS      stop-probes      delays
//   mark                 starts a step
//   status               sessions up, feeding and lost; bytes; seconds; those to the last UPDATE;
//                        the longest silence
//   tables               the digest of each session's table
//   digests FILE         the digest of each UPDATE in the file

#include <fmt/ranges.h>
#include <sys/epoll.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <deque>
#include <fstream>
#include <thread>

#include "digests.hpp"
#include "member.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::bench {
namespace {

using namespace std::chrono_literals;

// A thread, and the sessions that it serves.
struct Worker {
  std::mutex mutex;
  std::atomic<bool> is_awaited = false;  // a mutex is not fair
  FileDescriptor epoll{checked(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")};
  Tape tape;
  std::deque<Member> members;
  std::function<void()> send_probes;
  std::jthread thread{[this](const std::stop_token& stop) { run(stop); }};

  void run(const std::stop_token& stop) {
    Stream scratch(256 << 10);
    std::array<epoll_event, 64> events{};
    for (Time next_tick; !stop.stop_requested(); is_awaited.wait(true)) {
      const int count = epoll_wait(epoll.get(), events.data(), events.size(), 1);
      const std::scoped_lock lock{mutex};
      for (const epoll_event& event : std::span{events}.first(std::max(count, 0)))
        static_cast<Member*>(event.data.ptr)->handle(event.events, scratch);
      if (send_probes) send_probes();
      const Time now = Clock::now();
      if (now < next_tick) continue;
      next_tick = now + 20ms;
      for (Member& member : members) member.tick(now);
    }
  }
};

class Speakers {
 public:
  Speakers(std::size_t threads, Additions additions) : additions_{additions}, workers_(threads) {}

  std::string obey(const std::string& verb, std::istream& words) {
    std::vector<std::unique_lock<std::mutex>> locks;
    for (Worker& worker : workers_) worker.is_awaited = true;
    for (Worker& worker : workers_) {
      locks.emplace_back(worker.mutex);
      worker.is_awaited = false;
      worker.is_awaited.notify_one();
    }
    if (verb == "status") return status();
    if (verb == "tables") return tables();
    if (verb == "digests") return digests(words);
    if (verb == "delays") return fmt::to_string(fmt::join(probes_.delays(), " "));
    act(verb, words);
    return {};
  }

 private:
  void act(const std::string& verb, std::istream& words) {
    if (verb == "add") {
      add(words);
    } else if (verb == "probe") {
      start_probes(words);
    } else if (verb == "stop-probes") {
      for (Worker& worker : workers_) worker.send_probes = nullptr;
    } else if (verb == "mark") {
      marked_ = Clock::now();
      for (Member* member : members_)
        member->counts = {.last_update = marked_, .last_heard = marked_};
    }
    std::string path;
    for (std::size_t session = 0; words >> session;) {
      if (verb == "open") members_.at(session)->open();
      if (verb == "close") members_.at(session)->close();
      if (verb == "feed" && words >> path) members_.at(session)->feed(path);
    }
  }

  // A member's two sessions go to one thread, so that each thread has both families.
  [[nodiscard]] std::size_t worker_of(std::size_t session) const {
    return session / 2 % workers_.size();
  }

  void add(std::istream& words) {
    Member::Settings settings;
    bool is_over_ipv6 = false;
    words >> settings.host.number >> is_over_ipv6 >> settings.families.ipv4 >>
        settings.families.ipv6 >> settings.asn >> settings.hold_time >> settings.is_checked;
    settings.transport = is_over_ipv6 ? Family::ipv6 : Family::ipv4;
    Worker& worker = workers_[worker_of(members_.size())];
    members_.push_back(&worker.members.emplace_back(settings, worker.epoll.get(), worker.tape));
  }

  void start_probes(std::istream& words) {
    std::size_t from = 0;
    std::size_t to = 0;
    int microseconds = 0;
    words >> from >> to >> microseconds;
    probes_.start(microseconds * 1us);
    members_.at(to)->timed_probes = &probes_;
    workers_[worker_of(from)].send_probes = [this, from] { members_[from]->send_probes(probes_); };
  }

  [[nodiscard]] std::string status() const {
    Member::Counts all{.last_update = marked_};
    for (const Member* member : members_) {
      all.bytes += member->counts.bytes;
      all.losses += member->counts.losses;
      all.last_update = std::max(all.last_update, member->counts.last_update);
      all.longest_silence = std::max(all.longest_silence, member->counts.longest_silence);
    }
    return fmt::format("{} {} {} {} {} {} {}", std::ranges::count_if(members_, &Member::is_up),
                       std::ranges::count_if(members_, &Member::is_feeding), all.losses, all.bytes,
                       seconds(Clock::now() - marked_), seconds(all.last_update - marked_),
                       seconds(all.longest_silence));
  }

  std::string tables() {
    std::vector<std::uint64_t> found(members_.size());
    std::vector<std::jthread> threads(workers_.size());
    for (std::size_t index = 0; index < workers_.size(); ++index) {
      threads[index] = std::jthread{[&, index] {
        Replay replay{workers_[index].tape, additions_};
        for (std::size_t session = 0; session < members_.size(); ++session) {
          if (session % 256 == 0) {  // keepalives must go on
            for (Member& member : workers_[index].members) member.tick(Clock::now());
          }
          if (worker_of(session) == index && members_[session]->is_checked())
            found[session] = replay.digest(members_[session]->heard());
        }
      }};
    }
    threads.clear();
    return fmt::to_string(fmt::join(found, " "));
  }

  std::string digests(std::istream& words) const {
    std::string path;
    words >> path;
    std::ifstream file{path, std::ios::binary};
    const Stream all(std::istreambuf_iterator<char>{file}, {});
    std::vector<std::uint64_t> found;
    for (Bytes rest = all; !rest.empty(); rest = rest.subspan(message_size(rest))) {
      std::vector<Change> changes;
      decode_update(rest.first(message_size(rest)), additions_, changes);
      found.push_back(0);
      for (const Change change : changes) found.back() += digest_of(change);
    }
    return fmt::to_string(fmt::join(found, " "));
  }

  Additions additions_;
  Probes probes_;
  Time marked_;
  std::vector<Member*> members_;
  std::deque<Worker> workers_;
};

int run(int argc, char** argv) {
  std::size_t threads = 2;
  Additions additions;
  additions.client_asn = router_asn;  // which starts no path
  CLI::App app{"Plays a large exchange's members."};
  app.add_option("--threads", threads);
  CLI11_PARSE(app, argc, argv);

  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  Speakers speakers{threads, additions};
  for (std::string line, verb; std::getline(std::cin, line);) {
    std::istringstream words{line};
    words >> verb;
    std::cout << speakers.obey(verb, words) << '\n' << std::flush;
  }
  return 0;
}

}  // namespace
}  // namespace kestrel::bench

int main(int argc, char** argv) try {
  return kestrel::bench::run(argc, argv);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
