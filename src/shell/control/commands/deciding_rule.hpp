#pragma once

#include "core/router/router.hpp"

namespace kestrel::control {

// The import rule that decided a route, if one did. It lives as long as the neighbor's filter.
struct DecidingRule {
  std::string_view description;
  std::string_view code;
  std::string detail;
};

// A rule's code can depend on it.
bool is_rpki_invalid(const Router& router, const Attributes& received, const Prefix& prefix);

// Offers do not store it, so the policy runs again.
DecidingRule deciding_rule(const Router& router, Route route, const Attributes& received,
                           const Prefix& prefix);

// For people. It may name a file.
std::string why_rejected(Route route, const DecidingRule& rule);
// For `explain`: the ROAs that make the route invalid, or that it was rejected
// for having none. Otherwise it is empty.
std::string rpki_remark(const Router& router, Route route, const DecidingRule& rule,
                        const Attributes& received, const Prefix& prefix);
// For programs: the JSON members reason_code and reason_community, each after a comma.
std::string rejection_fields(const Router& router, Route route, const DecidingRule& rule);

}  // namespace kestrel::control
