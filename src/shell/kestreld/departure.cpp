#include "shell/kestreld/departure.hpp"

#include <algorithm>

namespace kestrel {
namespace {

// With the farewell, and cleaning a full table out of the kernel, a stop then takes under 10 s.
constexpr Duration longest_sending = Seconds{3};
constexpr Duration time_to_move = Seconds{2};
constexpr Duration poll_interval = Milliseconds{20};

// A large exchange's clients hold gigabytes of routes, and each of those is sent again.
Duration time_for_sending(const Router& router) {
  constexpr std::size_t large_exchange = 10'000'000;
  constexpr Duration at_a_large_one = Seconds{50};  // so the whole stop fits promise 3's 60 s
  std::size_t held_by_clients = 0;
  for (const auto& neighbor : router.neighbors()) {
    if (neighbor->config().session.relationship == Relationship::route_server_client)
      held_by_clients += neighbor->advertised();
  }
  return held_by_clients > large_exchange ? at_a_large_one : longest_sending;
}

}  // namespace

Departure::Departure(Router& router, Instant now)
    : router_{router},
      is_needed_{std::ranges::any_of(router.neighbors(),
                                     [](const auto& neighbor) {
                                       return neighbor->is_established() &&
                                              neighbor->advertised() > 0 &&
                                              !neighbor->helps_us_restart();
                                     })},
      sent_by_{now + time_for_sending(router)} {
  if (is_needed_) router.announce_departure(now);
}

Instant Departure::advance(Instant now) {
  if (!is_needed_ || now >= moved_at_) return never;
  if (moved_at_ == never && (now >= sent_by_ || router_.is_settled()))
    moved_at_ = now + time_to_move;
  return moved_at_ == never ? now + poll_interval : moved_at_;
}

}  // namespace kestrel
