#include "core/add_path/party.hpp"

#include "core/add_path/likeness.hpp"

namespace kestrel {

void Party::admit_if_alike(PathSender& sender) {
  if (&sender == &leader_ || sender.needs_own_round_ || sender.is_rescuing() || !sender.can_fill())
    return;
  const ExportProfile& ours = leader_.recipient().profile;
  const ExportProfile& its = sender.recipient().profile;
  if (sender.due_.basis() != leader_.due_.basis() || ours.path_ids != its.path_ids ||
      ours.reflector_client != its.reflector_client || ours.next_hop != its.next_hop ||
      !ours.takes_paths_like(its) || !ours.encodes_like(its))
    return;
  members_ |= mask_of(sender.slot_);
  senders_[position_of(sender.slot_)] = &sender;
}

void Party::fill(SharedRound& round) {
  const effort::Meter meter;
  leader_.send_urgent_news(meter, *this);
  for (const unsigned position : SetBits{members_}) senders_[position]->gate_.open_if_clear();
  leader_.send_additions(meter, *this);
  if (leader_.is_end_of_rib_due()) round.move_for(position_of(leader_.slot_));
  leader_.send_end_of_rib();
}

SlotMask Party::choose_riders(PrefixGroup& ids, Queue queue) const {
  SlotMask candidates = 0;
  for (const unsigned position : SetBits{members_}) {
    const PathSender& other = *senders_[position];
    if (((other.*queue).in_page(ids.page) & bit(lowest_bit(ids.prefixes))) != 0 &&
        other.may_add_from(queue) == leader_.may_add_from(queue))
      candidates |= bit(position);
  }
  effort::spend(count_bits(members_) / 2);
  if (candidates == 0) return 0;

  const Table& table = leader_.table_;
  std::optional<SlotMask> due_alike;
  const PrefixGroup in_use{ids.page, ids.prefixes & table.prefixes.used(ids.page)};
  table.rows.for_each_row(in_use, [&](PrefixGroup part, RowId row) {
    const SlotMask those = leader_.due_.traits(row, part).shared_by(leader_.bank_, candidates);
    if (!due_alike) due_alike = those;
    if (those != due_alike) ids.prefixes &= ~part.prefixes;
  });
  SlotMask riders = 0;
  for (const unsigned position : SetBits{due_alike.value_or(candidates)}) {
    const PathSender& other = *senders_[position];
    if ((ids.prefixes & ~(other.*queue).in_page(ids.page)) == 0 &&
        other.held_.agreement_with(leader_.held_, ids) == ids.prefixes)
      riders |= bit(position);
  }
  return riders;
}

// The leader comes last, since it may give its record back to its group.
void Party::conclude(const Outcome& outcome, Queue queue) {
  for (const unsigned position : SetBits{riders_}) {
    senders_[position]->held_.copy(leader_.held_, outcome.served);
    senders_[position]->conclude(outcome, queue);
  }
  leader_.conclude(outcome, queue);
}

}  // namespace kestrel
