#pragma once

#include <set>
#include <vector>

#include "core/router/router.hpp"

namespace kestrel {

// What a router's table holds for whom, in rough bytes, for a driver that watches memory.
class Storage {
 public:
  explicit Storage(Router& router) : rib_{router.rib()} {}

  // For an established neighbor. Labels, kernel routes and history may take some times more.
  [[nodiscard]] std::size_t bytes_for(const Neighbor& neighbor) const {
    constexpr std::size_t bytes_for_a_prefix = 24;
    const Slot slot = neighbor.slot();
    return rib_.offers().bytes_of(slot) +
           (neighbor.received() + rib_.fetcher().entries_named(slot)) * bytes_for_a_prefix +
           neighbor.session().established()->output().size();
  }
  // The offers, rows and sets that a slot's routes and filters have added so far. What is freed is
  // nobody's, and is not taken off.
  [[nodiscard]] std::uint64_t growth_by(Slot slot) const {
    return rib_.table().growth_by(slot) + rib_.offers().growth_by(slot);
  }
  // Removing routes takes memory before it frees any.
  [[nodiscard]] std::size_t bytes_to_empty() const { return rib_.offers().bytes_to_empty(); }
  // Stored routes are passing through import again, as after a reload.
  [[nodiscard]] bool is_rewriting() const { return rib_.is_revising() && !rib_.has_dead_routes(); }
  // All at once, and not in slices.
  void remove_lost_routes() { rib_.finish_sweep(); }
  // Neighbors' offers may grow by so much until the next call.
  void allow_growth(std::size_t bytes, bool is_short) {
    rib_.offers().allow_growth(bytes, is_short);
  }
  // Output may take about so much more, for work that only goes faster with it.
  void allow_scratch(std::size_t bytes) { rib_.offers().allow_scratch(bytes); }
  // Those whose routes found no room, and whose sessions must therefore end.
  std::vector<Slot> take_refused() { return rib_.offers().take_refused(); }

 private:
  Rib& rib_;
};

// What originating these would take beyond what new prefixes do, since others offer them already.
// That is nothing in the sets of the `shared` catalogs.
[[nodiscard]] std::size_t bytes_to_join(const Router& router, std::span<const Prefix> prefixes,
                                        const std::set<CatalogId>& shared);
// The table's catalogs that a reload to `config` would keep as our own.
[[nodiscard]] std::set<CatalogId> shared_catalogs(const Router& router, const Config& config);

}  // namespace kestrel
