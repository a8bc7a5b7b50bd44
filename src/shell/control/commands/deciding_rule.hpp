#pragma once

#include "core/router/router.hpp"

namespace kestrel::control {

// The import rule that decided a route for this prefix, if one did. It lives as long as the
// neighbor's filter. Offers do not store it, so the policy runs again.
inline std::string_view deciding_rule(const Router& router, Route route, const Attributes& received,
                                      const Prefix& prefix) {
  if (route.is_own()) return {};
  const ImportProfile& profile = router.import_profile(route.slot());
  ImportPolicy policy;
  policy.judge(profile, received, path_fault_of(route.offer()), profile.classify(prefix, received));
  return policy.deciding_rule();
}

inline std::string why_rejected(Route route, std::string_view rule) {
  return fmt::format("{}{}{}", to_string(route.assessment().rejection), rule.empty() ? "" : ", ",
                     rule);
}

}  // namespace kestrel::control
