#pragma once

#include <vector>

#include "core/base/zeroed_array.hpp"
#include "core/table/catalogs.hpp"
#include "core/table/page_rows.hpp"
#include "core/table/row.hpp"
#include "core/table/twins.hpp"

namespace kestrel {

// Whoever keeps something for each row. What it keeps for no_row is blank, and stays so.
class RowFollower {
 public:
  RowFollower() = default;
  RowFollower(const RowFollower&) = delete;
  RowFollower& operator=(const RowFollower&) = delete;
  RowFollower(RowFollower&&) = delete;
  RowFollower& operator=(RowFollower&&) = delete;
  virtual ~RowFollower() = default;

  // Ids below this one may be used from now on.
  virtual void fit(RowId /*end*/) {}
  // These rows may be about to split.
  virtual void expect_splits(std::span<const RowId> /*rows*/) const {}
  // A blank row has taken some of another's prefixes, and must get all its state.
  virtual void split(RowId from, RowId to) = 0;
  // Whether the first row's prefixes could join the other row.
  [[nodiscard]] virtual bool may_merge(RowId row, RowId into) const = 0;
  // They have. The first must become blank.
  virtual void merged(RowId /*row*/, RowId /*into*/) {}
  // These ids are vacant, and their memory may go back to the system.
  virtual void release_ids(RowId /*first*/, RowId /*end*/) {}
};

// Divides the prefixes into rows. A row splits when part of it changes, and equal rows merge later.
// Neither changes anything for any prefix.
class Rows {
 public:
  Rows(Catalogs& catalogs, const Twins& twins);

  void add_follower(RowFollower& follower) {
    followers_.push_back(&follower);
    follower.fit(end());
  }
  void fit(PageId pages) { pages_.grow_to(pages); }

  // Some ids below it are vacant. Those rows are blank, and have no prefixes.
  [[nodiscard]] RowId end() const { return static_cast<RowId>(rows_.size()); }
  [[nodiscard]] bool is_vacant(RowId id) const { return id == no_row || vacant_.has(id); }
  [[nodiscard]] std::size_t count() const { return count_; }
  // A set must not have a vacant id, or the row that takes it would be in the set by accident.
  void add_all_to(RowSet& set) const {
    for (std::size_t word = 0; word < end() / 64; ++word) {
      if (~vacant_.word(word) != 0) set.add_word(word, ~vacant_.word(word));
    }
    set.remove(no_row);
  }
  const Row& operator[](RowId id) const { return rows_[id]; }
  Row& operator[](RowId id) { return rows_[id]; }
  [[nodiscard]] const PageRows& page(PageId id) const { return pages_[id]; }
  void prefetch(RowId id) const { prefetch_line(&rows_[id]); }
  void prefetch_page(PageId id) const { prefetch_line(pages_.data() + id); }

  // Some time after its page.
  void prefetch_members(const Row& row) const {
    if (row.size_in_page() > 1) pages_[page_of(row.first())].prefetch(place_of(row.first()));
  }
  // These two, one some time after the other, for a row that may be a class.
  void prefetch_class(const Row& row) const {
    if (row.is_class()) prefetch_bytes(&classes_[row.class_index()], sizeof(Class));
  }
  void prefetch_groups(const Row& row) const {
    if (row.is_class()) prefetch_bytes(classes_[row.class_index()].groups.data(), 64);
  }
  void expect_splits(std::span<const RowId> ids) const {
    for (const RowFollower* follower : followers_) follower->expect_splits(ids);
  }
  void prefetch_rest(PageId page) const { prefetch_groups(rows_[rest_of(page)]); }

