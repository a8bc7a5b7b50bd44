#pragma once

#include "core/import/catalog_fetcher.hpp"
#include "core/import/catalog_importer.hpp"
#include "core/output/exporter.hpp"

namespace kestrel {

// Frees what the table no longer needs: rows that have become equal, offers that no row has, the
// ids of prefixes without state, and catalogs without routes. None of that changes a route, and all
// of it waits until it is worth a pass, so that a repair pays for none of it.
class Housekeeper {
 public:
  struct Parts {
    Table& table;
    Installer& installer;
    CatalogImporter& importer;
    CatalogFetcher& fetcher;
    Exporter& exporter;
    std::function<bool()> is_settled;  // no stage has work left
  };

  explicit Housekeeper(Parts parts) : parts_{std::move(parts)} {}

  // It is told of ids just before others may get them.
  void call_before_freeing(std::function<void(PrefixGroup)> listener) {
    before_freeing_ = std::move(listener);
  }
  // Call when all is decided. Does one slice of whatever is due, and says when to call again.
  Instant run(Instant now, std::size_t rows_in_a_slice, bool may_drop_catalogs);
  // The same must hold, and no sweep be under way.
  void free_lost_routes();
  void carry(auto& archive) { archive("catalogs dropped at?", next_drop_); }

 private:
  struct Waste {
    std::size_t bytes_in_use = 0;  // of a source's offers, when few were unused
    Instant since = never;
  };

  void merge_next_pages();
  void list_stirred_pages();
  void list_to_merge(PageId page);
  void plan_freeing_ids(Instant now);
  Instant merge_rows(Instant now, std::size_t rows_in_a_slice);
  Instant free_offers(Instant now);
  void free_offers_of(std::span<const Slot> sources);
  Instant free_ids(Instant now, std::size_t rows_in_a_slice);
  [[nodiscard]] PrefixMask dead_ids(PageId page) const;
  void free_ids_in(PageId page);
  void release_vacant_pages();
  Instant drop_catalogs(Instant now);
  void forget_idle_catalogs();
  [[nodiscard]] bool is_unused(const Catalog& catalog) const;
  std::size_t drop(Catalog& catalog);

  Parts parts_;
  std::function<void(PrefixGroup)> before_freeing_;

  Instant stirred_since_ = never;
  Instant merging_since_;
  std::size_t rows_after_merging_ = 0;
  RowSet pages_to_merge_;
  // Work that was under way kept rows or ids in these, and its end stirs nothing.
  RowSet pages_to_revisit_;
  std::vector<PageId> pages_;

  std::vector<Waste> waste_;  // by slot
  Instant last_look_;
  std::size_t bytes_at_last_look_ = 0;
  Instant offers_due_ = never;

  Instant free_ids_at_ = never;
  std::size_t ids_when_few_were_dead_ = 0;
  PageId pages_to_free_ = 0;
  std::size_t most_pages_ = 0;  // in use, since vacant ones were last released

  Instant next_drop_ = never;
  std::size_t most_entries_ = 0;      // of the catalogs that were in use at one look
  std::vector<CatalogId> forgotten_;  // unused, and dropped once the neighbors have forgotten them
  Instant next_look_at_forgotten_;
};

}  // namespace kestrel
