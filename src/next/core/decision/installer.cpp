#include "core/decision/installer.hpp"

#include "core/decision/contest.hpp"
#include "core/decision/lingering.hpp"
#include "core/table/route_labels.hpp"
#include "core/table/tails.hpp"

namespace kestrel {
namespace {

// Enough for the waits for memory to overlap, and few enough to stay in the cache.
constexpr std::size_t batch_size = 128;
constexpr std::size_t most_lone_rows = 16;
constexpr std::size_t bytes_beside_a_row = 8;
constexpr std::size_t bytes_for_a_bank = 16;

}  // namespace

void Installer::store(Slot source, std::span<const Edit> edits) {
  OfferId offer = OfferId::none;
  const auto wants = [&](RowId row) { return table_.offer_of(source, row) != offer; };
  const auto change = [&](RowId row) { put(source, row, offer); };
  growth_ = 0;
  while (!edits.empty()) {
    const std::span<const Edit> some = edits.first(std::min(batch_size, edits.size()));
    edits = edits.subspan(some.size());
    resolve_twins(some);
    load_rows();
    effort::spend(steps_.size());
    for (const Step& step : steps_) {
      if (step.offer != offer) table_.rows.finish_changing(wants, change);
      offer = step.offer;
      if (step.hint != nullptr && table_.rows[*step.hint].is_only(first_of(step.ids))) {
        put(source, *step.hint, offer);
        continue;
      }
      table_.rows.change(step.ids, wants, change);
      if (step.hint != nullptr) *step.hint = table_.rows.row_of(first_of(step.ids));
    }
    for (const Edit& edit : table_.sources[source].noted_origins ? some : some.first(0)) {
      if (edit.offer != OfferId::none) note_origins(table_, edit.offer, {edit.page, edit.places});
    }
  }
  table_.rows.finish_changing(wants, change);
  table_.budget.charge_for_rows(source, growth_);
}

// Scattered twins mostly have rows of their own. Among edits with one offer they go first, so that
// they do not break up a catalog's pages.
void Installer::resolve_twins(std::span<const Edit> edits) {
  Twins& twins = table_.twins;
  const auto taken_singly = [&](const Edit& edit) {
    const PrefixMask all = edit.places & twins.in_page(edit.page);
    return (all & all << 1 & all << 2) == 0 ? all : all & twins.aliases(edit.page);
  };
  for (const Edit& edit : edits) twins.prefetch_page(edit.page);
  for (const Edit& edit : edits) {
    const PrefixMask singles = taken_singly(edit);
    if (singles != edit.places) table_.rows.prefetch_page(edit.page);
    if (singles != 0) twins.prefetch(first_of({edit.page, singles}));
  }
  steps_.clear();
  for (auto first = edits.begin(), end = first; first != edits.end();) {
    for (; end != edits.end() && end->offer == first->offer; ++end) {
      for (const unsigned at : SetBits{taken_singly(*end)})
        add_step_for_twin(prefix_id(end->page, at), end->offer);
    }
    for (; first != end; ++first) {
      if (const PrefixMask ids = first->places & ~taken_singly(*first); ids != 0)
        steps_.push_back({{first->page, ids}, first->offer});
    }
  }
}

inline void Installer::add_step_for_twin(PrefixId place, OfferId offer) {
  const PrefixId id = table_.twins.resolve(place).place;
  if (id != place) offer = named_at(offer, place);
  if (id != place && !steps_.empty() && steps_.back().offer == offer &&
      steps_.back().ids.page == page_of(id)) {
    steps_.back() = {{page_of(id), steps_.back().ids.prefixes | bit(place_of(id))}, offer};
    return;
  }
  RowId& hint = table_.twins.row_hint(place);
  table_.rows.prefetch(hint);
  steps_.push_back({group_of(id), offer, &hint});
}

// An offer that has no name, or can have none, cannot leave its label to the alias.
OfferId Installer::named_at(OfferId offer, PrefixId alias) {
  const Twins::Home home = table_.twins.resolve(alias);
  if (is_named(offer) && home.number < most_named_homes) [[likely]]
    return named_by(offer, home.number);
  if (offer == OfferId::none) return offer;
  const Offer whole{table_.offers[offer].spelled_out(table_.prefixes.label(alias), whole_)};
  return table_.offers.intern(whole.fitted_to(table_.prefixes.label(home.place), fitted_),
                              family_of(offer));
}

// Each load needs the one before it, so each has a pass of its own.
void Installer::load_rows() {
  const Rows& rows = table_.rows;
  const auto listed = [&](const Step& step) {
    return step.hint != nullptr ? 0 : step.ids.prefixes & rows.page(step.ids.page).listed();
  };
  loading_.clear();
  for (const Step& step : steps_) {
    if (listed(step) != 0) rows.page(step.ids.page).prefetch();
    if (step.hint == nullptr) continue;
    *step.hint == no_row ? rows.prefetch_page(step.ids.page) : loading_.push_back(*step.hint);
  }
  for (const Step& step : steps_) {
    const PageRows& page = rows.page(step.ids.page);
    for (PrefixMask left = listed(step); left != 0; left &= ~page.first_run(left))
      rows.prefetch(loading_.emplace_back(page.row_of(left)));
  }
  for (const RowId row : loading_) rows[row].prefetch_offers();
}

void Installer::put(Slot source, RowId row, OfferId offer) {
  effort::spend(10);
  Row& routes = table_.rows[row];
  const std::span<const OfferId> all = routes.offers();
  const std::size_t at = table_.position_of(source, all);
  const bool had_one = at < all.size() && table_.offers.source_of(all[at]) == source;
  const OfferId before = had_one ? all[at] : OfferId::none;
  if (before == offer) return;
  if (!had_one) {
    growth_ -= routes.heap_bytes();
    routes.insert(at, offer);
    growth_ += routes.heap_bytes();
    sources_near_[row / 64] |= mask_of(source);
  } else {
    offer == OfferId::none ? routes.erase(at) : routes.replace(at, offer);
    ++dropped_of(source);
    if (offer == OfferId::none && all.size() == 1) emptied_prefixes_ += table_.rows.size_of(row);
  }
  Source& from = table_.sources[source];
  const auto count = [&](OfferId id, std::ptrdiff_t prefixes) {
    if (id == OfferId::none) return;
    from.received += prefixes;
    from.received_of[family_of(id)] += prefixes;
    if (table_.offers.rank(id).is_eligible()) from.accepted += prefixes;
  };
  count(offer, table_.rows.size_of(row));
  count(before, -std::ptrdiff_t{table_.rows.size_of(row)});
  note_change(row, before, offer);
}

// Not if both offers are behind the installed route, and that is there on its merits.
inline bool Installer::may_alter_decision(const Row& row, OfferId before, OfferId after) const {
  const Rank holder = table_.offers.rank(row.installed);
  const auto is_comparable = [&](OfferId id) {
    return id == OfferId::none || !holder.is_tailed() ||
           (table_.offers.rank(id).is_tailed() && home_of(id) == home_of(row.installed));
  };
  return std::min(table_.offers.rank(before).order(), table_.offers.rank(after).order()) <=
             holder.order() ||
         holder.lingers() || !is_comparable(before) || !is_comparable(after) ||
         !table_.source_of(row.installed).is_usable();
}

inline void Installer::note_change(RowId row, OfferId before, OfferId after) {
  (may_alter_decision(table_.rows[row], before, after) ? undecided_ : stirred_).add(row);
  if (in_event_.size() <= most_lone_rows) in_event_.push_back(row);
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

// For another form of the same route, so nobody is told.
void Installer::rename(PrefixGroup ids, OfferId before, OfferId after) {
  if (after == before || after == OfferId::none) return;
  const Slot source = table_.offers.source_of(before);
  const auto wants = [](RowId /*row*/) { return true; };
  const auto change = [&](RowId id) {
    Row& row = table_.rows[id];
    row.replace(table_.position_of(source, row.offers()), after);
    if (row.installed == before) row.installed = after;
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
    table_.rows[std::min(row + 16, table_.rows.end() - 1)].prefetch_offers();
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
  undecided_.take(batch_size, rows_);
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
  if (!best) [[unlikely]] {
    if (have_mixed_tails(table_, table_.rows[row].offers())) split_by_labels(row);
    PrefixGroup room;
    const Contest contest{table_, table_.rows[row].offers(),
                          first_of(table_.rows.members(row, room).front())};
    best = contest.id_at(best_among(contest.offers(), table_.sources));
  }
  const OfferId installed = table_.rows[row].installed;
  const Slot holder = table_.offers.source_of(installed);
  if (*best == OfferId::none || holder == local_slot || table_.offers.source_of(*best) == holder)
    return *best;
  const OfferId drained = table_.offer_of(holder, row);
  const bool stays = table_.offers.rank(drained).lingers() &&
                     lingers(table_, table_.rows[row].offers(), drained, *best);
  return stays ? drained : *best;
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
    stirred_.add(decision.row);
  }
}

void Installer::split(RowId from, RowId to) {
  for (RowSet* set : {&undecided_, &unswept_, &table_.outdated}) set->copy(from, to);
  stirred_.add(to);
  const Row& row = table_.rows[to];
  for (const OfferId offer : row.offers())
    sources_near_[to / 64] |= mask_of(table_.offers.source_of(offer));
  growth_ += sizeof(Row) + row.heap_bytes() + bytes_beside_a_row +
             bytes_for_a_bank * (1 + table_.sources.size() / bank_size);
}

bool Installer::may_merge(RowId row, RowId into) const {
  const auto agree = [=](const RowSet& set) { return set.has(row) == set.has(into); };
  return agree(undecided_) && agree(unswept_) && agree(table_.outdated);
}

void Installer::merged(RowId row, RowId /*into*/) {
  for (RowSet* set : {&undecided_, &unswept_, &table_.outdated, &stirred_}) set->remove(row);
}

}  // namespace kestrel
