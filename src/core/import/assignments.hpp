#pragma once

#include <vector>

#include "core/decision/installer.hpp"

namespace kestrel {

// What one source is about to offer for prefixes whose ids are known. They enter the table
// together and in order, so that the waits for memory overlap.
class Assignments {
 public:
  Assignments(Table& table, Installer& installer) : table_{table}, installer_{installer} {}

  // The offer, kept alive until install(). It is `none` if there is no room for it, and so still
  // removes the route that it replaces.
  OfferId keep(Offer::Words words);
  OfferId keep(Offer::Words words, std::uint32_t hash);
  // `none` withdraws.
  void add(PrefixGroup group, OfferId offer);

  [[nodiscard]] bool is_full() const { return pending_.size() >= 256; }
  // False if there was no room for some offer.
  bool install(Slot source);

 private:
  struct Assignment {
    PrefixGroup group;
    OfferId offer = OfferId::none;
  };

  void divide_by_row();
  void install_parts(Slot source);

  Table& table_;
  Installer& installer_;
  std::vector<OfferId> kept_;
  std::vector<Assignment> pending_;
  std::vector<Assignment> parts_;  // the same, each within one row
  bool had_room_ = true;
};

}  // namespace kestrel
