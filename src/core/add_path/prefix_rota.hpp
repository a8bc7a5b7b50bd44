#pragma once

#include "core/add_path/prefix_queue.hpp"
#include "core/output/staleness.hpp"

namespace kestrel {

// A queue for each source of dead routes. They take turns, a page each, so that one source's
// backlog cannot keep another's few routes past their deadline. A prefix may be in several.
// Within a source's turns, its small batches take turns with its whole queue (output/batches.hpp).
class PrefixRota {
 public:
  [[nodiscard]] bool empty() const { return busy_ == 0; }
  [[nodiscard]] PrefixMask in_page(PageId page) const;
  void add(PrefixGroup ids, Staleness staleness = {});
  // Those of the prefixes that the other has, each in the same lane.
  void copy(const PrefixRota& other, PrefixGroup ids);
  void add_to(PrefixSet& all) const;
  void remove(PrefixGroup ids);
  // Those of them that it has are *lone* changes, and may be served before their turn.
  void hurry(PrefixGroup ids) { lone_.add({ids.page, ids.prefixes & in_page(ids.page)}); }
  [[nodiscard]] const PrefixQueue& lone() const { return lone_; }
  void end_batches();
  // Those whose turn it is. They stay until they are removed.
  PrefixGroup next();

  // A mark behind all that it has now.
  void set_mark();
  [[nodiscard]] bool has_passed_mark() const;

 private:
  // Only a hint, since the queue has the same prefixes.
  struct Batch {
    std::vector<PrefixGroup> groups;
    std::size_t size = 0;  // in prefixes

    void absorb(const Batch& other) {
      groups.insert(groups.begin(), other.groups.begin(), other.groups.end());
    }
  };
  struct Lane {
    Staleness staleness;
    PrefixQueue queue;
    std::vector<Batch> batches;
    Batch open;
    std::size_t backlog = 0;  // when that was opened
    std::size_t turns = 0;

    [[nodiscard]] bool is_small(const Batch& batch) const;
    void add_to_batch(PrefixGroup ids);
    void end_batch();
    PrefixGroup next();
  };

  std::vector<Lane> lanes_;
  PrefixQueue lone_;
  std::uint64_t busy_ = 0;  // the lanes that are not empty
  unsigned next_lane_ = 0;
};

}  // namespace kestrel
