#pragma once

#include "core/import/import_policy.hpp"
#include "core/import/offer_batch.hpp"
#include "core/wire/update_series.hpp"

namespace kestrel {

// The first stage: from a neighbor's UPDATEs to its offers in the table.
class Importer {
 public:
  Importer(Table& table, Installer& installer,
           OfferBatch::Access access = OfferBatch::Access::writes)
      : batch_{table, installer, access} {}

  // Routes reach the table by the next commit() at the latest, which must come before any others
  // are added. Prefixes of other families than `families` are ignored.
  void add(const ImportProfile& profile, Update& update, Bytes body, PerFamily<bool> families);
  // The same without decoding, for the UPDATEs at the front of `input` that differ from the last
  // only in their prefixes and label. Takes them off, and returns how many they were.
  std::size_t add_alike(Bytes& input);
  [[nodiscard]] bool wants_commit() const { return batch_.is_full(); }
  // False if the table had no room for something. With `may_wait`, routes may go to the intake.
  bool commit(Slot source, bool may_wait = false);
  OfferBatch& batch() { return batch_; }

 private:
  struct ClassifiedPrefix {
    PrefixClass prefix_class{};
    std::uint32_t position = 0;

    auto operator<=>(const ClassifiedPrefix&) const = default;
  };

  void announce_by_class(const ImportProfile& profile, const Update& update, Nlri nlri);

  OfferBatch batch_;
  UpdateSeries series_;
  ImportPolicy policy_;
  std::vector<ClassifiedPrefix> classified_;
  std::vector<Prefix> prefixes_;  // those about to be classified
  Buffer one_class_;
};

}  // namespace kestrel
