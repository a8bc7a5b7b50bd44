// What the writer does for tailed offers, and for filters that tell entries apart. A recipient that
// knows the catalog gets one announcement for each class of entries. Any other is sent each label's
// UPDATE.

#include "core/output/update_writer.hpp"
#include "core/table/bundles.hpp"
#include "core/table/tails.hpp"

namespace kestrel {

SlotMask UpdateWriter::encode_heads(const Catalog& catalog, SlotMask targets) {
  targets = by_class(targets);
  if (targets == 0) return 0;
  if (heads_.catalog != &catalog) {
    flush_named();
    heads_ = {&catalog};
  }
  for (std::size_t kind = 0; (targets & ~heads_.encoded) != 0; ++kind) {
    const SlotMask members = recipients_.kinds()[kind];
    if ((members & targets & ~heads_.encoded) == 0) continue;
    heads_.encoded |= members;
    ClassHeads& heads = encodings_[kind].heads;
    if (!heads.encode(table_, catalog, offer_, recipients_[lowest_bit(members)].profile,
                      encoding_count_))
      continue;
    heads_.decided |= members;
    if (!heads.refused().empty()) heads_.refusing |= members;
  }
  return targets & heads_.decided;
}

SlotMask UpdateWriter::passing_all(SlotMask targets, const EntrySet& entries) const {
  SlotMask passing = targets;
  for_each_refusal(targets, [&](SlotMask those, const StoredEntries& refused) {
    if (refused.intersects(entries)) passing &= ~those;
  });
  return passing;
}

SlotMask UpdateWriter::in_a_tail(const Catalog& catalog, SlotMask targets) const {
  SlotMask found = 0;
  for (const unsigned position : SetBits{catalog.has_tails ? targets : 0}) {
    const Asn asn = recipients_[position].profile.neighbor_asn;
    if ((recipients_.in_as(asn) & bit(position)) != 0 && is_in_a_tail(table_, catalog, asn))
      found |= bit(position);
  }
  return found;
}

// The entries are the row's.
SlotMask UpdateWriter::announce_by_class(RowRef row, const Catalog& catalog,
                                         const EntrySet& entries, SlotMask targets) {
  const SlotMask decided = encode_heads(catalog, targets & audience_);
  const SlotMask by_name = passing_all(decided, entries) & taking_name_of(catalog, entries);
  SlotMask done = by_name | (targets & ~audience_);
  for_each_refusal(decided, [&](SlotMask those, const StoredEntries& refused) {
    if (refused.includes(entries)) done |= those;
  });
  add_named(catalog, entries, by_name);
  if (done != 0) record(row, done, by_name);
  return targets & ~done;
}

}  // namespace kestrel
