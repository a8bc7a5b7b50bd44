#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "core/base/time.hpp"
#include "core/table/prefix_index.hpp"

namespace kestrel {

enum class Cause : std::uint8_t {
  announced,
  updated,
  withdrawn,
  rejected,
  session_lost,
  link_suspect,
  restarting,
  reconsidered,  // a link is back in use, or a next hop is nearer or farther
  reassessed,    // import judged a stored offer anew
  ids_freed,     // no change of a route: from here on, these ids mean other prefixes
};

using EventId = std::uint32_t;  // wraps around

// One thing that happened to the installed routes of any number of prefixes.
struct Event {
  enum class Kind : std::uint8_t { came, changed, went };
  using Path = std::vector<std::uint32_t>;

  Instant time;
  Instant end;
  Cause cause{};
  Kind kind{};
  bool has_one_successor = true;    // else `successor` is not known
  bool keeps_names = true;          // of the prefixes whose ids it frees
  std::optional<Address> neighbor;  // whose route the cause concerns; nothing for our own
  std::optional<Address> successor;
  EventId id = 0;
  std::uint32_t prefix_count = 0;
  std::uint32_t run_count = 0;
  std::uint32_t bytes = 0;
  std::optional<Path> path;         // of the new routes, if they have one between them
  std::optional<Path> former_path;  // the same for those that they replaced
  std::string detail;
};

// The latest events, within a budget of bytes. Each change is a run of prefix ids that points to
// its event, so a lost table costs one event, and one run for a page or for many whole ones.
class ChangeLog {
 public:
  struct Past {
    std::vector<const Event*> events;      // the oldest first
    std::optional<Instant> unknown_until;  // nothing if no event is missing
    std::optional<Instant> last_skip;  // changes after an event that began by then may be missing

    [[nodiscard]] bool is_complete_after(const Event& event) const {
      return last_skip < event.time;
    }
    // The path that the prefix got in an event. Where that event has many, the next one may know.
    [[nodiscard]] std::optional<Event::Path> path_after(std::size_t index) const;
  };
  // The prefixes of a page that last changed in one event.
  struct Stamp {
    PrefixGroup group;
    Instant time;
  };

  void set_budget(std::size_t bytes);
  // Forgets the oldest events beyond that size. The budget stays.
  void trim_to(std::size_t bytes);
  // What happened until now is unknown.
  void clear(Instant now);
  // Its first group must be added next. The reference is valid while the log holds() its id.
  Event& open(Event event);
  [[nodiscard]] bool holds(EventId id) const {
    return id - first_event_ < next_event_ - first_event_;
  }
  void add(Event& event, PrefixGroup group) {
    event.prefix_count += count_bits(group.prefixes);
    // Most changes follow another in the same page.
    Run* last = event.run_count > 0 ? &runs_.back() : nullptr;
    if (last != nullptr && last->event == event.id && last->page == group.page &&
        (last->prefixes & group.prefixes) == 0 && ~(last->prefixes | group.prefixes) != 0) {
      last->prefixes |= group.prefixes;
    } else {
      add_elsewhere(event, group);
    }
  }
  // Whether this second's changes have taken their share. More would only push out all the others.
  bool is_flooded(Instant now) {
    if (now >= second_ends_) {
      second_ends_ = now + Seconds{1};
      bytes_this_second_ = 0;
    }
    return bytes_this_second_ > static_cast<std::ptrdiff_t>(budget_ / 4);
  }
  // In place of add().
  void skip(Instant now) { horizon_ = last_skip_ = now; }
  // After add(), for an event that frees ids: keeps their prefixes, unless they are too many.
  void keep_names(EventId id, PrefixGroup group, const PrefixIndex& prefixes);

  // `id` is the one that the prefix has now, if any.
  [[nodiscard]] Past past_of(const Prefix& prefix, PrefixId id) const;
  // The prefixes that have lost their ids, but not their past, and contain `part`.
  [[nodiscard]] std::vector<Prefix> freed_prefixes_around(const Prefix& part) const;
  [[nodiscard]] std::optional<Instant> last_change_of(PrefixId id) const;
  // By page. A prefix is in one at most.
  [[nodiscard]] std::vector<Stamp> stamps() const;
  // Changes up to then may have been forgotten.
  [[nodiscard]] std::optional<Instant> horizon() const { return horizon_; }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }

 private:
  friend class Churn;

  struct Run {
    PrefixMask prefixes = 0;
    PageId page : 20 = 0;
    PageId more_pages : 12 = 0;  // only if `prefixes` is a whole page
    EventId event = 0;

    [[nodiscard]] bool has(PrefixId id) const {
      return page_of(id) - page <= more_pages && (prefixes & bit(place_of(id))) != 0;
    }
  };
  static_assert(PrefixIndex::id_bits - 6 <= 20);
  static constexpr std::ptrdiff_t run_bytes = sizeof(Run);
  struct Name {
    Prefix prefix;
    PrefixId id = 0;
    EventId event = 0;
  };

  [[nodiscard]] const Event& event_of(const Run& run) const {
    return events_[run.event - first_event_];
  }
  void add_elsewhere(Event& event, PrefixGroup group);
  bool merge(EventId id, PrefixGroup group);
  void join_whole_pages(Event& event);
  void forget_surplus();

  std::size_t budget_ = 0;
  std::size_t bytes_ = 0;
  std::deque<Event> events_;
  EventId first_event_ = 0;
  EventId next_event_ = 0;
  std::deque<Run> runs_;  // in the order of the changes, for any one prefix
  std::deque<Name> names_;
  std::optional<Instant> horizon_;
  std::optional<Instant> last_skip_;
  Instant second_ends_;
  std::ptrdiff_t bytes_this_second_ = 0;
};

}  // namespace kestrel
