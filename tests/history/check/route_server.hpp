// What a route server makes of one route for one client, as docs/route-server.md specifies it.
#pragma once

#include "model/bgp.hpp"

namespace history {

struct ServedRoute {
  bool is_allowed;  // by the control communities and the export rules. The path is judged apart
  Path path;
  std::vector<Community> communities;
};

ServedRoute serve(const Link& client, Path path, std::vector<Community> communities);

}  // namespace history
