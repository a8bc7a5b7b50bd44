#pragma once

#include "core/router/router.hpp"
#include "shell/control/answer.hpp"

namespace kestrel::control {

// An answer that calls `visit(page, out)` for each page of the table, a slice at a time. It pauses
// while the table catches up with a lost or suspect link, so it never shows a dead route.
template <typename Visit>
Answer walk_table(const Router& router, std::string heading, Visit visit) {
  return [&router, heading = std::move(heading), visit = std::move(visit), next = PageId{0}](
             std::string& out, Instant now) mutable -> Resume {
    constexpr unsigned pages_between_clock_readings = 8;
    out.reserve(bytes_in_a_slice + bytes_in_a_slice / 2);  // growing would leave holes in the heap
    out += std::exchange(heading, {});
    if (router.has_dead_routes()) return now;
    const Selection selection = router.selection();
    const Instant until = Clock::now() + slice_length;
    for (unsigned pages = 1; next < selection.page_count(); ++next, ++pages) {
      if (out.size() >= bytes_in_a_slice) return now;
      if (pages % pages_between_clock_readings == 0 && Clock::now() >= until) return now;
      selection.prefetch_from(next);
      visit(next, out);
    }
    return finished;
  };
}

// The same for a short answer, which `look()` returns whole.
template <typename Look>
Answer inspect_table(const Router& router, Look look) {
  return [&router, look = std::move(look)](std::string& out, Instant now) -> Resume {
    if (router.has_dead_routes()) return now;
    out += look();
    return finished;
  };
}

}  // namespace kestrel::control
