#include "shell/netlink/vrf.hpp"

#include <fmt/core.h>
#include <linux/rtnetlink.h>

#include <stdexcept>

#include "shell/io/tcp.hpp"
#include "shell/netlink/listing.hpp"

namespace kestrel::kernel {
namespace {

std::uint32_t vrf_table_of(const NetworkView& view, unsigned link) {
  const auto found = view.links().find(link);
  return found != view.links().end() ? found->second.vrf_table : 0;
}

}  // namespace

unsigned own_vrf() {
  static const unsigned index = [] {
    unsigned bound = 0;
    socklen_t size = sizeof(bound);
    getsockopt(open_tcp_socket(Family::ipv4).get(), SOL_SOCKET, SO_BINDTOIFINDEX, &bound, &size);
    return bound;
  }();
  return index;
}

bool is_in_own_vrf(const NetworkView& view, unsigned link) {
  const std::uint32_t table = vrf_table_of(view, link);
  if (own_vrf() == 0) return table == 0 || view.is_main_or_own(table);
  return table != 0 && table == vrf_table_of(view, own_vrf());
}

std::optional<std::uint32_t> table_in_own_vrf(const OtherRoute& route, const FibConfig& fib) {
  if (own_vrf() == 0) return route.table;
  if (route.table != fib.table) return {};
  const bool is_broadcast = route.protocol == RTPROT_KERNEL && !route.forwards;
  return route.is_local || is_broadcast ? local_table : route.table;
}

FibConfig fib_for_reading(const Config& config) {
  if (config.fib || own_vrf() == 0) return config.fib.value_or(FibConfig{});
  Netlink netlink;
  return {.table = vrf_table_of(list_links(netlink), own_vrf())};
}

void check_table_of_own_vrf(const FibConfig& fib) {
  if (own_vrf() == 0) return;
  Netlink netlink;
  const NetworkView view = list_links(netlink, fib.table);
  const std::uint32_t table = vrf_table_of(view, own_vrf());
  if (table == 0) throw std::runtime_error{"this process is bound to a link that is not a VRF"};
  if (table != fib.table) {
    throw std::runtime_error{fmt::format("this process is in the VRF {}, so [fib] needs table = {}",
                                         view.name_of(own_vrf()), table)};
  }
}

}  // namespace kestrel::kernel
