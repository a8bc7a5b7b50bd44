#include "core/output/marker_writer.hpp"

namespace kestrel {

void MarkerWriter::begin_round(SlotMask ready, SlotMask behind) {
  const SlotMask all = order_.may_owe_markers() ? recipients_.all() : 0;
  ready_ = all & ready;
  passed_over_ = all & ~ready;
  for (const unsigned position : SetBits{ready_}) {
    prefixes_[position] = recipients_[position].counters->prefixes;
    write(order_.before_round(slot_of(position), (behind & bit(position)) != 0), position);
  }
}

void MarkerWriter::end_lone_changes() {
  for (const unsigned position : SetBits{ready_}) {
    std::optional<Marker> marker = if_sent_routes(position);
    if (marker) marker->ends_lone = true;
    write(marker, position);
  }
}

// A wave's routes are followed by a marker even if it is no news, or the neighbor could not tell
// them from the next round's lone changes.
void MarkerWriter::end_round(SlotMask behind) {
  for (const unsigned position : SetBits{std::exchange(ready_, 0)}) {
    const auto news = order_.after_round(slot_of(position), (behind & bit(position)) != 0);
    write(news ? news : if_sent_routes(position), position);
  }
}

std::optional<Marker> MarkerWriter::if_sent_routes(unsigned position) {
  const std::uint64_t prefixes = recipients_[position].counters->prefixes;
  if (std::exchange(prefixes_[position], prefixes) == prefixes) return std::nullopt;
  return order_.told_busy(slot_of(position));
}

void MarkerWriter::write(std::optional<Marker> marker, unsigned position) {
  if (marker) records_.write({.kind = RecordKind::marker, .marker = *marker}, bit(position));
}

}  // namespace kestrel
