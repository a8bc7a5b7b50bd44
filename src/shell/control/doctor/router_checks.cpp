#include "core/base/zeroed_array.hpp"
#include "shell/control/doctor/checks.hpp"
#include "shell/control/doctor/oscillation.hpp"
#include "shell/io/memory.hpp"

namespace kestrel::control {
namespace {

// A server that announces its own addresses to its providers has nothing to forward.
bool is_only_a_server(const Router& router) {
  std::size_t addresses = 0;
  const auto is_address = [&](const Prefix& prefix) {
    ++addresses;
    return prefix.length() == address_bits(prefix.family());
  };
  const auto has_only_addresses = [&](const OriginatedGroup& group) {
    return std::ranges::all_of(group.prefixes, is_address);
  };
  const auto is_provider = [](const auto& neighbor) {
    return neighbor->config().session.relationship == Relationship::provider;
  };
  const LiveRoutes& live = router.originator().live();
  return std::ranges::all_of(router.neighbors(), is_provider) &&
         std::ranges::all_of(router.config().originated, has_only_addresses) &&
         std::ranges::all_of(std::views::keys(live.announced()), is_address) &&
         std::ranges::all_of(std::views::keys(live.from_host()), is_address) && addresses > 0;
}

// A reflector or a route server passes next hops on as they are, so no packets are drawn to it.
bool only_passes_routes_on(const Router& router) {
  const auto is_internal = [](const NeighborConfig& neighbor) {
    return neighbor.session.relationship == Relationship::internal;
  };
  const auto& neighbors = router.config().neighbors;
  const bool reflects = std::ranges::any_of(neighbors, &NeighborConfig::reflector_client);
  return std::ranges::all_of(neighbors, [&](const NeighborConfig& neighbor) {
    const Relationship relationship = neighbor.session.relationship;
    return relationship == Relationship::route_server_client ||
           relationship == Relationship::feed || relationship == Relationship::collector ||
           (reflects && is_internal(neighbor));
  });
}

// A family counts once it has routes, since many routers use only one.
void check_forwarding(const Router& router, Look& look) {
  if (router.kernel() == nullptr || only_passes_routes_on(router)) return;
  const PerFamily<bool> forwards = router.settings().forwards;
  for (const Family family : all_families) {
    const bool is_ipv4 = family == Family::ipv4;
    const auto has_routes = [&](const Source& source) {
      return source.is_eligible() && source.accepted_of[family] != 0;
    };
    const bool is_used =
        std::ranges::any_of(router.selection().sources() | std::views::drop(1), has_routes) ||
        (is_ipv4 && !forwards.ipv6);
    if (forwards[family] || !is_used || is_only_a_server(router)) continue;
    look.report({"not_forwarding",
                 fmt::format("Linux does not forward IPv{}, so neighbors get no transit routes.",
                             is_ipv4 ? 4 : 6),
                 fmt::format("Run `sysctl {}=1`.",
                             is_ipv4 ? "net.ipv4.ip_forward" : "net.ipv6.conf.all.forwarding")});
  }
}

void check_kernel(const Router& router, Look& look) {
  if (router.kernel() == nullptr) return;
  const std::size_t refused = router.kernel()->counts(router.route_count()).refused;
  if (refused == 0) return;
  look.report(
      {.code = "kernel_refuses_routes",
       .finding = fmt::format("The kernel refuses {} routes, so they are not advertised.", refused),
       .advice = "The log says why. Another daemon may have routes for the same prefixes.",
       .may_pass = true});
}

// Sessions end once only the margin is left. Spare heap counts, but is slow to count.
void check_memory(Look& look) {
  const std::int64_t usable = memory_limit() - memory_margin();
  const auto used = [&](std::size_t spare) {
    return memory_limit() -
           memory_left(memory_use().with_written(Mapping::total_size(), spare), spare);
  };
  const auto is_near = [&](std::int64_t bytes) { return bytes >= usable - usable / 10; };
  if (!is_near(used(0))) return;
  const std::int64_t bytes = used(spare_heap_bytes());
  if (!is_near(bytes)) return;
  look.report({"near_memory_limit",
               fmt::format("The daemon needs {} MiB, and closes sessions from {} MiB.", bytes >> 20,
                           usable >> 20),
               "Raise its limit, which takes no restart, or take fewer routes."});
}

}  // namespace

void add_router_checks(Doctor& doctor, const Router& router,
                       std::function<ReloadStatus()> reload_status) {
  doctor.add(std::bind_front(check_forwarding, std::cref(router)));
  doctor.add(std::bind_front(check_kernel, std::cref(router)));
  doctor.add(check_memory);
  doctor.add(std::bind_front(check_oscillation, std::cref(router)));
  doctor.add([status = std::move(reload_status)](Look& look) {
    if (status().last_succeeded) return;
    look.report({"reload_failed",
                 "The last reload was refused or rolled back, so a restart may not give the "
                 "settings that run now.",
                 "Correct the files, and reload. `kestrelctl plan` says what they would do."});
  });
}

}  // namespace kestrel::control
