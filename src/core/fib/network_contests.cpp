// The part of NetworkView that learns from Linux which of the IPv6 routes of one metric it picks.

#include <algorithm>
#include <tuple>

#include "core/fib/network_view.hpp"
#include "core/fib/prefix_extents.hpp"

namespace kestrel {
namespace {

Address address_after(const Prefix& prefix) {
  std::array<std::uint8_t, address_size(Family::ipv6)> bytes{};
  std::ranges::copy(address_within(prefix, 0xff).bytes(), bytes.begin());
  for (std::uint8_t& byte : bytes | std::views::reverse) {
    if (++byte != 0) break;
  }
  return {prefix.family(), bytes};
}

}  // namespace

std::set<Prefix> NetworkView::contested_prefixes() const {
  const auto contest = [this](const OtherRoute& one, const OtherRoute& next) {
    return one.table == next.table && one.metric == next.metric &&
           (one.rank != next.rank || !is_live(one) || !is_live(next));
  };
  std::set<Prefix> found;
  for (const Prefix& prefix : with_several_paths_) {
    const Routes routes = routes_for(prefix);
    if (std::ranges::adjacent_find(routes, contest) != routes.end()) found.insert(prefix);
  }
  return found;
}

// Linux takes only an address. One of each half comes first, far from where longer prefixes gather.
// Then each stretch that rules and longer routes mark off has its first.
std::vector<Address> NetworkView::probes_for(const Prefix& prefix) const {
  constexpr std::size_t most = 128;
  std::vector<Address> probes;
  const auto add = [&](const Address& address) {
    if (prefix.contains(Prefix::host(address)) && std::ranges::count(probes, address) == 0)
      probes.push_back(address);
  };
  for (const std::uint8_t filling : {0x55, 0xaa, 0}) add(address_within(prefix, filling));
  for (const RoutingRule& rule : rules_[prefix.family()]) {
    if (probes.size() >= most || !prefix.contains(rule.to)) continue;
    for (const std::uint8_t filling : {0x55, 0}) add(address_within(rule.to, filling));
    add(address_after(rule.to));
  }
  auto inner = routes_for(prefix).end();
  for (; inner != routes_.end() && prefix.contains(inner->prefix) && probes.size() < most;
       ++inner) {
    if (inner->throws) add(inner->prefix.address());
    add(address_after(inner->prefix));
  }
  return probes;
}

void NetworkView::settle_contest(const Prefix& prefix, const Question& ask) {
  std::set<std::uint32_t> unsettled;
  for (const OtherRoute& route : routes_for(prefix)) unsettled.insert(route.table);
  if (unsettled.empty()) return;
  Answers answers;
  for (const Address& probe : probes_for(prefix)) {
    std::optional<std::vector<OtherRoute>> paths = ask(probe);
    if (!paths) continue;
    if (!paths->empty() && paths->front().prefix == prefix &&
        unsettled.erase(paths->front().table) > 0)
      put_first(*paths);
    if (unsettled.empty()) return;
    answers.emplace(probe, std::move(*paths));
  }
  for (const std::uint32_t table : unsettled) infer_first(prefix, table, answers);
}

// Linux never names a route that refuses, throws or is suppressed. So each is tried in first place.
void NetworkView::infer_first(const Prefix& prefix, std::uint32_t table, const Answers& answers) {
  const auto count_wrong = [&] {
    return std::ranges::count_if(answers, [&](const auto& answer) {
      const auto& [address, paths] = answer;
      const OtherRoute* ours = look_up(Prefix::host(address), Defaults::used, 0);
      if (ours == nullptr || !(ours->forwards || ours->is_local)) return !paths.empty();
      return paths.empty() || paths[0].prefix != ours->prefix || paths[0].table != ours->table;
    });
  };
  const auto restore = [&](const std::vector<OtherRoute>& routes) {
    const Routes held = routes_for(prefix);
    routes_.erase(held.begin(), held.end());
    routes_.insert(routes.begin(), routes.end());
  };
  const std::vector<OtherRoute> before{routes_for(prefix).begin(), routes_for(prefix).end()};
  std::vector<OtherRoute> best = before;
  auto fewest = count_wrong();
  const auto route_of = [](const OtherRoute& path) {
    return std::tuple{path.table, path.metric, path.rank};
  };
  for (auto path = before.begin(); path != before.end() && fewest > 0;) {
    const auto paths = std::ranges::equal_range(before, route_of(*path), {}, route_of);
    path = paths.end();
    if (paths.front().table != table) continue;
    put_first(paths);
    if (const auto wrong = count_wrong(); wrong < fewest) {
      fewest = wrong;
      best.assign(routes_for(prefix).begin(), routes_for(prefix).end());
    }
    restore(before);
  }
  restore(best);
}

}  // namespace kestrel
