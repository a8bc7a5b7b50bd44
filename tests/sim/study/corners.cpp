#include "sim/study/corners.hpp"

#include <fmt/format.h>

#include "sim/exchange.hpp"

namespace kestrel::sim {
namespace {

using namespace std::chrono_literals;

constexpr auto prefix = "192.0.2.0/24";
constexpr auto other_prefix = "198.51.100.0/24";  // a catalog needs two

// What lies between the providers.
enum class Between : std::uint8_t { nothing, route_server, core_routers, every_way, one_as };
constexpr std::array names{"direct", "route server", "core routers", "every way", "one AS"};

struct Trial {
  unsigned seed = 0;
  Duration delay{};
  bool has_catalogs = true;
};

// A shop buys transit from several providers, through which a bystander reaches it.
class Providers : public SimulatedExchange {
 public:
  Providers(const Trial& trial, Between between, unsigned count, Seconds hold_time)
      : SimulatedExchange{Seed{trial.seed}, {.hold_time = hold_time}},
        has_catalogs_{trial.has_catalogs} {
    const bool is_one_as = between == Between::one_as;
    for (unsigned side = 1; side <= count; ++side) {
      add_provider(Asn{is_one_as ? 100 : 100 * side + 7 * trial.seed}, between);
    }
    if (is_one_as) {
      cores_.push_back(add_router(Asn{100}));
      link(cores_.back(), bystander, Relationship::customer);
    }
    defaults.cable.delay = trial.delay;
    if (between == Between::route_server || between == Between::every_way)
      add_hub(Asn{9000}, Relationship::route_server_client);
    if (between == Between::every_way) add_hub(Asn{9001}, Relationship::customer);
    for (const RouterIndex one : cores_) {
      for (const RouterIndex other : cores_) {
        if (one < other && between != Between::route_server)
          link(one, other, is_one_as ? Relationship::internal : Relationship::peer);
      }
    }
    originate(shop, prefix);
    originate(shop, other_prefix);
  }

  std::vector<RouterIndex> edges;
  RouterIndex bystander = add_router(Asn{30});
  RouterIndex shop = add_router(Asn{40});

 private:
  void link(RouterIndex router, RouterIndex neighbor, Relationship neighbor_is) {
    connect(router, neighbor, neighbor_is);
    edit(router, neighbor).route_groups = has_catalogs_;
  }
  void add_provider(Asn asn, Between between) {
    edges.push_back(add_router(asn));
    link(edges.back(), shop, Relationship::customer);
    cores_.push_back(between == Between::core_routers ? add_router(asn) : edges.back());
    if (cores_.back() != edges.back()) link(edges.back(), cores_.back(), Relationship::internal);
    if (between != Between::one_as) link(cores_.back(), bystander, Relationship::peer);
  }
  void add_hub(Asn asn, Relationship cores_are) {
    const RouterIndex hub = add_router(asn);
    for (const RouterIndex core : cores_) link(hub, core, cores_are);
  }

