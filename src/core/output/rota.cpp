#include "core/output/rota.hpp"

#include "core/output/batches.hpp"
#include "core/output/catalog_writer.hpp"

namespace kestrel {
namespace {

// Further ones share their turns. A slow reader has no more rounds within a deadline anyway.
constexpr std::size_t most_sources = 16;
// A row may need an UPDATE of its own.
constexpr std::size_t bytes_to_send_a_row = 48;
constexpr std::size_t bytes_for_a_prefix = 4;

}  // namespace

SlotMask Rota::Entry::pending() const {
  SlotMask recipients = 0;
  for (const Batch& batch : batches) recipients |= batch.pending();
  return recipients;
}

// The earlier routes have the earlier deadline, so their worklist goes on.
void Rota::Batch::absorb(Batch& other) {
  rows += other.rows;
  if (other.number < number) {
    std::swap(lane, other.lane);
    number = other.number;
  }
  lane->absorb(*other.lane);
}

// One that is larger than all before it has no claim to pass any of them. One that a single round
// can carry is joined only when the next ends, since a second round would follow the backlog's.
void Rota::Entry::end_batch() {
  if (batches.size() < 2) return;
  Batch& newest = batches.back();
  const std::uint64_t kept_apart = newest.size <= bytes_in_a_round ? newest.number : ~0ULL;
  Batch& largest = *std::ranges::max_element(batches.begin(), batches.end() - 1, {}, &Batch::size);
  if (newest.size > largest.size) {
    largest.size += newest.size;
    largest.absorb(newest);
    batches.pop_back();
  }
  // How many rows will share an UPDATE is not known, so either measure may be the truer.
  join_comparable(batches, [=](const Batch& one, const Batch& other) {
    return one.number != kept_apart && other.number != kept_apart &&
           std::max(one.rows, other.rows) < batch_ratio * std::min(one.rows, other.rows);
  });
}

void Rota::keep_open(std::size_t bytes) {
  open_bytes_ = bytes;
  for (const Entry& entry : entries_) {
    for (const Batch& batch : entry.batches)
      batch.lane->keep_open(bytes / entries_.size() / entry.batches.size());
  }
}

void Rota::shorten_worklists() {
  for (const Entry& entry : entries_) {
    for (const Batch& batch : entry.batches) batch.lane->shorten_worklists();
  }
}

void Rota::mark(Slot source, RowId row, SlotMask recipients, unsigned prefixes) {
  std::size_t at = std::ranges::find(entries_, source, &Entry::source) - entries_.begin();
  if (at == most_sources) at = source % most_sources;
  if (at == entries_.size()) {
    entries_.reserve(most_sources);
    entries_.push_back({source});
  }
  Entry& entry = entries_[at];
  if (!std::exchange(entry.is_last_open, true)) {
    entry.batches.push_back({std::make_unique<Lane>(table_, holdings_), batches_begun_++});
    keep_open(open_bytes_);
  }
  entry.batches.back().lane->mark(row, recipients);
  entry.batches.back().size += bytes_to_send_a_row + bytes_for_a_prefix * prefixes;
  ++entry.batches.back().rows;
}

void Rota::keep_only(SlotMask recipients) {
  for (Entry& entry : entries_) {
    for (const Batch& batch : entry.batches) {
      for (const unsigned position : SetBits{batch.pending() & ~recipients})
        batch.lane->remove_recipient(position);
    }
    std::erase_if(entry.batches, [](const Batch& batch) { return batch.pending() == 0; });
    if (std::exchange(entry.is_last_open, false)) entry.end_batch();
  }
  std::erase_if(entries_, [](const Entry& entry) { return entry.batches.empty(); });
}

SlotMask Rota::begin_round(SlotMask ready) {
  SlotMask pending = 0;
  for (const Entry& entry : entries_) pending |= entry.pending();
  for (const unsigned position : SetBits{ready & pending}) {
    if (++rounds_taken_[position] < rounds_) continue;
    rounds_taken_[position] = 0;
    ready &= ~bit(position);
  }
  return ready & pending;
}

}  // namespace kestrel
