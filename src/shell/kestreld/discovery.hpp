#pragma once

#include <map>
#include <optional>
#include <thread>

#include "core/base/rate_limit.hpp"
#include "core/fib/network_view.hpp"
#include "core/router/router.hpp"
#include "shell/io/event_loop.hpp"
#include "shell/kestreld/other_advertiser.hpp"

namespace kestrel {

// Finds the neighbors on unnumbered links, and lets them find us, by router advertisements
// (RFC 4861). Ours end soon after the session is up, and change no host's routes.
class Discovery {
 public:
  Discovery(EventLoop& loop, Router& router, const NetworkView& view)
      : loop_{loop}, router_{router}, view_{view} {}

  // Opens the socket if `config` needs it, or throws std::system_error.
  void prepare(const Config& config);
  // Takes up the router's neighbors as they now are.
  void configure();

 private:
  // A link on which we advertise.
  struct Search {
    Search(EventLoop& loop, unsigned interface) : other{loop, interface} {}

    OtherAdvertiser other;
    Instant silent_until = never;  // when `other` has had the time to answer our solicitation
  };

  void update_searches();
  void solicit_all();
  void advertise_all();
  void read();
  [[nodiscard]] bool is_own(const Address& address, unsigned interface) const;
  void advertise(Search& search) const;
  [[nodiscard]] bool send(unsigned interface, std::uint8_t group, Bytes message) const;

  EventLoop& loop_;
  Router& router_;
  const NetworkView& view_;
  FileDescriptor socket_;
  std::map<unsigned, Search> searches_;  // by interface
  std::jthread tap_closer_;
  std::optional<EventLoop::Watch> watch_;
  EventLoop::Timer solicit_timer_{loop_, [this] { solicit_all(); }};
  EventLoop::Timer advertise_timer_{loop_, [this] { advertise_all(); }};
  RateLimit answers_{64, Milliseconds{100}};
};

}  // namespace kestrel
