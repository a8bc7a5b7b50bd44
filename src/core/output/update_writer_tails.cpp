// What the writer does only for tailed offers. A recipient whose policy passes every entry of the
// catalog gets one announcement for each class of labels. Any other is sent each label's UPDATE.

#include "core/output/update_writer.hpp"
#include "core/table/bundles.hpp"
#include "core/table/tails.hpp"

namespace kestrel {

void UpdateWriter::encode_heads(const Catalog& catalog, SlotMask targets) {
  if (heads_.catalog != &catalog) {
    flush_named();
    heads_ = {&catalog};
  }
  for (std::size_t kind = 0; (targets & ~heads_.encoded) != 0; ++kind) {
    const SlotMask members = recipients_.kinds()[kind];
    if ((members & targets & ~heads_.encoded) == 0) continue;
    const TailedHeads::Outcome outcome = encodings_[kind].heads.encode(
        table_, catalog, offer_, recipients_[lowest_bit(members)].profile, encoding_count_);
    heads_.encoded |= members;
    if (outcome == TailedHeads::Outcome::headed) heads_.headed |= members;
    if (outcome == TailedHeads::Outcome::refused) heads_.refused |= members;
  }
}

// Nobody knows a catalog by our name for it whose AS is in one of its tails.
SlotMask UpdateWriter::taking_all_tails(const Catalog& catalog, SlotMask strangers) {
  encode_heads(catalog, strangers);
  SlotMask taking = strangers & heads_.headed;
  for (const unsigned position : SetBits{taking}) {
    const Asn asn = recipients_[position].profile.neighbor_asn;
    if ((recipients_.in_as(asn) & bit(position)) != 0 && is_in_a_tail(table_, catalog, asn)) {
      taking &= ~bit(position);
    }
  }
  return taking;
}

SlotMask UpdateWriter::announce_tailed(RowRef row, const Catalog& catalog, SlotMask targets) {
  encode_heads(catalog, targets & audience_);
  const SlotMask by_name = targets & audience_ & heads_.headed & taking_name_of(catalog);
  const SlotMask done = by_name | (targets & (heads_.refused | ~audience_));
  const RoutePage& page = table_.page(row.page);
  if (by_name != 0) {
    add_named(catalog,
              page.holds_bundles() ? EntrySet{table_.bundle(row).entries}
                                   : entries_at({row.page, page.members(row.row)}),
              by_name);
  }
  if (done != 0) record(row, done, by_name);
  if (done == targets && page.holds_bundles()) merge_bundle(table_, row);
  return targets & ~done;
}

}  // namespace kestrel
