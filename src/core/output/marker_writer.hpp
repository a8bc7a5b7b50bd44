#pragma once

#include "core/order/order.hpp"
#include "core/output/catalog_writer.hpp"

namespace kestrel {

// Puts the order's markers round one bank's routes: "busy" ahead of a round, and "done" behind it.
class MarkerWriter {
 public:
  MarkerWriter(Order& order, const Recipients& recipients, CatalogWriter& records)
      : order_{order}, recipients_{recipients}, records_{records} {}

  // Only the `ready` get markers in this round. Those who are `behind` have routes yet to come.
  void begin_round(SlotMask ready, SlotMask behind);
  // They had no room in the last round, and may be owed a marker.
  [[nodiscard]] SlotMask passed_over() const { return passed_over_ & recipients_.all(); }
  // Call when the round's lone changes have been written, and no other route.
  void end_lone_changes();
  void end_round(SlotMask behind);

 private:
  [[nodiscard]] Slot slot_of(unsigned position) const {
    return slot_at(recipients_.bank(), position);
  }
  [[nodiscard]] std::optional<Marker> if_sent_routes(unsigned position);
  void write(std::optional<Marker> marker, unsigned position);

  Order& order_;
  const Recipients& recipients_;
  CatalogWriter& records_;
  SlotMask ready_ = 0;
  SlotMask passed_over_ = 0;
  std::array<std::uint64_t, bank_size> prefixes_{};  // that each had been sent at its last marker
};

}  // namespace kestrel
