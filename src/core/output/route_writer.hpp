#pragma once

#include "core/output/catalog_names.hpp"
#include "core/output/holdings.hpp"
#include "core/output/sent_paths.hpp"
#include "core/output/update_writer.hpp"

namespace kestrel {

// Turns what a bank's recipients are to be told into messages: by a catalog's name where they know
// it, and otherwise in UPDATEs. It runs their export policies, and notes what those refuse.
//
// Rows with the same news for the same recipients are gathered in a *parcel* first. So a neighbor
// gets one record for each catalog and path, and never sees how we divide a catalog. The table must
// not change until finish().
class RouteWriter {
 public:
  enum class Effect : std::uint8_t {
    adds,
    replaces,
    keeps,  // the same, but a prefix that the filter refused until now is put off
    vets,   // what the filter refuses is withdrawn, and nothing is announced
  };
  struct News {
    OfferId offer = OfferId::none;
    SlotMask recipients = 0;
    Effect effect = Effect::replaces;

    bool operator==(const News&) const = default;
  };

  RouteWriter(const Table& table, const Recipients& recipients, Holdings& holdings)
      : table_{table}, recipients_{recipients}, holdings_{holdings} {}

  // Names the route's catalogs to those who may know them. Calls `visit(ids, catalog, those)` for
  // each part of the prefixes, with those whose reply it must wait for.
  template <typename Visit>
  void name_catalogs(OfferId offer, std::span<const PrefixGroup> ids, SlotMask recipients,
                     const Visit& visit) {
    recipients &= names_.takers();
    if (recipients == 0 || !is_named(offer)) return;
    CatalogId settled = no_catalog;
    SlotMask waiting = 0;
    const auto look_at = [&](PrefixGroup part, PrefixGroup places) {
      const CatalogId catalog = table_.catalogs.role(places.page).catalog;
      if (catalog != settled) {
        const SlotMask others = recipients & ~names_.knowing(catalog);
        waiting = others == 0 ? 0 : name_catalog(offer, places, others);
        settled = waiting == others ? catalog : no_catalog;
      }
      visit(part, catalog, waiting);
    };
    for (const PrefixGroup group : ids) table_.for_each_place(offer, group, look_at);
  }
  void announce(const News& news, std::span<const PrefixGroup> ids) {
    if (news.recipients != 0) add_to_parcel(news, ids);
  }
  // From holders, who then cease to be so.
  void withdraw(std::span<const PrefixGroup> ids, SlotMask recipients);
  // They count as holders of the row, but are to have no route to these prefixes.
  void refuse(PrefixGroup places, SlotMask recipients, Effect effect);
  void finish();
  // How many of a route's prefixes are sure to fit, if its UPDATEs are large. Otherwise SIZE_MAX.
  [[nodiscard]] std::size_t prefixes_in_a_round(OfferId offer, SlotMask recipients) const {
    constexpr std::size_t large = 512;
    if (offer == OfferId::none || (recipients & ~(is_named(offer) ? names_.takers() : 0)) == 0)
      return SIZE_MAX;
    const Offer route = table_.offers[offer];
    const std::size_t bytes = route.words().size_bytes();
    return bytes > large && route.is_labelled() ? 1 + bytes_in_a_round / 2 / bytes : SIZE_MAX;
  }
  using Exceptions = std::vector<std::pair<unsigned, PrefixGroup>>;  // ids, each with a position
  // Notes those of the places that the recipient was refused, and returns them.
  PrefixMask put_off(PrefixGroup places, unsigned position);
  Exceptions take_put_off() { return std::exchange(put_off_, {}); }
  // About how many bytes have been made.
  [[nodiscard]] std::size_t written() const { return updates_.written() + bytes_by_name_; }

  UpdateWriter& updates() { return updates_; }
  SharedRound& round() { return round_; }
  [[nodiscard]] const SharedRound& round() const { return round_; }
  CatalogWriter& records() { return records_; }
  [[nodiscard]] const CatalogWriter& records() const { return records_; }
  CatalogNames& names() { return names_; }
  [[nodiscard]] const CatalogNames& names() const { return names_; }
  SentPaths& paths() { return paths_; }

 private:
  struct Parcel {
    News news;
    std::vector<PrefixGroup> places;
    std::size_t prefixes = 0;
  };

  SlotMask name_catalog(OfferId offer, PrefixGroup places, SlotMask recipients);
  void add_to_parcel(News news, std::span<const PrefixGroup> ids);
  Parcel& parcel_for(const News& news);
  void limit(Parcel& parcel);
  void write(Parcel& parcel);
  template <typename Visit>
  void for_each_catalog(std::span<const PrefixGroup> places, const Visit& visit);
  void announce_by_name(const News& news, const Catalog& catalog, const EntrySet& entries);
  void announce_class(const News& news, const Catalog& catalog, const EntrySet& entries,
                      const ExportClass& its, SlotMask recipients);
  void spell_out(const News& news, std::span<const PrefixGroup> places, SlotMask recipients);
  void spell_out(const News& news, const Catalog& catalog, const EntrySet& entries,
                 SlotMask recipients);
  void spell_out_for_one_lot(const News& news, std::span<const PrefixGroup> places, SlotMask those,
                             const ExportProfile& profile);
  [[nodiscard]] SlotMask putting_off(const News& news) const {
    return news.effect == Effect::keeps ? holdings_.with_refusals() : 0;
  }
  // At least those who are refused a prefix at one of the places.
  [[nodiscard]] SlotMask refusers_at(PrefixGroup places) const {
    if (holdings_.with_refusals() == 0) return 0;
    const bool has_aliases = (places.prefixes & table_.twins.aliases(places.page)) != 0;
    return has_aliases ? holdings_.with_refusals() : holdings_.refusers(places);
  }
  SlotMask spell_out_held_part(const ExportJudge::Outcome& outcome, SlotMask among);
  void note_accepted(PrefixGroup places, SlotMask recipients, Effect effect);
  void withdraw_by_name(const Catalog& catalog, const EntrySet& entries, SlotMask recipients);
  void withdraw_by_any_name(PrefixGroup ids, SlotMask recipients);

  const Table& table_;
  const Recipients& recipients_;
  Holdings& holdings_;
  SharedRound round_{recipients_};
  CatalogWriter records_{recipients_, round_};
  CatalogNames names_{table_, records_};
  SentPaths paths_{table_, recipients_, records_};
  UpdateWriter updates_{table_, recipients_, round_};
  ExportJudge judge_{table_};
  std::array<Parcel, 8> parcels_;
  std::size_t opened_ = 0;  // since finish()
  Exceptions refused_;      // that recipients still hold
  Exceptions put_off_;
  std::size_t bytes_by_name_ = 0;
};

}  // namespace kestrel
