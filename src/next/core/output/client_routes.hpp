#pragma once

#include "core/decision/table_observer.hpp"
#include "core/output/export_judge.hpp"
#include "core/output/recipients.hpp"

namespace kestrel {

// A route server's clients have no tables. Each is owed the first route in the row's *ranking* that
// it may have: the installed route, and then what the decision picks from the clients' offers when
// those before are left out. That is worked out when a message is made, for a bank at a time.
//
// A client's route never waits, so it needs no deadline.
class ClientRoutes {
 public:
  // What some clients should hold for some prefixes.
  struct Share {
    OfferId offer = OfferId::none;  // `none` for no route
    unsigned prepends = 0;
    SlotMask clients = 0;
    PrefixGroup ids;
  };

  ClientRoutes(const Table& table, const Recipients& bank) : table_{table}, bank_{bank} {}

  // Names each client once for each of the row's prefixes. It is valid until the next call.
  std::span<const Share> choose(RowId row, SlotMask clients, bool skips_installed);
  // Those whose route the change may alter, for some of its prefixes that lie in one row.
  SlotMask concerned_by(const OfferChange& change, PrefixGroup ids, RowId row);
  // Those who take no route that is surely ahead of this one, for some of the row's prefixes.
  SlotMask reaching(OfferId offer, RowId row);

 private:
  // Clients that have refused the first `rank` routes.
  struct Waiting {
    PrefixGroup ids;
    SlotMask clients = 0;
    std::size_t rank = 0;
  };

  OfferId offer_at(RowId row, std::size_t rank, PrefixId example);
  SlotMask reaching(OfferId offer, RowId row, PrefixGroup& ids);
  [[nodiscard]] bool may_strike_out_others(OfferId offer, RowId row) const;
  SlotMask takers(OfferId offer, PrefixGroup& ids, SlotMask clients);
  SlotMask indifferent(OfferId before, OfferId after, SlotMask clients);
  [[nodiscard]] bool fits_any_session(OfferId offer) const;

  const Table& table_;
  const Recipients& bank_;
  ExportJudge judge_{table_};
  std::vector<OfferId> ranking_;  // empty until a second choice is needed
  std::vector<Waiting> waiting_;
  std::vector<Share> shares_;
  std::array<ExportedRoute, 2> compared_;
};

}  // namespace kestrel
