#include "core/output/marker_writer.hpp"

namespace kestrel {

void MarkerWriter::begin_round(SlotMask ready, SlotMask behind) {
  const SlotMask all = order_.may_owe_markers() ? recipients_.all() : 0;
  ready_ = all & ready;
  passed_over_ = all & ~ready;
  sent_a_table_ = 0;
  for (const unsigned position : SetBits{ready_}) {
    const Slot slot = slot_of(position);
    write(order_.before_round(slot, (behind & bit(position)) != 0), position);
    if (order_.told_busy(slot)) busy_ |= bit(position);
    if (order_.is_sent_a_table(slot)) sent_a_table_ |= bit(position);
  }
}

void MarkerWriter::correct(SlotMask misled) {
  for (const unsigned position : SetBits{misled}) {
    std::optional<Marker> marker = order_.told_busy(slot_of(position));
    if (marker) marker->is_outside = (outside_ & bit(position)) == 0;
    write(marker, position);
  }
}

void MarkerWriter::end_round(SlotMask behind) {
  busy_ = 0;
  for (const unsigned position : SetBits{std::exchange(ready_, 0)})
    write(order_.after_round(slot_of(position), (behind & bit(position)) != 0), position);
}

void MarkerWriter::write(std::optional<Marker> marker, unsigned position) {
  if (!marker) return;
  records_.write({.kind = RecordKind::marker, .marker = *marker}, bit(position));
  outside_ = marker->is_outside ? outside_ | bit(position) : outside_ & ~bit(position);
}

}  // namespace kestrel
