#pragma once

#include <vector>

#include "core/decision/catalog_installer.hpp"
#include "core/table/shelving.hpp"
#include "core/table/whereabouts.hpp"

namespace kestrel {

// The only writer of offers. It decides a row again at once, and a catalog's sets at the next
// commit(). Otherwise the installed route is behind only where a source has changed its state and
// has not been swept yet.
class Installer {
 public:
  explicit Installer(Table& table) : table_{table} {}

  // Makes `offer` what the source offers for these prefixes; `none` withdraws them.
  // The group may also be places in an annex.
  void set_offer(Slot slot, PrefixGroup group, OfferId offer) {
    if (offer != OfferId::none && table_.prefixes.has_tails(group.page)) {
      set_offer_among_tails(slot, group, offer);
      return;
    }
    const bool is_listed = table_.page(group.page).use() == PageUse::entries ||
                           (slot == local_slot && table_.listed(group.page) != 0);
    is_listed ? set_listed_offer(slot, group, offer) : set_offer_in_rows(slot, group, offer);
  }
  // The same for entries that are not spilled. The offer is labelled, or `none`.
  void set_named_offer(Slot slot, Catalog& catalog, const EntrySet& entries, OfferId offer);
  [[nodiscard]] bool has_changes() const { return sets_.has_changes(); }
  void commit() { sets_.commit(); }
  // See shelve().
  std::expected<Catalog*, ShelvingFault> add_catalog(const CatalogBody& body, Slot from);
  // It changes when offers have moved from a catalog's page to an annex, which a walk may have
  // passed.
  [[nodiscard]] std::uint64_t annexation_count() const { return annexation_count_; }
  // For loose prefixes, in place of any that they have. Their routes do not change, though their
  // offers' ids may.
  void set_label(PrefixGroup group, Label label);
  // Gives routes that were in the table first the name of the catalog that was cut for them. They
  // do not change either.
  void name_offers(const Catalog& catalog);
  // The state counts in every decision from now on. Then sweep() must visit each page, and
  // end_sweep() be called.
  void change_state(Slot source, SourceState state);
  // Decides again for the sources whose state has changed, and removes the lost ones' offers.
  void sweep(PageId id);
  void end_sweep(Slot source);

  [[nodiscard]] ChangeFeed& feed() { return feed_; }
  [[nodiscard]] const ChangeFeed& feed() const { return feed_; }
  [[nodiscard]] bool has_much_to_commit() const { return sets_.has_much_to_commit(); }

 private:
  // Completes the change, and makes it. It is `lost` so far if the route that was installed is no
  // longer an eligible offer, nor has a successor.
  void install(RoutePage& page, RouteChange change, unsigned prefix_count, Column best);
  template <typename Change>
  void reshape_for(Slot slot, PageId id, const Change& change) {
    const std::size_t before = table_.page(id).bytes_in_cells();
    change();
    table_.note_growth(slot, std::max(table_.page(id).bytes_in_cells(), before) - before);
  }
  void set_offer_in_sets(Slot slot, Catalog& catalog, const EntrySet& entries, OfferId offer);
  void sweep_row(PageId id, RowIndex row);
  void fit_offers(PrefixGroup group, Label before, Label after);
  void swap_offer(PrefixGroup alike, Column column, Offer::Words words);
  void set_offer_among_tails(Slot slot, PrefixGroup group, OfferId offer);
  void set_offer_in_form_of_rows(Slot slot, PrefixGroup rows, OfferId offer);
  void set_offer_in_rows(Slot slot, PrefixGroup group, OfferId offer);
  void set_listed_offer(Slot slot, PrefixGroup ids, OfferId offer);
  bool try_set_own_twin(Whereabouts& some, OfferId offer);
  OfferId listed_form(Slot slot, Whereabouts& some, OfferId offer);
  void spill(Catalog& catalog, Whereabouts some, PrefixId row);
  void spill_alike(Catalog& catalog, const Whereabouts& alike, RowRef bundle, PrefixGroup rows);

  Table& table_;
  ChangeFeed feed_{table_};
  CatalogInstaller sets_{table_, feed_};
  std::uint64_t annexation_count_ = 0;
  std::vector<std::uint32_t> whole_;
  std::vector<std::uint32_t> fitted_;
  std::vector<Column> swept_columns_;
  Column last_column_ = no_column;    // only a guess at the next one
  std::vector<bool> is_being_swept_;  // by slot
  bool is_sweeping_ = false;          // so a row's installed route is no guide to its next
};

}  // namespace kestrel
