#include "core/output/export_revision.hpp"

namespace kestrel {

void ExportRevision::add(const Outbox& outbox, unsigned position,
                         std::optional<ExportProfile> before) {
  // Halfway through earlier changes it holds a mixture, which is compared with each old policy.
  constexpr std::ptrdiff_t most_old_policies = 4;
  const Recipients& bank = outbox.recipients();
  const ExportProfile& after = bank[position].profile;
  Change& change = changes_.outdate_all();
  change.has_new_roas |= before && before->roas != after.roas;
  const auto includes_it = [&](const Group& group) {
    return group.bank == bank.bank() && (group.recipients & bit(position)) != 0;
  };
  if (std::ranges::count_if(change.groups, includes_it) >= most_old_policies) before.reset();
  const auto is_alike = [&](const Group& group) {
    if (group.bank != bank.bank() || group.recipients == 0) return false;
    if (!group.before || !before) return !group.before && !before;
    return group.before->encodes_like(*before) &&
           bank[lowest_bit(group.recipients)].profile.encodes_like(after);
  };
  const auto found = std::ranges::find_if(change.groups, is_alike);
  (found != change.groups.end() ? *found
                                : change.groups.emplace_back(bank.bank(), 0, std::move(before)))
      .recipients |= bit(position);
}

void ExportRevision::remove_recipient(Slot slot) {
  changes_.for_each([=](Change& change) {
    for (Group& group : change.groups) {
      if (group.bank == bank_of(slot)) group.recipients &= ~mask_of(slot);
    }
  });
}

SlotMask ExportRevision::recipients_in(Bank bank) const {
  SlotMask found = 0;
  const bool is_for_all = changes_.any_of([&](const Change& change) {
    for (const Group& group : change.groups) found |= group.bank == bank ? group.recipients : 0;
    return change.rechecks_audiences;
  });
  return is_for_all ? ~SlotMask{0} : found;
}

std::span<const ExportRevision::Finding> ExportRevision::follow(
    const Decision& decision, std::span<const std::unique_ptr<Outbox>> banks) {
  findings_.clear();
  changes_.bring_up_to_date(decision.row, [&](Change& change) {
    if (decision.before == OfferId::none || decision.after == OfferId::none) return;
    findings_.resize(banks.size());
    for (Group& group : change.groups) {
      Outbox& outbox = *banks[group.bank];
      findings_[group.bank].compared |= group.recipients & ~outbox.recipients().clients();
      findings_[group.bank].differing |= differing(decision, outbox, group);
    }
  });
  return findings_;
}

SlotMask ExportRevision::differing(const Decision& decision, Outbox& outbox, Group& group) {
  const Recipients& bank = outbox.recipients();
  const Holding holding = outbox.holdings()[decision.row];
  const SlotMask in_question =
      group.recipients & ~holding.owed & (holding.holders | bank.clients());
  if (!group.before) return in_question;
  SlotMask found = 0;
  // A later change may have parted them.
  for (const SlotMask kind : bank.kinds()) {
    const SlotMask those = kind & in_question;
    if (those == 0) continue;
    const ExportProfile& after = bank[lowest_bit(those)].profile;
    group.before->next_hop = after.next_hop;
    if (!after.server) {
      if (differs(decision.row, decision.before, *group.before, decision.after, after))
        found |= those;
      continue;
    }
    for (const OfferId offer : table_.rows[decision.row].offers()) {
      if (table_.is_eligible(offer) && differs(decision.row, offer, *group.before, offer, after))
        found |= those & outbox.clients_reached_by(offer, decision.row);
    }
  }
  return found;
}

bool ExportRevision::differs(RowId row, OfferId old_route, const ExportProfile& before,
                             OfferId route, const ExportProfile& after) {
  if (home_of(old_route) != home_of(route)) return true;
  const bool is_whole =
      before.reads_labels() || after.reads_labels() ||
      table_.offers[old_route].is_labelled() != table_.offers[route].is_labelled();
  old_judge_.begin(old_route, before, 0, is_whole);
  judge_.begin(route, after, 0, is_whole);
  bool is_different = false;
  const auto compare = [&](const ExportJudge::Outcome& old) {
    judge_.for_each(old.places, [&](const ExportJudge::Outcome& now) {
      is_different |= old.route == nullptr || now.route == nullptr
                          ? old.route != now.route
                          : old.route->attributes() != now.route->attributes() ||
                                old.route->has_our_next_hop() != now.route->has_our_next_hop();
    });
  };
  for (PrefixGroup room; const PrefixGroup ids : table_.rows.members(row, room)) {
    table_.for_each_place(route, ids, [&](PrefixGroup /*ids*/, PrefixGroup places) {
      if (!is_different) old_judge_.for_each(places, compare);
    });
  }
  return is_different;
}

}  // namespace kestrel
