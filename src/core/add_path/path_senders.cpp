#include "core/add_path/path_senders.hpp"

#include <algorithm>
#include <ranges>

#include "core/add_path/party.hpp"
#include "core/add_path/path_group.hpp"
#include "core/output/rounds.hpp"

namespace kestrel {
namespace {

// Past this, the other recipients come first in the next round.
constexpr effort::Steps steps_for_all = 400'000;
constexpr std::size_t pages_resent_in_a_round = 16;
constexpr std::size_t news_in_a_batch = 256;
// One page's changes come close together.
constexpr std::size_t news_searched = 8;

}  // namespace

PathSenders::PathSenders(Table& table, ChangeFeed& feed, Exporter& exporter, std::uint64_t seed)
    : table_{table}, feed_{feed}, exporter_{exporter}, seed_{seed} {}

PathSenders::~PathSenders() = default;

PathSender& PathSenders::adopt(Slot slot) {
  if (PathSender* known = find(slot)) return *known;
  if (senders_.empty()) {
    feed_.add_observer(*this);
    exporter_.set_side_output(this);
  }
  Outbox& outbox = *exporter_.outboxes()[bank_of(slot)];
  PathSender& sender = *(senders_[slot] = std::make_unique<PathSender>(
                             table_, exporter_.waits(), ghosts_, outbox.recipients(),
                             outbox.writer().updates(), slot, seed_));
  loners_.push_back(&sender);
  if (!outbox.is_newcomer(position_of(slot))) {
    copy_holdings(slot, sender);
    sender.begin(outbox.owes_end_of_rib(position_of(slot)));
  }
  exporter_.set_aside(slot);
  return sender;
}

PathGroup& PathSenders::found_group(const PathSender& founder) {
  return *groups_.emplace_back(
      std::make_unique<PathGroup>(table_, exporter_.waits(), ghosts_, founder));
}

// A group of one is slower than no group, so a recipient founds it only when its like calls.
void PathSenders::begin(PathSender& sender, bool owes_end_of_rib) {
  const ExportProfile& profile = sender.recipient().profile;
  if (sender.group() != nullptr || profile.takes_backup) {
    sender.begin(owes_end_of_rib);
  } else {
    const std::uint64_t blanket_rules = blanket_rules_of(profile);
    const auto suits = [&](const auto& group) { return group->suits(sender, blanket_rules); };
    const auto is_its_like = [&](const PathSender* other) {
      return other != &sender && other->has_begun() && other->blanket_rules() == blanket_rules &&
             speak_alike(other->recipient().profile, profile);
    };
    if (std::ranges::none_of(groups_, suits)) {
      if (const auto like = std::ranges::find_if(loners_, is_its_like); like != loners_.end()) {
        found_group(**like).add(**like, (*like)->owes_end_of_rib());
        loners_.erase(like);
      }
    }
    const auto found = std::ranges::find_if(groups_, suits);
    found != groups_.end() ? (*found)->add(sender, owes_end_of_rib) : sender.begin(owes_end_of_rib);
  }
  if (sender.group() != nullptr) std::erase(loners_, &sender);
}

void PathSenders::copy_holdings(Slot slot, PathSender& sender) const {
  // A refused session is about to end.
  for (PageId page = 0; page < table_.page_count() && !table_.budget.has_refused(slot); ++page) {
    table_.rows.for_each_row({page, table_.prefixes.used(page)}, [&](PrefixGroup ids, RowId row) {
      const Cell path{Cell::unknown_digest, table_.offers.source_of(table_.rows[row].installed)};
      for (const unsigned place : SetBits{ids.prefixes}) {
        const PrefixId id = prefix_id(page, place);
        if (table_.output->is_advertised(row, id, slot)) sender.own_record().set(id, 0, path);
      }
    });
  }
}

PathSender* PathSenders::find(Slot slot) const {
  const auto found = senders_.find(slot);
  return found == senders_.end() ? nullptr : found->second.get();
}

void PathSenders::remove(Slot slot) {
  PathSender& sender = *senders_.at(slot);
  if (sender.group() != nullptr) sender.group()->remove(sender);
  std::erase_if(groups_, [](const auto& group) { return group->size() == 0; });
  std::erase(loners_, &sender);
  senders_.erase(slot);
  if (!senders_.empty()) return;
  news_.clear();
  ghosts_.clear();
  feed_.remove_observer(*this);
  exporter_.set_side_output(nullptr);
}

void PathSenders::resend(Slot slot, PerFamily<bool> families) {
  PathSender& sender = *senders_.at(slot);
  if (!sender.has_begun()) {
    begin(sender, true);
    return;
  }
  for (const Family family : all_families) {
    if (families[family]) sender.resend(family);
  }
}

void PathSenders::review(Slot slot) {
  PathSender& sender = *senders_.at(slot);
  sender.review();
  if (sender.group() != nullptr) sender.group()->review();
}

void PathSenders::review_all() {
  for (const auto& [slot, sender] : senders_) review(slot);
}

void PathSenders::hurry(RowId row) {
  if (!table_.rows.is_vacant(row)) note(row, {PathNews::Kind::lone, {}, {}});
}

void PathSenders::wake(RowId row) {
  if (table_.rows.is_vacant(row)) return;
  note(row, {PathNews::Kind::end_of_wait, {}, exporter_.waits().staleness_of(row)});
}

void PathSenders::follow_refusal(RowId row) {
  if (table_.rows.is_vacant(row)) return;
  note(row, table_.output->standing(row) == Standing::failing
                ? PathNews{PathNews::Kind::installed_route, {}, {Fate::lost}}
                : PathNews{});
}

void PathSenders::note(RowId row, PathNews news) {
  for (PrefixGroup room; const PrefixGroup ids : table_.rows.members(row, room)) {
    news.ids = ids;
    note(news);
  }
}

void PathSenders::note(const PathNews& news) {
  for (PathNews& earlier : news_ | std::views::reverse | std::views::take(news_searched)) {
    // A hint concerns only the news before it.
    if (news.kind == PathNews::Kind::lone && earlier.kind != news.kind) break;
    if (!earlier.may_join(news)) continue;
    earlier.ids.prefixes |= news.ids.prefixes;
    return;
  }
  if (news_.size() == news_in_a_batch) pass_on_news();
  news_.push_back(news);
}

void PathSenders::pass_on_news() {
  effort::spend(loners_.size() * news_.size());
  for (PathSender* sender : loners_) {
    for (const PathNews& news : news_) sender->follow(news);
  }
  for (const auto& group : groups_) {
    for (const PathNews& news : news_) group->follow(news);
  }
  news_.clear();
}

Instant PathSenders::begin_turn(bool is_walking) {
  if (const Instant now = exporter_.waits().now(); now >= ghosts_.next_forgetting()) {
    for (PrefixQueue withheld = ghosts_.forget_old_news(now); !withheld.empty();) {
      note({PathNews::Kind::offer, withheld.front(), {}});
      withheld.remove(withheld.front());
    }
  }
  pass_on_news();
  const auto is_swept = [this](Slot source) { return table_.sources[source].is_steady(); };
  if (std::erase_if(failed_, is_swept) != 0 && failed_.empty()) {
    for (const auto& [slot, sender] : senders_) sender->end_rescue();
  }
  for (const auto& group : groups_) {
    group->take_stock();
    group->model().begin_turn(is_walking);
  }
  for (const auto& [slot, sender] : senders_) sender->begin_turn(is_walking);
  return ghosts_.next_forgetting();
}

void PathSenders::route_changed(const RouteChange& change) {
  const Slot source = table_.offers.source_of(change.before);
  PathNews news{PathNews::Kind::installed_route, change.group, {Fate::working, source}};
  if (change.has_route()) news.successor = table_.offers.source_of(change.after);
  if (news.successor == source) news.staleness.fate = Fate::replaced;
  if (change.lost) news.staleness.fate = Fate::lost;
  note(news);
}

void PathSenders::offer_changed(const OfferChange& change) {
  Fate fate = change.before == change.after ? Fate::working : Fate::replaced;
  if (!table_.is_eligible(change.after)) fate = Fate::lost;
  if (change.before == OfferId::none) fate = Fate::working;
  if (fate != Fate::working && change.before != change.after)
    ghosts_.note_bad_news(change, exporter_.waits().now());
  ghosts_.note_offer(change.after != OfferId::none ? change.after : change.before);
  ghosts_.cancel_withheld(change.group);
  note({PathNews::Kind::offer, change.group, {fate, change.source}});
  if (table_.sources[change.source].is_eligible() ||
      std::ranges::count(failed_, change.source) != 0)
    return;
  failed_.push_back(change.source);
  for (const auto& [slot, sender] : senders_) sender->begin_rescue();
}

// Members come before their groups, so that one with a backlog puts all news in its own order.
Instant PathSenders::fill(const Sockets& sockets) {
  pass_on_news();
  for (const auto& group : groups_) {
    group->take_stock();
    group->note_room();
  }
  const effort::Meter meter;
  for (const auto& [slot, sender] : senders_) {
    if (sender->is_ready_to_resend()) sender->go_on_resending(pages_resent_in_a_round);
    while (sender->is_rescuing() && sender->can_fill() && meter.steps() < steps_for_all)
      fill(slot, *sender, sockets);
  }
  const effort::Meter own_rounds;
  for (std::size_t count = 0; count < senders_.size() && own_rounds.steps() < steps_for_all;
       ++count) {
    const auto& [slot, sender] = *senders_.nth(next_to_fill_++ % senders_.size());
    if (sender->can_fill()) fill(slot, *sender, sockets);
  }
  Instant due = never;
  const effort::Meter shared_rounds;
  std::size_t count = 0;
  for (; count < groups_.size() && shared_rounds.steps() < steps_for_all; ++count)
    due = std::min(due, groups_[next_group_++ % groups_.size()]->fill(sockets));
  if (count < groups_.size()) due = exporter_.waits().now();

  const auto is_behind = [](const auto& one) { return one->has_urgent_news() && one->can_fill(); };
  if (std::ranges::any_of(senders_ | std::views::values, is_behind) ||
      std::ranges::any_of(groups_, is_behind))
    ghosts_.note_backlog(exporter_.waits().now());
  return due;
}

void PathSenders::fill(Slot slot, PathSender& leader, const Sockets& sockets) {
  const Recipients& bank = exporter_.recipients(bank_of(slot));
  Party party{leader};
  for (auto other = senders_.lower_bound(slot_at(bank.bank(), 0));
       other != senders_.end() && bank_of(other->first) == bank.bank(); ++other)
    party.admit_if_alike(*other->second);
  SharedRound& round = exporter_.outboxes()[bank.bank()]->writer().round();
  party.fill(round);
  for (const unsigned position : SetBits{(party.members() | mask_of(slot)) & ~round.addressed()}) {
    if (!bank[position].out->empty()) sockets.flush(slot_at(bank.bank(), position));
  }
  if (round.addressed() != 0) {
    sockets.start_flushing(bank.bank(), round);
    sockets.finish_flushing();
    round.end(keeps_buffers(table_));
  }
  for (const unsigned position : SetBits{party.members()}) {
    if (!bank[position].out->empty()) party[position].need_own_round();
  }
}

bool PathSenders::can_fill() const {
  return !news_.empty() || std::ranges::any_of(groups_, &PathGroup::can_fill) ||
         std::ranges::any_of(senders_, [](const auto& one) {
           return one.second->can_fill() || one.second->is_ready_to_resend();
         });
}

bool PathSenders::has_urgent_news() const {
  return !news_.empty() || std::ranges::any_of(groups_, &PathGroup::has_urgent_news) ||
         std::ranges::any_of(senders_ | std::views::values, &PathSender::has_urgent_news);
}

bool PathSenders::is_settled() const {
  return news_.empty() && !ghosts_.is_any_withheld() &&
         std::ranges::all_of(groups_, &PathGroup::is_settled) &&
         std::ranges::all_of(senders_ | std::views::values, &PathSender::is_settled);
}

std::size_t PathSenders::advertised(Slot slot) const { return senders_.at(slot)->count(); }

// A prefix that both a member and its model are owed counts twice.
void PathSenders::count_backlogs(std::span<std::size_t> by_slot) const {
  boost::container::flat_map<const PathGroup*, std::size_t> shared;
  for (const auto& group : groups_) shared[group.get()] = group->model().backlog();
  for (const auto& [slot, sender] : senders_)
    by_slot[slot] = sender->backlog() + shared[sender->group()];
}

PrefixMask PathSenders::ids_in_use(PageId page) const {
  PrefixMask held = 0;
  for (const PathSender* sender : loners_) held |= sender->own_record().prefixes_in(page);
  for (const auto& group : groups_) held |= group->ids_in_use(page);
  return held;
}

}  // namespace kestrel
