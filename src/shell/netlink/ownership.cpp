#include "shell/netlink/ownership.hpp"

#include <fmt/format.h>
#include <linux/nexthop.h>
#include <linux/rtnetlink.h>
#include <sys/un.h>

#include <set>
#include <stdexcept>

#include "shell/io/system_error.hpp"
#include "shell/netlink/messages.hpp"
#include "shell/netlink/writer.hpp"

namespace kestrel::kernel {
namespace {

constexpr int most_passes = 20;

struct Leftovers {
  std::vector<NexthopMessage> nexthops;
  std::vector<RouteMessage> routes;  // but for those that go with the nexthops
  std::size_t route_count = 0;
  bool complete = true;
};

Leftovers find_leftovers(Netlink& netlink, const FibConfig& config, bool spare_shared_routes) {
  Leftovers found;
  std::vector<NexthopMessage> all_nexthops;
  found.complete = netlink.dump(RTM_GETNEXTHOP, sizeof(nhmsg), [&](const nlmsghdr& message) {
    all_nexthops.push_back(read_nexthop(message));
  });
  // FRR's routes bear the default protocol number too, but point at nexthops of zebra's.
  std::set<NexthopId> ours{no_nexthop};
  for (const NexthopMessage& each : all_nexthops) {
    if (each.protocol == config.protocol) ours.insert(each.id);
  }
  std::set<NexthopId> used_by_others;
  found.complete &= netlink.dump(RTM_GETROUTE, sizeof(rtmsg), [&](const nlmsghdr& message) {
    const std::optional<RouteMessage> read = read_route(message);
    if (!read) return;
    if (read->protocol != config.protocol || read->route.table != config.table ||
        !ours.contains(read->route.nexthop)) {
      used_by_others.insert(read->route.nexthop);
      return;
    }
    ++found.route_count;
    if (!spare_shared_routes || read->route.nexthop == no_nexthop) found.routes.push_back(*read);
  });
  for (const NexthopMessage& each : all_nexthops) {
    if (each.protocol == config.protocol && !used_by_others.contains(each.id)) continue;
    used_by_others.insert(each.nexthop.members.begin(), each.nexthop.members.end());
  }
  std::ranges::copy_if(all_nexthops, std::back_inserter(found.nexthops), [&](const auto& each) {
    return each.protocol == config.protocol && !used_by_others.contains(each.id);
  });
  return found;
}

// Refusals do not matter here: the next listing shows what is left.
void remove(Netlink& netlink, FibConfig place, const Leftovers& leftovers) {
  for (const NexthopMessage& each : leftovers.nexthops) {
    put_nexthop_removal(netlink, each.id);
    netlink.finish(0);
  }
  for (const RouteMessage& each : leftovers.routes) {
    place.metric = each.route.metric;
    put_route_removal(netlink, place, each.route.prefix, each.type_of_service);
    netlink.finish(0);
  }
  netlink.commit();
}

void require_privilege() {
  Netlink netlink;
  put_nexthop_removal(netlink, no_nexthop);  // invalid, but privilege is checked first
  netlink.finish(0);
  const int error = netlink.commit().at(0).error;
  if (error == EPERM) throw std::runtime_error{"[fib] needs the CAP_NET_ADMIN capability"};
  if (error == EOPNOTSUPP) throw std::runtime_error{"[fib] needs Linux 5.13 or later"};
}

// An abstract socket's name lives as long as its process, and in one network namespace.
FileDescriptor lock(const FibConfig& config) {
  FileDescriptor socket{checked(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket")};
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(&address.sun_path[1], "kestrel-fib-{}-{}", config.table, config.protocol);
  if (bind(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0) {
    throw std::runtime_error{
        fmt::format("another kestreld is using protocol {} in kernel table {}: {}", config.protocol,
                    config.table, error_text())};
  }
  return socket;
}

}  // namespace

Ownership::Ownership(const FibConfig& config) : config_{config}, lock_{lock(config)} {
  require_privilege();
}

std::size_t Ownership::sweep() const {
  Netlink netlink;
  std::size_t routes = 0;
  for (int pass = 0; pass < most_passes; ++pass) {
    // Removing a nexthop takes its routes along, several times faster than one by one.
    const Leftovers leftovers = find_leftovers(netlink, config_, routes == 0);
    if (!leftovers.complete) continue;
    if (leftovers.route_count == 0 && leftovers.nexthops.empty()) return routes;
    routes = std::max(routes, leftovers.route_count);
    remove(netlink, config_, leftovers);
  }
  throw std::runtime_error{fmt::format("routes of protocol {} keep appearing in kernel table {}",
                                       config_.protocol, config_.table)};
}

}  // namespace kestrel::kernel
