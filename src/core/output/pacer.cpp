#include "core/output/pacer.hpp"

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>

namespace kestrel {
namespace {

using Stage = Hold::Stage;

constexpr Duration shortest_timer = Milliseconds{100};
constexpr Duration longest_timer = Milliseconds{900};
constexpr int busy_hops = 8;  // a withdrawal may have to cross this many routers as late as we are
constexpr Duration ordinary_lag = Milliseconds{15};  // our own slices, which say nothing of others
// Most dead backups are withdrawn within this, and then cost no question.
constexpr Duration shortest_wait_to_ask = Milliseconds{40};
constexpr Duration longest_wait_to_ask = Milliseconds{200};
constexpr Duration time_for_a_hop = Milliseconds{20};
constexpr Duration longest_hold = Milliseconds{1700};
constexpr Duration between_looks = Milliseconds{100};
constexpr Duration tick = Milliseconds{10};
static_assert(2 * longest_hold + Seconds{1} < last_hold * tick, "a number would be used twice");
constexpr Duration lag_memory = Seconds{3};
// The last timers of a repair should end once the mesh is quiet again. So a router that has one
// wakes this often, and forgets its lag when it has been on time for a few turns in a row.
constexpr Duration probe_interval = Milliseconds{25};
constexpr unsigned prompt_probes_to_forget = 3;

void join_by_page(std::vector<PrefixGroup>& groups) {
  boost::sort::pdqsort_branchless(
      groups.begin(), groups.end(),
      [](const PrefixGroup& one, const PrefixGroup& other) { return one.page < other.page; });
  std::size_t count = 0;
  for (const PrefixGroup group : groups) {
    if (count == 0 || groups[count - 1].page != group.page) groups[count++] = group;
    groups[count - 1].prefixes |= group.prefixes;
  }
  groups.resize(count);
}

}  // namespace

void Pacer::note_lag(Duration lag, Instant now) {
  if (lag > ordinary_lag) prompt_probes_ = 0;
  if (now >= next_probe_) {
    next_probe_ = now + probe_interval;
    if (lag <= ordinary_lag && ++prompt_probes_ >= prompt_probes_to_forget) worst_lag_ = {};
  }
  if (lag < worst_lag_ && now < worst_lag_until_) return;
  worst_lag_ = lag;
  worst_lag_until_ = now + lag_memory;
}

void Pacer::begin_batch(Instant now) {
  last_number_ = last_number_ % last_hold + 1;
  batches_.push_back({now + tick, last_number_});
}

void Pacer::advance(RoutePage& page, RowIndex row, Stage stage, Instant now) {
  Hold hold = page.hold(row);
  Batch& batch = batches_[index_of(hold)];
  batch.stages |= mask_of(hold.stage = stage);
  if (stage == Stage::confirmed) {
    hold.cause = Hold::Cause::none;
    batch.confirmed_until = now + std::clamp(now - batch.since, tick, longest_hold);
  }
  page.set_hold(row, hold);
}

void Pacer::forget_confirmations() {
  for (Batch& batch : batches_) batch.confirmed_until = {};
}

void Pacer::note_moved(const RoutePage& page, RowRef row) {
  const Hold hold = page.hold(row.row);
  if (hold.stage != Stage::none) batches_[index_of(hold)].add(page, row);
}

Duration Pacer::excess_lag(Instant now) const {
  return now < worst_lag_until_ ? std::max(worst_lag_ - ordinary_lag, Duration{}) : Duration{};
}

// The far end may notice a loss most of a second after us, and its news then has the whole path to
// come. So the router next to one that is mute gives up first, and answers those behind it.
Duration Pacer::patience(std::size_t path_length, Instant now) const {
  if (excess_lag(now) > Duration{}) return 2 * longest_hold;  // the others may just be as late
  const Duration hop = time_for_a_hop + worst_round_trip_;
  return longest_timer + hop * static_cast<Duration::rep>(path_length);
}

bool Pacer::is_overdue(const Table& table, RowRef row, Instant now) const {
  const RoutePage& page = table.page(row.page);
  const std::size_t path_length = table.offers[page.installed(row.row)].attributes().path().size();
  return batch_of(page.hold(row.row)).since + patience(path_length, now) <= now;
}

// For a question, the next time at which patience may have run out.
Instant Pacer::end_of(Stage stage, const Batch& batch, Instant now) const {
  if (stage == Stage::confirmed) {
    return std::max(batch.since + longest_timer, batch.confirmed_until + between_looks);
  }
  if (stage == Stage::unasked) {
    return batch.since + std::min(shortest_wait_to_ask + excess_lag(now), longest_wait_to_ask);
  }
  if (stage == Stage::asked) {
    return std::max(batch.since + std::min(patience(1, now), longest_hold),
                    batch.looked_at + between_looks);
  }
  const Duration for_withdrawals =
      std::max(3 * worst_round_trip_ + busy_hops * excess_lag(now), shortest_timer);
  const int factor = 1 << (std::to_underlying(stage) - std::to_underlying(Stage::timed));
  return batch.since + std::min(factor * for_withdrawals, longest_timer);
}

Instant Pacer::next_look(const Batch& batch, Instant now) const {
  Instant next = never;
  for (const unsigned stage : SetBits{std::uint64_t{batch.stages}})
    next = std::min(next, end_of(static_cast<Stage>(stage), batch, now));
  return next;
}

void Pacer::run(Table& table, Instant now, const Over& over) {
  for (Batch& batch : batches_) {
    if (next_look(batch, now) <= now) look_at(table, batch, now, over);
  }
  for (; !batches_.empty() && batches_.front().stages == 0; batches_.pop_front()) {
    if (awaited_ > 0) --awaited_;
  }
}

void Pacer::look_at(Table& table, Batch& batch, Instant now, const Over& over) {
  unsigned ended = 0;
  for (auto stage = std::to_underlying(Stage::confirmed);
       stage <= std::to_underlying(Stage::timed_longest); ++stage)
    ended |= end_of(Stage{stage}, batch, now) <= now ? mask_of(Stage{stage}) : 0;
  const auto is_over = [&](RowRef row, Stage stage) {
    return (ended & mask_of(stage)) != 0 &&
           (stage != Stage::asked || batch.since + longest_hold <= now ||
            is_overdue(table, row, now));
  };
  std::vector<PrefixGroup> places = std::exchange(batch.places, {});
  join_by_page(places);
  batch.stages = 0;
  const auto load = [&](RowRef row) {
    const RoutePage& page = table.page(row.page);
    const Hold hold = page.hold(row.row);
    if (!hold.is_open() || (ended & mask_of(hold.stage)) == 0) return;
    table.offers.prefetch_whole(page.installed(row.row));
    if (hold.stage == Stage::unasked && page.use() == PageUse::annex)
      table.twins.prefetch(first_of({row.page, page.members(row.row)}));
  };
  for_each_row_loaded(table, places, load, [&](RowRef row) {
    const RoutePage& page = table.page(row.page);
    if (page.hold(row.row).number != batch.number) return;
    if (is_over(row, page.hold(row.row).stage)) over(row);
    if (page.hold(row.row).stage == Stage::none) return;
    batch.stages |= mask_of(page.hold(row.row).stage);
    batch.add(page, row);
  });
  batch.looked_at = now;
}

Instant Pacer::next_run(Instant now) const {
  Instant next = never;
  for (std::size_t index = 0; index < batches_.size(); ++index) {
    const Batch& batch = batches_[index];
    const Instant look = next_look(batch, now);
    next = std::min(next, index < awaited_ ? look : std::max(look, batch.since + longest_timer));
    if (index < awaited_ && batch.stages >= mask_of(Stage::timed) && worst_lag_ > ordinary_lag)
      next = std::min(next, next_probe_);
  }
  return next;
}

bool Pacer::is_holding() const {
  return std::ranges::any_of(batches_, [](const Batch& batch) {
    return batch.holds_back && batch.stages >= mask_of(Stage::unasked);
  });
}

bool Pacer::is_waiting() const {
  return std::ranges::any_of(
      batches_, [](const Batch& batch) { return batch.stages >= mask_of(Stage::unasked); });
}

}  // namespace kestrel
