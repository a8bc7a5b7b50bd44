#include "neighbors/crowd.hpp"

#include <sys/epoll.h>

#include "shell/io/system_error.hpp"

namespace kestrel::bench {

Crowd::Crowd(const Workload& workload, const std::vector<Peer>& peers, std::size_t cores)
    : expectation_{workload.keys}, workers_(std::clamp<std::size_t>(cores - 1, 1, peers.size())) {
  for (const Peer& peer : peers) speakers_.emplace_back(peer, workload.families);
  for (Worker& worker : workers_) {
    worker.epoll = FileDescriptor{checked(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")};
    worker.thread = std::jthread{[&worker](const std::stop_token& stop) { worker.run(stop); }};
  }
}

bool Crowd::open(std::size_t index) {
  Speaker& speaker = speakers_[index];
  if (!speaker.open(expectation_)) return false;
  Worker& worker = worker_of(index);
  const std::scoped_lock lock{worker.mutex};
  worker.open.push_back(&speaker);
  worker.watch(speaker);
  return true;
}

void Crowd::close(std::size_t index) {
  with(index, [&](Speaker& speaker) {
    std::erase(worker_of(index).open, &speaker);
    speaker.close();
  });
}

void Crowd::expect(const std::function<Fingerprint(PrefixId)>& route,
                   std::vector<Exceptions> exceptions) {
  // Only this thread writes the expectation, so it may read it while the others work.
  std::vector<Revision> revisions;
  for (PrefixId id = 0; id < expectation_.size(); ++id) {
    if (route(id) != expectation_[id]) revisions.emplace_back(id, expectation_[id]);
  }
  std::vector<std::unique_lock<std::mutex>> locks;
  locks.reserve(workers_.size());
  for (Worker& worker : workers_) locks.emplace_back(worker.mutex);
  for (const auto& [id, before] : revisions) expectation_.set(id, route(id));
  exceptions.resize(size());
  for (std::size_t index = 0; index < size(); ++index) {
    if (auto& ledger = speakers_[index].ledger()) {
      ledger->reconsider(revisions, std::move(exceptions[index]));
    }
  }
}

// Adding a socket twice, or removing one twice, fails harmlessly.
void Crowd::Worker::watch(Speaker& speaker) const {
  epoll_event event{.events = EPOLLIN, .data = {.ptr = &speaker}};
  epoll_ctl(epoll.get(), speaker.wants_input() ? EPOLL_CTL_ADD : EPOLL_CTL_DEL, speaker.socket(),
            &event);
}

// False, and the tape is cleared, once none is left.
bool Crowd::Worker::check_one_backlog(std::vector<Change>& changes) {
  const auto found = std::ranges::find_if(open, &Speaker::has_backlog);
  if (found == open.end()) {
    tape.clear();
    return false;
  }
  (*found)->check_backlog(tape, changes);
  return true;
}

void Crowd::Worker::run(const std::stop_token& stop) {
  Stream scratch(std::size_t{256} * 1024);
  std::vector<Change> changes;
  std::array<epoll_event, 64> events{};
  Time next_tick;
  bool checking = false;
  while (!stop.stop_requested()) {
    const int count = epoll_wait(epoll.get(), events.data(), events.size(),
                                 sleeps && !checking ? tick.count() : 0);
    if (count == 0) std::this_thread::yield();
    const std::scoped_lock lock{mutex};
    for (const epoll_event& event : std::span{events}.first(std::max(count, 0))) {
      auto* speaker = static_cast<Speaker*>(event.data.ptr);
      if (std::ranges::find(open, speaker) == open.end()) continue;  // closed meanwhile
      speaker->read(scratch, changes, tape);
      if (!speaker->wants_input()) watch(*speaker);
    }
    const Time now = Clock::now();
    // Checking waits until the router pauses, and gives way as soon as it goes on.
    while (tape.is_full() && check_one_backlog(changes)) {
    }
    checking = !tape.empty() && now > tape.last_used() + tick && check_one_backlog(changes);
    if (now < next_tick) continue;
    next_tick = now + tick;
    for (Speaker* speaker : open) {
      const bool paused = !speaker->wants_input();
      speaker->tick(now);
      if (paused) watch(*speaker);
    }
  }
}

}  // namespace kestrel::bench
