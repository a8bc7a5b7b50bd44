#pragma once

#include <optional>

#include "core/base/rate_limit.hpp"
#include "core/router/router.hpp"
#include "shell/io/event_loop.hpp"

namespace kestrel {

// Finds the neighbors on unnumbered links, and lets them find us, by router advertisements
// (RFC 4861). Ours have a lifetime of zero and no prefix, so no host routes by them.
class Discovery {
 public:
  Discovery(EventLoop& loop, Router& router) : loop_{loop}, router_{router} {}

  // Opens the socket if `config` needs it, or throws std::system_error.
  void prepare(const Config& config);
  // Takes up the router's neighbors as they now are.
  void configure();

 private:
  void call_all();
  void read();
  void advertise(const std::string& interface) const;
  void send(const std::string& interface, std::uint8_t group, Bytes message) const;

  EventLoop& loop_;
  Router& router_;
  FileDescriptor socket_;
  std::optional<EventLoop::Watch> watch_;
  EventLoop::Timer timer_{loop_, [this] { call_all(); }};
  RateLimit answers_{64, Milliseconds{100}};
};

}  // namespace kestrel
