#pragma once

#include <atomic>
#include <list>
#include <map>
#include <thread>

#include "shell/bfd/sockets.hpp"
#include "shell/bfd/speaker.hpp"
#include "shell/io/event_loop.hpp"

namespace kestrel::bfd {

// Runs BFD on a thread of its own, so that no amount of table work can make it late.
//
// On a busy host the owner's thread may be off the processor for seconds, holding any lock, the
// allocator's included. So unless its peers change, our thread takes no lock and allocates nothing.
class Service {
 public:
  // `report` runs on the thread of `owner`.
  Service(EventLoop& owner, Speaker::Report report);
  Service(const Service&) = delete;
  Service& operator=(const Service&) = delete;
  Service(Service&&) = delete;
  Service& operator=(Service&&) = delete;
  // Tells every neighbor that we stop on purpose.
  ~Service();

  // Throws std::system_error, and changes nothing, if a socket cannot be had.
  void configure(std::vector<Peer> peers, std::uint16_t own_port);
  void restart(std::string_view name) { ask(name, &Mailbox::wants_restart); }
  void hail(std::string_view name) { ask(name, &Mailbox::wants_hail); }

 private:
  // All that the two threads tell each other about one peer.
  struct Mailbox {
    std::atomic<bool> wants_restart;
    std::atomic<bool> wants_hail;
    std::atomic<bool> has_news;
    std::atomic<State> state{State::down};
    std::atomic<Instant> failed_at;
    std::atomic<Failure> failure;
  };
  struct Setup {
    std::vector<Peer> peers;
    std::uint16_t own_port = 0;
    Sockets sockets;
    std::map<std::string, std::shared_ptr<Mailbox>, std::less<>> mailboxes;
  };

  // On the owner's thread.
  void ask(std::string_view name, std::atomic<bool> Mailbox::* request);
  void read_news();
  // On ours.
  void run();
  void use(std::shared_ptr<const Setup> setup);
  void read_requests();
  void tell(const Change& change);

  Speaker::Report report_;
  std::shared_ptr<const Setup> latest_ = std::make_shared<Setup>();
  FileDescriptor news_bell_;
  FileDescriptor request_bell_;
  EventLoop::Watch news_watch_;

  // The rest belongs to our thread.
  EventLoop loop_;
  std::shared_ptr<const Setup> setup_ = latest_;
  EventLoop::Watch request_watch_;
  std::list<EventLoop::Watch> watches_;
  Speaker speaker_;
  bool running_ = true;
  std::thread thread_;
};

}  // namespace kestrel::bfd
