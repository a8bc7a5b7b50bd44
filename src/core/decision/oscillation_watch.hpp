#pragma once

#include <map>
#include <vector>

#include "core/base/time.hpp"
#include "core/decision/table_observer.hpp"
#include "core/table/table.hpp"

namespace kestrel {

// Finds the oscillation of RFC 3345 at a reflector. A client's route yields to a non-client's after
// the MEDs, and so is withdrawn from the other reflectors. There it had kept another route down by
// its MED, which now comes back, and takes the winner away.
//
// The offers of any one moment are those of an AS that is at rest, so only repetition shows it.
class OscillationWatch : public TableObserver {
 public:
  // A client, and the neighboring AS whose routes from it must no longer yield.
  struct Culprit {
    Slot client = local_slot;
    std::uint32_t asn = 0;

    bool operator==(const Culprit&) const = default;
  };

  explicit OscillationWatch(const Table& table) : table_{table} {}

  void route_changed(const RouteChange& change) override;
  [[nodiscard]] PrefixMask ids_in_use(PageId page) const override;
  // Call in each turn, when the table has been decided.
  std::vector<Culprit> look(Instant now);

 private:
  struct Suspect {
    Culprit culprit;
    unsigned yields = 0;
    Instant yielded_at;
    bool has_yielded = false;  // since the last look
  };

  [[nodiscard]] bool keeps_another_down(PrefixId id, Culprit culprit) const;

  const Table& table_;
  std::map<PrefixId, Suspect> suspects_;
  bool wants_look_ = false;
  Instant next_purge_;
};

}  // namespace kestrel
