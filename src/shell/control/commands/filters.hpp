#pragma once

#include "core/router/router.hpp"
#include "shell/control/request.hpp"

namespace kestrel::nftables {
class Enforcer;
}  // namespace kestrel::nftables

namespace kestrel::control {

// Null without flowspec.install, which a reload may change at any time.
using EnforcerSlot = std::shared_ptr<nftables::Enforcer>;

// Each answers once the kernel has all the changes that came before.
Answer filter(Router& router, const EnforcerSlot& enforcer, Request& request);
Answer unfilter(Router& router, const EnforcerSlot& enforcer, Request& request);
Answer show_filters(Router& router, const EnforcerSlot& enforcer, Request& request);

// For `explain`. Empty unless a rule in use may match packets for the prefix.
std::string explain_filters(const Router& router, const Prefix& prefix, bool json);

}  // namespace kestrel::control
