#pragma once

#include <vector>

#include "core/base/rate_limit.hpp"
#include "core/table/ids.hpp"
#include "core/wire/catalog_records.hpp"

namespace kestrel {

// Chooses the losses that a router acts on and passes on (docs/links.md).
//
// A loss only says "look at your links", so one stands for all others of its moment, and those are
// dropped and not queued. However many links fail, and whatever a neighbor claims, a session thus
// carries a short burst and then one record a second.
class LossFlood {
 public:
  struct Wave {
    Loss loss;
    std::vector<Slot> heard_from;  // they need not be told
  };

  // Of a link of our own.
  void report(RouterId own_id, Asn own, Asn lost, Instant now);
  void hear(Loss loss, Slot from, Instant now);
  // Those that have been chosen since the last call.
  std::vector<Wave> take_waves() { return std::exchange(waves_, {}); }

  void carry(auto& archive) {
    archive("passed loss?", passed_);
    archive("limit of losses?", limit_);
  }

 private:
  struct Passed {
    std::uint32_t id = 0;
    Asn lost{};
    Instant at;

    void carry(auto& archive) {
      archive("id", id);
      archive("lost", lost);
      archive("at", at);
    }
  };

  bool choose(const Loss& loss, Instant now);

  static constexpr Duration interval = Seconds{1};
  // Each end of a link reports it, and a third loss shows that more has failed.
  RateLimit limit_{3, interval};
  std::vector<Passed> passed_;  // the latest last
  std::vector<Wave> waves_;
};

}  // namespace kestrel
