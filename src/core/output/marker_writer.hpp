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
  // Those who would misjudge whether the next route is part of a wave. For some it may be part of a
  // table, if it `adds` to what they hold.
  [[nodiscard]] SlotMask misled(bool is_of_wave, SlotMask adds) const {
    return busy_ & (outside_ ^ (is_of_wave ? 0 : ~(adds & sent_a_table_)));
  }
  // Tells those the opposite. Call when all earlier routes have been written.
  void correct(SlotMask misled);
  void end_round(SlotMask behind);

 private:
  [[nodiscard]] Slot slot_of(unsigned position) const {
    return slot_at(recipients_.bank(), position);
  }
  void write(std::optional<Marker> marker, unsigned position);

  Order& order_;
  const Recipients& recipients_;
  CatalogWriter& records_;
  SlotMask ready_ = 0;
  SlotMask passed_over_ = 0;
  SlotMask busy_ = 0;     // of the ready, by what they were last told
  SlotMask outside_ = 0;  // were told that the routes which follow are no part of the wave
  SlotMask sent_a_table_ = 0;
};

}  // namespace kestrel
