#pragma once

#include <optional>
#include <vector>

#include "core/decision/change_feed.hpp"
#include "core/table/homes.hpp"

namespace kestrel {

// Installs the routes of listed prefixes. A catalog is decided as a whole: the best offer takes its
// entries, the next takes its own from those left, and so on. A twin goes along with that in the home
// whose winner beats the others'. When that home changes, the twin moves with its output state.
// Only where MEDs or loose offers are involved are a prefix's offers gathered and decided one by one.
class CatalogDecider {
 public:
  CatalogDecider(Table& table, ChangeFeed& feed) : table_{table}, feed_{feed} {}

  // Decides the changed entries of these catalogs. Offers that have no entries left must be kept
  // until then. `are_reranked` says that offers may compare otherwise than before.
  void decide(std::span<const CatalogId> changed, bool are_reranked);
  // Decides these listed prefixes from all their offers. `was_installed` is what their own row had,
  // if that offer may have left it.
  void decide(PrefixGroup ids, std::optional<OfferId> was_installed = {});

 private:
  // News for one of a twin's homes.
  struct Bid {
    HomeRef home = HomeRef::none;
    PrefixId id = 0;  // `absent` if it has loose offers, and so needs no contest
    OfferId best = OfferId::none;
    bool has_med = false;
  };
  // A twin whose route now comes from another home. It has no state if it comes from none.
  struct Move {
    Home from;
    Home to;
    PrefixId id = 0;
  };

  template <typename Visit>
  void for_each_winner(const Catalog& catalog, EntrySet rest, const Visit& visit);
  void place_bids(Catalog& catalog, bool are_reranked);
  void hold_contests();
  void hold_contest(const Bid& bid);
  void move_twins();
  void move_twin(const Move& move);
  void install_winners(Catalog& catalog);
  EntrySet lost_among(const Catalog& catalog, const EntrySet& entries, RouteChange& change) const;
  void replace(Catalog& catalog, RowRef bundle, const EntrySet& part, OfferId after);
  void install(RowRef bundle, const RouteChange& change);
  void install(RowRef bundle, RouteChange change, std::span<const PrefixGroup> ids);

  void decide(Homes& homes, std::optional<OfferId> was_installed);
  RowRef move_state(RowRef state, const Listing* from, const Listing* to, PrefixGroup ids);
  void note_home(const Homes& homes, const Listing* home, bool needs_own_row);
  [[nodiscard]] Label label_in(const Listing* home, PrefixGroup ids) const;

  Table& table_;
  ChangeFeed& feed_;
  std::vector<Bid> bids_;
  std::vector<Move> moves_;
  std::vector<CatalogId> contested_;
  std::vector<PrefixId> tangled_;
  std::vector<PrefixGroup> ids_;
};

}  // namespace kestrel
