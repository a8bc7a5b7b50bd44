#pragma once

#include <boost/container/small_vector.hpp>
#include <vector>

#include "core/table/table.hpp"

namespace kestrel {

// Some clients were last sent this source's route, for some prefixes of one page.
struct Holding {
  Slot source = local_slot;
  bool is_outdated = false;  // it would not be sent as it was
  SlotMask clients = 0;
  PrefixMask prefixes = 0;
};

// Whose route each of a route server's clients holds, for one bank. So a change finds the clients
// that it concerns, and their deadlines, without asking any client's rules.
//
// It counts only where a client's *advertised* bit is set. A page has one holding for each source
// and set of clients, which is usually one in all.
class Holdings {
 public:
  using List = boost::container::small_vector<Holding, 1>;

  void note(PageId page, Holding sent);
  void outdate(PrefixGroup group, SlotMask clients);

  [[nodiscard]] List of(PrefixGroup group, SlotMask clients) const;
  // Those that have the source's route as it would be sent now. It narrows `group` to prefixes for
  // which they are the same.
  SlotMask having(Slot source, PrefixGroup& group) const;

 private:
  std::vector<List> pages_;
};

}  // namespace kestrel
