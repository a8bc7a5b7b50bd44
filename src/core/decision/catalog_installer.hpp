#pragma once

#include <vector>

#include "core/decision/change_feed.hpp"

namespace kestrel {

// The only writer of a catalog's sets of offers. A catalog is decided as a whole, at the next
// commit(): the best offer takes its entries, the next takes its own from those left, and so on.
class CatalogInstaller {
 public:
  CatalogInstaller(Table& table, ChangeFeed& feed) : table_{table}, feed_{feed} {}

  // Whether the source may have this offer there, beside its others.
  [[nodiscard]] bool can_hold(const Catalog& catalog, Slot source, OfferId offer) const;
  // For entries that are not spilled. The offer is labelled, or `none`.
  void set_offer(Slot source, Catalog& catalog, const EntrySet& entries, OfferId offer);
  // Marks the offers of sources whose state has changed, and removes the lost ones'.
  void sweep(Catalog& catalog, const std::vector<bool>& is_being_swept);
  [[nodiscard]] bool has_changes() const { return !changed_.empty(); }
  void commit();
  // What awaits commit() takes half a kilobyte for each offer and catalog.
  [[nodiscard]] bool has_much_to_commit() const { return ended_.size() >= 256; }
  // For spilling: decides one catalog ahead of that, and has the next commit() drop its empty
  // offers.
  void decide(Catalog& catalog);
  void mark(Catalog& catalog) {
    if (!std::exchange(catalog.is_changed, true)) changed_.push_back(catalog.id);
  }

 private:
  // An offer has left these entries, or its source has changed its state.
  struct Ended {
    Ended(CatalogId its_catalog, OfferId its_offer) : catalog{its_catalog}, offer{its_offer} {}

    CatalogId catalog;
    OfferId offer;
    EntrySet entries;
  };

  void add(Catalog& catalog, const EntrySet& entries, OfferId offer);
  void take(Catalog& catalog, CatalogOffer& offer, const EntrySet& entries);
  void note_change(Catalog& catalog, const EntrySet& entries, Slot source, OfferId before);

  struct Drain;
  void keep_lingering(Catalog& catalog, const Drain& drain, OfferId winner, EntrySet& won);
  void install_winner(Catalog& catalog, OfferId winner, EntrySet entries);
  void replace(Catalog& catalog, RowRef bundle, const EntrySet& part, OfferId after);
  void install(RowRef bundle, RouteChange change);
  void report(const Ended& ended);
  void drop_empty_offers(Catalog& catalog);

  Table& table_;
  ChangeFeed& feed_;
  std::vector<CatalogId> changed_;
  std::array<PrefixGroup, most_blocks> ids_;
  std::vector<Ended> ended_;             // for output, whoever else follows offers
  std::vector<OfferChange> unreported_;  // for those who do
  std::vector<std::uint32_t> contenders_;
};

}  // namespace kestrel
