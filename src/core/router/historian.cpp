#include "core/router/historian.hpp"

#include <algorithm>

#include "core/router/router.hpp"

namespace kestrel {
namespace {

constexpr Duration longest_event = Seconds{1};
constexpr std::size_t longest_path = 64;
constexpr std::size_t bytes_kept_in_a_shortage = 128 << 10;  // as without [fib]

bool is_loss(Cause cause) { return cause == Cause::session_lost || cause == Cause::link_suspect; }

}  // namespace

Historian::Historian(Router& router) : router_{router}, rib_{router.rib()} {
  router.add_table_observer(*this);
  router.add_observer(*this);
  router.rib().call_before_freeing([this](PrefixGroup group) { ids_freed(group); });
}

void Historian::give_back_memory() { log_.trim_to(bytes_kept_in_a_shortage); }

void Historian::neighbors_changed() { log_.set_budget(router_.config().history_bytes); }

void Historian::routes_changed(const RouteChange& change, std::span<const PrefixGroup> groups) {
  const Instant now = router_.time();
  // A sweep goes in the order of the pages, so it is cheap to note, and it is what operators ask
  // for.
  const bool is_flooded = log_.is_flooded(now);
  if (is_flooded && rib_.work() != Rib::Work::sweeping) {
    log_.skip(now);
    return;
  }
  changing_ = groups;
  Key key = key_of(change);
  const Slot successor = source_of(change.after);
  if (!is_flooded) key.successor = successor;
  const std::size_t hash = key.slot + 2UZ * key.successor.value_or(0) +
                           7UZ * std::to_underlying(key.cause) +
                           21UZ * std::to_underlying(key.kind);
  OpenEvent& open = open_.at(hash % open_.size());
  const auto deserves_own_event = [&](const Event& shared) {
    return shared.path && (shared.end != now || differs(shared.path, change.after)) &&
           !is_loss(key.cause) && details_.allow(now);
  };
  if (open.key != key || !is_open(open) || deserves_own_event(*open.event)) {
    begin(open, key, change);
  } else {
    if (open.successor != successor) open.event->has_one_successor = false;
    if (differs(open.event->path, change.after)) open.event->path.reset();
    if (differs(open.event->former_path, change.before)) open.event->former_path.reset();
  }
  open.event->end = now;
  // The log may forget the event to make room, if it is tiny.
  for (const PrefixGroup group : groups) {
    if (!log_.holds(open.id)) begin(open, key, change);
    log_.add(*open.event, group);
  }
}

// Never across a change, by which one of the ids could be given out and freed again.
void Historian::ids_freed(PrefixGroup group) {
  const std::uint64_t changes = router_.change_count();
  if (std::exchange(changes_at_freeing_, changes) != changes || !is_open(freeing_)) {
    begin(freeing_, {.cause = Cause::ids_freed}, {});
  }
  freeing_.event->end = router_.time();
  log_.add(*freeing_.event, group);
  log_.keep_names(freeing_.id, group, rib_.table().prefixes);
}

bool Historian::is_open(const OpenEvent& open) const {
  return router_.time() < open.until && log_.holds(open.id);
}

Slot Historian::source_of(OfferId offer) const { return rib_.table().offers.source_of(offer); }

// Nothing if it is long, or if the changing prefixes have several.
std::optional<Event::Path> Historian::path_of(OfferId offer) const {
  if (offer == OfferId::none) return Event::Path{};
  const Table& table = rib_.table();
  const Route route{table, offer, first_of(changing_.front())};
  const auto has_same_label = [&](PrefixGroup group) {
    PrefixGroup alike = group;
    const Label label = narrow_to_label_at(table, home_of(offer), alike);
    return alike.prefixes == group.prefixes &&
           is_same_label(label, label_of(table, offer, first_of(changing_.front())));
  };
  if (route.offer().is_tailed() && !std::ranges::all_of(changing_, has_same_label)) {
    return std::nullopt;
  }
  const Route::Path path = route.path();
  if (path.size() > longest_path) return std::nullopt;
  return Event::Path{path.begin(), path.end()};
}

bool Historian::differs(const std::optional<Event::Path>& path, OfferId offer) const {
  if (!path || offer == OfferId::none) return path && !path->empty();
  const Offer route = rib_.table().offers[offer];
  return route.is_tailed() ? path != path_of(offer)
                           : !std::ranges::equal(*path, route.attributes().path());
}

std::optional<Address> Historian::address_of(Slot slot) const {
  return slot == local_slot ? std::nullopt : std::optional{rib_.table().sources[slot].address};
}

[[gnu::noinline]] void Historian::begin(OpenEvent& open, Key key, const RouteChange& change) {
  Event& event = log_.open(describe(key, change));
  open = {key, event.id, &event, source_of(change.after), event.time + longest_event};
}

[[gnu::always_inline]] inline Historian::Key Historian::key_of(const RouteChange& change) const {
  using enum Event::Kind;
  const Table& table = rib_.table();
  const bool was_there = change.before != OfferId::none;
  const bool is_there = change.after != OfferId::none;
  const Event::Kind unless_new = is_there ? changed : went;
  const Event::Kind kind = was_there ? unless_new : came;
  const Slot from = table.offers.source_of(was_there ? change.before : change.after);
  if (const SourceState state = table.sources[from].state; state != SourceState::usable) {
    if (state == SourceState::stale) return {from, Cause::restarting, kind};
    return {from, state == SourceState::lost ? Cause::session_lost : Cause::link_suspect, kind};
  }
  const Slot slot = change.lost || !is_there ? from : table.offers.source_of(change.after);
  if (rib_.work() == Rib::Work::sweeping) {
    const bool has_expired = change.lost && rib_.stale_routes().has(slot);
    return {slot, has_expired ? Cause::restarting : Cause::reconsidered, kind};
  }
  if (rib_.work() == Rib::Work::reassessing) return {slot, Cause::reassessed, kind};
  if (!change.lost && is_there) {
    return {slot, was_there && slot == from ? Cause::updated : Cause::announced, kind};
  }
  return {from, change.is_rejected ? Cause::rejected : Cause::withdrawn, kind};
}

Event Historian::describe(Key key, const RouteChange& change) const {
  Event event{.time = router_.time(), .cause = key.cause, .kind = key.kind};
  event.neighbor = address_of(key.slot);
  event.successor = address_of(source_of(change.after));
  event.path = path_of(change.after);
  event.former_path = path_of(change.before);
  if (!is_loss(key.cause)) return event;
  const Neighbor* neighbor = router_.neighbor_at(key.slot);
  if (neighbor == nullptr || neighbor->config().session.address != event.neighbor) {
    event.detail = "the neighbor was removed";
  } else if (key.cause == Cause::session_lost) {
    event.detail = neighbor->session().last_error();
  } else if (neighbor->is_suspect()) {
    event.detail = neighbor->suspect_reason();
  }
  return event;
}

void Historian::close_events_of(const Neighbor& neighbor) {
  for (OpenEvent& open : open_) {
    if (std::ranges::count(neighbor.slots(), open.key.slot) != 0) open.until = {};
  }
}

}  // namespace kestrel
