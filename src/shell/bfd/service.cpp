#include "shell/bfd/service.hpp"

#include <pthread.h>
#include <sys/eventfd.h>

#include "shell/io/scheduling.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::bfd {
namespace {

FileDescriptor make_bell() {
  return FileDescriptor{checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")};
}

void silence(const FileDescriptor& bell) {
  eventfd_t rings = 0;
  eventfd_read(bell.get(), &rings);
}

}  // namespace

Service::Service(EventLoop& owner, Speaker::Report report)
    : report_{std::move(report)},
      news_bell_{make_bell()},
      request_bell_{make_bell()},
      news_watch_{owner, news_bell_.get(), EPOLLIN, [this](std::uint32_t) { read_news(); }},
      request_watch_{loop_, request_bell_.get(), EPOLLIN,
                     [this](std::uint32_t) { read_requests(); }},
      speaker_{std::random_device{}(),
               [this](const Peer& peer, std::uint16_t port, const Packet& packet) {
                 setup_->sockets.send(peer, port, packet);
               },
               [this](const Change& change) { tell(change); }},
      thread_{[this] { run(); }} {}

Service::~Service() {
  loop_.post([this] {
    speaker_.configure({}, Clock::now());
    running_ = false;
  });
  thread_.join();
}

void Service::configure(std::vector<Peer> peers, std::uint16_t own_port) {
  if (peers == latest_->peers && own_port == latest_->own_port) return;
  Setup setup{.own_port = own_port, .sockets = {peers, own_port, latest_->sockets}};
  for (const Peer& peer : peers) {
    const auto kept = latest_->mailboxes.find(peer.name);
    setup.mailboxes[peer.name] =
        kept == latest_->mailboxes.end() ? std::make_shared<Mailbox>() : kept->second;
  }
  setup.peers = std::move(peers);
  latest_ = std::make_shared<const Setup>(std::move(setup));
  loop_.post([this, latest = latest_] { use(latest); });
}

void Service::ask(std::string_view name, std::atomic<bool> Mailbox::* request) {
  const auto mailbox = latest_->mailboxes.find(name);
  if (mailbox == latest_->mailboxes.end()) return;
  (*mailbox->second).*request = true;
  eventfd_write(request_bell_.get(), 1);
}

void Service::read_news() {
  silence(news_bell_);
  const std::shared_ptr<const Setup> setup = latest_;  // a report may lead to a new one
  for (const auto& [name, mailbox] : setup->mailboxes) {
    if (!mailbox->has_news.exchange(false)) continue;
    report_({name, mailbox->state, mailbox->failure.exchange(Failure::none), mailbox->failed_at});
  }
}

void Service::run() {
  pthread_setname_np(pthread_self(), "bfd");
  // Among a hundred busy threads, an equal share is less than forty sessions need.
  outrank_main_thread();
  ask_for_prompt_wakeups();
  const Sockets::Deliver deliver = [this](const Envelope& envelope, Bytes bytes) {
    speaker_.receive(envelope, bytes, Clock::now());
  };
  while (running_) {
    // Silence is judged as of a moment before the sockets were emptied. However long we are kept
    // off the processor, and wherever, a packet that came in time is then never overlooked.
    const Instant now = Clock::now();
    setup_->sockets.drain(deliver);
    loop_.run_once(speaker_.advance(now));
  }
}

void Service::use(std::shared_ptr<const Setup> setup) {
  speaker_.configure(setup->peers, Clock::now());  // farewells leave by the old sockets
  watches_.clear();
  setup_ = std::move(setup);
  for (const int descriptor : setup_->sockets.receiving_descriptors()) {
    watches_.emplace_back(loop_, descriptor, EPOLLIN, [](std::uint32_t) {});
  }
  speaker_.report_all();
}

void Service::read_requests() {
  silence(request_bell_);
  for (const auto& [name, mailbox] : setup_->mailboxes) {
    if (mailbox->wants_restart.exchange(false)) speaker_.restart(name, Clock::now());
    if (mailbox->wants_hail.exchange(false)) speaker_.hail(name);
  }
}

void Service::tell(const Change& change) {
  const auto found = setup_->mailboxes.find(change.name);
  if (found == setup_->mailboxes.end()) return;
  Mailbox& mailbox = *found->second;
  mailbox.state = change.state;
  if (change.failure != Failure::none) {
    mailbox.failed_at = change.when;
    mailbox.failure = change.failure;
  }
  mailbox.has_news = true;
  eventfd_write(news_bell_.get(), 1);
}

}  // namespace kestrel::bfd