  [[nodiscard]] unsigned size_of(RowId id) const {
    const Row& row = rows_[id];
    return row.is_class() ? classes_[row.class_index()].size : row.size_in_page();
  }
  // A row's prefixes. `room` may come to hold them. They are valid until a row splits or merges.
  [[nodiscard]] std::span<const PrefixGroup> members(RowId id, PrefixGroup& room) const {
    const Row& row = rows_[id];
    if (row.is_class()) return classes_[row.class_index()].groups;
    room = members_in_page(id);
    return {&room, 1};
  }
  // Narrows the group to those in the row of the lowest, and returns that.
  RowId narrow(PrefixGroup& group) const;
  [[nodiscard]] RowId row_of(PrefixId id) const {
    const PageRows& rows = pages_[page_of(id)];
    const PrefixMask prefix = bit(place_of(id));
    return (rows.listed() & prefix) != 0 ? rows.row_of(prefix) : rest_of(page_of(id));
  }
  // Calls `visit(part, row)` until each prefix has been in a part.
  template <typename Visit>
  void for_each_row(PrefixGroup group, const Visit& visit) const {
    while (group.prefixes != 0) {
      PrefixGroup part = group;
      const RowId row = narrow(part);
      group.prefixes &= ~part.prefixes;
      visit(part, row);
    }
  }

  // Calls `change(row)` for rows that have just these prefixes, having split them off as needed. It
  // leaves out rows, and no_row, for which `wants(row)` is false. A catalog's classes are put off,
  // to be split once for all their pages: end with finish_changing(), and the same two functions.
  template <typename Wants, typename Change>
  void change(PrefixGroup group, const Wants& wants, const Change& change);
  template <typename Wants, typename Change>
  void finish_changing(const Wants& wants, const Change& change);

  // Gives the prefix a row of its own, which merges with no other until let_merge().
  RowId set_apart(PrefixId id);
  // For up to a page's worth of prefixes, some time after their pages and catalogs.
  void prefetch_to_set_apart(std::span<const PrefixId> ids) const;
  [[nodiscard]] const RowSet& kept_apart() const { return kept_apart_; }
  // Returns whether it was kept apart.
  bool let_merge(RowId id) { return kept_apart_.remove(id); }
  // Such a row remembers one of its twin's aliases, which spares output the search.
  void remember_home(RowId id, Twins::Home home) {
    homes_.grow_to(end());
    homes_[id] = home;
  }
  void prefetch_home(RowId id) const {
    if (id < homes_.size()) prefetch_line(&homes_[id]);
  }
  // For such a row, the alias by which its installed route is named, if any.
  [[nodiscard, gnu::always_inline]] std::optional<PrefixId> known_place(RowId id) const {
    const unsigned number = home_of(rows_[id].installed);
    if (number == 0 || !kept_apart_.has(id)) return std::nullopt;
    if (homes_[id].number != number) homes_[id] = {twins_.home(rows_[id].first(), number), number};
    return PrefixId{homes_[id].place};
  }

  // Gives a new catalog's ids their first class.
  void add_rest(Catalog& catalog, std::vector<PrefixGroup> ids);
  // Its prefixes go into rows of their pages.
  void dissolve_classes(Catalog& catalog);
  // Merges equal rows, and drops blank ones outside catalogs. Returns any row that only a follower
  // has kept apart.
  RowId merge_in_page(PageId id) { return merge({&id, 1}, nullptr); }
  RowId merge_in(Catalog& catalog) { return merge(catalog.pages, &catalog); }
  void release_vacant_ids();
  void release_vacant_pages() { pages_.release_zeros(); }

 private:
  struct Class {
    std::vector<PrefixGroup> groups;  // in the order of the blocks
    std::uint64_t blocks = 0;         // that have a group
    std::uint32_t size = 0;
    std::uint32_t met_at = 0;  // its index in `met_`, if it is there

    [[nodiscard]] unsigned position_of(unsigned block) const {
      return count_bits(blocks & (bit(block) - 1));
    }
  };
  // A class, and how many of its prefixes are among those put off.
  struct Met {
    RowId row = no_row;
    unsigned count = 0;
    std::uint64_t blocks = 0;
  };

