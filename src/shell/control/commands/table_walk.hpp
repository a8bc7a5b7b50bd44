#pragma once

#include "core/router/rib.hpp"
#include "shell/control/answer.hpp"

namespace kestrel::control {

// An answer that calls `visit(page, out)` for each page of the table, a slice at a time. It pauses
// while a lost neighbor's offers are being removed, so it never shows them.
template <typename Visit>
Answer walk_table(const Rib& rib, std::string heading, Visit visit) {
  return [&rib, heading = std::move(heading), visit = std::move(visit), next = PageId{0}](
             std::string& out, Instant now) mutable -> Resume {
    constexpr std::size_t rows_in_a_slice = 4096;
    out.reserve(bytes_in_a_slice + bytes_in_a_slice / 2);  // growing would leave holes in the heap
    out += std::exchange(heading, {});
    if (rib.has_dead_routes()) return now;
    for (std::size_t rows = 0; next < rib.table.page_count(); ++next) {
      if (rows >= rows_in_a_slice || out.size() >= bytes_in_a_slice) return now;
      rows += 4 + rib.table.page(next).row_count();
      visit(next, out);
    }
    return finished;
  };
}

// The same for a short answer, which `look()` returns whole.
template <typename Look>
Answer inspect_table(const Rib& rib, Look look) {
  return [&rib, look = std::move(look)](std::string& out, Instant now) -> Resume {
    if (rib.has_dead_routes()) return now;
    out += look();
    return finished;
  };
}

}  // namespace kestrel::control
