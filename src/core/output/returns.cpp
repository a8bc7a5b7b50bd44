#include "core/output/returns.hpp"

#include <boost/container_hash/hash.hpp>

namespace kestrel {
namespace {

constexpr Seconds memory{5};  // a round may take the holds of several routers

}  // namespace

unsigned Returns::count(PrefixId id, Offer route, Instant now) {
  const auto path = route.attributes().path();
  std::size_t hash = boost::hash_range(path.begin(), path.end());
  boost::hash_combine(hash, route.source());
  Run next{static_cast<std::uint16_t>(hash),
           static_cast<std::uint8_t>(now.time_since_epoch() / Seconds{1}), 1};
  Run& run = runs_[page_of(id)][place_of(id)];
  const Seconds gap{static_cast<std::uint8_t>(next.second - run.second)};
  if (run.route == next.route && gap <= memory) next.length += run.length;
  run = next;
  latest_ = now;
  return run.length;
}

void Returns::expire(Instant now) {
  if (!runs_.empty() && now > latest_ + memory) runs_ = decltype(runs_){};
}

}  // namespace kestrel
