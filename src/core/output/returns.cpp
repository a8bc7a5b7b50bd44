#include "core/output/returns.hpp"

#include <boost/container_hash/hash.hpp>

namespace kestrel {
namespace {

constexpr Seconds memory{5};  // a round may take the holds of several routers

// A bundle's row is soon given to other entries, so the first of them stands for it.
PrefixId first_prefix_of(const Table& table, const RouteChange& change) {
  const RowRef row{change.group.page, change.row};
  if (!table.page(row.page).holds_bundles()) return first_of(change.group);
  return table.catalog_of(row.page).place_of_entry(EntrySet{table.bundle(row).entries}.first());
}

}  // namespace

unsigned Returns::count(const Table& table, const RouteChange& change, Instant now) {
  const Offer route = table.offers[change.has_route() ? change.after : change.before];
  const auto path = route.attributes().path();
  const Outcome outcome{route.source(),
                        static_cast<std::uint8_t>(boost::hash_range(path.begin(), path.end())),
                        change.has_route()};
  const auto second = static_cast<std::uint8_t>(now.time_since_epoch() / Seconds{1});
  const PrefixId id = first_prefix_of(table, change);
  Run& run = runs_[page_of(id)][place_of(id)];
  latest_ = now;
  const bool is_over =
      run.length == 0 || Seconds{static_cast<std::uint8_t>(second - run.second)} > memory ||
      (run.outcome.has_route && run.outcome.source == table.offers[change.before].source());
  if (is_over) run = {.outcome = outcome};
  // Among many rivals, the last to withdraw is another in each round.
  const bool is_left_again =
      run.length >= in_lockstep && !run.outcome.has_route && !outcome.has_route;
  if (run.outcome != outcome && !is_left_again) return 0;
  run.second = second;
  return ++run.length;
}

void Returns::expire(Instant now) {
  if (!runs_.empty() && now > latest_ + memory) runs_ = decltype(runs_){};
}

}  // namespace kestrel