  bool has_catalogs_;
  std::vector<RouterIndex> cores_;
};

struct Repair {
  Duration rest{};  // until the last change anywhere
  Duration gap{};
};

Repair watch(SimulatedExchange& net, RouterIndex bystander, Duration longest) {
  constexpr Duration quiet = 17s;  // longer than any router waits
  const World& world = net.world();
  const Instant began = world.now();
  Repair repair;
  Instant lost_at = net.route(bystander, prefix) ? never : began;
  net.witness().on_route_change = [&](RouterIndex router) {
    repair.rest = world.now() - began;
    if (router != bystander) return;
    if (lost_at != never) repair.gap += world.now() - lost_at;
    lost_at = net.route(bystander, prefix) ? never : world.now();
  };
  while (world.now() - began < std::min(longest, repair.rest + quiet)) net.advance(500ms);
  net.witness().on_route_change = {};
  if (lost_at != never) repair.gap += world.now() - lost_at;
  return repair;
}

Repair all_lower_the_preference(const Trial& trial, Between between, unsigned count) {
  Providers net{trial, between, count, 90s};
  net.advance(20s);
  for (const RouterIndex edge : net.edges) net.edit(edge, net.shop).imports = {{.preference = 80}};
  return watch(net, net.bystander, 75s);
}

Repair silence_without_bfd(const Trial& trial, Between between, unsigned count) {
  Providers net{trial, between, count, 9s};
  net.advance(1ms);
  for (const RouterIndex edge : net.edges) net.filter_bfd(edge, net.shop, true);
  net.advance(20s);
  for (const RouterIndex edge : net.edges) {
    net.cut_link(edge, net.shop);
    net.advance(trial.seed * 30ms);
  }
  return watch(net, net.bystander, 5s);
}

Repair prepend_at_both_links(const Trial& trial) {
  Providers net{trial, Between::one_as, 2, 90s};
  net.advance(20s);
  for (const RouterIndex edge : net.edges) net.edit(net.shop, edge).exports = {{.prepend = 2}};
  return watch(net, net.bystander, 40s);
}

Repair move_to_the_other_link(const Trial& trial) {
  Providers net{trial, Between::one_as, 2, 90s};
  net.edit(net.shop, net.edges[0]).exports = {{.prepend = 4}};
  net.edit(net.shop, net.edges[1]).exports = {{.prepend = 2}};
  net.advance(20s);
  net.edit(net.shop, net.edges[0]).exports.clear();
  return watch(net, net.bystander, 40s);
}

Repair pause_the_backups_source(const Trial& trial) {
  SimulatedExchange net{Seed{trial.seed}, {.hold_time = 90s, .cable = {.delay = trial.delay}}};
  const auto [border, near, far, shop, reader] =
      net.add_members(Asn{100}, Asn{200}, Asn{300}, Asn{400}, Asn{500});
  net.sell_transit(border, near);
  net.sell_transit(border, reader);
  net.sell_transit(far, border);
  net.sell_transit(far, shop);
  net.edit(far, border).route_groups = trial.has_catalogs;
  net.originate(near, prefix);
  net.originate(shop, prefix);
  net.originate(shop, other_prefix);
  net.advance(20s);
  net.pause(far, 8s);
  net.withdraw(near, prefix);
  return watch(net, reader, 20s);
}

struct CornerStudy {
  // Prints one row.
  void measure(const std::string& name, std::initializer_list<Duration> delays, const auto& play,
               auto... shape) {
    std::vector<double> rests;
    std::vector<double> gaps;
    for (const Duration delay : delays) {
      for (unsigned run = 0; run < 2 * trials; ++run) {
        try {
          const Repair repair = play(Trial{run / 2, delay, run % 2 == 1}, shape...);
          rests.push_back(repair.rest / 1.0s);
          gaps.push_back(repair.gap / 1.0s);
        } catch (const BrokenPromise& broken) {
          fmt::print("{}, trial {}: {}\n", name, run / 2, broken.what());
          has_all_held = false;
        }
      }
    }
    if (rests.empty()) return;
    std::ranges::sort(rests);
    std::ranges::sort(gaps);
    fmt::print("{:36}{:5}{:14.2f}{:7.2f}{:17}{:7.2f}\n", name, rests.size(),
               rests[rests.size() / 2], rests.back(),
               std::ranges::count_if(gaps, [](double gap) { return gap > 0; }), gaps.back());
  }

  unsigned trials = 0;
  bool has_all_held = true;
};

}  // namespace

bool study_corners(unsigned trials) {
  using enum Between;
  CornerStudy study{trials};
  const auto title = [](const char* event, unsigned count, Between between) {
    return fmt::format("{} at {}, {}", event, count, names.at(std::to_underlying(between)));
  };
  fmt::print("{:36} runs  rest: median  worst  runs with a gap  worst\n", "times are in seconds");
  for (const unsigned count : {2U, 4U, 16U}) {
    for (const Between between : {nothing, route_server, core_routers, every_way}) {
      study.measure(title("lowered", count, between), {10ms, 50ms, 200ms}, all_lower_the_preference,
                    between, count);
    }
  }
  for (const unsigned count : {2U, 4U}) {
    for (const Between between : {one_as, nothing, route_server, core_routers}) {
      study.measure(title("silent", count, between), {1ms, 50ms}, silence_without_bfd, between,
                    count);
    }
  }
  study.measure("prepended at both links", {1ms, 10ms, 50ms}, prepend_at_both_links);
  study.measure("moved to the other link", {1ms, 10ms, 50ms}, move_to_the_other_link);
  study.measure("the backup's source paused", {1ms}, pause_the_backups_source);
  return study.has_all_held;
}

}  // namespace kestrel::sim
