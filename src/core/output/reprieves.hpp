#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "core/base/time.hpp"
#include "core/table/ids.hpp"

namespace kestrel {

// A row has one deadline, that of its oldest stale holder. These are the later ones of a bank's
// recipients that had caught up when the route changed again. They are rare, and so kept aside.
class Reprieves {
 public:
  void grant(PrefixGroup group, SlotMask recipients, Instant until);
  // A new loss may have an earlier deadline than the last.
  void limit(PrefixGroup group, Instant until);
  void expire(PageId id, Instant now);
  void clear() { by_page_ = {}; }

  // Those who have one for all of the prefixes.
  [[nodiscard]] SlotMask holders(PrefixGroup group) const;

 private:
  struct Reprieve {
    PrefixMask prefixes = 0;
    SlotMask recipients = 0;
    Instant until;
  };

  boost::unordered_flat_map<PageId, std::vector<Reprieve>> by_page_;
};

}  // namespace kestrel
