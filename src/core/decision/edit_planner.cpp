#include "core/decision/edit_planner.hpp"
#include <boost/container/static_vector.hpp>
#include "core/base/effort.hpp"

namespace kestrel {

namespace {

// Enough for the waits for memory to overlap, and few enough to stay in the cache.
constexpr std::size_t edits_in_a_batch = 128;

}  // namespace

std::size_t EditPlanner::plan(std::span<const Edit> edits) {
  // Edits with one offer for one catalog, in the order of its blocks.
  boost::container::static_vector<std::pair<Catalog*, std::span<const Edit>>, edits_in_a_batch>
      runs;
  for (const Edit& edit : edits.first(std::min(edits_in_a_batch, edits.size())))
    table_.catalogs.prefetch_role(edit.page);
  std::size_t end = 0;
  while (end < std::min(edits_in_a_batch, edits.size())) {
    const std::size_t first = end++;
    PageRole role = table_.catalogs.role(edits[first].page);
    Catalog* catalog = role.catalog == no_catalog ? nullptr : &table_.catalogs[role.catalog];
    for (; end < edits.size(); ++end) {
      const PageRole last = std::exchange(role, table_.catalogs.role(edits[end].page));
      const bool goes_on = catalog == nullptr
                               ? end < edits_in_a_batch
                               : role.block > last.block && edits[end].offer == edits[first].offer;
      if (role.catalog != last.catalog || !goes_on) break;
    }
    runs.emplace_back(catalog, edits.subspan(first, end - first));
    if (catalog != nullptr) load_catalog(*catalog, runs.back().second);
  }
  for (const auto& [catalog, run] : runs) {
    if (catalog != nullptr) table_.rows.prefetch_class(table_.rows[catalog->rest]);
  }
  steps_.clear();
  twin_count_ = 0;
  for (const auto& [catalog, run] : runs) {
    if (catalog != nullptr) {
      plan(*catalog, run);
      continue;
    }
    for (const Edit& edit : run)
      steps_.emplace_back(PrefixGroup{edit.page, edit.places}, edit.offer);
  }
  load_rows();
  effort::spend(steps_.size() + 3 * twin_count_ + loading_.size());
  return end;
}

inline void EditPlanner::load_catalog(Catalog& catalog, std::span<const Edit> edits) const {
  table_.rows.prefetch(catalog.rest);
  if (catalog.lone_twins.empty()) return;
  catalog.lone_twins.put_in_order(catalog.pages.size());
  for (const Edit& edit : edits)
    catalog.lone_twins.prefetch(table_.catalogs.role(edit.page).block, edit.places);
}

// Twins go first. What is left is then mostly the catalog's rest, which needs no look at its pages.
void EditPlanner::plan(Catalog& catalog, std::span<const Edit> edits) {
  const OfferId offer = edits.front().offer;
  const auto block_of = [this](const Edit& edit) { return table_.catalogs.role(edit.page).block; };
  const LoneTwins& lone = catalog.lone_twins;
  const auto lone_in = [&](const Edit& edit) {
    return lone.empty() ? 0 : edit.places & lone.in_block(block_of(edit));
  };
  EntrySet twins;
  for (const Edit& edit : edits) twins.add(block_of(edit), lone_in(edit));
  if (!twins.empty()) add_twins(catalog, twins, offer);

  const auto aliases_in = [&](const Edit& edit) {
    return catalog.has_runs_of_twins ? edit.places & table_.twins.aliases(edit.page) : 0;
  };
  const std::size_t first_alias = steps_.size();
  for (const Edit& edit : catalog.has_runs_of_twins ? edits : edits.first(0)) {
    for (const unsigned at : SetBits{aliases_in(edit) & ~lone_in(edit)})
      add_step_for_alias(prefix_id(edit.page, at), offer, first_alias);
  }
  const std::size_t first = steps_.size();
  unsigned count = 0;
  for (const Edit& edit : edits) {
    const PrefixGroup ids{edit.page, edit.places & ~lone_in(edit) & ~aliases_in(edit)};
    if (ids.prefixes == 0) continue;
    steps_.emplace_back(ids, offer);
    count += count_bits(ids.prefixes);
  }
  // The rest of a catalog that filters have divided is small, and seldom among the entries.
  if (4 * count <= catalog.size - twins.count() || count < table_.rows.size_of(catalog.rest))
    return;
  steps_[first].rest_in = static_cast<std::uint16_t>(steps_.size() - first);
  if (count + lone.all().size() == catalog.size)
    steps_[first].others = static_cast<std::uint16_t>(count);
  table_.offers.prefetch(table_.rows[catalog.rest].installed);
}

void EditPlanner::add_twins(const Catalog& catalog, const EntrySet& entries, OfferId offer) {
  const std::span<const LoneTwin> all = catalog.lone_twins.all();
  const unsigned count = entries.count();
  if (twins_.size() < twin_count_ + count) twins_.resize(twin_count_ + count);
  TwinStep* next = twins_.data() + std::exchange(twin_count_, twin_count_ + count);
  steps_.emplace_back().twins = static_cast<std::uint16_t>(count);
  const auto add = [&](LoneTwin twin) {
    OfferId its = offer;
    if (is_named(offer)) {
      its = named_by(offer, twin.home);
    } else if (offer != OfferId::none) {
      its = named_at(offer, {table_.rows[twin.row].first(), twin.home},
                     catalog.place_of_entry(twin.entry));
    }
    *next++ = {twin.row, its};
  };
  if (count == all.size()) {
    std::ranges::for_each(all, add);
    return;
  }
  for (const unsigned block : SetBits{entries.blocks()}) {
    for (const unsigned place : SetBits{entries.in_block(block)})
      add(*catalog.lone_twins.find(block, place));
  }
}

// It may join a step from `first` on. An earlier one may stand for just another catalog's rest.
void EditPlanner::add_step_for_alias(PrefixId alias, OfferId offer, std::size_t first) {
  effort::spend(1);
  const Twins::Home home = table_.twins.resolve(alias);
  const PrefixGroup ids = group_of(home.place);
  offer = named_at(offer, home, alias);
  if (steps_.size() > first && steps_.back().offer == offer && steps_.back().ids.page == ids.page) {
    steps_.back().ids.prefixes |= ids.prefixes;
  } else {
    steps_.push_back({ids, offer});
  }
}

inline RowId EditPlanner::rest_of(const Step& step) const {
  return table_.catalogs[table_.catalogs.role(step.ids.page).catalog].rest;
}

// The rest has no lone twin, so if it is as large as all the others, it is just those.
inline bool EditPlanner::is_whole_rest(const Step& first) const {
  return first.others != 0 && rest_of(first) != no_row &&
         first.others == table_.rows.size_of(rest_of(first));
}

RowId EditPlanner::take_rest(Step& first) {
  const std::span steps{&first, first.rest_in};
  const RowId rest = rest_of(first);
  if (rest == no_row) return no_row;
  if (is_whole_rest(first)) {
    for (Step& step : steps) step.ids.prefixes = 0;
    return rest;
  }
  PrefixGroup room;
  std::array<PrefixMask, most_blocks> taken{};
  std::size_t at = 0;
  for (const PrefixGroup group : table_.rows.members(rest, room)) {
    while (at < steps.size() && steps[at].ids.page != group.page) ++at;
    if (at == steps.size() || (group.prefixes & ~steps[at].ids.prefixes) != 0) return no_row;
    taken[at++] = group.prefixes;
  }
  for (at = 0; at < steps.size(); ++at) steps[at].ids.prefixes ^= taken[at];
  return rest;
}

// An offer that has no name, or can have none, cannot leave its label to the alias.
inline OfferId EditPlanner::named_at(OfferId offer, Twins::Home home, PrefixId alias) {
  if (home.number == 0) return offer;
  if (is_named(offer) && home.number < most_named_homes) [[likely]]
    return named_by(offer, home.number);
  if (offer == OfferId::none) return offer;
  const Offer whole{table_.offers[offer].spelled_out(table_.prefixes.label(alias), whole_)};
  return table_.offers.intern(whole.fitted_to(table_.prefixes.label(home.place), fitted_),
                              family_of(offer));
}

// Each load needs the one before it, so each has a pass of its own.
void EditPlanner::load_rows() {
  const Rows& rows = table_.rows;
  to_look_up_.clear();
  loading_.clear();
  for (std::size_t at = 0; at < steps_.size(); at += std::max<std::size_t>(1, steps_[at].rest_in)) {
    if (steps_[at].ids.prefixes != 0 && !is_whole_rest(steps_[at]))
      rows.prefetch_page(to_look_up_.emplace_back(steps_[at].ids).page);
  }
  for (const PrefixGroup ids : to_look_up_) rows.page(ids.page).prefetch(lowest_bit(ids.prefixes));
  for (const PrefixGroup ids : to_look_up_) {
    const PageRows& page = rows.page(ids.page);
    if ((ids.prefixes & ~page.listed()) != 0) rows.prefetch_rest(ids.page);
    for (PrefixMask left = ids.prefixes & page.listed(); left != 0; left &= ~page.first_run(left))
      rows.prefetch(loading_.emplace_back(page.row_of(left)));
  }
  for (const RowId row : loading_) {
    rows[row].prefetch_offers();
    rows.prefetch_class(rows[row]);
    table_.offers.prefetch(rows[row].installed);
  }
  for (const RowId row : loading_) {
    if (!rows[row].is_class()) continue;
    rows.prefetch_groups(rows[row]);
    for (const OfferId offer : rows[row].offers()) table_.offers.prefetch(offer);
  }
  std::erase_if(loading_,
                [&](RowId id) { return rows[id].is_class() || rows[id].size_in_page() == 1; });
  if (!loading_.empty()) rows.expect_splits(loading_);
}

}  // namespace kestrel
