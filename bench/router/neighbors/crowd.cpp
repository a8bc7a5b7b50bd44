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

void Crowd::expect(const std::function<Fingerprint(PrefixId)>& route) {
  // Only this thread writes the expectation, so it may read it while the others work.
  std::vector<std::pair<PrefixId, Fingerprint>> changed;
  for (PrefixId id = 0; id < expectation_.size(); ++id) {
    const Fingerprint wanted = route(id);
    if (wanted != expectation_[id]) changed.emplace_back(id, wanted);
  }
  std::vector<std::unique_lock<std::mutex>> locks;
  locks.reserve(workers_.size());
  for (Worker& worker : workers_) locks.emplace_back(worker.mutex);
  for (const auto& [id, wanted] : changed) expectation_.set(id, wanted);
  for (Speaker& speaker : speakers_) {
    if (auto& ledger = speaker.ledger()) {
      for (const auto& change : changed) ledger->reconsider(change.first);
    }
  }
}

// Adding a socket twice, or removing one twice, fails harmlessly.
void Crowd::Worker::watch(Speaker& speaker) const {
  epoll_event event{.events = EPOLLIN, .data = {.ptr = &speaker}};
  epoll_ctl(epoll.get(), speaker.wants_input() ? EPOLL_CTL_ADD : EPOLL_CTL_DEL, speaker.socket(),
            &event);
}

void Crowd::Worker::run(const std::stop_token& stop) {
  Stream scratch(std::size_t{256} * 1024);
  std::vector<Change> changes;
  std::array<epoll_event, 64> events{};
  Time next_tick;
  while (!stop.stop_requested()) {
    const int count =
        epoll_wait(epoll.get(), events.data(), events.size(), sleeps ? tick.count() : 0);
    if (count == 0) std::this_thread::yield();
    const std::scoped_lock lock{mutex};
    for (const epoll_event& event : std::span{events}.first(std::max(count, 0))) {
      auto* speaker = static_cast<Speaker*>(event.data.ptr);
      if (std::ranges::find(open, speaker) == open.end()) continue;  // closed meanwhile
      speaker->read(scratch, changes);
      if (!speaker->wants_input()) watch(*speaker);
    }
    const Time now = Clock::now();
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
