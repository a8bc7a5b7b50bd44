#pragma once

#include "core/config/config.hpp"

namespace kestrel {

// An unchanged BIRD or FRR marks none of its routes, so they would reach no provider and nobody
// would notice. This gives the log one line about that in each iBGP session.
class UnclaimedRoutes {
 public:
  // Returns whether it is the first.
  bool note(const Attributes& route);
  // Nothing until the router has a provider or a peer, which a reload may add.
  std::optional<std::string> take_line(const Config& router);

 private:
  std::string example_;
  bool is_logged_ = false;
};

}  // namespace kestrel