  [[nodiscard]] RowId rest_of(PageId page) const {
    const CatalogId catalog = catalogs_.role(page).catalog;
    return catalog == no_catalog ? no_row : catalogs_[catalog].rest;
  }
  [[nodiscard]] PrefixGroup members_in_page(RowId id) const {
    const Row& row = rows_[id];
    if (row.size_in_page() == 1) return group_of(row.first());
    return {page_of(row.first()),
            pages_[page_of(row.first())].members(id, place_of(row.first()), row.size_in_page())};
  }
  // Those seldom become equal.
  [[nodiscard]] bool has_only_scattered_twins(PageId id) const {
    const PrefixMask listed = pages_[id].listed();
    return (listed & ~twins_.in_page(id)) == 0 && count_bits(listed) < page_size / 2;
  }
  Class& class_of(RowId id) { return classes_[rows_[id].class_index()]; }
  RowId copy(RowId from);
  RowId split_off(RowId from, PrefixGroup part);
  RowId add_class(RowId from, std::vector<PrefixGroup> groups);
  void make_class(RowId id, std::vector<PrefixGroup> groups);
  void put_off(RowId id, unsigned block, PrefixMask prefixes) {
    prefixes &= ~put_off_.in_block(block);
    put_off_.add(block, prefixes);
    Met& met = !met_.empty() && met_.back().row == id ? met_.back() : meet(id);
    met.count += count_bits(prefixes);
    met.blocks |= bit(block);
  }
  Met& meet(RowId id);
  void split_class(Met met);
  void move_out(RowId from, std::uint64_t blocks, bool those_put_off);
  [[nodiscard]] auto candidates_in(std::span<const PageId> pages, const Catalog* catalog) const;
  RowId merge(std::span<const PageId> pages, Catalog* catalog);
  void absorb(RowId id, RowId into, const Catalog* catalog);
  void free_class(RowId id);
  void vacate(RowId id, RowId into);

  Catalogs& catalogs_;
  const Twins& twins_;
  std::vector<RowFollower*> followers_;
  ZeroedArray<Row> rows_;
  ZeroedArray<PageRows> pages_;
  RowSet vacant_;
  RowSet kept_apart_;
  mutable ZeroedArray<Twins::Home> homes_;
  std::size_t lowest_vacant_word_ = 0;  // or lower
  std::size_t count_ = 0;
  std::vector<Class> classes_;
  std::vector<std::uint32_t> vacant_classes_;

  CatalogId put_off_in_ = no_catalog;
  EntrySet put_off_;
  std::vector<Met> met_;
  std::vector<RowId> isolated_;
};

template <typename Wants, typename Change>
void Rows::change(PrefixGroup group, const Wants& wants, const Change& change) {
  const PageRows& page = pages_[group.page];
  PrefixMask others = group.prefixes & ~page.listed();
  for (PrefixMask left = group.prefixes & page.listed(); left != 0;) {
    const RowId id = page.row_of(left);
    PrefixMask part = page.first_run(left);
    if (rows_[id].is_class()) {
      others |= part;
    } else if (wants(id)) {
      const unsigned size = rows_[id].size_in_page();
      const PrefixMask all = size == 1 || size == count_bits(part)
                                 ? part
                                 : page.members(id, place_of(rows_[id].first()), size);
      part = all & left;
      if (part != all) rows_[id].set_members({group.page, all & ~part});
      change(part == all ? id : split_off(id, {group.page, part}));
    }
    left &= ~part;
  }
  if (others == 0) return;
  const PageRole role = catalogs_.role(group.page);
  if (role.catalog == no_catalog) {
    if (wants(no_row)) change(split_off(no_row, {group.page, others}));
    return;
  }
  if (role.catalog != put_off_in_) finish_changing(wants, change);
  put_off_in_ = role.catalog;
  if (const PrefixMask unlisted = others & ~page.listed(); unlisted != 0)
    put_off(catalogs_[role.catalog].rest, role.block, unlisted);
  for (others &= page.listed(); others != 0; others &= ~page.first_run(others))
    put_off(page.row_of(others), role.block, page.first_run(others));
}

template <typename Wants, typename Change>
void Rows::finish_changing(const Wants& wants, const Change& change) {
  if (put_off_in_ == no_catalog) return;
  isolated_.clear();
  for (const Met met : met_) {
    if (wants(met.row)) split_class(met);
  }
  put_off_in_ = no_catalog;
  put_off_.clear();
  met_.clear();
  for (const RowId id : isolated_) change(id);
}

}  // namespace kestrel
