#include "core/router/change_log.hpp"

#include <algorithm>
#include <ranges>

namespace kestrel {
namespace {

constexpr PrefixMask whole_page = ~PrefixMask{0};
constexpr PageId most_more_pages = 4095;
constexpr std::size_t runs_searched = 4;
constexpr std::size_t share_for_names = 8;  // freed prefixes may not push out the rest

std::size_t size_of(const Event& event) {
  const auto length = [](const auto& path) { return path ? path->size() : 0; };
  return sizeof(Event) + event.detail.size() +
         (length(event.path) + length(event.former_path)) * sizeof(std::uint32_t);
}

}  // namespace

void ChangeLog::set_budget(std::size_t bytes) {
  budget_ = bytes;
  forget_surplus();
}

void ChangeLog::trim_to(std::size_t bytes) {
  const std::size_t budget = budget_;
  set_budget(bytes);
  set_budget(budget);
}

void ChangeLog::clear(Instant now) {
  trim_to(0);
  horizon_ = now;
  bytes_this_second_ = 0;
}

Event& ChangeLog::open(Event event) {
  event.bytes = static_cast<std::uint32_t>(size_of(event));
  bytes_ += event.bytes;
  bytes_this_second_ += event.bytes;
  event.id = next_event_++;
  return events_.emplace_back(std::move(event));
}

void ChangeLog::add_elsewhere(Event& event, PrefixGroup group) {
  const EventId id = event.id;
  if (!merge(id, group)) {
    runs_.push_back({group.prefixes, group.page, 0, id});
    ++event.run_count;
    bytes_this_second_ += run_bytes;
    bytes_ += sizeof(Run);
  }
  if (runs_.back().prefixes == whole_page && runs_.back().event == id) join_whole_pages(event);
  if (bytes_ > budget_) forget_surplus();
}

// A change may move ahead only of those to other prefixes.
bool ChangeLog::merge(EventId id, PrefixGroup group) {
  std::size_t searched = 0;
  for (auto run = runs_.rbegin(); run != runs_.rend() && searched++ < runs_searched; ++run) {
    if (run->page != group.page || (run->prefixes & group.prefixes) != 0) return false;
    if (run->event != id) continue;
    run->prefixes |= group.prefixes;
    return true;
  }
  return false;
}

void ChangeLog::join_whole_pages(Event& event) {
  if (runs_.size() < 2) return;
  const Run last = runs_.back();
  Run& before = runs_[runs_.size() - 2];
  if (before.event != last.event || before.prefixes != whole_page || last.more_pages != 0 ||
      before.more_pages == most_more_pages) {
    return;
  }
  if (last.page + 1 == before.page) {
    before.page = last.page;
  } else if (before.page + before.more_pages + 1 != last.page) {
    return;
  }
  ++before.more_pages;
  runs_.pop_back();
  bytes_this_second_ -= run_bytes;
  --event.run_count;
  bytes_ -= sizeof(Run);
}

void ChangeLog::keep_names(EventId id, PrefixGroup group, const PrefixIndex& prefixes) {
  if (!holds(id)) return;
  Event& event = events_[id - first_event_];
  if (event.prefix_count * sizeof(Name) > budget_ / share_for_names) {
    event.keeps_names = false;
    return;
  }
  for (const unsigned place : SetBits{group.prefixes}) {
    const PrefixId freed = prefix_id(group.page, place);
    names_.push_back({prefixes.prefix(freed), freed, id});
    bytes_ += sizeof(Name);
  }
  forget_surplus();
}

void ChangeLog::forget_surplus() {
  while (bytes_ > budget_ && !runs_.empty()) {
    Event& event = events_[runs_.front().event - first_event_];
    horizon_ = std::max(horizon_, std::optional{event.end});
    --event.run_count;
    runs_.pop_front();
    bytes_ -= sizeof(Run);
    for (; !events_.empty() && events_.front().run_count == 0; ++first_event_) {
      for (; !names_.empty() && names_.front().event == first_event_; names_.pop_front()) {
        bytes_ -= sizeof(Name);
      }
      bytes_ -= events_.front().bytes;
      events_.pop_front();
    }
  }
}

ChangeLog::Past ChangeLog::past_of(const Prefix& prefix, PrefixId id) const {
  std::vector<Name> former_ids;
  std::ranges::copy_if(names_, std::back_inserter(former_ids),
                       [&](const Name& name) { return name.prefix == prefix; });
  Past past{.unknown_until = horizon_, .last_skip = last_skip_};
  for (const Run& run : runs_ | std::views::reverse) {
    const Event& event = event_of(run);
    const bool is_concerned = id != PrefixIndex::absent && run.has(id);
    if (event.cause != Cause::ids_freed) {
      if (is_concerned) past.events.push_back(&event);
      continue;
    }
    const auto former = std::ranges::find(former_ids, run.event, &Name::event);
    if (former != former_ids.end()) {
      id = former->id;
    } else if (!event.keeps_names &&
               (past.events.empty() ? id == PrefixIndex::absent || is_concerned
                                    : past.events.back()->kind == Event::Kind::came)) {
      // It had no route then, so it may have been among those whose names were not kept.
      past.unknown_until = std::max(horizon_, std::optional{event.end});
      break;
    } else if (is_concerned) {
      id = PrefixIndex::absent;
    }
  }
  std::ranges::reverse(past.events);
  return past;
}

std::optional<Event::Path> ChangeLog::Past::path_after(std::size_t index) const {
  const Event& event = *events[index];
  if (event.path || index + 1 == events.size() || !is_complete_after(event)) return event.path;
  return events[index + 1]->former_path;
}

std::vector<Prefix> ChangeLog::freed_prefixes_around(const Prefix& part) const {
  std::vector<Prefix> prefixes;
  for (const Name& name : names_) {
    if (name.prefix.contains(part)) prefixes.push_back(name.prefix);
  }
  return prefixes;
}

std::optional<Instant> ChangeLog::last_change_of(PrefixId id) const {
  const auto last =
      std::find_if(runs_.rbegin(), runs_.rend(), [&](const Run& run) { return run.has(id); });
  if (last == runs_.rend() || event_of(*last).end < last_skip_) return std::nullopt;
  return event_of(*last).time;
}

std::vector<ChangeLog::Stamp> ChangeLog::stamps() const {
  std::vector<PrefixMask> stamped;
  std::vector<Stamp> stamps;
  for (const Run& run : runs_ | std::views::reverse) {
    const PageId end = run.page + run.more_pages + 1;
    stamped.resize(std::max<std::size_t>(stamped.size(), end));
    for (PageId page = run.page; page < end; ++page) {
      const PrefixMask fresh = run.prefixes & ~stamped[page];
      stamped[page] |= fresh;
      if (fresh != 0 && event_of(run).end >= last_skip_)
        stamps.push_back({{page, fresh}, event_of(run).time});
    }
  }
  std::ranges::sort(stamps, {}, [](const Stamp& stamp) { return stamp.group.page; });
  return stamps;
}

}  // namespace kestrel
