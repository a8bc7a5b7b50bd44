#include "bfd/service.hpp"

#include <pthread.h>

#include "io/scheduling.hpp"

namespace kestrel::bfd {

Service::Service(EventLoop& owner, Speaker::Report report)
    : speaker_{std::random_device{}(),
               [this](const Peer& peer, std::uint16_t port, const Packet& packet) {
                 sockets_.send(peer, port, packet);
               },
               [&owner, report = std::move(report)](Change change) {
                 owner.post([report, change = std::move(change)] { report(change); });
               }},
      thread_{[this] { run(); }} {}

Service::~Service() {
  loop_.post([this] {
    speaker_.configure({}, Clock::now());
    running_ = false;
  });
  thread_.join();
}

void Service::configure(std::vector<Peer> peers, std::uint16_t own_port) {
  latest_sockets_ = Sockets{peers, own_port, latest_sockets_};
  loop_.post([this, peers = std::move(peers), sockets = latest_sockets_] {
    speaker_.configure(peers, Clock::now());  // farewells leave by the old sockets
    use(sockets);
  });
}

void Service::restart(std::string name) {
  loop_.post([this, name = std::move(name)] { speaker_.restart(name, Clock::now()); });
}

void Service::hail(std::string name) {
  loop_.post([this, name = std::move(name)] { speaker_.hail(name); });
}

void Service::use(Sockets sockets) {
  watches_.clear();
  sockets_ = std::move(sockets);
  for (const int descriptor : sockets_.receiving_descriptors()) {
    watches_.emplace_back(loop_, descriptor, EPOLLIN, [](std::uint32_t) {});
  }
}

void Service::run() {
  pthread_setname_np(pthread_self(), "bfd");
  ask_for_prompt_wakeups();
  const Sockets::Deliver deliver = [this](const Envelope& envelope, Bytes bytes) {
    speaker_.receive(envelope, bytes, Clock::now());
  };
  while (running_) {
    // Silence is judged as of a moment before the sockets were emptied. However long we are kept
    // off the processor, and wherever, a packet that came in time is then never overlooked.
    const Instant now = Clock::now();
    sockets_.drain(deliver);
    loop_.run_once(speaker_.advance(now));
  }
}

}  // namespace kestrel::bfd
