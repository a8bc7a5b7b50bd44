#include "shell/kestreld/locked_out_callers.hpp"

#include <fmt/format.h>

#include <system_error>
#include <utility>

#include "shell/io/log.hpp"
#include "shell/netlink/callers.hpp"

namespace kestrel {
namespace {

constexpr Duration between_looks = Seconds{1};
// A caller that has given an attempt up resets it, and needs its way for the next.
constexpr Duration remembered_for = Seconds{10};

}  // namespace

LockedOutCallers::LockedOutCallers(EventLoop& loop, const NetworkView& view, Changed changed)
    : view_{view}, changed_{std::move(changed)}, timer_{loop, [this] { look(); }} {}

void LockedOutCallers::configure(const Config& config) {
  const bool was_idle = std::exchange(ranges_, {}).empty();
  for (const NeighborConfig& neighbor : config.neighbors) {
    if (neighbor.range && neighbor.enabled)
      ranges_[*neighbor.range] = !neighbor.session.password.empty();
  }
  listening_ = config.listen;
  if (was_idle && !ranges_.empty()) timer_.set(Clock::now() + between_looks);
}

void LockedOutCallers::look() {
  const Instant now = Clock::now();
  bool has_changed = std::erase_if(last_seen_, [&](const auto& caller) {
                       return now > caller.second + remembered_for;
                     }) > 0;
  try {
    for (const Address& caller : kernel::unanswered_callers(sockets_, listening_)) {
      if (is_credible(caller)) has_changed |= last_seen_.insert_or_assign(caller, now).second;
    }
    if (!ranges_.empty() || !last_seen_.empty()) timer_.set(now + between_looks);
  } catch (const std::system_error& error) {
    log_line(fmt::format("kernel: cannot list unfinished calls: {}", error.what()));
    timer_.set(now + std::chrono::minutes{10});
  }
  const auto callers = last_seen_ | std::views::keys;
  if (has_changed) changed_({callers.begin(), callers.end()});
}

bool LockedOutCallers::is_credible(const Address& caller) {
  const auto has_it = [&](const auto& range) { return range.first.contains(Prefix::host(caller)); };
  auto ranges = ranges_ | std::views::filter(has_it) | std::views::values;
  if (ranges.empty()) return false;
  if (std::ranges::count(ranges, true) > 0) return true;  // or Linux would have dropped its SYN
  const auto way = view_.route_to(caller, Defaults::ignored);
  return way && way->gateway.address == caller &&
         kernel::is_on_link(neighbors_, caller, way->gateway.interface);
}

}  // namespace kestrel
