#pragma once

#include <expected>

#include "core/import/assessor.hpp"
#include "core/wire/catalog_records.hpp"
#include "core/wire/update_decoder.hpp"

namespace kestrel {

inline std::unexpected<Notification> table_is_full() {
  return std::unexpected(
      Notification{ErrorCode::out_of_resources, "memory is running out, or the table is full"});
}

// Takes in the routes that come under a catalog's name. The policy runs once for each head, unless
// it tells entries apart. An error means that the session must be reset.
class CatalogImporter {
 public:
  using Outcome = std::expected<void, Notification>;

  CatalogImporter(Table& table, Installer& installer)
      : table_{table}, installer_{installer}, assignments_{table, installer} {}

  // The profile and the specimen must last until the next head, or end_message().
  Outcome head(const ImportProfile& profile, Update& specimen);
  // An ANNOUNCE or a WITHDRAW. Its bytes must last until end_message() too.
  Outcome take(Slot source, CatalogId catalog, const Record& record);
  // The same for the edition's extras among these entries. They are routed like any loose prefix.
  Outcome take_extras(Slot source, const Edition& edition, RecordKind kind,
                      const EntrySet& entries);
  // Stores what has been taken. Call it after an error too.
  Outcome end_message();
  // Grows by about one for each entry that is dealt with by itself. A record of five bytes may have
  // thousands.
  [[nodiscard]] std::uint64_t effort() const { return effort_; }

  // Runs the neighbor's offers for some places of a catalog's page through its policy again.
  // `pick(offer, places)` returns those of its places that may be affected.
  template <typename Pick>
  void reassess(const ImportProfile& profile, PageId id, const Pick& pick) {
    const PageRole role = table_.catalogs.role(id);
    const Catalog& catalog = table_.catalogs[role.catalog];
    // Offers are only appended until the next commit, and those are done.
    // NOLINTNEXTLINE(modernize-loop-convert): appending moves the others
    for (std::size_t at = 0, count = catalog.offers.size(); at < count; ++at) {
      const CatalogOffer& offer = catalog.offers[at];
      const PrefixGroup places{id, offer.entries.in_block(role.block)};
      if (offer.source != profile.source || places.prefixes == 0) continue;
      reassess(profile, {id, pick(offer.id, places)}, offer.id);
    }
  }

 private:
  using Ticket = Assignments::Ticket;
  struct Change {
    EncodedSet set;
    Ticket ticket = Ticket::withdrawal;
    CatalogId catalog = no_catalog;
    std::optional<Family> family;          // of its head
    const StoredEntries* among = nullptr;  // if it is only for one class of the set's entries
  };

  [[nodiscard]] std::size_t effort_of(const Change& change) const;
  Outcome add(const Change& change);
  Outcome take_by_class(Change change);
  [[nodiscard]] LabelClasses classes_for_policy(const Catalog& catalog) const;
  PrefixId add_prefix(const Prefix& prefix, Label label);
  Outcome store_changes();
  void store(const Change& change, EntrySet& entries);
  void assign_odd_twin(const Catalog& catalog, Twin twin, Ticket ticket);
  Outcome assess_each_entry(const Change& change);
  Outcome decode(const Change& change, EntrySet& entries) const;
  void reassess(const ImportProfile& profile, PrefixGroup places, OfferId old);

  Table& table_;
  Installer& installer_;
  Assignments assignments_;
  Assessor assessor_{table_, assignments_};
  ImportPolicy policy_;

  const ImportProfile* profile_ = nullptr;  // null while there is no head
  Family family_ = Family::ipv4;
  bool tells_entries_apart_ = false;
  std::vector<std::uint32_t> offer_;  // otherwise. Empty if it stands for a withdrawal
  Slot source_ = local_slot;
  std::vector<Change> changes_;
  std::vector<LabelClasses> classes_;  // that the changes point into
  const Update* specimen_ = nullptr;   // null if it stands for a withdrawal
  std::vector<std::uint32_t> whole_;
  std::vector<std::uint32_t> fitted_;
  Attributes received_;
  std::uint64_t effort_ = 0;
};

}  // namespace kestrel
