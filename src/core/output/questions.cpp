#include "core/output/questions.hpp"

#include "core/output/route_examples.hpp"

namespace kestrel {
namespace {

// Most dead backups are withdrawn within this time, and need no question.
constexpr Duration wait_before_asking = Milliseconds{40};
// All that a paused or mute source can cost.
constexpr Duration patience = Milliseconds{1450};
// Two paths' answers can wait for each other's holds. That is likely once only WAITs come.
constexpr Duration lull = Milliseconds{350};
// A neighbor that only says WAIT gains no more than this.
constexpr Duration longest_extension = Seconds{8};
// For each neighbor and direction. A provider's table has a hundred times as many routes, and takes
// longer to send than the timer that stands in for their questions.
constexpr std::uint32_t most_examples = 1024;

Instant end_of_wait(Instant began, Instant last_sign, Duration length) {
  return std::clamp(last_sign, began, began + longest_extension) + length;
}

}  // namespace

bool Questions::can_ask_by_example(OfferId id) const {
  const Slot slot = table_.offers.source_of(id);
  if (slot >= neighbors_.size() || !neighbors_[slot].takes_examples) return false;
  if (neighbors_[slot].examples < most_examples) return true;
  const auto found = paths_.find(number_of(id));
  return found != paths_.end() && found->second.example;
}

void Questions::set_example(OfferId id, Path& path, const RouteExample& example) {
  if (!path.example) ++neighbor_at(table_.offers.source_of(id)).examples;
  path.example = std::make_unique<RouteExample>(example);
}

bool Questions::wait_for(OfferId id, RowId row, Instant now) {
  Path& path = paths_[number_of(id)];
  if (now <= path.good_until) return false;
  if (path.waiting++ == 0) {
    path.rows.clear();
    path.ask_at = now + wait_before_asking;
    due_.push_back(number_of(id));
  }
  if ((!is_named(id) || !has_number(id)) && (path.waiting == 1 || !path.example)) {
    PrefixGroup room;
    if (const auto ids = table_.rows.members(row, room); !ids.empty() && ids[0].prefixes != 0)
      set_example(id, path, example_of(table_, id, first_of(ids[0])));
  }
  path.rows.push_back(row);
  return true;
}

void Questions::wait_too(OfferId id, RowId row) {
  Path& path = paths_[number_of(id)];
  ++path.waiting;
  path.rows.push_back(row);
}

void Questions::bar(OfferId id, Bar bar, int rows) {
  Path& path = paths_[number_of(id)];
  path.bars[std::to_underlying(bar)] += rows;
  if (path.bars[std::to_underlying(bar)] == 0 && !path.barred.empty())
    due_.push_back(number_of(id));
}

bool Questions::is_staying(const Path& path) const {
  const auto stays = [](const Path& one) {
    return one.bars[std::to_underlying(Bar::staying)] != 0;
  };
  const auto heir = path.heir == OfferId::none ? paths_.end() : paths_.find(number_of(path.heir));
  return stays(path) || (heir != paths_.end() && stays(heir->second));
}

void Questions::take_question(Party asker, OfferId id, std::optional<RouteExample> example) {
  if (is_route_question(asker.path) &&
      neighbor_at(asker.slot).owed_route_answers >= most_examples) {
    events_.send.by_number(RecordKind::answer, asker);
    return;
  }
  Path& path = paths_[number_of(id)];
  if (example && !(is_named(id) && has_number(id)) && can_ask_by_example(id))
    set_example(id, path, *example);
  if (std::ranges::count(path.askers, asker) + std::ranges::count(path.barred, asker) == 0) {
    path.askers.push_back(asker);
    ++askers_;
    ++neighbor_at(asker.slot).owed_answers;
    if (is_route_question(asker.path)) ++neighbor_at(asker.slot).owed_route_answers;
    neighbor_at(asker.slot).last_question = asker.path;
    has_new_questions_ = true;
    due_.push_back(number_of(id));
  }
}

void Questions::take_answer(Party source, Instant now) {
  Neighbor& neighbor = neighbor_at(source.slot);
  const auto asked = neighbor.asked.find(source.path);
  neighbor.is_mute = false;
  if (asked == neighbor.asked.end()) return;
  last_progress_ = neighbor.last_sign = now;
  for (const OfferNumber number : asked->second) {
    Path& path = paths_[number];
    if (path.asked_at == never) continue;
    // An answer is good for as long again as it took.
    path.good_until = now + (now - path.asked_at);
    path.is_answered = true;
    due_.push_back(number);
  }
  neighbor.asked.erase(asked);
}

void Questions::take_wait(Slot source, Instant now) {
  neighbor_at(source).is_mute = false;
  last_wait_ = neighbor_at(source).last_sign = now;
}

// So a router need only judge whether its own source runs, however long the way to the origin.
Instant Questions::send_waits(Instant now) {
  if (askers_ == 0) return next_waits_ = never;
  if (next_waits_ == never) next_waits_ = now + between_waits;
  if (now < next_waits_) return next_waits_;
  for (Slot slot = 0; const Neighbor& neighbor : neighbors_) {
    if (neighbor.owed_answers != 0)
      events_.send.by_number(RecordKind::wait, {slot, neighbor.last_question});
    ++slot;
  }
  return next_waits_ = now + between_waits;
}

Questions::Neighbor& Questions::neighbor_at(Slot slot) {
  if (slot >= neighbors_.size()) neighbors_.resize(slot + 1);
  return neighbors_[slot];
}

void Questions::reconsider(Slot source) {
  for (const auto& [path, numbers] : neighbor_at(source).asked)
    due_.insert(due_.end(), numbers.begin(), numbers.end());
}

void Questions::remove_neighbor(Slot slot) {
  neighbor_at(slot) = {};
  for (auto& [number, path] : paths_) {
    for (Parties* parties : {&path.askers, &path.barred}) {
      const auto gone = std::ranges::remove(*parties, slot, &Party::slot);
      askers_ -= gone.size();
      parties->erase(gone.begin(), gone.end());
    }
    if (table_.offers.source_of(offer_id(number, {})) == slot) path.example.reset();
    due_.push_back(number);
  }
}

Instant Questions::run(Instant now, Duration timer) {
  if (std::exchange(has_new_questions_, false)) last_progress_ = now;
  for (; !alarms_.empty() && alarms_.top().first <= now; alarms_.pop())
    due_.push_back(alarms_.top().second);
  while (!due_.empty()) {
    for (const OfferNumber number : std::exchange(due_, {})) attend_to(number, now, timer);
  }
  const auto is_void = [this](const Alarm& alarm) {
    const auto found = paths_.find(alarm.second);
    return found == paths_.end() || found->second.wakes_at != alarm.first ||
           (found->second.waiting == 0 && found->second.askers.empty() &&
            found->second.barred.empty());
  };
  for (; !alarms_.empty() && is_void(alarms_.top()); alarms_.pop()) {
    Instant& wakes_at = paths_[alarms_.top().second].wakes_at;
    if (wakes_at == alarms_.top().first) wakes_at = never;
  }
  if (now >= next_purge_ && !paths_.empty()) purge(now);
  return std::min(send_waits(now), alarms_.empty() ? never : alarms_.top().first);
}

void Questions::purge(Instant now) {
  next_purge_ = now + 2 * patience;
  erase_if(paths_, [&](const auto& entry) {
    const Path& path = entry.second;
    return path.waiting == 0 && path.bars == decltype(path.bars){} && path.askers.empty() &&
           path.barred.empty() && path.good_until < now && !is_staying(path);
  });
  const auto is_kept = [this](OfferNumber number) { return paths_.contains(number); };
  for (Neighbor& neighbor : neighbors_) {
    erase_if(neighbor.asked,
             [&](const auto& entry) { return std::ranges::none_of(entry.second, is_kept); });
    if (neighbor.asked.empty()) neighbor.asked.rehash(0);
    neighbor.examples = 0;
  }
  for (const auto& [number, path] : paths_) {
    if (path.example) ++neighbor_at(table_.offers.source_of(offer_id(number, {}))).examples;
  }
  if (paths_.empty()) paths_ = decltype(paths_){};
}

void Questions::attend_to(OfferNumber number, Instant now, Duration timer) {
  Path& path = paths_[number];
  const Slot slot = table_.offers.source_of(offer_id(number, {}));
  const Source& source = table_.sources[slot];
  // Of a source that is out of use we know all that there is.
  const bool is_known = std::exchange(path.is_answered, false) || slot == local_slot ||
                        !source.is_eligible() || now <= path.good_until;
  Instant next = is_known ? now : ask(number, path, now, timer);
  std::vector<RowId> rows;
  if (next <= now) {
    next = path.asked_at = never;
    rows = std::exchange(path.rows, {});
    if (path.barred.empty()) path.barred_at = now;
    path.barred.insert(path.barred.end(), path.askers.begin(), path.askers.end());
    path.askers.clear();
  }
  next = std::min(next, answer(path, source, now));
  if (std::exchange(path.wakes_at, next) != next && next != never) alarms_.emplace(next, number);
  if (!rows.empty()) events_.vouched_for(number, rows);
}

// Returns when to look again. From then on, if a question is out, silence must do for an answer.
Instant Questions::ask(OfferNumber number, Path& path, Instant now, Duration timer) {
  if (path.askers.empty() && path.waiting == 0) return never;
  const OfferId id = offer_id(number, {});
  const Source& source = table_.source_of(id);
  Neighbor& neighbor = neighbor_at(table_.offers.source_of(id));
  if (!neighbor.takes_examples) path.example.reset();  // the number has gone to another source
  const bool can_ask = path.example || has_number(id);
  // Only a question that was sent can be answered, so a timer gives way to one.
  if (can_ask && !path.is_sent) path.asked_at = never;
  const auto end = [&] {
    return can_ask && !neighbor.is_mute ? end_of_wait(path.asked_at, neighbor.last_sign, patience)
                                        : path.asked_at + timer;
  };
  if (path.asked_at != never && now < end()) return end();
  // A question that nobody has waited for to its end says nothing to the next.
  const bool is_unanswered = path.asked_at != never && path.wakes_at != never;
  // If we were paused, the source has had that time to show that it is not.
  const bool is_silent =
      path.waiting != 0 && source.last_heard < path.ask_at && now >= path.ask_at + patience;
  neighbor.is_mute |= can_ask && is_unanswered && neighbor.last_sign < path.asked_at;
  if (is_unanswered || is_silent) return now;
  path.asked_at = never;
  if (path.askers.empty() && now < path.ask_at) return path.ask_at;
  path.asked_at = now;
  path.is_sent = can_ask;
  if (can_ask) send_question(id, path);
  return end();
}

void Questions::send_question(OfferId id, const Path& path) {
  const Slot slot = table_.offers.source_of(id);
  Neighbor& neighbor = neighbor_at(slot);
  if (path.example) {
    const std::uint16_t serial = ++neighbor.last_serial;
    events_.send.by_example(
        slot, {.kind = RecordKind::ask_route, .serial = serial, .example = *path.example});
    neighbor.asked[route_question(serial)] = {number_of(id)};
    return;
  }
  events_.send.by_number(RecordKind::ask, {slot, table_.offers.path_number(id)});
  Numbers& asked = neighbor.asked[table_.offers.path_number(id)];
  if (std::ranges::count(asked, number_of(id)) == 0) asked.push_back(number_of(id));
}

// An answer must not pass the news that we hold back, nor that of a sweep.
Instant Questions::answer(Path& path, const Source& source, Instant now) {
  if (path.barred.empty()) return never;
  if (!source.is_steady()) return now + Milliseconds{1};
  if (const bool stays = is_staying(path); stays || path.bars != decltype(path.bars){}) {
    // It takes two looks, so that a pause of ours is no lull.
    const Instant began = end_of_wait(path.barred_at, last_progress_, {});
    if (now < began + lull / 2) return began + lull / 2;
    if (path.first_look < began) path.first_look = now;
    const Instant earliest = path.first_look + lull / 2;
    if (now < earliest) return earliest;
    const bool is_circular = !stays && last_wait_ > began;
    if (!is_circular && now < earliest + patience) return std::min(now + lull, earliest + patience);
  }
  for (const Party asker : path.barred) {
    events_.send.by_number(RecordKind::answer, asker);
    --neighbor_at(asker.slot).owed_answers;
    if (is_route_question(asker.path)) --neighbor_at(asker.slot).owed_route_answers;
  }
  askers_ -= path.barred.size();
  path.barred.clear();
  return never;
}

}  // namespace kestrel
