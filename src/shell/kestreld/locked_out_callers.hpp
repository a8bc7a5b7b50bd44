#pragma once

#include <functional>
#include <map>

#include "core/config/config.hpp"
#include "core/fib/network_view.hpp"
#include "shell/io/event_loop.hpp"
#include "shell/netlink/netlink.hpp"

namespace kestrel {

// Looks out for callers from a range whom our answers do not reach, as when a learned route takes
// their address. A SYN can be forged, so only a signed one counts, or one from the host's link.
class LockedOutCallers {
 public:
  using Changed = std::function<void(std::vector<Address> callers)>;

  LockedOutCallers(EventLoop& loop, const NetworkView& view, Changed changed);

  void configure(const Config& config);

 private:
  void look();
  [[nodiscard]] bool is_credible(const Address& caller);

  const NetworkView& view_;
  Changed changed_;
  std::map<Prefix, bool> ranges_;  // and whether they have a password
  std::vector<Endpoint> listening_;
  std::map<Address, Instant> last_seen_;
  // Kept open, since descriptors may have run out when they are needed.
  kernel::Netlink sockets_{NETLINK_SOCK_DIAG};
  kernel::Netlink neighbors_;
  EventLoop::Timer timer_;
};

}  // namespace kestrel
