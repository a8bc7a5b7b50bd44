#include "core/decision/installer.hpp"

#include "core/decision/contest.hpp"
#include "core/decision/lingering.hpp"
#include "core/table/route_labels.hpp"
#include "core/table/tails.hpp"

namespace kestrel {
namespace {

// Enough for the waits for memory to overlap, and few enough to stay in the cache.
constexpr std::size_t rows_in_a_batch = 128;
constexpr std::size_t twins_ahead = 24;
constexpr std::size_t most_lone_rows = 16;

}  // namespace

void Installer::store(Slot source, std::span<const Edit> edits) {
  OfferId offer = OfferId::none;
  const auto wants = [&](RowId row) { return table_.offer_of(source, row) != offer; };
  const auto change = [&](RowId row) { put(source, row, offer); };
  growth_ = 0;
  for (std::size_t done = 0; done < edits.size();) {
    done += planner_.plan(edits.subspan(done));
    std::size_t twin = 0;
    for (EditPlanner::Step& step : planner_.steps()) {
      if (step.offer != offer || step.twins != 0 || step.rest_in != 0)
        table_.rows.finish_changing(wants, change);
      if (step.twins != 0) put_twins(source, std::exchange(twin, twin + step.twins), step.twins);
      offer = step.offer;
      if (const RowId rest = step.rest_in == 0 ? no_row : planner_.take_rest(step); rest != no_row)
        change(rest);
      if (step.ids.prefixes != 0) table_.rows.change(step.ids, wants, change);
    }
  }
  table_.rows.finish_changing(wants, change);
  table_.budget.take(source, growth_);
  for (const Edit& edit : table_.sources[source].noted_origins ? edits : edits.first(0)) {
    if (edit.offer != OfferId::none) note_origins(table_, edit.offer, {edit.page, edit.places});
  }
}

// Some of the planned ones. It loads the rows of those that follow them too.
inline void Installer::put_twins(Slot source, std::size_t first, std::size_t count) {
  const std::span<const EditPlanner::TwinStep> twins = planner_.twins();
  const auto row_at = [&](std::size_t at) { return twins[std::min(at, twins.size() - 1)].row; };
  for (std::size_t at = 0; first == 0 && at < twins_ahead; ++at) table_.rows.prefetch(row_at(at));
  for (std::size_t at = first; at < first + count; ++at) {
    table_.rows.prefetch(row_at(at + twins_ahead));
    const Row& soon = table_.rows[row_at(at + twins_ahead / 3)];
    soon.prefetch_offers();
    table_.offers.prefetch(soon.installed);
    put(source, twins[at].row, twins[at].offer);
  }
}

void Installer::put(Slot source, RowId row, OfferId offer) {
  effort::spend(10);
  Row& routes = table_.rows[row];
  const std::size_t at = table_.position_of(source, routes);
  const OfferId before = table_.offer_at(source, routes, at);
  if (before == offer) return;
  const unsigned size = table_.rows.size_of(row);
  if (before == OfferId::none) {
    growth_ -= routes.heap_bytes();
    routes.insert(at, offer);
    growth_ += routes.heap_bytes();
    sources_near_[row / 64] |= mask_of(source);
  } else {
    offer == OfferId::none ? routes.erase(at) : routes.replace(at, offer);
    ++dropped_of(source);
    emptied_prefixes_ += routes.offer_at(0) == OfferId::none ? size : 0;
  }
  count(table_.sources[source], offer, size);
  count(table_.sources[source], before, -std::ptrdiff_t{size});
  note_change(row, before, offer);
}

// Not if both offers are behind the installed route, and that is there on its merits.
bool Installer::may_alter_decision(const Row& row, OfferId before, OfferId after) const {
  const Rank holder = table_.offers.rank(row.installed);
  const auto is_comparable = [&](OfferId id) {
    return !holder.is_tailed() || id == OfferId::none ||
           (table_.offers.rank(id).is_tailed() && home_of(id) == home_of(row.installed));
  };
  if (holder.lingers() || !is_comparable(before) || !is_comparable(after) ||
      !table_.source_of(row.installed).is_usable() ||
      table_.offers.rank(before).order() <= holder.order())
    return true;
  const std::uint64_t order = table_.offers.rank(after).order();
  if (order != holder.order()) return order < holder.order();
  // A tie that is lost without a look at the MEDs. Only for a wide row is that worth finding out.
  return row.heap_bytes() == 0 ||
         choose_by_rank(table_, std::array{row.installed, after}) != row.installed;
}

void Installer::note_change(RowId row, OfferId before, OfferId after) {
  if (may_alter_decision(table_.rows[row], before, after)) {
    undecided_.add(row);
    is_news_of_a_wave_ ? brought_.add(row) : void(brought_.remove(row));
  } else {
    stirred_.add(row);
  }
  if (in_event_.size() <= most_lone_rows) in_event_.push_back(row);
  if (watched_.has(row) && table_.offers.rank(before).is_eligible() &&
      (before != after || !table_.source_of(before).is_usable()) && !on_death_(row, before))
    watched_.remove(row);
  const Slot source = table_.offers.source_of(before == OfferId::none ? after : before);
  if (!feed_.are_offers_followed() &&
      table_.sources[source].relationship != Relationship::route_server_client)
    return;
  for (PrefixGroup room; const PrefixGroup ids : table_.rows.members(row, room))
    offer_changes_.push_back({source, ids, before, after});
}

void Installer::end_event() {
  if (in_event_.size() <= most_lone_rows)
    lone_.insert(lone_.end(), in_event_.begin(), in_event_.end());
  in_event_.clear();
}

void Installer::set_label(PrefixGroup group, Label label) {
  store_intake_in(group.page);
  table_.rows.for_each_row(group, [&](PrefixGroup part, RowId row) {
    const std::span<const OfferId> offers = table_.rows[row].offers();
    for (const OfferId old : std::vector(offers.begin(), offers.end())) {
      // A prefix that was listed without a label may have labelled offers.
      const Offer whole{table_.offers[old].spelled_out({}, whole_)};
      rename(part, old, table_.offers.intern(whole.fitted_to(label, fitted_), family_of(old)));
    }
  });
  table_.prefixes.add_label(group, label);
}

void Installer::name_offers(const Catalog& catalog) {
  const Offer own{catalog.own_offer};
  const OfferId named = table_.offers.intern(own.words(), catalog.family);
  for (Entry entry = 0; entry < catalog.size && named != OfferId::none; ++entry) {
    const PrefixId place = catalog.place_of_entry(entry);
    if (table_.twins.id_at(place) == place) continue;
    const auto [id, home] = table_.twins.resolve(place);
    const OfferId old = offer_of(table_, id, own.source());
    if (old == OfferId::none || home >= most_named_homes ||
        !std::ranges::equal(table_.offers[old].spelled_out(label_of(table_, old, id), whole_),
                            own.spelled_out(table_.prefixes.label(place), fitted_)))
      continue;
    rename(group_of(id), old, named_by(named, home));
    if (place_of(id) == page_size - 1 && table_.catalogs.role(page_of(id)).catalog == no_catalog)
      table_.rows.merge_in_page(page_of(id));
  }
}

// For another form of the same route, so no neighbor is told.
void Installer::rename(PrefixGroup ids, OfferId before, OfferId after) {
  if (after == before || after == OfferId::none) return;
  const Slot source = table_.offers.source_of(before);
  const auto wants = [](RowId /*row*/) { return true; };
  const auto change = [&](RowId id) {
    Row& row = table_.rows[id];
    row.replace(table_.position_of(source, row), after);
    if (row.installed == before) row.installed = after;
    if (on_rename_) on_rename_(id, before, after);
    stirred_.add(id);
    ++dropped_of(source);
  };
  table_.rows.change(ids, wants, change);
  table_.rows.finish_changing(wants, change);
}

void Installer::change_state(Slot source, SourceState state) {
  table_.sources[source].state = state;
  table_.sources[source].recent_states |= 1U << std::to_underlying(state);
  is_swept_.resize(table_.sources.size());
  if (!is_swept_[source]) swept_.push_back(source);
  is_swept_[source] = true;
  for (std::size_t word = 0; word < sources_near_.size(); ++word) {
    if ((sources_near_[word] & mask_of(source)) != 0) unswept_.add_word(word, ~std::uint64_t{0});
  }
  unswept_.remove(no_row);
}

void Installer::sweep(std::size_t rows) {
  is_swept_.resize(table_.sources.size());
  unswept_.take(rows, rows_);
  const auto visit = [this](RowId row, OfferId offer) {
    const Slot source = table_.offers.source_of(offer);
    if (offer == OfferId::none || !is_swept_[source]) return;
    table_.sources[source].state == SourceState::lost ? put(source, row, OfferId::none)
                                                      : note_change(row, offer, offer);
  };
  for (const RowId row : rows_) {
    const Row& later = table_.rows[std::min(row + 32, table_.rows.end() - 1)];
    later.prefetch_offers();
    table_.offers.prefetch(later.installed);
    const std::span<const OfferId> offers = table_.rows[row].offers();
    if (8 * swept_.size() < offers.size()) {
      for (const Slot source : swept_) visit(row, table_.offer_of(source, row));
    } else {
      for (const OfferId offer : std::views::reverse(offers)) visit(row, offer);
    }
  }
}

void Installer::end_sweep() {
  if (!unswept_.empty()) return;
  for (const Slot slot : swept_) {
    table_.sources[slot].recent_states = 1U << std::to_underlying(table_.sources[slot].state);
    is_swept_[slot] = false;
  }
  swept_.clear();
}

std::span<Decision> Installer::propose() {
  undecided_.take(rows_in_a_batch, rows_);
  for (const RowId row : rows_) table_.rows.prefetch(row);
  for (const RowId row : rows_) table_.rows[row].prefetch_offers();
  for (const RowId row : rows_) {
    for (const OfferId offer : table_.rows[row].offers()) table_.offers.prefetch(offer);
  }
  decisions_.clear();
  for (const RowId row : rows_) {
    const OfferId best = choose(row);
    decisions_.push_back({row, table_.rows[row].installed, best});
  }
  return decisions_;
}

inline OfferId Installer::choose(RowId row) {
  std::optional<OfferId> best = choose_by_rank(table_, table_.rows[row].offers());
  if (!best) [[unlikely]]
    best = choose_by_attributes(row);
  const OfferId installed = table_.rows[row].installed;
  const Slot holder = table_.offers.source_of(installed);
  if (*best == OfferId::none || holder == local_slot || table_.offers.source_of(*best) == holder)
    return *best;
  const OfferId drained = table_.offer_of(holder, row);
  const bool stays = table_.offers.rank(drained).lingers() &&
                     lingers(table_, table_.rows[row].offers(), drained, *best);
  return stays ? drained : *best;
}

// Unless tails make their ranks unfair, only the attributes of those that tie are read.
OfferId Installer::choose_by_attributes(RowId row) {
  const bool is_mixed = have_mixed_tails(table_, table_.rows[row].offers());
  if (is_mixed) split_by_labels(row);
  const auto order = [&](OfferId id) {
    return is_mixed ? 0 : order_of(table_.offers.rank(id), table_.source_of(id));
  };
  const std::span<const OfferId> offers = table_.rows[row].offers();
  const std::uint64_t least = std::ranges::min(offers | std::views::transform(order));
  boost::container::small_vector<OfferId, 16> tied;
  std::ranges::copy_if(offers, std::back_inserter(tied),
                       [&](OfferId id) { return order(id) == least; });
  PrefixGroup room;
  const Contest contest{
      table_, {tied.data(), tied.size()}, first_of(table_.rows.members(row, room).front())};
  return contest.id_at(best_among(contest.offers(), table_.sources));
}

// The row may keep any of its parts. It is marked first, so that all the others are too.
void Installer::split_by_labels(RowId row) {
  PrefixGroup room;
  const std::span<const PrefixGroup> members = table_.rows.members(row, room);
  const auto wants = [](RowId /*row*/) { return true; };
  const auto change = [](RowId /*part*/) {};
  bool is_first = true;
  for (PrefixGroup left : std::vector(members.begin(), members.end())) {
    while (left.prefixes != 0) {
      PrefixGroup alike = left;
      narrow_to_labels(table_, row, alike);
      left.prefixes &= ~alike.prefixes;
      if (std::exchange(is_first, false)) continue;
      mark(row);
      table_.rows.change(alike, wants, change);
      table_.rows.finish_changing(wants, change);
    }
  }
}

void Installer::install(std::span<const Decision> decisions) {
  for (const Decision& decision : decisions) {
    table_.rows[decision.row].installed = decision.after;
    table_.outdated.remove(decision.row);
    brought_.remove(decision.row);
    stirred_.add(decision.row);
  }
}

void Installer::split(RowId from, RowId to) {
  for (RowSet* set : {&undecided_, &brought_, &unswept_, &table_.outdated}) set->copy(from, to);
  stirred_.add(to);
  const Row& row = table_.rows[to];
  for (const OfferId offer : row.offers())
    sources_near_[to / 64] |= mask_of(table_.offers.source_of(offer));
  growth_ += table_.bytes_for_a_row() + row.heap_bytes();
}

bool Installer::may_merge(RowId row, RowId into) const {
  const auto agree = [=](const RowSet& set) { return set.has(row) == set.has(into); };
  return agree(undecided_) && agree(brought_) && agree(unswept_) && agree(table_.outdated);
}

void Installer::merged(RowId row, RowId /*into*/) {
  for (RowSet* set : {&undecided_, &brought_, &unswept_, &table_.outdated, &stirred_})
    set->remove(row);
}

}  // namespace kestrel
