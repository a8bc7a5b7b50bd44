#pragma once

#include "core/router/router.hpp"
#include "shell/control/request.hpp"

// What the words of a request name in the router. A word that names nothing throws CommandError.

namespace kestrel::control {

Prefix prefix_in(std::string_view word);
// By name, address or address:port.
Neighbor& neighbor_in(const Router& router, std::string_view word);

// The prefix or address that an operator asks about, which is the request's last word.
struct Subject {
  explicit Subject(Request& request);
  [[nodiscard]] std::string text() const {
    return is_address ? to_string(prefix.address()) : to_string(prefix);
  }

  Prefix prefix;
  bool is_address = false;
};

// A neighbor for a command that lasts. Using it throws once a reload has removed the neighbor.
class NeighborRef {
 public:
  NeighborRef(const Router& router, const Neighbor& neighbor)
      : router_{router}, slot_{neighbor.slot()}, name_{neighbor.config().name} {}

  Neighbor& operator*() const;
  Neighbor* operator->() const { return &**this; }

 private:
  const Router& router_;
  Slot slot_;
  std::string name_;
};

}  // namespace kestrel::control
