#include "core/add_path/likeness.hpp"

#include "core/output/steering.hpp"
#include "core/policy/screen.hpp"
#include "core/table/route_labels.hpp"

namespace kestrel {

// Calls `visit(those who have it)` for each trait, in the same order for any bank.
void Traits::for_each(const Recipients& bank, const auto& visit) const {
  visit(ghosts_.reflectors(bank.bank()));
  for (const OfferId id : offers_) {
    effort::spend(2);
    const Offer offer = table_.offers[id];
    visit(bank.audience(table_, id, family_of(id)));
    visit(sender_of(table_, id, bank));
    visit(bank.at_next_hop(table_, id));
    for (const unsigned place : SetBits{offer.is_tailed() ? ids_.prefixes : 0})
      visit(bank.on_tail(label_of(table_, id, prefix_id(ids_.page, place))));
    if (!is_served_ || !offer.assessment().is_steered()) continue;
    const Steering steering{bank, offer};
    for (unsigned count = 1; count <= most_control_prepends; ++count)
      visit(steering.with_prepends(count));
  }
}

Traits::Traits(const Table& table, const Ghosts& ghosts, RowId row, PrefixGroup ids,
               const Recipients& bank, unsigned position)
    : table_{table},
      ghosts_{ghosts},
      ids_{ids},
      is_served_{bank[position].profile.server != nullptr} {
  for (const OfferId id : table.rows[row].offers()) {
    if (table.offers.rank(id).is_eligible() || id == table.rows[row].installed)
      offers_.push_back(id);
  }
  for_each(bank, [&](SlotMask those) { values_.push_back((those & bit(position)) != 0); });
}

SlotMask Traits::shared_by(const Recipients& bank, SlotMask among) const {
  auto value = values_.begin();
  for_each(bank, [&](SlotMask those) { among &= *value++ ? those : ~those; });
  return among;
}

bool speak_alike(const ExportProfile& one, const ExportProfile& other) {
  return one.path_ids == other.path_ids && one.families == other.families &&
         one.reflector_client == other.reflector_client && one.takes_paths_like(other) &&
         one.without_rules().encodes_like(other.without_rules());
}

std::uint64_t blanket_rules_of(const ExportProfile& profile) {
  if (!profile.filter) return 0;
  std::uint64_t sum = 0;
  for (const Screen& screen : profile.filter->screens()) {
    const auto is_narrow = [](const auto* tests) {
      return std::ranges::any_of(*tests, &Condition::expected);
    };
    if (std::ranges::none_of(
            std::array{&screen.on_prefix, &screen.on_path, &screen.on_other_attributes}, is_narrow))
      sum += screen.identity;
  }
  return sum;
}

SlotMask sender_of(const Table& table, OfferId offer, const Recipients& bank) {
  const Slot sender = table.neighbor_of(table.offers.source_of(offer));
  return sender != local_slot && bank_of(sender) == bank.bank() ? mask_of(sender) : 0;
}

}  // namespace kestrel
