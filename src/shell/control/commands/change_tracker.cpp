#include "shell/control/commands/change_tracker.hpp"

#include "shell/control/answer.hpp"

namespace kestrel::control {

ChangeTracker::ChangeTracker(Router& router) : router_{router} {
  router.rib().installer.add_observer(*this);
}

// An excepted prefix is given an id and keeps it, so an exception is one bit.
void ChangeTracker::set_exceptions(std::span<const Prefix> prefixes) {
  Table& table = router_.rib().table;
  excepted_.clear();
  for (const Prefix& prefix : prefixes) {
    const PrefixId id = table.prefixes.find_or_insert(prefix);
    if (id == PrefixIndex::absent) throw CommandError{"the table is full"};
    table.add_pages();
    excepted_.resize(table.page_count());
    excepted_[page_of(id)] |= bit(place_of(id));
  }
}

void ChangeTracker::route_changed(const RouteChange& change) {
  last_change_ = router_.time();
  if (last_tracked_change_ == last_change_) return;
  if ((change.group.prefixes & ~ids_in_use(change.group.page)) != 0) {
    last_tracked_change_ = router_.time();
  }
}

}  // namespace kestrel::control
