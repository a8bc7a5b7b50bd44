#include "core/add_path/path_sender.hpp"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "core/add_path/path_group.hpp"
#include "core/add_path/stranded_prefixes.hpp"
#include "core/output/rounds.hpp"

namespace kestrel {
namespace {

constexpr effort::Steps steps_in_a_round = 100'000;
// A round costs each of them a write, however few bytes it has.
constexpr effort::Steps steps_for_a_member = 100;
// Promise 2 leaves 5 s after the hold time, and the withdrawals may need most of them.
constexpr Duration time_for_replacements = Seconds{1};
// Prefixes without a route take few bytes, so they also have a lane of their own.
constexpr Staleness unreachable{Fate::lost, std::numeric_limits<Slot>::max()};

using Cells = boost::container::small_vector<std::size_t, 8>;

// The cell for each path: the one that has it already, or else the one with its source's last
// route, or else one whose path must go, or else an empty one. Where that leaves a choice, a
// member takes its model's cell, so that it can follow again.
Cells cells_for(std::span<const DuePath> due, const HeldPaths& held, const HeldPaths* model,
                PrefixId id) {
  constexpr std::size_t none = SIZE_MAX;
  Cells cells(due.size(), none);
  const std::size_t count =
      std::max({held.cells_of(id), due.size(), model != nullptr ? model->cells_of(id) : 0});
  const auto assign = [&](const auto& suits) {
    for (std::size_t path = 0; path < due.size(); ++path) {
      for (std::size_t cell = 0; cell < count && cells[path] == none; ++cell) {
        if (suits(cell, due[path].cell) && std::ranges::count(cells, cell) == 0) cells[path] = cell;
      }
    }
  };
  const auto is_used = [&](std::size_t cell) { return !held.at(id, cell).is_empty(); };
  const auto is_models = [&](std::size_t cell, Cell path) { return model->at(id, cell) == path; };
  if (held.has_any(id)) {
    assign([&](std::size_t cell, Cell path) { return held.at(id, cell).digest == path.digest; });
    assign([&](std::size_t cell, Cell path) {
      return is_used(cell) && held.at(id, cell).source == path.source;
    });
    if (model != nullptr)
      assign([&](std::size_t cell, Cell path) { return is_used(cell) && is_models(cell, path); });
    assign([&](std::size_t cell, Cell /*path*/) { return is_used(cell); });
  }
  if (model != nullptr) assign(is_models);
  assign([](std::size_t /*cell*/, Cell /*path*/) { return true; });
  effort::spend(2 + count * due.size());
  return cells;
}

}  // namespace

PathSender::PathSender(Table& table, Waits& waits, Ghosts& ghosts, const Recipients& bank,
                       UpdateWriter& writer, Slot slot, std::uint64_t seed)
    : table_{table},
      waits_{waits},
      bank_{bank},
      slot_{slot},
      held_{table.budget, slot},
      due_{table, bank, position_of(slot), held_, ghosts, seed},
      writer_{writer} {}

void PathSender::begin(bool owes_end_of_rib) {
  has_begun_ = true;
  owes_end_of_rib_ = owes_end_of_rib;
  next_hop_ = recipient().profile.next_hop;
  blanket_rules_ = blanket_rules_of(recipient().profile);
  for (PageId page = 0; owes_end_of_rib && page < table_.page_count(); ++page)
    before_end_of_rib_.add({page, own_in(page)});
  outdate_all();
}

void PathSender::resend(Family family) {
  for (PageId page = 0; page < table_.page_count(); ++page) {
    if (table_.prefixes.family(page) == family) to_resend_.add({page, table_.prefixes.used(page)});
  }
}

void PathSender::go_on_resending(std::size_t pages) {
  for (; pages > 0 && !to_resend_.empty(); --pages) {
    const PageId page = to_resend_.front().page;
    to_resend_.remove(to_resend_.front());
    effort::spend(page_size);
    if (group_ != nullptr) group_->part(*this, {page, models_record()->prefixes_in(page)});
    held_.mark_for_resending(page);
    outdate({page, held_.prefixes_in(page)});
  }
}

const HeldPaths* PathSender::models_record() const {
  return group_ != nullptr ? &group_->model().held_ : nullptr;
}

const HeldPaths& PathSender::record_of(PrefixId id) const {
  const bool follows = group_ != nullptr && (own_in(page_of(id)) & bit(place_of(id))) == 0;
  return follows ? *models_record() : held_;
}

std::size_t PathSender::count() const {
  if (group_ == nullptr) return held_.count();
  std::size_t count = held_.count() + models_record()->count();
  for (const auto& [page, prefixes] : apart_) count -= models_record()->count_in({page, prefixes});
  return count;
}

PrefixMask PathSender::own_in(PageId page) const {
  return group_ != nullptr ? apart_.in_page(page) : table_.prefixes.used(page);
}

PrefixMask PathSender::owed_in(PageId page) const {
  return losses_.in_page(page) | changes_.in_page(page) | additions_.in_page(page) |
         waiting_.in_page(page) | before_end_of_rib_.in_page(page);
}

void PathSender::take_over(const PathSender& model, PrefixGroup ids) {
  effort::spend(20);
  const auto among = [=](const auto& set) {
    return PrefixGroup{ids.page, ids.prefixes & set.in_page(ids.page)};
  };
  held_.copy(model.held_, ids);
  losses_.copy(model.losses_, ids);
  changes_.copy(model.changes_, ids);
  additions_.copy(model.additions_, ids);
  waiting_.add(among(model.waiting_));
  waiting_losses_.add(among(model.waiting_losses_));
  if (owes_end_of_rib_) before_end_of_rib_.add(among(model.before_end_of_rib_));
}

void PathSender::outdate(PrefixGroup ids, Staleness staleness) {
  if (!has_begun_) return;
  const PrefixMask held = held_.prefixes_in(ids.page);
  if (staleness.fate == Fate::working) staleness = {};  // they have no deadline, and share a lane
  (staleness.fate == Fate::lost ? losses_ : changes_)
      .add({ids.page, ids.prefixes & held}, staleness);
  additions_.add({ids.page, ids.prefixes & ~held});
}

bool PathSender::takes_one_path() const {
  return recipient().profile.path_ids == PerFamily<bool>{};
}

void PathSender::follow(const PathNews& news) {
  using enum PathNews::Kind;
  PrefixGroup ids = news.ids;
  if (news.kind == end_of_wait) {
    wake(ids, news.staleness);
    return;
  }
  if (news.kind == lone) {
    for (PrefixRota* queue : {&losses_, &changes_, &additions_}) queue->hurry(ids);
    return;
  }
  if (table_.neighbor_of(news.staleness.source) == slot_ && takes_one_path()) {
    // The recipient's own offer is no path of its, but the rank of its backup depends on it.
    if (news.kind == offer) {
      outdate({ids.page, ids.prefixes & held_.prefixes_in(ids.page)});
      return;
    }
    // A backup that becomes the installed route still works, but may have been sent lowered.
    for (const unsigned place : SetBits{ids.prefixes}) {
      const Cell cell = held_.at(prefix_id(ids.page, place), 0);
      if (!cell.is_empty() && static_cast<Slot>(cell.source) == news.successor)
        ids.prefixes &= ~bit(place);
    }
    outdate({ids.page, news.ids.prefixes & ~ids.prefixes});
  }
  outdate(ids, news.staleness);
  if (news.kind == installed_route && !news.successor) outdate(ids, unreachable);
}

void PathSender::outdate_all() {
  if (group_ == nullptr) {
    for (PageId page = 0; page < table_.page_count(); ++page) outdate({page, own_in(page)});
    return;
  }
  std::vector<PrefixGroup> all;
  for (const auto& [page, prefixes] : apart_) all.push_back({page, prefixes});
  std::ranges::sort(all, {}, &PrefixGroup::page);
  for (const PrefixGroup ids : all) outdate(ids);
}

void PathSender::review() {
  for (const Family family : all_families) {
    // A member's digests do not show it.
    const std::optional<NextHop>& ours = recipient().profile.next_hop[family];
    if (std::exchange(next_hop_[family], ours) != ours && group_ != nullptr) resend(family);
  }
  outdate_all();
  gate_.expect_withdrawals();
}

void PathSender::wake(PrefixGroup ids, Staleness staleness) {
  const PrefixMask losses = ids.prefixes & waiting_losses_.in_page(ids.page);
  // The row may have waited only for other recipients.
  const PrefixMask waited = ids.prefixes & waiting_.in_page(ids.page);
  waiting_losses_.remove(ids);
  waiting_.remove(ids);
  outdate({ids.page, losses}, {Fate::lost, staleness.source});
  // Whatever they waited with is still owed, so none may pass for a mere loss.
  additions_.add({ids.page, staleness.fate == Fate::lost ? waited | losses : losses});
  outdate({ids.page, waited & ~losses}, staleness);
}

void PathSender::begin_turn(bool is_walking) {
  losses_.end_batches();
  changes_.end_batches();
  behind_since_ = losses_.empty() ? never : std::min(behind_since_, waits_.now());
  // Its model may yet hand it withdrawals.
  gate_.begin_turn((is_walking && held_.count() != 0) ||
                   (group_ != nullptr && !group_->model().gate_.is_at_rest()));
}

void PathSender::begin_rescue() {
  if (has_begun_ && recipient().profile.takes_backup) rescued_pages_ = 0;
}

void PathSender::rescue(PageId& page, const effort::Meter& meter) {
  for (; page < table_.page_count() && !is_full(meter); ++page) {
    const PrefixGroup held{page, held_.prefixes_in(page)};
    const PrefixGroup stranded{page, stranded_among(held, table_, bank_, slot_)};
    for (std::size_t cell = 0; cell < held_.cells_of(prefix_id(page, 0)); ++cell)
      withdraw(stranded, cell);
  }
  writer_.finish();
  if (page >= table_.page_count()) end_rescue();
}

effort::Steps PathSender::most_steps() const {
  return steps_in_a_round + members_ * steps_for_a_member;
}

bool PathSender::is_full(const effort::Meter& round, unsigned quarters) const {
  return writer_.written() - round_began_at_ >= round_size(table_) / 4 * quarters ||
         round.steps() >= most_steps() / 4 * quarters;
}

bool PathSender::has_room() const {
  return recipient().out->empty() && !table_.budget.has_refused(slot_);
}

bool PathSender::has_work() const {
  return has_urgent_news() || (!additions_.empty() && gate_.is_open());
}

bool PathSender::is_end_of_rib_due() const {
  return owes_end_of_rib_ && before_end_of_rib_.empty() &&
         (group_ == nullptr || group_->model().before_end_of_rib_.empty());
}

bool PathSender::can_fill() const { return (has_work() || is_end_of_rib_due()) && has_room(); }

bool PathSender::has_lone_news() const {
  return !losses_.lone().empty() || !changes_.lone().empty() ||
         (!additions_.lone().empty() && gate_.is_open());
}

void PathSender::send_lone_news(Riders& riders) {
  serve_lone(&PathSender::losses_, riders);
  serve_lone(&PathSender::changes_, riders);
  if (gate_.is_open()) serve_lone(&PathSender::additions_, riders);
}

void PathSender::send_urgent_news(const effort::Meter& meter, Riders& riders) {
  needs_own_round_ = false;
  round_began_at_ = writer_.written();
  if (rescued_pages_) rescue(*rescued_pages_, meter);
  serve(&PathSender::losses_, meter, riders);
  if (losses_.empty()) behind_since_ = never;
  serve(&PathSender::changes_, meter, riders);
  gate_.open_if_clear();
}

void PathSender::send_additions(const effort::Meter& meter, Riders& riders) {
  if (gate_.is_open()) serve(&PathSender::additions_, meter, riders);
}

void PathSender::send_end_of_rib() {
  if (!is_end_of_rib_due()) return;
  owes_end_of_rib_ = false;
  for (const Family family : all_families) {
    if (recipient().profile.families[family]) encode_end_of_rib(family, *recipient().out);
  }
}

bool PathSender::may_add_from(Queue queue) const {
  return queue == &PathSender::additions_ ? gate_.is_open() : gate_.is_at_rest();
}

// Each queue takes a step even in a full round, so that churn in one cannot stop the next. Replaced
// routes have a deadline too, so losses leave them a quarter of the round.
void PathSender::serve(Queue queue, const effort::Meter& meter, Riders& riders) {
  serve_lone(queue, riders);
  const unsigned quarters = queue == &PathSender::losses_ && !changes_.empty() ? 3 : 4;
  const auto is_over = [&] { return is_full(meter, quarters); };
  for (bool has_room = true; has_room && !(this->*queue).empty();)
    has_room = serve((this->*queue).next(), queue, riders, is_over);
  riders.alight();
  writer_.finish();
}

// They get an eighth of a round, even if it is full.
void PathSender::serve_lone(Queue queue, Riders& riders) {
  const PrefixQueue& lone = (this->*queue).lone();
  const effort::Meter meter;
  const auto is_over = [&, start = writer_.written()] {
    return writer_.written() >= start + round_size(table_) / 8 || meter.steps() >= most_steps() / 8;
  };
  for (bool has_room = true; has_room && !lone.empty();)
    has_room = serve(lone.front(), queue, riders, is_over);
  riders.alight();
  writer_.finish();
}

// Returns whether there is room for more.
bool PathSender::serve(PrefixGroup ids, Queue queue, Riders& riders, const auto& is_over) {
  riders.expect(ids);
  bool has_room = true;
  while (has_room && ids.prefixes != 0) {
    PrefixGroup part = ids;
    riders.board(part, queue);
    Outcome outcome{{ids.page, 0}};
    while (has_room && part.prefixes != 0) {
      send_some(part, queue, outcome);
      part.prefixes &= ~outcome.served.prefixes;
      has_room = !is_over();
    }
    riders.conclude(outcome, queue);
    ids.prefixes &= ~outcome.served.prefixes;
  }
  return has_room;
}

void PathSender::conclude(const Outcome& outcome, Queue queue) {
  const auto [page, served] = outcome.served;
  if (outcome.waiting != 0) {
    waiting_.add({page, outcome.waiting});
    waiting_losses_.add({page, outcome.waiting & losses_.in_page(page)});
  }
  losses_.remove(outcome.served);
  const PrefixGroup compared{page, served & ~outcome.pruned};
  changes_.remove(compared);
  if (may_add_from(queue)) additions_.remove(compared);
  additions_.add({page, outcome.put_off});
  before_end_of_rib_.remove(
      {page, compared.prefixes & ~outcome.waiting & ~additions_.in_page(page)});
  if (group_ != nullptr) group_->reunite(*this, outcome.served);
}

// Serves those of the prefixes that are due the same as the lowest.
void PathSender::send_some(PrefixGroup ids, Queue queue, Outcome& outcome) {
  effort::spend(10);
  if (const PrefixMask freed = ids.prefixes & ~table_.prefixes.used(ids.page); freed != 0) {
    outcome.served.prefixes |= freed;
    return;
  }
  const RowId row = table_.rows.narrow(ids);
  const Waits::Verdict verdict =
      table_.rows[row].installed == OfferId::none ? Waits::Verdict::go : waits_.verdict_on(row);
  if (queue == &PathSender::losses_ && prune(ids, row, verdict, outcome)) return;
  if (verdict == Waits::Verdict::wait_for_decision) {
    outcome.served.prefixes |= ids.prefixes;
    outcome.waiting |= ids.prefixes;
    return;
  }

  const std::span<const DuePath> due = due_.find(row, ids);
  outcome.served.prefixes |= ids.prefixes;
  if (due.empty()) ids.prefixes &= held_.prefixes_in(ids.page);
  for (const Pace pace = pace_of(row, verdict); ids.prefixes != 0;) {
    const PrefixMask alike = held_.like_the_first(ids);
    send({ids.page, alike}, row, due, pace, queue, outcome);
    ids.prefixes &= ~alike;
  }
}

bool PathSender::has_only_losses(PrefixGroup ids) const {
  return (ids.prefixes & (changes_.in_page(ids.page) | additions_.in_page(ids.page))) == 0;
}

// Withdraws lost paths without asking the export policy, if the recipient has another that works.
// That is all there is to do if it holds every route that is left, as it came. Otherwise it is done
// only when time runs short, and the successors follow as additions.
bool PathSender::prune(PrefixGroup ids, RowId row, Waits::Verdict verdict, Outcome& outcome) {
  const PrefixId first = first_of(ids);
  if (held_.cells_of(first) < 2 || verdict == Waits::Verdict::withdraw) return false;
  ids.prefixes = held_.like_the_first(ids);
  if (!has_only_losses(ids)) return false;

  Cells lost;
  std::ptrdiff_t working = 0;
  bool is_final = verdict != Waits::Verdict::wait_for_decision && !recipient().profile.takes_backup;
  for (std::size_t cell = 0; cell < held_.cells_of(first); ++cell) {
    const Cell path = held_.at(first, cell);
    if (path.is_empty()) continue;
    if (table_.is_eligible(table_.offer_of(static_cast<Slot>(path.source), row))) {
      ++working;
      is_final &= path.is_ranked == 0;
    } else {
      lost.push_back(cell);
    }
  }
  const auto is_eligible = [this](OfferId offer) { return table_.is_eligible(offer); };
  is_final = is_final && working == std::ranges::count_if(table_.rows[row].offers(), is_eligible);
  if (working == 0 || (!is_final && behind_since_ > waits_.now() - time_for_replacements))
    return false;

  for (const std::size_t cell : lost) withdraw(ids, cell);
  outcome.served.prefixes |= ids.prefixes;
  outcome.pruned |= ids.prefixes;
  if (!is_final) outcome.put_off |= ids.prefixes;
  return true;
}

// Holds keep untried backups from spreading. iBGP neighbors and clients are here to get those.
PathSender::Pace PathSender::pace_of(RowId row, Waits::Verdict verdict) const {
  if (verdict == Waits::Verdict::go || verdict == Waits::Verdict::withdraw) return Pace::go;
  if (verdict == Waits::Verdict::last_resort) return Pace::wait_past_deadline;
  if (verdict == Waits::Verdict::hunted) return Pace::hunted;
  const ExportProfile& profile = recipient().profile;
  const bool heeds_holds = profile.relationship != Relationship::internal && !profile.server;
  return heeds_holds || waits_.standing(row) != Standing::taken ? Pace::wait : Pace::go;
}

bool PathSender::waits_among_additions(Cell old, Cell due, Queue queue) const {
  if (old.is_empty()) return !may_add_from(queue);  // a limit counts paths
  // A path that only gets its preference back must not delay the news of dead ones.
  return queue == &PathSender::losses_ && old.digest != due.digest && is_form_of(old, due);
}

// The prefixes hold the same, and are due the same.
void PathSender::send(PrefixGroup ids, RowId row, std::span<const DuePath> due, Pace pace,
                      Queue queue, Outcome& outcome) {
  const PrefixId first = first_of(ids);
  const Cells cells = cells_for(due, held_, models_record(), first);
  const auto is_held = [&](const DuePath& path) {
    return held_.at(first, cells[&path - due.data()]).digest == path.cell.digest;
  };
  const bool awaits_all = pace != Pace::go && !due.empty() && std::ranges::none_of(due, is_held);
  const Reach least = due.empty() ? Reach::nobody : due_.reach_to_stand_in_for(due.front());
  const auto stands_in = [&](const DuePath& path) {
    return is_held(path) && table_.offers[path.offer].assessment().reach >= least;
  };
  bool needs_a_path = pace == Pace::wait && std::ranges::none_of(due, stands_in);
  for (std::size_t rank = 0; rank < due.size(); ++rank) {
    const DuePath& path = due[rank];
    const Cell old = held_.at(first, cells[rank]);
    if (waits_among_additions(old, path.cell, queue)) {
      outcome.put_off |= ids.prefixes;
    } else if (pace == Pace::go || is_held(path)) {
      put(ids, cells[rank], path);
    } else {
      outcome.waiting |= ids.prefixes;
      if (old.is_empty()) continue;
      needs_a_path = needs_a_path && !has_stand_in(first, row, cells[rank], least);
      if (await_successor(ids, row, cells[rank], pace, needs_a_path)) needs_a_path = false;
    }
  }
  // In a swap, other prefixes are about to take the room, so no more paths stay than are due.
  const std::size_t most = may_add_from(queue) ? SIZE_MAX : due.size();
  drop_surplus(ids, row, {cells.data(), cells.size()}, pace, awaits_all ? most : 0);
}

// Paths in other cells than these stay if they work, until the prefixes have `most`.
void PathSender::drop_surplus(PrefixGroup ids, RowId row, std::span<const std::size_t> cells,
                              Pace pace, std::size_t most) {
  const auto is_held = [&](std::size_t cell) { return !held_.at(first_of(ids), cell).is_empty(); };
  auto count = static_cast<std::size_t>(std::ranges::count_if(cells, is_held));
  for (std::size_t cell = 0; cell < held_.cells_of(first_of(ids)); ++cell) {
    if (std::ranges::count(cells, cell) != 0) continue;
    if (count < most) {
      await_successor(ids, row, cell, pace, false);
    } else {
      withdraw(ids, cell);
    }
    if (is_held(cell)) ++count;
  }
}

void PathSender::put(PrefixGroup ids, std::size_t cell, const DuePath& path) {
  const Cell old = held_.at(first_of(ids), cell);
  if (old == path.cell) return;
  if (old.digest != path.cell.digest) {
    const UpdateTemplate& message = path.route.message();
    writer_.announce({path.cell.digest, family_of(path.offer), message.encoded(), path.route.room(),
                      path.route.has_our_next_hop() ? message.next_hop_offset() : 0},
                     ids, {}, addressees_, identifier(ids.page, cell));
  }
  for (const unsigned place : SetBits{ids.prefixes})
    held_.set(prefix_id(ids.page, place), cell, path.cell);
}

PathIdentifier PathSender::identifier(PageId page, std::size_t cell) const {
  return recipient().profile.path_ids[table_.prefixes.family(page)] ? path_id_of(cell) : 0;
}

bool PathSender::has_stand_in(PrefixId id, RowId row, std::size_t cell, Reach least) const {
  for (std::size_t other = 0; other < held_.cells_of(id); ++other) {
    const Cell path = held_.at(id, other);
    if (other != cell && !path.is_empty() && due_.works(path, row, id, least)) return true;
  }
  return false;
}

// A dead path stays meanwhile only if no other can stand in for it.
bool PathSender::await_successor(PrefixGroup ids, RowId row, std::size_t cell, Pace pace,
                                 bool is_needed) {
  const Cell old = held_.at(first_of(ids), cell);
  if (old.is_empty() || (pace != Pace::hunted && due_.works(old, row, first_of(ids)))) return false;
  if (!is_needed) {
    withdraw(ids, cell);
  } else {
    waits_.impose_deadline(row, static_cast<Slot>(old.source));
  }
  return is_needed;
}

void PathSender::withdraw(PrefixGroup ids, std::size_t cell) {
  for (const unsigned place : SetBits{ids.prefixes}) {
    const PrefixId id = prefix_id(ids.page, place);
    if (held_.at(id, cell).is_empty()) {
      ids.prefixes &= ~bit(place);
    } else {
      held_.clear(id, cell);
    }
  }
  writer_.withdraw(ids, addressees_, identifier(ids.page, cell));
}

std::size_t PathSender::backlog() const {
  PrefixSet all;
  for (const PrefixRota* queue : {&losses_, &changes_, &additions_}) queue->add_to(all);
  for (const auto& [page, prefixes] : to_resend_.set()) all.add({page, prefixes});
  return all.size();
}

std::vector<PathSender::Report> PathSender::report(PrefixId id) const {
  PrefixGroup ids = group_of(id);
  const std::span<const DuePath> due = due_.find(table_.rows.row_of(id), ids);
  const HeldPaths& record = record_of(id);
  const Cells cells = cells_for(due, record, models_record(), id);
  std::vector<Report> reports;
  for (std::size_t rank = 0; rank < due.size(); ++rank) {
    const Cell held = record.at(id, cells[rank]);
    reports.push_back({path_id_of(cells[rank]), Route{table_, due[rank].offer, id},
                       due[rank].route.attributes(), !held.is_empty(),
                       held.digest == due[rank].cell.digest});
  }
  for (std::size_t cell = 0; cell < record.cells_of(id); ++cell) {
    if (std::ranges::count(cells, cell) == 0 && !record.at(id, cell).is_empty())
      reports.push_back({.id = path_id_of(cell), .is_held = true});
  }
  return reports;
}

}  // namespace kestrel
