#pragma once

#include "core/fib/network_view.hpp"
#include "core/session/host.hpp"
#include "shell/netlink/route_query.hpp"

namespace kestrel {

class Router;

// Whether a neighbor on another interface has its address, so that routes cannot tell them apart.
bool has_namesake_elsewhere(const SessionConfig& neighbor, const Config& config);

// Says which link a session runs over. That is the kernel's answer for its connection, and never a
// guess from subnets. Failures throw std::system_error.
class LinkLookup {
 public:
  explicit LinkLookup(const NetworkView& view) : view_{view} {}

  // A connected socket's ends, its link, and our other addresses there.
  Link link_of(int socket, const Router& router);
  // Asks again. A connection keeps a link that has stopped working, and so can be ended with it.
  void follow_routes(Link& link);
  // Takes the addresses that its interface has now.
  void follow_addresses(Link& link, const Router& router);
  // For one whose link has stopped working. True if it has moved straight onto another.
  bool leave_dead_link(Link& link);
  // What `Link::direct_link` would be for a new connection.
  unsigned direct_link_to(const SessionConfig& neighbor);

 private:
  std::optional<kernel::Exit> exit_of(const Link& link);
  std::optional<kernel::Exit> exit_of_flow(const kernel::Flow& flow);
  void take(const kernel::Exit& exit, Link& link) const;
  [[nodiscard]] bool has_flag(unsigned interface, unsigned flag) const;
  [[nodiscard]] bool is_working(unsigned interface) const;
  [[nodiscard]] unsigned holder_of(const Link& link) const;
  void note_ambiguity(unsigned loopback, Family family);

  const NetworkView& view_;
  std::set<std::pair<unsigned, Family>> ambiguous_;  // the loopbacks that the log has named
  kernel::Netlink netlink_;  // kept open, since descriptors may have run out when it is needed
};

// One for each neighbor's `interface` that it lacks, which may come later, and one for TCP-AO.
std::vector<std::string> warnings_of_what_the_host_lacks(const Config& config);

}  // namespace kestrel
