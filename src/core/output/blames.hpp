#pragma once

#include <map>
#include <vector>

#include "core/base/time.hpp"
#include "core/table/table.hpp"
#include "core/wire/catalog_records.hpp"

namespace kestrel {

// For a route that stands for many tails, whether any does.
[[nodiscard]] bool passes_through(const Table& table, Offer route, Asn asn);

// It came by a route server, or by a reflector to a router that reflects nothing. Such a source
// only passes on another router's route, and carries none of our packets.
[[nodiscard]] bool is_relayed(const Table& table, Offer route);

// The network to which a link was lost, by us or as neighbors tell. A route that avoids it was not
// hurt by that loss. Being wrong here only skips or forces a question.
class Blames {
 public:
  void set_time(Instant now) { now_ = now; }
  // Returns whether it is news.
  bool accuse(Blame blame);
  // The catalog's routes are being lost: for the blame's sake, or for a reason that is not known.
  void note_loss(CatalogId catalog, bool is_blamed);
  // The same for new routes. A blame that went with unrelated ones would circulate for ever.
  void note_new_routes(CatalogId catalog, bool is_blamed);

  // Nobody's, unless a link was lost lately.
  [[nodiscard]] Blame blame() const;
  [[nodiscard]] Blame blame_for_losses_in(CatalogId catalog) const {
    return losses_in(catalog).is_blamed ? blame() : Blame{};
  }
  [[nodiscard]] Blame blame_for_new_routes_in(CatalogId catalog) const {
    return now_ < losses_in(catalog).replaced_until ? blame() : Blame{};
  }
  // An offer that has been there for a while may be about to be withdrawn.
  [[nodiscard]] bool casts_doubt_on(CatalogId catalog) const {
    return now_ < blamed_until_ || now_ < losses_in(catalog).recent_until;
  }
  // There is just one culprit, and the route does not pass through it.
  [[nodiscard]] bool spares(const Table& table, Offer route) const;
  // Our own link to that network is in doubt.
  void note_doubt(Asn asn);
  // The route passes through a further network between its source and the first that we doubt.
  [[nodiscard]] bool is_roundabout(Offer route) const;

 private:
  struct Losses {
    Instant recent_until;
    Instant replaced_until;  // for the blame's sake
    bool is_blamed = false;
  };

  [[nodiscard]] Losses losses_in(CatalogId catalog) const {
    return catalog < losses_.size() ? losses_[catalog] : Losses{};
  }

  Instant now_;
  Asn asn_{};
  Instant blamed_until_;
  Instant several_until_;
  std::map<Asn, Instant> doubted_until_;
  std::vector<Losses> losses_;  // by catalog
};

}  // namespace kestrel
