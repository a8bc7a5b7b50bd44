#pragma once

#include <vector>

#include "core/decision/best_path.hpp"
#include "core/output/recipients.hpp"

// A route server's clients have no tables. Each is owed the first route in the row's *ranking*
// that it may have: the installed route, and then what the decision picks from the clients' offers
// when those before are left out. That is worked out when a message is made, for a bank at a time,
// so all that is kept for a client is the two bits that every recipient has, and its Holdings.
namespace kestrel {

// What some clients should hold for some prefixes.
struct ClientRoute {
  OfferId offer = OfferId::none;  // `none` for no route
  unsigned prepends = 0;
  SlotMask clients = 0;
  PrefixGroup group;
};

// Works out which route each client should hold. It reuses its memory from one row to the next.
class ClientRoutes {
 public:
  explicit ClientRoutes(const Table& table) : table_{table} {}

  // Appends what the clients should hold, until each has been named once for each prefix. The
  // group must lie within one row.
  void choose(const Recipients& bank, PrefixGroup group, SlotMask clients,
              std::vector<ClientRoute>& out);
  // Of the clients that hold `before`, some that would be sent the same bytes for `after`. It may
  // narrow the group.
  SlotMask indifferent(const Recipients& bank, OfferId before, OfferId after, PrefixGroup& group,
                       SlotMask clients);

 private:
  // Clients that have refused the first `rank` routes.
  struct Waiting {
    PrefixMask prefixes = 0;
    SlotMask clients = 0;
    std::size_t rank = 0;
  };

  SlotMask takers(const Recipients& bank, OfferId offer, PrefixGroup& group, SlotMask clients);
  [[nodiscard]] bool fits_any_session(Offer offer, Family family) const;
  bool takes(const ExportProfile& profile, OfferId offer, unsigned prepends, PrefixGroup& group);

  const Table& table_;
  std::vector<Waiting> waiting_;
  Attributes unfiltered_;
  ExportedRoute exported_;
  Attributes sent_;
};

}  // namespace kestrel
