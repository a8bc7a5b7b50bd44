// Tracks where each prefix stands. kernel_batches.cpp has the other half: what is written.

#include "core/fib/kernel_table.hpp"

namespace kestrel {
namespace {

// A route that has been behind at two ticks is withdrawn: well within the five seconds promised.
constexpr Duration tick_interval = Seconds{1};
constexpr Duration longest_retry_interval = Seconds{8};
constexpr std::size_t rows_in_a_slice = 1024;

// Far from the ids that people and the kernel pick, and apart for each table and protocol.
NexthopId first_nexthop_id(const FibConfig& config) {
  return NexthopId{1'000'000'000 + (config.table + 31 * config.protocol) % 1000 * 1'000'000};
}

}  // namespace

KernelTable::KernelTable(const Table& table, const NetworkView& view, const FibConfig& config,
                         Events events)
    : table_{table},
      view_{view},
      config_{config},
      events_{std::move(events)},
      resolver_{view},
      pool_{resolver_, first_nexthop_id(config)} {}

void KernelTable::source_up(Slot source, const SessionConfig& neighbor) {
  resolver_.add_source(source, neighbor.address, neighbor.interface);
}

void KernelTable::source_lost(Slot source) {
  resolver_.remove_source(source);
  pool_.lose_source(source);
}

// No offer changes, so nothing else says which routes have this source as primary or as backup.
void KernelTable::source_suspect(Slot source, bool is_suspect) {
  if (pool_.set_suspect(source, is_suspect)) reassess_all();
}

bool KernelTable::resolves(Slot source, const Attributes& route) {
  if (resolver_.forget_surplus(source, table_.sources[source].received))
    events_.resolution_changed(source);
  return resolver_.gateway(OfferedHop::of(source, route)).has_value();
}

void KernelTable::network_changed() {
  const std::vector<Slot> affected = resolver_.refresh();
  if (pool_.follow_resolver() || !affected.empty()) reassess_all();
  for (const Slot source : affected) events_.resolution_changed(source);
}

void KernelTable::carrier_lost(unsigned interface) {
  if (pool_.lose_interface(interface)) reassess_all();
}

void KernelTable::nexthop_removed(NexthopId id) {
  if (pool_.lose_object(id)) reassess_all();
}

void KernelTable::route_disturbed(const Prefix& prefix) {
  const PrefixId id = table_.prefixes.find(prefix);
  if (id == PrefixIndex::absent) return;
  Page& page = grow_to(page_of(id));
  page.doubtful |= bit(place_of(id));
  page.behind |= bit(place_of(id));
  assess({page_of(id), bit(place_of(id))});
}

// Most routes are probably still there, so none is withdrawn unless the kernel refuses it.
void KernelTable::doubt_everything() {
  events_.log("kernel: too many changes to follow; writing every route again");
  pool_.doubt_all();
  for (Page& page : pages_) page.doubtful = ~PrefixMask{0};
  reassess_all();
}

void KernelTable::route_changed(const RouteChange& change) {
  grow_to(change.group.page).resting &= ~change.group.prefixes;
  assess_row(change.group, change.row);
}

void KernelTable::offer_changed(Slot /*source*/, PrefixGroup group, RowIndex /*row*/) {
  Page& page = grow_to(group.page);
  backlog_.add(Chore::grooming, {group.page, group.prefixes & ~page.stale});
  page.stale |= group.prefixes;
}

PrefixMask KernelTable::ids_in_use(PageId page) const {
  const Page& state = at(page);
  PrefixMask in_use = state.stale | state.in_flight;
  for (unsigned place = 0; place < page_size; ++place) {
    if (state.paths.at(place) != PathId::none) in_use |= bit(place);
  }
  return in_use;
}

const KernelTable::Page& KernelTable::at(PageId page) const {
  static constexpr Page untouched;
  return page < pages_.size() ? pages_[page] : untouched;
}

KernelTable::Page& KernelTable::grow_to(PageId page) {
  if (page >= pages_.size()) pages_.resize(page + 1);
  return pages_[page];
}

OfferedHop KernelTable::next_hop_of(OfferId offer) {
  table_.unpack(offer, unpacked_);
  return OfferedHop::of(table_.offers[offer].source(), unpacked_);
}

void KernelTable::assess(PrefixGroup group) {
  for_each_row(table_, group, [&](PrefixGroup part, RowIndex row) { assess_row(part, row); });
}

// Compares the kernel with the installed route, and queues the work by how much it matters.
void KernelTable::assess_row(PrefixGroup group, RowIndex row) {
  Page& page = grow_to(group.page);
  const OfferId best = row == no_row ? OfferId::none : table_.page(group.page).installed(row);
  const bool is_own = best != OfferId::none && table_.offers[best].source() == local_slot;
  const bool is_learned = best != OfferId::none && !is_own;
  const OfferedHop wanted = is_learned ? next_hop_of(best) : OfferedHop{};

  PrefixMask held = 0;
  PrefixMask right = 0;
  for (PrefixMask rest = group.prefixes; rest != 0;) {
    const PathId path = page.paths.at(lowest_bit(rest));
    PrefixMask alike = 0;
    for (const unsigned place : SetBits{rest})
      alike |= page.paths.at(place) == path ? bit(place) : 0;
    rest &= ~alike;
    if (pool_.holds_routes(path)) held |= alike;
    if (is_own ? path == PathId::unreachable : pool_.leads_to(path, wanted)) right |= alike;
    // What is in flight may be the very request that names the backup.
    if (pool_.fell_back_to(path, wanted)) right |= alike & ~page.in_flight;
  }
  right &= ~page.resting & ~(page.behind & (page.in_flight | page.doubtful));

  const PrefixMask wrong = best == OfferId::none ? 0 : group.prefixes & ~right;
  const PrefixMask unwanted = held & (best == OfferId::none ? held : page.resting);
  page.stale |= group.prefixes;
  backlog_.add(Chore::removal, {group.page, unwanted});
  backlog_.add(Chore::correction, {group.page, wrong & held & ~unwanted});
  backlog_.add(Chore::addition, {group.page, wrong & ~held});
  backlog_.add(Chore::grooming, {group.page, group.prefixes & ~wrong & ~unwanted});
  page.behind |= wrong;
  wants_ticks_ |= wrong != 0;
  if (wrong != 0) note_news(group.page);
  catch_up({group.page, group.prefixes & ~wrong});
}

void KernelTable::catch_up(PrefixGroup group) {
  Page& page = pages_[group.page];
  const PrefixMask caught_up = page.behind & group.prefixes;
  if (caught_up == 0) return;
  for (PrefixMask* mask : {&page.behind, &page.aging, &page.failing, &page.refused}) {
    *mask &= ~caught_up;
  }
  note_news(group.page);
}

void KernelTable::note_news(PageId page) {
  if (!std::exchange(pages_[page].has_news, true)) pages_with_news_.push_back(page);
}

void KernelTable::report_standings() {
  for (const PageId id : pages_with_news_) {
    Page& page = pages_[id];
    page.has_news = false;
    events_.standing({id, ~page.behind}, Standing::taken);
    events_.standing({id, page.behind & ~page.failing}, Standing::behind);
    events_.standing({id, page.failing}, Standing::failing);
  }
  pages_with_news_.clear();
}

// A walk that is under way has passed some pages already.
void KernelTable::reassess_all() { walks_owed_ = walk_.has_started() ? 2 : 1; }

Instant KernelTable::advance(Instant now) {
  const auto assess_page = [&](PageId page) { assess({page, ~PrefixMask{0}}); };
  if (walks_owed_ > 0 && walk_.advance(table_, assess_page, rows_in_a_slice)) --walks_owed_;
  if (now >= tick_at_) tick(now);
  if (tick_at_ == never && std::exchange(wants_ticks_, false)) tick_at_ = now + tick_interval;
  report_standings();
  const bool can_write = pool_.has_requests() || (has_room() && !backlog_.empty());
  return walks_owed_ > 0 || can_write ? now : tick_at_;
}

void KernelTable::tick(Instant now) {
  const bool retries = now >= retry_at_;
  bool any_refused = false;
  for (PageId id = 0; id < pages_.size(); ++id) {
    Page& page = pages_[id];
    if (retries) assess({id, std::exchange(page.resting, 0)});
    any_refused |= page.refused != 0;
    wants_ticks_ |= page.behind != 0;
    const PrefixMask overdue = std::exchange(page.aging, page.behind) & ~page.failing;
    page.failing |= overdue;
    if (overdue != 0) note_news(id);
  }
  tick_at_ = never;
  may_log_ |= retries || !any_refused;
  if (!any_refused) {
    retry_at_ = never;
    retry_interval_ = {};
  } else if (retries || retry_at_ == never) {
    retry_at_ = now + retry_interval_;
    retry_interval_ = std::min(2 * retry_interval_ + tick_interval, longest_retry_interval);
  }
}

bool KernelTable::is_settled() const {
  return walks_owed_ == 0 && pages_with_news_.empty() && backlog_.empty() && flights_.empty() &&
         !pool_.has_requests();
}

KernelTable::Counts KernelTable::counts(std::size_t installed) const {
  Counts counts;
  for (const Page& page : pages_) {
    counts.behind += count_bits(page.behind);
    counts.refused += count_bits(page.refused);
  }
  counts.routes = installed - std::min(installed, counts.behind);
  return counts;
}

}  // namespace kestrel
