#include "core/output/export_revision.hpp"

#include "core/output/shared_rules.hpp"

namespace kestrel {
namespace {

// Running all of a bank's rules together costs less than more sieves.
constexpr std::size_t most_sieves = 3;
constexpr std::size_t most_sieves_for_clients = 1;

}  // namespace

void ExportRevision::add(Outbox& outbox, unsigned position, std::optional<ExportProfile> before) {
  const Recipients& bank = outbox.recipients();
  const ExportProfile& after = bank[position].profile;
  const Generation generation = generations_.outdate_all();
  has_new_roas_ |= before && before->roas != after.roas;
  bool is_noted = false;
  for (Group& group : groups_) {
    if (group.bank != bank.bank() || (group.recipients & bit(position)) == 0) continue;
    is_noted = group.generation == generation;
    if (!before && group.before) group.recipients &= ~bit(position);  // there is no need to compare
    note_change(group, position, group.before ? &group.before->profile(position) : nullptr, after);
  }
  if (is_noted && before) return;
  Group& group = group_for(outbox, position, generation, before.has_value());
  group.recipients |= bit(position);
  if (!before) return;
  group.before->add(position, *before);
  note_change(group, position, &*before, after);
}

ExportRevision::Group& ExportRevision::group_for(Outbox& outbox, unsigned position,
                                                 Generation generation, bool has_old_policy) {
  const Recipients& bank = outbox.recipients();
  const bool is_client = (bank.clients() & bit(position)) != 0;
  const auto found = std::ranges::find_if(groups_, [&](const Group& group) {
    return group.generation == generation && group.bank == bank.bank() &&
           group.has_clients == is_client && (group.before != nullptr) == has_old_policy;
  });
  if (found != groups_.end()) return *found;
  Group& group = groups_.emplace_back(generation, bank.bank(), is_client);
  if (has_old_policy) group.before = std::make_shared<SharedRules>();
  return group;
}

// Any earlier sieve of the recipient led to a policy that it no longer has.
void ExportRevision::note_change(Group& group, unsigned position, const ExportProfile* before,
                                 const ExportProfile& after) {
  for (Sifting& sifting : group.siftings) sifting.recipients &= ~bit(position);
  std::erase_if(group.siftings, [](const Sifting& sifting) { return sifting.recipients == 0; });
  if (before == nullptr) return;
  if (!before->without_rules().encodes_like(after.without_rules()))
    group.with_other_changes |= bit(position);
  const auto sieve = group.has_too_many_edits ? nullptr : sieve_for(*before, after);
  if (!sieve) return;
  const auto known = std::ranges::find(group.siftings, sieve, &Sifting::sieve);
  (known == group.siftings.end() ? group.siftings.emplace_back(sieve) : *known).recipients |=
      bit(position);
  group.has_too_many_edits =
      group.siftings.size() > (group.has_clients ? most_sieves_for_clients : most_sieves);
  if (group.has_too_many_edits) group.siftings.clear();
}

std::shared_ptr<ExportSieve> ExportRevision::sieve_for(const ExportProfile& before,
                                                       const ExportProfile& after) {
  auto sieve = std::make_shared<ExportSieve>(table_, before, after);
  if (!sieve->is_of_use()) return nullptr;
  std::erase_if(sieves_, [](const auto& known) { return known.use_count() == 1; });
  const auto found =
      std::ranges::find_if(sieves_, [&](const auto& known) { return known->is_like(*sieve); });
  if (found != sieves_.end()) return *found;
  sieves_.push_back(sieve);
  return sieve;
}

void ExportRevision::remove_recipient(Slot slot) {
  with_tails_in_question_.erase(slot);
  for (Group& group : groups_) {
    if (group.bank == bank_of(slot)) group.recipients &= ~mask_of(slot);
  }
}

void ExportRevision::drop_finished() {
  if (!generations_.finish()) return;
  groups_.clear();
  sieves_.clear();
  with_tails_in_question_.clear();
  rechecks_audiences_ = has_new_roas_ = false;
}

SlotMask ExportRevision::recipients_in(Bank bank) const {
  SlotMask found = rechecks_audiences_ ? ~SlotMask{0} : 0;
  for (const Group& group : groups_) found |= group.bank == bank ? group.recipients : 0;
  return found;
}

std::span<const ExportRevision::Finding> ExportRevision::follow(
    const Decision& decision, std::span<const std::unique_ptr<Outbox>> banks) {
  const std::optional<Generation> first = generations_.bring_up_to_date(decision.row);
  if (!first || decision.before == OfferId::none || decision.after == OfferId::none) return {};
  ++rows_followed_;
  findings_.assign(banks.size(), {});
  for (Group& group : groups_) {
    // What a recipient holds was made by the policy before the first change that it has missed.
    Finding& finding = findings_[group.bank];
    const SlotMask recipients = group.recipients & ~(group.before ? finding.compared : 0);
    if (group.generation < *first || recipients == 0) continue;
    finding.compared |= recipients;
    finding.differing |= differing(decision, *banks[group.bank], group, recipients);
  }
  for (const auto& outbox : banks)
    findings_[outbox->recipients().bank()].compared &= ~outbox->recipients().clients();
  for (const Slot slot : with_tails_in_question_)
    find_in_tails(decision, banks[bank_of(slot)]->recipients(), slot);
  return findings_;
}

void ExportRevision::find_in_tails(const Decision& decision, const Recipients& bank, Slot slot) {
  if (!table_.offers[decision.after].is_tailed()) return;
  const std::uint32_t asn = std::to_underlying(bank[position_of(slot)].profile.neighbor_asn);
  Part part{bank.bank(), mask_of(slot)};
  const auto search = [&](PrefixGroup /*ids*/, PrefixGroup places) {
    PrefixMask found = 0;
    table_.prefixes.labels(places.page)
        .for_each(places.prefixes, [&](PrefixMask some, Label label) {
          if (std::ranges::count(words_in(parts_of(label).tail), asn) != 0) found |= some;
        });
    if (found != 0)
      table_.for_each_id({places.page, found}, [&](PrefixGroup ids) { part.ids.push_back(ids); });
  };
  for (PrefixGroup room; const PrefixGroup ids : table_.rows.members(decision.row, room))
    table_.for_each_place(decision.after, ids, search);
  if (!part.ids.empty()) parts_.push_back(std::move(part));
}

SlotMask ExportRevision::differing(const Decision& decision, Outbox& outbox, Group& group,
                                   SlotMask recipients) {
  const Recipients& bank = outbox.recipients();
  const Holding holding = outbox.holdings()[decision.row];
  SlotMask in_question = recipients & ~holding.owed &
                         ((holding.holders & outbox.audience(decision.after)) | bank.clients());
  if (!group.before || in_question == 0) return in_question;
  SlotMask found = 0;
  for (const auto& [sieve, sifted] : group.siftings) {
    if ((sifted & in_question) == 0 || (decision.before != decision.after && !group.has_clients))
      continue;
    found |= compare(decision, outbox, group, sieve->affected_in(decision.row, rows_followed_),
                     sifted & in_question);
    in_question &= ~sifted;
  }
  if (in_question == 0) return found;
  PrefixGroup room;
  return found |
         compare(decision, outbox, group, table_.rows.members(decision.row, room), in_question);
}

SlotMask ExportRevision::compare(const Decision& decision, Outbox& outbox, Group& group,
                                 std::span<const PrefixGroup> ids, SlotMask recipients) {
  if (ids.empty()) return 0;
  if (!group.has_clients && home_of(decision.before) != home_of(decision.after)) return recipients;
  SlotMask found = 0;
  for (auto& [those, part, count] :
       group.has_clients
           ? outbox.clients()->routes().differences_from(*group.before, decision.row, ids,
                                                         recipients, group.with_other_changes)
           : comparison_.run(outbox.recipients(), {decision.before, *group.before}, decision.after,
                             ids, recipients, group.with_other_changes)) {
    if (count == table_.rows.size_of(decision.row)) {
      found |= those;
    } else {
      parts_.push_back({group.bank, those, std::move(part)});
    }
  }
  return found;
}

}  // namespace kestrel
