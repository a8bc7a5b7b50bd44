#pragma once

#include "core/add_path/prefix_queue.hpp"
#include "core/output/staleness.hpp"

namespace kestrel {

// A queue for each source of dead routes. They take turns, a page each, so that one source's
// backlog cannot keep another's few routes past their deadline. A prefix may be in several.
class PrefixRota {
 public:
  [[nodiscard]] bool empty() const { return busy_ == 0; }
  [[nodiscard]] PrefixMask in_page(PageId page) const;
  void add(PrefixGroup ids, Staleness staleness = {});
  void remove(PrefixGroup ids);
  // Those whose turn it is. They stay until they are removed.
  PrefixGroup next();

  // A mark behind all that it has now.
  void set_mark();
  [[nodiscard]] bool has_passed_mark() const;

 private:
  struct Lane {
    Staleness staleness;
    PrefixQueue queue;
  };

  std::vector<Lane> lanes_;
  std::uint64_t busy_ = 0;  // the lanes that are not empty
  unsigned next_lane_ = 0;
};

}  // namespace kestrel
