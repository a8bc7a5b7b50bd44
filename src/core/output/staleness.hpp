#pragma once

#include "core/table/ids.hpp"

namespace kestrel {

// What has become of a route that recipients still hold, the most urgent first.
enum class Fate : std::uint8_t {
  lost,      // its source has withdrawn it, or the link to that has failed
  replaced,  // by its source
  working,   // it is only beaten, or is to be sent in another form
};

// Why recipients are owed news. Slow readers are served in this order, and the sources take turns.
struct Staleness {
  Fate fate = Fate::working;
  Slot source = local_slot;

  bool operator==(const Staleness&) const = default;
};

}  // namespace kestrel
