#pragma once

#include "core/router/router.hpp"

// What becomes of a request to discard that this router makes itself. It asks others to drop the
// traffic, so an operator under attack must see who is asked, and that this host may still carry
// it.

namespace kestrel::control {

// Whether the host keeps forwarding some of the prefix's traffic, and a sentence that says why.
struct HostForwarding {
  bool goes_on = false;
  std::string_view reason;
};

HostForwarding host_forwarding(const Router& router, const Prefix& prefix);
// The names of the neighbors that have the prefix's route, or are about to get it.
std::vector<std::string> recipients_of(const Router& router, const Prefix& prefix);

}  // namespace kestrel::control
