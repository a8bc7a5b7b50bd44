#include "core/add_path/path_group.hpp"

#include <ranges>

#include "core/add_path/likeness.hpp"
#include "core/output/rounds.hpp"

namespace kestrel {
namespace {

// No neighbor has this slot, or this AS (RFC 7300).
constexpr Slot models_slot = most_slots;
constexpr Asn models_asn{UINT32_MAX};
// About what it costs to make up a missed round for one member.
constexpr Duration cost_of_a_miss = std::chrono::microseconds{250};
constexpr Duration longest_patience = std::chrono::milliseconds{50};
// Such a member hears of dead paths directly, so that its own rota sees their batches.
constexpr Duration time_to_be_behind = std::chrono::milliseconds{500};

Recipient as_a_model(ExportProfile profile, Buffer& out, OutputCounters& counters) {
  profile.neighbor_asn = models_asn;
  profile.neighbor_id = {};
  profile.neighbor_address.reset();
  return {std::move(profile), &out, &counters};
}

// What a bank's rules do with an offer, in a form that other banks can compare.
struct Treatment {
  bool is_refused = false;
  std::uint64_t key = 0;

  explicit Treatment(const SharedRules::Sorting& of_one)
      : is_refused{of_one.refusing != 0}, key{is_refused ? 0 : of_one.lots.front().key} {}
  [[nodiscard]] SlotMask shared_in(const SharedRules::Sorting& sorting) const {
    if (is_refused) return sorting.refusing;
    SlotMask those = 0;
    for (const SharedRules::Lot& lot : sorting.lots) those |= lot.key == key ? lot.members : 0;
    for (const TagColumn* tags : sorting.tags) those &= ~tags->members;
    return those;
  }
};

}  // namespace

PathGroup::PathGroup(Table& table, Waits& waits, Ghosts& ghosts, const PathSender& founder)
    : table_{table},
      waits_{waits},
      models_bank_{bank_of(models_slot)},
      model_{table, waits, ghosts, models_bank_, writer_, models_slot, 0},
      blanket_rules_{blanket_rules_of(founder.recipient().profile)} {
  models_bank_.set(0, as_a_model(founder.recipient().profile, models_buffer_, counters_));
  model_.due_.set_basis({founder.due_.basis().seed, founder.recipient().profile.next_hop});
}

void PathGroup::for_each_member(const auto& visit) const {
  for (const Wing* wing : wings_) {
    for (const unsigned position : SetBits{wing->members}) visit(*wing->senders[position]);
  }
}

PathGroup::Wing& PathGroup::wing_of(const PathSender& member) {
  return *by_bank_[bank_of(member.slot_)];
}

std::span<PathSender* const> PathGroup::apart_in(PageId page) const {
  const auto found = apart_.find(page);
  return found == apart_.end() ? std::span<PathSender* const>{} : found->second;
}

// The digests that it holds already must stay valid.
bool PathGroup::suits(const PathSender& sender, std::uint64_t blanket_rules) const {
  const ExportProfile& profile = sender.recipient().profile;
  return blanket_rules == blanket_rules_ && speak_alike(profile, models_bank_[0].profile) &&
         (sender.held_.count() == 0 ||
          model_.due_.basis() == DigestBasis{sender.due_.basis().seed, profile.next_hop});
}

void PathGroup::enrol(PathSender& sender) {
  const Bank bank = bank_of(sender.slot_);
  if (bank >= by_bank_.size()) by_bank_.resize(bank + 1);
  if (!by_bank_[bank])
    wings_.push_back((by_bank_[bank] = std::make_unique<Wing>(sender.bank_)).get());
  Wing& wing = wing_of(sender);
  wing.senders[position_of(sender.slot_)] = &sender;
  wing.members |= mask_of(sender.slot_);
  wing.is_index_stale = is_index_stale_ = true;
  sender.group_ = this;
  sender.due_.set_basis(model_.due_.basis());
  if (model_.members_++ == 0) model_.held_.charge(sender.slot_);
}

void PathGroup::add(PathSender& sender, bool owes_end_of_rib) {
  enrol(sender);
  model_.has_begun_ = true;
  effort::spend(effort::Steps{8} * table_.page_count());
  for (PageId page = 0; page < table_.page_count(); ++page) {
    const PrefixGroup all{page, table_.prefixes.used(page)};
    if (size() == 1) model_.held_.copy(sender.held_, all);
    // A founder that has begun serves its backlog itself, which keeps the order and the deadlines.
    const PrefixMask owed = sender.owed_in(page);
    const PrefixGroup alike{page, sender.held_.agreement_with(model_.held_, all) & ~owed};
    sender.held_.forget(alike);
    set_apart(sender, {page, (all.prefixes & ~alike.prefixes) | owed});
    // What the model was last found to be due may not be all that the newcomer is.
    model_.outdate(size() == 1 ? all : alike);
    if (owes_end_of_rib) model_.before_end_of_rib_.add(alike);
  }
  if (!sender.has_begun()) sender.begin(owes_end_of_rib);
}

void PathGroup::resume(bool owes_end_of_rib) {
  if (!model_.has_begun_ || (owes_end_of_rib && model_.before_end_of_rib_.empty()))
    model_.begin(owes_end_of_rib);
  model_.owes_end_of_rib_ = false;  // each member sends its own
}

void PathGroup::remove(PathSender& member) {
  for (const auto& [page, prefixes] : member.apart_) {
    std::erase(apart_[page], &member);
    if (apart_[page].empty()) apart_.erase(page);
  }
  std::erase(behind_, &member);
  Wing& wing = wing_of(member);
  wing.members &= ~mask_of(member.slot_);
  wing.is_index_stale = is_index_stale_ = true;
  --model_.members_;
  if (model_.held_.payer() == member.slot_)
    for_each_member([this](const PathSender& other) { model_.held_.charge(other.slot_); });
}

void PathGroup::set_apart(PathSender& member, PrefixGroup ids) {
  if (ids.prefixes == 0) return;
  if (member.apart_.in_page(ids.page) == 0) apart_[ids.page].push_back(&member);
  member.apart_.add(ids);
}

void PathGroup::part(PathSender& member, PrefixGroup ids) {
  effort::spend(1);
  ids.prefixes &= ~member.apart_.in_page(ids.page);
  if (ids.prefixes == 0) return;
  set_apart(member, ids);
  member.take_over(model_, ids);
}

void PathGroup::reunite(PathSender& member, PrefixGroup ids) {
  ids.prefixes &= member.apart_.in_page(ids.page);
  if (ids.prefixes == 0 || member.recipient().profile.takes_backup) return;
  ids.prefixes &= ~member.owed_in(ids.page);
  if (ids.prefixes != 0) ids.prefixes = member.held_.agreement_with(model_.held_, ids);
  if (ids.prefixes == 0) return;
  member.held_.forget(ids);
  member.apart_.remove(ids);
  if (member.apart_.in_page(ids.page) != 0) return;
  const auto others = apart_.find(ids.page);
  std::erase(others->second, &member);
  if (others->second.empty()) apart_.erase(others);
}

void PathGroup::follow(const PathNews& news) {
  if (news.staleness.fate != Fate::working) {
    for (PathSender* member : behind_) part(*member, news.ids);
  }
  model_.follow(news);
  const auto members = apart_in(news.ids.page);
  effort::spend(1 + members.size());
  for (PathSender* member : members) {
    PathNews its = news;
    its.ids.prefixes &= member->apart_.in_page(news.ids.page);
    if (its.ids.prefixes != 0) member->follow(its);
  }
}

PrefixMask PathGroup::ids_in_use(PageId page) const {
  PrefixMask held = model_.held_.prefixes_in(page);
  for (const PathSender* member : apart_in(page)) held |= member->held_.prefixes_in(page);
  return held;
}

// Nobody may go apart until the model has been marked, or it would miss the review.
void PathGroup::review() {
  needs_review_ = is_index_stale_ = true;
  behind_.clear();
}

void PathGroup::take_stock() {
  if (!std::exchange(is_index_stale_, false)) return;
  const ExportProfile before = models_bank_[0].profile;
  choose_model();
  const ExportProfile& model = models_bank_[0].profile;
  const bool is_new = needs_review_ || !model.encodes_like(before) || !speak_alike(model, before);
  models_rules_ = {};
  models_rules_.add(0, model);
  for (Wing* wing : wings_) {
    if (std::exchange(wing->is_index_stale, false) || is_new) index(*wing);
  }
  if (std::exchange(needs_review_, false)) model_.review();
}

// It is like most members. If their rules differ, it has none but those that all routes meet.
void PathGroup::choose_model() {
  effort::spend(8 * size());
  const auto vote = [this](const auto& are_alike) {  // Boyer and Moore's
    const ExportProfile* leader = nullptr;
    std::size_t lead = 0;
    for_each_member([&](const PathSender& member) {
      if (lead == 0) leader = &member.recipient().profile;
      are_alike(*leader, member.recipient().profile) ? ++lead : --lead;
    });
    return leader;
  };
  const auto are_twins = [](const ExportProfile& one, const ExportProfile& other) {
    return one.encodes_like(other) && speak_alike(one, other);
  };
  const ExportProfile* commonest = vote(are_twins);
  std::size_t twins = 0;
  for_each_member([&](const PathSender& member) {
    twins += are_twins(*commonest, member.recipient().profile) ? 1 : 0;
  });
  const bool has_majority = 2 * twins > size();
  ExportProfile profile = has_majority ? *commonest : *vote(speak_alike);
  blanket_rules_ = blanket_rules_of(profile);
  if (!has_majority && blanket_rules_ == 0) profile = profile.without_rules();
  models_bank_.set(0, as_a_model(std::move(profile), models_buffer_, counters_));
}

void PathGroup::index(Wing& wing) const {
  const ExportProfile& model = models_bank_[0].profile;
  wing.strangers = wing.with_other_rules = 0;
  wing.rules = {};
  for (const unsigned position : SetBits{wing.members}) {
    effort::spend(10);
    const ExportProfile& profile = wing.bank[position].profile;
    if (profile.takes_backup || !speak_alike(profile, model)) {
      wing.strangers |= bit(position);
    } else if (!profile.encodes_like(model)) {
      wing.with_other_rules |= bit(position);
      wing.rules.add(position, profile);
    }
  }
}

// In a swap, its own withdrawals must leave before the model's additions.
bool PathGroup::has_room(const PathSender& member) const {
  return member.has_room() &&
         (member.gate_.is_open() || !model_.gate_.is_open() || !member.has_urgent_news());
}

bool PathGroup::can_fill() const {
  if (is_index_stale_) return true;
  if (!model_.has_work() || table_.budget.has_refused(model_.held_.payer()) ||
      (waits_.now() < waits_until_ && !model_.has_lone_news()))
    return false;
  return std::ranges::any_of(wings_, [this](const Wing* wing) {
    SlotMask left = wing->members;
    while (left != 0 && !has_room(*wing->senders[lowest_bit(left)])) left &= left - 1;
    return left != 0;
  });
}

void PathGroup::note_room() {
  has_had_room_ = false;
  if (!model_.has_work()) return;
  for_each_member([this](const PathSender& member) {
    if (!member.has_room()) return;
    wing_of(member).had_room |= mask_of(member.slot_);
    has_had_room_ = true;
  });
}

// A round waits for members that are still reading, but only for as long as it would take to serve
// them by themselves. One that has stalled is waited for once.
Instant PathGroup::end_of_patience() {
  std::size_t missing = 0;
  for (const Wing* wing : wings_)
    missing += count_bits(wing->members & wing->had_room & ~wing->ready);
  waiting_since_ = std::min(waiting_since_, waits_.now());
  const Duration patience = std::min<Duration>(missing * cost_of_a_miss, longest_patience);
  return waiting_since_ + std::chrono::floor<std::chrono::milliseconds>(patience);
}

Instant PathGroup::fill(const Sockets& sockets) {
  waits_until_ = {};
  if (!has_had_room_ || table_.budget.has_refused(model_.held_.payer())) return never;
  for (Wing* wing : wings_) {
    wing->ready = 0;
    for (const unsigned position : SetBits{wing->members})
      wing->ready |= has_room(*wing->senders[position]) ? bit(position) : 0;
  }
  effort::spend(size());
  // News with a deadline must reach the queues even of members whose own rounds fill their sockets.
  if (std::ranges::none_of(wings_, &Wing::ready) && !model_.has_urgent_news() &&
      !model_.has_lone_news())
    return never;
  if (const Instant end = end_of_patience(); waits_.now() < end) {
    if (model_.has_lone_news()) send_round(false, sockets);
    if (!model_.has_work()) waiting_since_ = never;
    return waits_until_ = end;
  }

  waiting_since_ = never;
  behind_.clear();
  for_each_member([this](PathSender& member) {
    const bool is_missing = (wing_of(member).ready & mask_of(member.slot_)) == 0;
    member.missing_since_ = is_missing ? std::min(member.missing_since_, waits_.now()) : never;
    if (member.missing_since_ <= waits_.now() - time_to_be_behind) behind_.push_back(&member);
  });
  for (Wing* wing : wings_) wing->had_room = wing->ready;
  const bool was_open = model_.gate_.is_open();
  send_round(true, sockets);
  // The members' gates open in the turn after the model's.
  return model_.gate_.is_open() && !was_open ? waits_.now() : never;
}

void PathGroup::send_round(bool is_whole, const Sockets& sockets) {
  const effort::Meter meter;
  const bool may_add = model_.gate_.is_open();
  is_whole ? model_.send_urgent_news(meter, *this) : model_.send_lone_news(*this);
  if (is_whole && may_add) model_.send_additions(meter, *this);
  for (const Wing* wing : wings_) {
    if (wing->round.addressed() != 0) sockets.start_flushing(wing->bank.bank(), wing->round);
  }
  sockets.finish_flushing();
  for (Wing* wing : wings_) wing->round.end(keeps_buffers(table_));
}

void PathGroup::expect(PrefixGroup ids) {
  for (const Wing* wing : wings_) {
    for (const unsigned position : SetBits{wing->members & (~wing->ready | wing->strangers)})
      part(*wing->senders[position], ids);
  }
  table_.rows.for_each_row({ids.page, ids.prefixes & table_.prefixes.used(ids.page)},
                           [this](PrefixGroup some, RowId row) { part_the_unlike(row, some); });
}

void PathGroup::part_the_unlike(RowId row, PrefixGroup ids) {
  const Traits traits = model_.due_.traits(row, ids);
  boost::container::small_vector<Treatment, 16> treatments;
  for (Wing* wing : wings_) {
    const SlotMask among = wing->ready & ~wing->strangers;
    if (among == 0) continue;
    SlotMask alike = traits.shared_by(wing->bank, among);
    for (std::size_t at = 0; at < traits.offers().size(); ++at) {
      const SlotMask doubtful = alike & wing->with_other_rules;
      if (doubtful == 0) break;
      const OfferId offer = traits.offers()[at];
      if (at == treatments.size())
        treatments.emplace_back(models_rules_.sort(table_, offer, {&ids, 1}, 1, 0));
      alike &= ~doubtful |
               treatments[at].shared_in(wing->rules.sort(table_, offer, {&ids, 1}, doubtful, 0));
    }
    for (const unsigned position : SetBits{among & ~alike}) part(*wing->senders[position], ids);
  }
}

void PathGroup::board(PrefixGroup& ids, Queue /*queue*/) {
  for (Wing* wing : wings_) wing->next_riders = wing->ready;
  const PrefixMask lowest = bit(lowest_bit(ids.prefixes));
  effort::spend(apart_in(ids.page).size() + wings_.size() / 4);
  for (const PathSender* member : apart_in(ids.page)) {
    Wing& wing = wing_of(*member);
    if ((wing.ready & mask_of(member->slot_)) == 0) continue;
    const PrefixMask apart = member->apart_.in_page(ids.page);
    ids.prefixes &= (apart & lowest) != 0 ? apart : ~apart;
    if ((apart & lowest) != 0) wing.next_riders &= ~mask_of(member->slot_);
  }
  if (std::ranges::all_of(wings_, [](const Wing* one) { return one->riders == one->next_riders; }))
    return;
  alight();
  for (Wing* wing : wings_) wing->riders = wing->next_riders;
}

void PathGroup::conclude(const Outcome& outcome, Queue queue) {
  model_.conclude(outcome, queue);
  // From the last, since each may leave the list.
  for (std::size_t at = apart_in(outcome.served.page).size(); at-- > 0;)
    reunite(*apart_in(outcome.served.page)[at], outcome.served);
}

void PathGroup::alight() {
  writer_.finish();
  if (models_round_.addressed() == 0) return;
  effort::spend(size() / 8);
  for (Wing* wing : wings_) {
    if (wing->riders == 0) continue;
    wing->round.add(models_round_.messages(), wing->riders);
    for (const unsigned position : SetBits{wing->riders}) {
      wing->bank[position].counters->updates += counters_.updates;
      wing->bank[position].counters->prefixes += counters_.prefixes;
    }
  }
  models_round_.end(keeps_buffers(table_));
  counters_ = {};
}

}  // namespace kestrel
