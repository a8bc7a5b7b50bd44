#include "core/table/rows.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <boost/container/static_vector.hpp>
#include <tuple>

#include "core/base/effort.hpp"

namespace kestrel {
namespace {

// Fewer prefixes are cheaper in rows of their pages.
constexpr unsigned smallest_class = 4;

unsigned count_prefixes(std::span<const PrefixGroup> groups) {
  unsigned count = 0;
  for (const PrefixGroup group : groups) count += count_bits(group.prefixes);
  return count;
}

bool have_equal_routes(const Row& one, const Row& other) {
  return one.installed == other.installed && std::ranges::equal(one.offers(), other.offers());
}

bool is_empty(PrefixGroup group) { return group.prefixes == 0; }

// Rows with twins merge only within their page. In a class the next repair would split them off.
struct Candidate {
  std::size_t hash = 0;
  PageId only_in = 0;
  bool is_listed = true;
  RowId row = no_row;
  auto operator<=>(const Candidate&) const = default;
};

// Most pages have no equal rows, which a sieve tells sooner than sorting.
bool may_have_equals(std::span<const Candidate> candidates) {
  std::array<std::uint8_t, 4096> last_with{};
  const auto may_have_an_equal = [&](const Candidate& one) {
    const unsigned earlier =
        std::exchange(last_with[one.hash % last_with.size()], &one - candidates.data() + 1);
    return earlier != 0 && candidates[earlier - 1].row != one.row;
  };
  return std::ranges::any_of(candidates, may_have_an_equal);
}

void load_to_merge(const Rows& rows, std::span<const RowId> ids) {
  const auto unless_kept_apart = [&](RowId id) { return rows.kept_apart().has(id) ? no_row : id; };
  for (const RowId id : ids) rows.prefetch(unless_kept_apart(id));
  for (const RowId id : ids) rows[unless_kept_apart(id)].prefetch_offers();
}

}  // namespace

Rows::Rows(Catalogs& catalogs, const Twins& twins) : catalogs_{catalogs}, twins_{twins} {
  pages_.reserve(1);  // a page may be prefetched before it is added
  rows_.grow_to(64);
  vacant_.add_all_below(end());
}

RowId Rows::narrow(PrefixGroup& group) const {
  const PageRows& rows = pages_[group.page];
  if ((rows.listed() & group.prefixes & -group.prefixes) == 0) {
    group.prefixes &= ~rows.listed();
    return rest_of(group.page);
  }
  const RowId id = rows.row_of(group.prefixes);
  if (!is_one_bit(group.prefixes))
    group.prefixes &= rows_[id].is_class() ? rows.members(id) : members_in_page(id).prefixes;
  return id;
}

// The lowest vacant id is taken, so that rows stay close together.
RowId Rows::copy(RowId from) {
  if (vacant_.empty()) {
    lowest_vacant_word_ = end() / 64;
    rows_.grow_to(end() + 64);
    for (RowFollower* follower : followers_) follower->fit(end());
    vacant_.add_word(lowest_vacant_word_, ~std::uint64_t{0});
  }
  while (vacant_.word(lowest_vacant_word_) == 0) ++lowest_vacant_word_;
  const auto id =
      static_cast<RowId>(lowest_vacant_word_ * 64 + lowest_bit(vacant_.word(lowest_vacant_word_)));
  vacant_.remove(id);
  ++count_;
  if (from == no_row) return id;
  rows_[id].copy_routes_of(rows_[from]);
  for (RowFollower* follower : followers_) follower->split(from, id);
  return id;
}

// The caller takes the part from the old row's members.
RowId Rows::split_off(RowId from, PrefixGroup part) {
  const RowId id = copy(from);
  rows_[id].set_members(part);
  pages_[part.page].set(part.prefixes, id);
  return id;
}

void Rows::make_class(RowId id, std::vector<PrefixGroup> groups) {
  if (vacant_classes_.empty()) {
    vacant_classes_.push_back(static_cast<std::uint32_t>(classes_.size()));
    classes_.emplace_back();
  }
  rows_[id].set_class(vacant_classes_.back());
  vacant_classes_.pop_back();
  const unsigned size = count_prefixes(groups);
  std::uint64_t blocks = 0;
  for (const PrefixGroup group : groups) blocks |= bit(catalogs_.role(group.page).block);
  class_of(id) = {std::move(groups), blocks, size};
}

RowId Rows::add_class(RowId from, std::vector<PrefixGroup> groups) {
  const RowId id = copy(from);
  make_class(id, std::move(groups));
  return id;
}

void Rows::add_rest(Catalog& catalog, std::vector<PrefixGroup> ids) {
  std::erase_if(ids, is_empty);
  if (!ids.empty()) catalog.rest = add_class(no_row, std::move(ids));
}

RowId Rows::set_apart(PrefixId id) {
  const PrefixGroup one = group_of(id);
  RowId row = row_of(id);
  if (row != no_row && size_of(row) == 1) {
    if (rows_[row].is_class()) free_class(row);
    rows_[row].set_members(one);
    pages_[one.page].set(one.prefixes, row);
    if (row == rest_of(one.page)) catalogs_[catalogs_.role(one.page).catalog].rest = no_row;
  } else {
    if (rows_[row].is_class()) {
      Class& whole = class_of(row);
      const unsigned block = catalogs_.role(one.page).block;
      const auto group = whole.groups.begin() + whole.position_of(block);
      --whole.size;
      if (group->prefixes ^= one.prefixes; is_empty(*group)) {
        whole.groups.erase(group);
        whole.blocks ^= bit(block);
      }
    } else if (row != no_row) {
      rows_[row].set_members({one.page, members_in_page(row).prefixes ^ one.prefixes});
    }
    row = split_off(row, one);
  }
  kept_apart_.add(row);
  return row;
}

// Each load needs the one before it, so each has a pass of its own.
void Rows::prefetch_to_set_apart(std::span<const PrefixId> ids) const {
  boost::container::static_vector<RowId, page_size> rests;
  for (const PrefixId id : ids) {
    pages_[page_of(id)].prefetch(place_of(id));
    prefetch(rests.emplace_back(rest_of(page_of(id))));
  }
  expect_splits({rests.data(), rests.size()});
  for (const RowId rest : rests) {
    prefetch_class(rows_[rest]);
    rows_[rest].prefetch_offers();
  }
  for (std::size_t at = 0; at < ids.size(); ++at) {
    if (!rows_[rests[at]].is_class()) continue;
    const Class& whole = classes_[rows_[rests[at]].class_index()];
    prefetch_line(whole.groups.data() + whole.position_of(catalogs_.role(page_of(ids[at])).block));
  }
}

Rows::Met& Rows::meet(RowId id) {
  // Most catalogs have only one class.
  if (met_.empty()) return met_.emplace_back(id);
  if (met_.front().row == id) return met_.front();
  std::uint32_t& at = class_of(id).met_at;
  if (at < met_.size() && met_[at].row == id) return met_[at];
  at = static_cast<std::uint32_t>(met_.size());
  return met_.emplace_back(id);
}

// Of a catalog's rest the smaller side moves, since only the rest need not be listed.
void Rows::split_class(Met met) {
  const unsigned size = class_of(met.row).size;
  const bool stays =
      met.count == size || (met.row == catalogs_[put_off_in_].rest && 2 * met.count > size);
  if (met.count != size) move_out(met.row, stays ? class_of(met.row).blocks : met.blocks, !stays);
  if (stays) isolated_.push_back(met.row);
}

// Twins go their own ways, so they get rows of their pages at once.
void Rows::move_out(RowId from, std::uint64_t blocks, bool those_put_off) {
  boost::container::static_vector<PrefixGroup, most_blocks> moving;
  unsigned plain = 0;
  Class& whole = class_of(from);
  std::uint64_t emptied = 0;
  for (const unsigned block : SetBits{blocks}) {
    PrefixGroup& group = whole.groups[whole.position_of(block)];
    const PrefixMask part =
        group.prefixes & (those_put_off ? put_off_.in_block(block) : ~put_off_.in_block(block));
    if (part == 0) continue;
    group.prefixes &= ~part;
    if (group.prefixes == 0) emptied |= bit(block);
    moving.push_back({group.page, part});
    whole.size -= count_bits(part);
    plain += count_bits(part & ~twins_.in_page(group.page));
  }
  if (emptied != 0) std::erase_if(whole.groups, is_empty);
  whole.blocks &= ~emptied;

  const bool makes_class = plain >= smallest_class && moving.size() > 1;
  const auto note = [&](RowId id) {
    if (those_put_off) isolated_.push_back(id);
  };
  std::vector<PrefixGroup> together;
  for (const PrefixGroup group : moving) {
    const PrefixMask apart =
        makes_class ? group.prefixes & twins_.in_page(group.page) : group.prefixes;
    if (apart != 0) note(split_off(from, {group.page, apart}));
    if (apart != group.prefixes) together.push_back({group.page, group.prefixes & ~apart});
  }
  if (!makes_class) return;
  const RowId id = add_class(from, std::move(together));
  for (const PrefixGroup group : class_of(id).groups) pages_[group.page].set(group.prefixes, id);
  note(id);
}

void Rows::dissolve_classes(Catalog& catalog) {
  const auto dissolve = [this](RowId id) {
    RowId heir = no_row;
    for (const PrefixGroup group : std::exchange(class_of(id).groups, {}))
      heir = split_off(id, group);
    vacate(id, heir);
  };
  if (catalog.rest != no_row) dissolve(std::exchange(catalog.rest, no_row));
  for (const PageId page : catalog.pages) {
    for_each_row({page, pages_[page].listed()}, [&](PrefixGroup /*part*/, RowId id) {
      if (rows_[id].is_class()) dissolve(id);
    });
  }
}

auto Rows::candidates_in(std::span<const PageId> pages, const Catalog* catalog) const {
  std::vector<Candidate> candidates;
  candidates.reserve(page_size + 1);
  const auto add = [&](RowId id, PageId only_in, bool is_listed) {
    const std::span<const OfferId> offers = rows_[id].offers();
    candidates.push_back({XXH3_64bits(offers.data(), offers.size_bytes()), only_in, is_listed, id});
  };
  constexpr PageId anywhere = ~PageId{0};
  if (catalog == nullptr || catalog->rest != no_row)
    add(catalog == nullptr ? no_row : catalog->rest, anywhere, false);
  for (const PageId page : pages) {
    if (catalog != nullptr && has_only_scattered_twins(page)) continue;
    load_to_merge(*this, pages_[page].runs());
    for (const RowId id : pages_[page].runs()) {
      if (kept_apart_.has(id)) continue;
      const bool stays = catalog != nullptr && !rows_[id].is_class() &&
                         (members_in_page(id).prefixes & twins_.in_page(page)) != 0;
      add(id, stays ? page : anywhere, true);
    }
  }
  return candidates;
}

RowId Rows::merge(std::span<const PageId> pages, Catalog* catalog) {
  std::vector<Candidate> candidates = candidates_in(pages, catalog);
  effort::spend(10 * candidates.size());
  if (catalog == nullptr && !may_have_equals(candidates)) return no_row;
  std::ranges::sort(candidates);
  candidates.erase(std::ranges::unique(candidates).begin(), candidates.end());
  const Candidate* leader = nullptr;
  RowId refused = no_row;
  for (const Candidate& one : candidates) {
    const auto agrees = [&](const RowFollower* follower) {
      return follower->may_merge(one.row, leader->row);
    };
    const bool is_equal = leader != nullptr && leader->hash == one.hash &&
                          leader->only_in == one.only_in &&
                          have_equal_routes(rows_[one.row], rows_[leader->row]);
    if (is_equal && std::ranges::all_of(followers_, agrees)) {
      absorb(one.row, leader->row, catalog);
      continue;
    }
    if (is_equal) refused = one.row;
    leader = &one;
  }
  return refused;
}

void Rows::absorb(RowId id, RowId into, const Catalog* catalog) {
  PrefixGroup room;
  const std::span<const PrefixGroup> joining = members(id, room);
  if (into != no_row && !rows_[into].is_class()) {
    const PrefixGroup own = members_in_page(into);
    if (joining.size() == 1 && joining.front().page == own.page) {
      rows_[into].set_members({own.page, own.prefixes | joining.front().prefixes});
    } else {
      make_class(into, {own});
    }
  }
  const bool is_listed = into != no_row && (catalog == nullptr || into != catalog->rest);
  for (const PrefixGroup group : joining) {
    pages_[group.page].set(group.prefixes, is_listed ? into : no_row);
    if (!rows_[into].is_class()) continue;
    Class& whole = class_of(into);
    const std::uint64_t block = bit(catalogs_.role(group.page).block);
    auto place = whole.groups.begin() + count_bits(whole.blocks & (block - 1));
    if ((whole.blocks & block) == 0) place = whole.groups.insert(place, {group.page, 0});
    whole.blocks |= block;
    place->prefixes |= group.prefixes;
    whole.size += count_bits(group.prefixes);
  }
  vacate(id, into);
}

void Rows::free_class(RowId id) {
  class_of(id) = {};
  vacant_classes_.push_back(rows_[id].class_index());
}

void Rows::vacate(RowId id, RowId into) {
  for (RowFollower* follower : followers_) follower->merged(id, into);
  if (rows_[id].is_class()) free_class(id);
  rows_[id].clear();
  vacant_.add(id);
  lowest_vacant_word_ = std::min<std::size_t>(lowest_vacant_word_, id / 64);
  --count_;
}

void Rows::release_vacant_ids() {
  for (RowId first = 0, next = 0; first < end(); first = next += 64) {
    while (~vacant_.word(next / 64) == 0) next += 64;
    if (next == first) continue;
    rows_.release(first, next);
    for (RowFollower* follower : followers_) follower->release_ids(first, next);
  }
}

}  // namespace kestrel
