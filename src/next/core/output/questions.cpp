#include "core/output/questions.hpp"

namespace kestrel {
namespace {

// Most dead backups are withdrawn within this time, and need no question.
constexpr Duration wait_before_asking = Milliseconds{40};
// All that a paused or mute source can cost.
constexpr Duration patience = Milliseconds{1900};
// Two paths' answers can wait for each other's holds. Outside a repair that is the likely reason.
constexpr Duration longest_bar_at_rest = Milliseconds{250};

}  // namespace

bool Questions::wait_for(OfferId id, RowId row, Instant now) {
  Path& path = paths_[number_of(id)];
  if (now <= path.good_until) return false;
  if (path.waiting++ == 0) {
    path.rows.clear();
    path.ask_at = now + wait_before_asking;
    due_.push_back(number_of(id));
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

void Questions::take_question(Party asker, OfferId id) {
  if (id == OfferId::none) return;
  Path& path = paths_[number_of(id)];
  if (std::ranges::count(path.askers, asker) + std::ranges::count(path.barred, asker) == 0) {
    path.askers.push_back(asker);
    ++askers_;
    due_.push_back(number_of(id));
  }
}

void Questions::take_answer(Party source, Instant now) {
  const auto [first, end] = asked_.equal_range(source);
  for (const auto& [party, number] : std::ranges::subrange{first, end}) {
    Path& path = paths_[number];
    if (path.asked_at == never) continue;
    // An answer is good for as long again as it took.
    path.good_until = now + (now - path.asked_at);
    path.is_answered = true;
    due_.push_back(number);
  }
  asked_.erase(first, end);
}

void Questions::remove_neighbor(Slot slot) {
  for (auto& [number, path] : paths_) {
    for (Parties* parties : {&path.askers, &path.barred}) {
      const auto gone = std::ranges::remove(*parties, slot, &Party::slot);
      askers_ -= gone.size();
      parties->erase(gone.begin(), gone.end());
    }
    due_.push_back(number);
  }
}

Instant Questions::run(Instant now, Duration timer) {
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
  if (now >= next_purge_ && !paths_.empty()) {
    next_purge_ = now + 2 * patience;
    erase_if(paths_, [=](const auto& entry) {
      const Path& path = entry.second;
      return path.waiting == 0 && path.bars == decltype(path.bars){} && path.askers.empty() &&
             path.barred.empty() && path.good_until < now;
    });
    std::erase_if(asked_, [this](const auto& entry) { return !paths_.contains(entry.second); });
    if (paths_.empty()) paths_ = decltype(paths_){};
  }
  return alarms_.empty() ? never : alarms_.top().first;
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
    if (path.barred.empty())
      path.answer_by = now + (blames_.is_fresh(now) ? patience : longest_bar_at_rest);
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
  const bool can_ask = table_.source_of(id).takes_catalogs;
  const Duration longest = can_ask ? patience : timer;
  // A question that nobody has waited for to its end says nothing to the next.
  if (path.asked_at != never && (path.wakes_at != never || now < path.asked_at + longest))
    return path.asked_at + longest;
  path.asked_at = never;
  if (path.askers.empty() && now < path.ask_at) return path.ask_at;
  path.asked_at = now;
  if (can_ask) {
    const Party source{table_.offers.source_of(id), table_.offers.path_number(id)};
    events_.send(RecordKind::ask, source);
    const auto [first, end] = asked_.equal_range(source);
    if (std::none_of(first, end, [=](const auto& entry) { return entry.second == number; }))
      asked_.emplace_hint(end, source, number);
  }
  return now + longest;
}

// An answer must not pass the news that we hold back, nor that of a sweep.
Instant Questions::answer(Path& path, const Source& source, Instant now) {
  if (path.barred.empty()) return never;
  if (!source.is_steady()) return now + Milliseconds{1};
  const bool is_staying = path.bars[std::to_underlying(Bar::staying)] != 0;
  const Instant limit = path.answer_by + (is_staying ? patience : Duration{});
  if (path.bars != decltype(path.bars){} && now < limit) return limit;
  for (const Party asker : path.barred) events_.send(RecordKind::answer, asker);
  askers_ -= path.barred.size();
  path.barred.clear();
  return never;
}

}  // namespace kestrel
