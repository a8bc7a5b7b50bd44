#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/output/catalog_writer.hpp"
#include "core/output/export_classes.hpp"

namespace kestrel {

// The paths that a bank's recipients know by our numbers. A number stands for one of our offers, as
// each recipient's policy changes it for one class of entries. The policy runs once for that.
class SentPaths {
 public:
  struct Path {
    std::uint16_t number = 0;
    SlotMask knowing = 0;
    SlotMask sent_to = 0;  // under any policy
    SlotMask refused = 0;
    SlotMask spelled_out = 0;  // it does not suit a specimen
  };

  SentPaths(const Table& table, const Recipients& recipients, CatalogWriter& writer)
      : table_{table}, recipients_{recipients}, writer_{writer} {}

  // Sends it to those who lack it. Afterwards each recipient is in one of its masks.
  Path make_known(OfferId offer, const ExportClass& entries, SlotMask recipients);
  // What the number stood for when it was last used, if it ever was.
  [[nodiscard]] OfferId offer_of(std::uint16_t number) const {
    return number < offers_.size() ? offers_[number] : OfferId::none;
  }
  void remove_recipient(unsigned position);
  // Its policy has changed.
  void reconsider(unsigned position);
  // An empty PATH lets the recipients free theirs too.
  void forget_offers(const std::function<bool(OfferId)>& is_freed);

 private:
  std::uint16_t take_number();
  void send(Path& path, OfferId offer, const ExportClass& entries, SlotMask kind);

  const Table& table_;
  const Recipients& recipients_;
  CatalogWriter& writer_;
  boost::unordered_flat_map<std::pair<OfferId, std::uint64_t>, Path> paths_;
  std::vector<OfferId> offers_;  // by number
  std::vector<std::uint16_t> spare_numbers_;
  ExportedRoute route_;
  Buffer specimen_;
};

}  // namespace kestrel
