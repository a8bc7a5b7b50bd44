#include "core/output/rota.hpp"

namespace kestrel {
namespace {

// Further sources share them. A slow reader has no more rounds within a deadline anyway.
constexpr std::size_t most_lanes = 16;

}  // namespace

void Rota::keep_open(std::size_t bytes) {
  open_bytes_ = bytes;
  for (const Entry& entry : entries_) entry.lane->keep_open(bytes / entries_.size());
}

void Rota::shorten_worklists() {
  for (const Entry& entry : entries_) entry.lane->shorten_worklists();
}

void Rota::mark(Slot source, RowId row, SlotMask recipients) {
  std::size_t at = std::ranges::find(entries_, source, &Entry::source) - entries_.begin();
  if (at == most_lanes) at = source % most_lanes;
  if (at == entries_.size()) {
    entries_.push_back({source, std::make_unique<Lane>(table_, holdings_)});
    keep_open(open_bytes_);
  }
  entries_[at].lane->mark(row, recipients);
}

void Rota::keep_only(SlotMask recipients) {
  for (const Entry& entry : entries_) {
    for (const unsigned position : SetBits{entry.lane->pending() & ~recipients})
      entry.lane->remove_recipient(position);
  }
  std::erase_if(entries_, [](const Entry& entry) { return entry.lane->pending() == 0; });
}

SlotMask Rota::begin_round(SlotMask ready) {
  SlotMask pending = 0;
  for (const Entry& entry : entries_) pending |= entry.lane->pending();
  for (const unsigned position : SetBits{ready & pending}) {
    if (++rounds_taken_[position] < rounds_) continue;
    rounds_taken_[position] = 0;
    ready &= ~bit(position);
  }
  return ready & pending;
}

}  // namespace kestrel
