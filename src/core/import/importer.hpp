#pragma once

#include "core/import/import_policy.hpp"
#include "core/import/offer_batch.hpp"

namespace kestrel {

// The first stage: from a neighbor's UPDATEs to its offers in the table.
class Importer {
 public:
  Importer(Table& table, Installer& installer)
      : table_{table}, installer_{installer}, batch_{table, installer} {}

  // Routes reach the table by the next flush() at the latest, which must come before another
  // neighbor's are added. Prefixes of other families than `families` are ignored.
  void add(const ImportProfile& profile, Update& update, PerFamily<bool> families);
  [[nodiscard]] bool wants_flush() const { return batch_.is_full(); }
  // False if the table had no room for something.
  bool flush(Slot source) { return batch_.apply(source); }

  // Runs the neighbor's offers in one page through its policy again.
  void reassess(const ImportProfile& profile, PageId id,
                const std::optional<AffectedRoutes>& affected);

 private:
  struct ClassifiedPrefix {
    PrefixClass prefix_class{};
    std::uint32_t position = 0;

    auto operator<=>(const ClassifiedPrefix&) const = default;
  };

  void announce_by_class(const ImportProfile& profile, const Update& update, Nlri nlri);
  void decode_page(PrefixGroup group);
  PrefixMask pick_out(const ImportProfile& profile, PageId id,
                      const std::optional<AffectedRoutes>& affected);
  void reassess_offer(const ImportProfile& profile, PrefixGroup group, OfferId old);

  Table& table_;
  Installer& installer_;
  OfferBatch batch_;
  ImportPolicy policy_;
  std::vector<ClassifiedPrefix> classified_;
  std::vector<Prefix> prefixes_;  // those about to be classified
  std::array<Prefix, page_size> page_prefixes_;
  Buffer one_class_;
  Attributes received_;
};

}  // namespace kestrel
