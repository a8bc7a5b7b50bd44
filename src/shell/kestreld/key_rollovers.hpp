#pragma once

#include <functional>
#include <map>

#include "core/session/host.hpp"
#include "shell/io/event_loop.hpp"

namespace kestrel {

// Changes the TCP-AO keys of open connections. Linux takes milliseconds to remove a key, so one
// goes in each turn of the loop. All else happens at once.
class KeyRollovers {
 public:
  // For a connection that would be left with the wrong keys.
  using OnFailure = std::function<void(ConnectionId, std::string_view reason)>;

  KeyRollovers(EventLoop& loop, OnFailure on_failure)
      : loop_{loop}, on_failure_{std::move(on_failure)} {}

  void begin(ConnectionId id, int socket, const KeyChain& earlier, const SessionConfig& neighbor);
  // Before its socket closes.
  void forget(ConnectionId id) { rollovers_.erase(id); }
  [[nodiscard]] bool is_busy() const { return !rollovers_.empty(); }

 private:
  struct Rollover {
    int socket = -1;
    Address neighbor;
    KeyChain held;
    KeyChain wanted;

    void add_what_fits();
    void remove_one();
    [[nodiscard]] bool is_done() const { return std::ranges::is_permutation(held, wanted); }
  };

  void take_turn_soon();
  void take_turn();

  EventLoop& loop_;
  OnFailure on_failure_;
  std::map<ConnectionId, Rollover> rollovers_;
  bool is_turn_posted_ = false;
};

}  // namespace kestrel
