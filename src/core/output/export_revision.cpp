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

void ExportRevision::add(Outbox& outbox, unsigned position, std::optional<ExportProfile> before) {
  const Recipients& bank = outbox.recipients();
  const ExportProfile& after = bank[position].profile;
  const Generation generation = generations_.outdate_all();
  has_new_roas_ |= before && before->roas != after.roas;
  bool is_noted = false;
  for (Group& group : groups_) {
    if (group.bank != bank.bank() || (group.recipients & bit(position)) == 0) continue;
    is_noted = group.generation == generation;
    // Its sieve led to a policy that this one no longer has.
    group.sieve = group.before && std::ranges::any_of(bank.kinds(),
                                                      [&](SlotMask kind) {
                                                        return (group.recipients & ~kind) == 0;
                                                      })
                      ? sieve_for(*group.before, after)
                      : nullptr;
  }
  if (is_noted && before) return;
  if (before && after.server) {
    add_client(outbox, position, *before, generation);
    return;
  }
  const auto is_alike = [&](const Group& group) {
    if (group.generation != generation || group.bank != bank.bank() || group.recipients == 0 ||
        group.old_rules)
      return false;
    if (!group.before || !before) return !group.before && !before;
    return group.before->encodes_like(*before) &&
           bank[lowest_bit(group.recipients)].profile.encodes_like(after);
  };
  if (const auto found = std::ranges::find_if(groups_, is_alike); found != groups_.end()) {
    found->recipients |= bit(position);
    return;
  }
  Group& group = groups_.emplace_back(generation, bank.bank(), bit(position));
  if (!before) return;
  group.sieve = sieve_for(*before, after);
  group.before = std::make_unique<ExportProfile>(std::move(*before));
}

void ExportRevision::add_client(Outbox& outbox, unsigned position, const ExportProfile& before,
                                Generation generation) {
  const Recipients& bank = outbox.recipients();
  const auto sieve = sieve_for(before, bank[position].profile);
  auto group = std::ranges::find_if(groups_, [&](const Group& one) {
    return one.generation == generation && one.bank == bank.bank() && one.old_rules &&
           (one.old_rules->clients() & bit(position)) == 0;
  });
  if (group == groups_.end())
    group = groups_.insert(group, {generation, bank.bank(), 0, nullptr,
                                   outbox.clients()->routes().make_rules(), sieve});
  // Running all their rules together costs less than several sieves.
  if (group->sieve != sieve) group->sieve = nullptr;
  group->old_rules->add(position, before);
  group->recipients |= bit(position);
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
    const SlotMask recipients =
        group.recipients & ~(group.before || group.old_rules ? finding.compared : 0);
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
  const SlotMask in_question =
      recipients & ~holding.owed &
      ((holding.holders & outbox.audience(decision.after)) | bank.clients());
  if ((!group.before && !group.old_rules) || in_question == 0) return in_question;
  PrefixGroup room;
  const std::span<const PrefixGroup> ids =
      group.sieve && (decision.before == decision.after || group.old_rules)
          ? group.sieve->affected_in(decision.row, rows_followed_)
          : table_.rows.members(decision.row, room);
  if (ids.empty()) return 0;
  SlotMask found = 0;
  if (group.old_rules) {
    for (auto& [those, part, count] : outbox.clients()->routes().differences_from(
             *group.old_rules, decision.row, ids, in_question)) {
      if (count == table_.rows.size_of(decision.row)) {
        found |= those;
      } else {
        parts_.push_back({group.bank, those, std::move(part)});
      }
    }
    return found;
  }
  // A later change may have parted them.
  const auto compare_for = [&](SlotMask those, const ExportProfile& after) {
    group.before->next_hop = after.next_hop;
    group.before->neighbor_address = after.neighbor_address;
    if (home_of(decision.before) != home_of(decision.after) ||
        compare(ids, decision.before, *group.before, decision.after, after) ==
            table_.rows.size_of(decision.row)) {
      found |= those;
    } else if (!different_.empty()) {
      parts_.push_back({group.bank, those, different_});
    }
  };
  const SlotMask at_old_next_hop = bank.at_next_hop(table_, decision.before);
  for (const SlotMask part : {in_question & ~at_old_next_hop, in_question & at_old_next_hop})
    bank.for_each_kind(part, bank.at_next_hop(table_, decision.after), compare_for);
  return found;
}

unsigned ExportRevision::compare(std::span<const PrefixGroup> all, OfferId old_route,
                                 const ExportProfile& before, OfferId route,
                                 const ExportProfile& after) {
  different_.clear();
  const bool is_whole =
      before.reads_labels() || after.reads_labels() ||
      table_.offers[old_route].is_labelled() != table_.offers[route].is_labelled();
  old_judge_.begin(old_route, before, is_whole);
  judge_.begin(route, after, is_whole);
  PrefixMask places_found = 0;
  const auto judge_anew = [&](const ExportJudge::Outcome& old) {
    judge_.for_each(old.places, [&](const ExportJudge::Outcome& now) {
      if (!are_alike(old.route, now.route)) places_found |= now.places.prefixes;
    });
  };
  unsigned count = 0;
  for (const PrefixGroup ids : all) {
    table_.for_each_place(route, ids, [&](PrefixGroup /*ids*/, PrefixGroup places) {
      old_judge_.for_each(places, judge_anew);
      if (places_found == 0) return;
      count += count_bits(places_found);
      table_.for_each_id({places.page, std::exchange(places_found, 0)},
                         [&](PrefixGroup found) { different_.push_back(found); });
    });
  }
  return count;
}

}  // namespace kestrel
