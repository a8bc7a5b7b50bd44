#pragma once

#include <linux/nexthop.h>

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "core/config/config.hpp"
#include "core/fib/buckets.hpp"
#include "core/fib/network_view.hpp"
#include "shell/netlink/messages.hpp"
#include "shell/netlink/netlink.hpp"

namespace kestrel::kernel {

// Our own prefixes' unreachable routes yield to every other route for the same prefix.
inline constexpr std::uint32_t unreachable_metric = 0xffff'fff0;
inline constexpr std::uint32_t auxiliary_metric = unreachable_metric + 1;

// Whether it is one that a Writer with this configuration may have written.
bool is_ours(const OtherRoute& route, const FibConfig& config);
// Those that carry the traffic of a group that a Writer has made.
std::vector<NexthopId> members_in_use(const NexthopMessage& group);

// Puts batches into the kernel. Calls block, at worst for seconds.
class Writer {
 public:
  explicit Writer(FibConfig config) : config_{std::move(config)} {}

  KernelOutcome apply(const KernelBatch& batch);
  // Marks the notifications that our own requests cause.
  [[nodiscard]] std::uint32_t port() const { return netlink_.port(); }

 private:
  int apply(const NexthopRequest& wanted);
  bool is_in_place(const NexthopRequest& wanted);
  std::optional<NexthopMessage> find(NexthopId id);
  int send_one();  // the request that was just put. Returns its error
  void send_rule(std::uint16_t type, const CallersRule& rule);
  void put_gateway(const NexthopRequest& wanted, std::uint16_t flags, unsigned gateway_flags);
  int write_group(const NexthopRequest& wanted);
  Buckets buckets_from_model(const NexthopRequest& wanted);
  std::vector<NexthopId> bucket_owners(NexthopId group);
  int send_group(NexthopId id, std::span<const nexthop_grp> members, std::size_t buckets);
  DeadEndIds make_dead_ends(const KernelBatch& batch);
  void put_route(const RouteRequest& wanted, const KernelBatch& batch, unsigned gateway_flags);

  FibConfig config_;
  Netlink netlink_;
  DeadEndIds dead_ends_{};  // those that the batch at hand can use
  // An id that someone else holds is never replaced, removed or pointed at.
  boost::unordered_flat_set<NexthopId, std::hash<NexthopId>> created_;
  std::map<NexthopId, std::vector<NexthopId>> dealt_;  // the first owners of each group's buckets
};

// Requests that the sweep needs as well. Call Netlink::finish() after them.
// A removal with no action, and nothing more, takes any one of our rules.
void put_callers_rule(Netlink& netlink, std::uint16_t type, const FibConfig& config,
                      const CallersRule& rule, std::uint8_t action);
void put_nexthop_removal(Netlink& netlink, NexthopId id);
void put_route_removal(Netlink& netlink, const FibConfig& place, const Prefix& prefix,
                       std::uint8_t type_of_service = 0);

}  // namespace kestrel::kernel
