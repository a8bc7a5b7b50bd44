#pragma once

#include <list>
#include <thread>

#include "bfd/sockets.hpp"
#include "bfd/speaker.hpp"
#include "io/event_loop.hpp"

namespace kestrel::bfd {

// Runs BFD on a thread of its own, so that no amount of table work can make it late.
class Service {
 public:
  // `report` runs on the thread of `owner`, which must not run again once this is destroyed.
  Service(EventLoop& owner, Speaker::Report report);
  Service(const Service&) = delete;
  Service& operator=(const Service&) = delete;
  Service(Service&&) = delete;
  Service& operator=(Service&&) = delete;
  // Tells every neighbor that we stop on purpose.
  ~Service();

  // Throws std::system_error, and changes nothing, if a socket cannot be had.
  void configure(std::vector<Peer> peers, std::uint16_t own_port);
  void restart(std::string name);
  void hail(std::string name);

 private:
  void run();
  void use(Sockets sockets);

  Sockets latest_sockets_;  // the owner's copy; all below belongs to our thread
  EventLoop loop_;
  Sockets sockets_;
  std::list<EventLoop::Watch> watches_;
  Speaker speaker_;
  bool running_ = true;
  std::thread thread_;
};

}  // namespace kestrel::bfd
