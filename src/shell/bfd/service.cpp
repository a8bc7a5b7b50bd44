#include "shell/bfd/service.hpp"

#include <pthread.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <future>

#include "shell/io/scheduling.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::bfd {
namespace {

// How long packets may wait unread. With many of them it is less, since a socket holds about 250.
constexpr Duration longest_nap = Seconds{1};
// The neighbor is about to ask for packets far more often than the slow start's one a second.
constexpr Duration nap_in_a_handshake = Milliseconds{50};

Duration next_nap(Duration nap, std::size_t packets_read) {
  constexpr std::int64_t comfortable = 64;
  const Duration fitting = nap * comfortable / std::max<std::int64_t>(packets_read, 1);
  return std::clamp<Duration>(std::min(fitting, 2 * nap), Milliseconds{1}, longest_nap);
}

FileDescriptor make_bell() {
  return FileDescriptor{checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")};
}

void silence(const FileDescriptor& bell) {
  eventfd_t rings = 0;
  eventfd_read(bell.get(), &rings);
}

}  // namespace

Service::Service()
    : news_bell_{make_bell()},
      request_bell_{make_bell()},
      request_watch_{loop_, request_bell_.get(), EPOLLIN,
                     [this](std::uint32_t) { read_requests(); }},
      speaker_{std::random_device{}(),
               [this](const Peer& peer, std::uint16_t port, const Packet& packet) {
                 setup_->sockets.send(peer, port, packet);
               },
               [this](const Change& change) { tell(change); }},
      thread_{[this] { run(); }} {}

Service::Service(const Saved& saved) : Service{} {
  latest_ = std::make_shared<const Setup>(Setup{.sockets = Sockets{saved.sockets}});
  std::vector<Peer> peers;
  for (const Speaker::Entry& entry : saved.sessions) {
    if (entry.forget_at == never) peers.push_back(entry.peer);
  }
  loop_.post([this, saved, setup = set_up(std::move(peers))] {
    had_outranked_ = saved.has_outranked;
    const bool may_have_missed = !saved.has_read_no_more || setup->sockets.may_have_overflowed();
    speaker_.take_over(saved.sessions, Clock::now(), may_have_missed);
    use(setup);
  });
}

void Service::report_to(EventLoop& owner, Speaker::Report report) {
  report_ = std::move(report);
  has_owner_ = true;
  // Urgent, or a long round of reads would act on a stale alarm.
  news_watch_.emplace(owner, news_bell_.get(), EPOLLIN, [this](std::uint32_t) { read_news(); })
      .set_urgent(true);
  read_news();
}

Service::Saved Service::save() {
  const auto task = std::make_shared<std::packaged_task<Saved()>>([this] { return describe(); });
  std::future<Saved> result = task->get_future();
  loop_.post([task] { (*task)(); });
  return result.get();
}

Service::Saved Service::describe() const {
  return {speaker_.entries(), setup_->sockets.save(), had_outranked_};
}

void Service::hand_over(Duration silence, const std::function<void(Saved)>& exec) {
  ThreadTraits next = ThreadTraits::of_this_thread();
  const auto task = std::make_shared<std::packaged_task<void()>>([&] {
    speaker_.excuse_silence(Clock::now(), silence);
    Saved saved = describe();
    saved.has_read_no_more = true;
    next.apply_to_this_thread();
    exec(std::move(saved));
  });
  std::future<void> result = task->get_future();
  loop_.post([this, task, &next] {
    const ThreadTraits own = ThreadTraits::of_this_thread();
    if (has_lowered_owner_) next.scheduling.nice = own.scheduling.nice;
    (*task)();
    own.apply_to_this_thread();
  });
  result.get();
}

Service::~Service() {
  loop_.post([this] {
    speaker_.configure({}, Clock::now());
    running_ = false;
  });
  thread_.join();
}

void Service::configure(std::vector<Peer> peers) {
  loop_.post([this, setup = set_up(std::move(peers))] { use(setup); });
}

std::shared_ptr<const Service::Setup> Service::set_up(std::vector<Peer> peers) {
  Setup setup{.sockets = {peers, latest_->sockets}};
  std::erase_if(peers,
                [&](const Peer& peer) { return setup.sockets.refusals().contains(peer.name); });
  for (const Peer& peer : peers) {
    const auto kept = latest_->mailboxes.find(peer.name);
    setup.mailboxes[peer.name] =
        kept == latest_->mailboxes.end() ? std::make_shared<Mailbox>() : kept->second;
  }
  setup.peers = std::move(peers);
  return latest_ = std::make_shared<const Setup>(std::move(setup));
}

void Service::follow_session(std::string_view name, bool is_established) {
  const auto found = latest_->mailboxes.find(name);
  if (found == latest_->mailboxes.end()) return;
  Mailbox& mailbox = *found->second;
  if (mailbox.is_established.exchange(is_established) == is_established) return;
  if (!is_established) mailbox.wants_restart = true;
  mailbox.wants_hail = is_established;
  eventfd_write(request_bell_.get(), 1);
}

void Service::watch_restart(std::string_view name) {
  const auto found = latest_->mailboxes.find(name);
  if (found == latest_->mailboxes.end()) return;
  Mailbox& mailbox = *found->second;
  mailbox.is_established = mailbox.wants_hail = false;
  mailbox.wants_watch = true;
  eventfd_write(request_bell_.get(), 1);
}

void Service::read_news() {
  silence(news_bell_);
  const std::shared_ptr<const Setup> setup = latest_;  // a report may lead to a new one
  for (const auto& [name, mailbox] : setup->mailboxes) {
    if (mailbox->has_reading.exchange(false)) {
      const float loss = mailbox->loss;
      report_({.name = name,
               .reading = LinkReading{loss < 0 ? std::nullopt : std::optional{loss},
                                      {mailbox->faults.exchange(0)}}});
    }
    if (!mailbox->has_news.exchange(false)) continue;
    report_({name,
             mailbox->state,
             mailbox->failure.exchange(Failure::none),
             mailbox->failed_at,
             mailbox->heartbeat,
             mailbox->silent_since,
             {mailbox->alarm_time, mailbox->detection_time, mailbox->expiry_time},
             mailbox->has_first_packet.exchange(false)});
  }
}

void Service::run() {
  pthread_setname_np(pthread_self(), "bfd");
  ask_for_prompt_wakeups();
  const Sockets::Deliver deliver = std::bind_front(&Speaker::receive, &speaker_);
  Instant last_drain = Clock::now();
  Duration nap = longest_nap;
  Duration slack{};
  while (running_) {
    // Silence is judged as of a moment before the sockets were emptied. However long we are kept
    // off the processor, and wherever, a packet that came in time is then never overlooked.
    const Instant now = Clock::now();
    nap = next_nap(nap, setup_->sockets.drain(deliver, std::exchange(last_drain, now)));
    speaker_.set_resting(is_resting_);
    speaker_.set_time_to_spare(has_time_to_spare_);
    speaker_.set_ports_ours_at(ports_ours_at_);
    const Instant deadline = speaker_.advance(now);
    // Well within the tenth of an interval that sending leaves to spare.
    const Duration fitting = std::min(speaker_.shortest_interval(), longest_nap) / 32;
    if (std::exchange(slack, fitting) != fitting) allow_late_wakeups(slack);
    // While no session is up, a packet is rare, and begins a handshake.
    const bool is_quiet = nap == longest_nap && !speaker_.is_any_up();
    if (std::exchange(wakes_for_packets_, is_quiet) != is_quiet) watch_sockets();
    const Duration longest = speaker_.is_any_coming_up() ? std::min(nap, nap_in_a_handshake) : nap;
    loop_.run_once(is_quiet ? deadline : std::min(deadline, now + longest));
  }
}

void Service::use(std::shared_ptr<const Setup> setup) {
  speaker_.configure(setup->peers, Clock::now());  // farewells leave by the old sockets
  watches_.clear();
  setup_ = std::move(setup);
  watch_sockets();
  // Among a hundred busy threads, an equal share is less than forty sessions need. But only a
  // session that BFD can end is worth taking time from the routing for.
  if (!std::ranges::all_of(setup_->peers, &Peer::is_optional)) outrank_owner();
  read_requests();
  speaker_.report_all();
}

// During a takeover there is no owner yet, and the old program may have to start from that thread.
void Service::outrank_owner() {
  if (has_risen_ || has_lowered_owner_) return;
  has_risen_ = raise_own_priority();
  has_lowered_owner_ = !has_risen_ && !had_outranked_ && has_owner_;
  if (has_lowered_owner_) lower_main_thread();
}

// Even a watch for nothing costs each packet some time.
void Service::watch_sockets() {
  watches_.clear();
  if (!wakes_for_packets_) return;
  for (const int descriptor : setup_->sockets.receiving_descriptors()) {
    watches_.emplace_back(loop_, descriptor, EPOLLIN, [](std::uint32_t) {});
  }
}

void Service::read_requests() {
  silence(request_bell_);
  for (const auto& [name, mailbox] : setup_->mailboxes) {
    if (mailbox->wants_restart.exchange(false)) speaker_.restart(name, Clock::now());
    if (mailbox->wants_watch.exchange(false)) speaker_.watch(name);
    if (mailbox->wants_hail.exchange(false)) speaker_.hail(name);
  }
}

void Service::tell(const Change& change) {
  const auto found = setup_->mailboxes.find(change.name);
  if (found == setup_->mailboxes.end()) return;
  Mailbox& mailbox = *found->second;
  if (change.reading) {
    mailbox.loss = change.reading->loss.value_or(-1);
    mailbox.faults |= change.reading->found.bits;
    mailbox.has_reading = true;
    eventfd_write(news_bell_.get(), 1);
    return;
  }
  mailbox.alarm_time = change.times.alarm;
  mailbox.detection_time = change.times.detection;
  mailbox.expiry_time = change.times.expiry;
  mailbox.state = change.state;
  mailbox.heartbeat = change.heartbeat;
  mailbox.silent_since = change.silent_since;
  if (change.failure != Failure::none) {
    mailbox.failed_at = change.when;
    mailbox.failure = change.failure;
  }
  if (change.is_first_packet) mailbox.has_first_packet = true;
  mailbox.has_news = true;
  eventfd_write(news_bell_.get(), 1);
}

}  // namespace kestrel::bfd
