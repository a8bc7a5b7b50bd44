#include "check/route_server.hpp"

#include <algorithm>

namespace history {
namespace {

constexpr std::uint64_t not_to = 0;
constexpr std::uint64_t only_to = 1;
constexpr std::uint64_t prepend_once = 101;
constexpr std::uint64_t prepend_thrice = 103;
constexpr std::uint64_t everyone = 0;

// A control community in its large form, without the server's AS.
struct Order {
  std::uint64_t function;
  std::uint64_t peer;
  bool operator==(const Order&) const = default;
};

std::optional<Order> order_in(const Community& community, Asn server) {
  const auto [first, second, third] = community;
  if (third != classic_marker) {
    const bool is_known = second <= only_to || (second >= prepend_once && second <= prepend_thrice);
    return first == server && is_known ? std::optional{Order{second, third}} : std::nullopt;
  }
  if (first == 0) return Order{not_to, second == server ? everyone : second};
  return first == server ? std::optional{Order{only_to, second}} : std::nullopt;
}

std::size_t prepends_for(std::uint64_t peer, const std::vector<Order>& orders) {
  std::size_t most = 0;
  for (const Order& order : orders) {
    if (order.peer != peer || order.function < prepend_once) continue;
    most = std::max(most, order.function - prepend_once + 1);
  }
  return most;
}

}  // namespace

ServedRoute serve(const Link& client, Path path, std::vector<Community> communities) {
  std::vector<Order> orders;
  std::erase_if(communities, [&](const Community& community) {
    const auto order = order_in(community, client.own_asn);
    if (order) orders.push_back(*order);
    return order.has_value();
  });
  const auto says = [&](Order order) { return std::ranges::count(orders, order) > 0; };
  const Asn peer = client.neighbor_asn;
  const bool is_steered_away =
      says({not_to, peer}) || (!says({only_to, peer}) && says({not_to, everyone}));
  const bool is_rejected =
      client.is_filtered && carries(communities, parse_community(filtered_community));
  const std::size_t named = prepends_for(peer, orders);
  if (!path.empty()) {
    path.insert(path.begin(), named != 0 ? named : prepends_for(everyone, orders), Asn{path[0]});
  }
  return {!is_steered_away && !is_rejected, std::move(path), std::move(communities)};
}

}  // namespace history
