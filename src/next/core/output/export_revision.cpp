#include "core/output/export_revision.hpp"

namespace kestrel {
namespace {

// Null stands for a refusal.
bool are_alike(const ExportedRoute* one, const ExportedRoute* other) {
  if (one == nullptr || other == nullptr) return one == other;
  return one->attributes() == other->attributes() &&
         one->has_our_next_hop() == other->has_our_next_hop();
}

}  // namespace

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
    const auto compare = [&](OfferId old_route, OfferId route, SlotMask among) {
      if (among == 0) return;
      if (differs(decision.row, old_route, *group.before, route, after)) {
        found |= among;
      } else if (!different_.empty()) {
        parts_.push_back({group.bank, among, different_});
      }
    };
    if (!after.server) {
      compare(decision.before, decision.after, those);
      continue;
    }
    for (const OfferId offer : table_.rows[decision.row].offers()) {
      if (table_.is_eligible(offer))
        compare(offer, offer, those & ~found & outbox.clients_reached_by(offer, decision.row));
    }
  }
  return found;
}

bool ExportRevision::differs(RowId row, OfferId old_route, const ExportProfile& before,
                             OfferId route, const ExportProfile& after) {
  different_.clear();
  if (home_of(old_route) != home_of(route)) return true;
  const bool is_whole =
      before.reads_labels() || after.reads_labels() ||
      table_.offers[old_route].is_labelled() != table_.offers[route].is_labelled();
  old_judge_.begin(old_route, before, 0, is_whole);
  judge_.begin(route, after, 0, is_whole);
  PrefixMask places_found = 0;
  const auto compare = [&](const ExportJudge::Outcome& old) {
    judge_.for_each(old.places, [&](const ExportJudge::Outcome& now) {
      if (!are_alike(old.route, now.route)) places_found |= now.places.prefixes;
    });
  };
  unsigned count = 0;
  for (PrefixGroup room; const PrefixGroup ids : table_.rows.members(row, room)) {
    table_.for_each_place(route, ids, [&](PrefixGroup /*ids*/, PrefixGroup places) {
      old_judge_.for_each(places, compare);
      if (places_found == 0) return;
      count += count_bits(places_found);
      table_.for_each_id({places.page, std::exchange(places_found, 0)},
                         [&](PrefixGroup found) { different_.push_back(found); });
    });
  }
  return count == table_.rows.size_of(row);
}

}  // namespace kestrel
