#pragma once

#include <vector>

#include "core/decision/installer.hpp"
#include "core/import/run_finder.hpp"

namespace kestrel {

// Collects one source's announcements and withdrawals, and enters them into the table in order.
//
// Nearly all of the cost is waiting for memory. So a batch is taken through each step before the
// next, and each step starts the loads that the next one needs.
class OfferBatch {
 public:
  OfferBatch(Table& table, Installer& installer)
      : table_{table}, installer_{installer}, finder_{table} {}

  void announce(Nlri nlri, Offer::Words offer);
  void withdraw(Nlri nlri) { announce(nlri, {}); }
  [[nodiscard]] bool is_full() const;
  // False if the table had no room for something.
  bool apply(Slot source);

 private:
  // The prefixes that get one offer.
  struct Block {
    Family family = Family::ipv4;
    std::uint32_t stretches_end = 0;
    std::uint32_t offer_end = 0;
    std::uint32_t offer_hash = 0;
    std::uint32_t lookups_end = 0;
    OfferId offer = OfferId::none;
  };
  // A run that has been found, or one prefix that has yet to be.
  struct Lookup {
    PrefixGroup run;
    std::uint32_t nlri_offset = 0;
    std::uint32_t hash = 0;
  };
  struct Assignment {
    PrefixGroup group;
    OfferId offer = OfferId::none;
  };

  [[nodiscard]] bool continues_last_block(Family family, Offer::Words offer) const;
  void intern_offers();
  void list_lookups();
  void find_the_rest();
  void assign(PrefixGroup group, OfferId offer);
  void divide_by_row();
  void install(Slot source);

  Table& table_;
  Installer& installer_;
  Buffer nlri_;
  RunFinder finder_;
  std::vector<std::uint32_t> offer_words_;
  std::vector<Block> blocks_;
  std::vector<Lookup> lookups_;
  std::vector<Assignment> assignments_;
  std::vector<Assignment> parts_;  // the same, each within one row
  bool had_room_ = true;
};

}  // namespace kestrel
