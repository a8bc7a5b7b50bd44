#pragma once

#include "core/decision/catalog_decider.hpp"

namespace kestrel {

// Stores the offers for listed prefixes: in a catalog where the route has the entry's label, and
// otherwise loose. A source has one offer for a prefix, so each one stored removes its other.
// What is stored in catalogs is decided by the next commit().
class CatalogInstaller {
 public:
  CatalogInstaller(Table& table, ChangeFeed& feed) : table_{table}, feed_{feed} {}

  // For a route that came under the catalog's name. The offer is labelled, or `none`. With `is_new`,
  // the source says that it offers none of these prefixes so far. Call end_offers() before anything
  // else but more of these from the same source.
  void set_offer(Slot source, Catalog& catalog, const EntrySet& entries, OfferId offer, bool is_new);
  void end_offers();
  // For places in a catalog's page. The offer may have either form.
  void set_offer_at(Slot source, PrefixGroup places, OfferId offer, bool is_named);
  // For the ids of listed prefixes, whose route came in an UPDATE or is our own.
  void set_offer(Slot source, PrefixGroup ids, OfferId offer);
  // Marks the offers of sources whose state has changed, and removes the lost ones'.
  void sweep(Catalog& catalog, const std::vector<bool>& is_being_swept);
  // The same for the loose offers of listed prefixes.
  void sweep(PrefixGroup ids, Slot source);
  [[nodiscard]] bool has_changes() const { return !changed_.empty(); }
  void commit() {
    if (!changed_.empty()) decide_changed();
  }

 private:
  class HeldOffer;

  [[nodiscard]] static bool has_room(const Catalog& catalog, Slot source, OfferId offer);
  // Returns those for which the source had no offer in this catalog.
  EntrySet store(Slot source, Catalog& catalog, const EntrySet& entries, OfferId offer, bool is_named);
  void add(Catalog& catalog, const EntrySet& entries, OfferId offer, bool is_named);
  void take(Catalog& catalog, CatalogOffer& offer, const EntrySet& entries);
  void take(Slot source, Catalog& catalog, const EntrySet& entries);
  void take_elsewhere(Slot source, Catalog& catalog, const EntrySet& entries);
  void take_from_other_homes(Slot source, HomeRef home);
  void note_change(Catalog& catalog, const EntrySet& entries, OfferChange change);
  bool try_to_list(Slot source, const Homes& homes, OfferId offer);
  void make_loose(Slot source, const Homes& homes, OfferId offer);
  void make_loose_at(Slot source, PrefixGroup places, OfferId offer);
  void store_loose(Slot source, PrefixGroup ids, OfferId offer);
  void report(OfferChange change);
  HeldOffer refit(OfferId offer, Label from, Label to, bool must_be_labelled);
  void decide_changed();

  Table& table_;
  ChangeFeed& feed_;
  CatalogDecider decider_{table_, feed_};
  std::vector<CatalogId> changed_;
  std::vector<HomeRef> arrivals_;  // twins that `arriving_from_` may offer in other homes still
  Slot arriving_from_ = local_slot;
  bool are_reranked_ = false;
  bool are_offers_followed_ = false;
  std::vector<OfferChange> unreported_;  // by their places
  std::vector<std::uint32_t> whole_;
  std::vector<std::uint32_t> fitted_;
};

}  // namespace kestrel
