#pragma once

#include "core/router/router.hpp"
#include "shell/control/request.hpp"

namespace kestrel::control {

// The prefixes and neighbors whose installed routes have changed most in the last minutes.
Answer show_churn(const Router& router, Request& request);

// The history knows neighbors by their addresses. Null if none has this one now, or several have.
const Neighbor* only_neighbor_at(const Router& router, const Address& address);

}  // namespace kestrel::control
