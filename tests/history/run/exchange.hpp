#pragma once

#include "run/inspector.hpp"
#include "run/relay.hpp"

namespace history {

// A running exchange, with all that it takes to disturb and to watch it.
struct Exchange {
  Exchange(const std::filesystem::path& folder, const Settings& chosen,
           const std::filesystem::path& daemon)
      : scenario{folder},
        settings{chosen},
        record{folder, "campaign"},
        network{scenario, folder, settings.fib},
        relay{scenario, network, folder, settings.bfd},
        routers{scenario, settings, network, record, folder, daemon},
        inspector{scenario, routers, record} {}

  Scenario scenario;
  Settings settings;
  RecordWriter record;
  Network network;
  Relay relay;
  Routers routers;
  Inspector inspector;
};

}  // namespace history
