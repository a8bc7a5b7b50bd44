#pragma once

#include "core/router/router.hpp"

namespace kestrel::control {

// The route that one neighbor should hold for one prefix.
struct OwedRoute {
  struct Refusal {
    std::optional<Route> route;  // nothing if there is none to refuse
    std::string_view reason;
  };

  std::optional<Route> route;
  const Attributes* attributes = nullptr;  // as sent; valid until the scratch changes
  // The better routes, the best first. Only a route server's client gets past the installed one.
  boost::container::small_vector<Refusal, 2> refusals;
};

OwedRoute owed_route(const Exporter& output, const Choice& choice, PrefixId id, Slot neighbor,
                     ExportedRoute& scratch);

}  // namespace kestrel::control
