#include "shell/control/commands/deciding_rule.hpp"

#include <fmt/format.h>

#include <ranges>

#include "core/policy/reason_codes.hpp"
#include "core/policy/rule.hpp"

namespace kestrel::control {
namespace {

// By the last field of the large community RS:1101:N, as IXP Manager reads it.
constexpr auto numbered_codes = std::to_array<std::string_view>(
    {"", "prefix_too_long", "prefix_too_short", "bogon_prefix", "bogon_as", "path_too_long",
     "empty_path", "foreign_first_as", "foreign_next_hop", "prefix_not_listed", "origin_not_listed",
     "prefix_not_of_origin", "rpki_not_found", "rpki_invalid", "transit_free_as",
     "too_many_communities"});

std::string_view code_of(Rejection rejection, const DecidingRule& rule) {
  switch (rejection) {
    case Rejection::own_as:
      return "as_path_loop";
    case Rejection::as_set:
      return "as_set";
    case Rejection::as_zero:
      return "as_zero";
    case Rejection::empty_path:
      return "empty_path";
    case Rejection::bad_next_hop:
      return "bad_next_hop";
    case Rejection::unresolved_next_hop:
      return "unresolved_next_hop";
    case Rejection::route_leak:
      return "route_leak";
    case Rejection::reflection_loop:
      return "reflection_loop";
    case Rejection::foreign_first_as:
      return "foreign_first_as";
    case Rejection::foreign_next_hop:
      return "foreign_next_hop";
    case Rejection::takes_a_neighbor:
      return "takes_a_neighbor";
    case Rejection::none:
    case Rejection::filter:
      break;
  }
  return rule.code.empty() ? "rule" : rule.code;  // a reload may just have removed the rule
}

}  // namespace

bool is_rpki_invalid(const Router& router, const Attributes& received, const Prefix& prefix) {
  const auto& rpki = router.settings().roas;
  const Asn origin = received.origin_as(router.config().asn);
  return rpki && rpki->validate(prefix, origin, false) == Validity::invalid;
}

DecidingRule deciding_rule(const Router& router, Route route, const Attributes& received,
                           const Prefix& prefix) {
  if (route.is_own()) return {};
  const ImportProfile& profile = router.import_profile(route.slot());
  ImportPolicy policy;
  policy.judge(profile, received, path_fault_of(route.offer()), profile.classify(prefix, received));
  DecidingRule rule{policy.deciding_rule(), policy.deciding_code()};
  const auto& rpki = router.settings().roas;
  if (rule.code == code_by_rpki_state) {
    rule.code = is_rpki_invalid(router, received, prefix) ? "rpki_invalid" : "rpki_not_found";
  } else if (rule.code == "aspa_invalid") {
    const match::AspaState test{.from = profile.relationship,
                                .neighbor = profile.neighbor_asn,
                                .records = rpki ? rpki->aspas() : AspaTable::none()};
    rule.detail = test.why_invalid(received.path);
  }
  return rule;
}

std::string why_rejected(Route route, const DecidingRule& rule) {
  return fmt::format("{}{}{}{}{}", to_string(route.assessment().rejection),
                     rule.description.empty() ? "" : ", ", rule.description,
                     rule.detail.empty() ? "" : ": ", rule.detail);
}

std::string rpki_remark(const Router& router, Route route, const DecidingRule& rule,
                        const Attributes& received, const Prefix& prefix) {
  const auto& rpki = router.settings().roas;
  if (!rpki || rpki->is_awaited() || route.is_own()) return {};
  const Asn origin = received.origin_as(router.config().asn);
  const Validity validity = rpki->validate(prefix, origin, route.assessment().is_blackhole_request);
  if (validity == Validity::not_found && rule.code == "rpki_not_found")
    return "not-found: no ROA covers it";
  if (validity != Validity::invalid) return {};
  constexpr std::size_t most_named = 4;
  std::vector<Roa> roas = rpki->covering(prefix, most_named + 1);
  std::ranges::sort(roas);
  std::vector<std::string> named;
  for (const Roa& roa : roas | std::views::take(most_named)) {
    named.push_back(fmt::format("{} up to /{} from AS {}", to_string(roa.prefix), roa.max_length,
                                std::to_underlying(roa.asn)));
  }
  return fmt::format("invalid from AS {}: the ROAs allow {}{}", std::to_underlying(origin),
                     fmt::join(named, ", "), roas.size() > most_named ? " and more" : "");
}

std::string rejection_fields(const Router& router, Route route, const DecidingRule& rule) {
  const std::string_view code = code_of(route.assessment().rejection, rule);
  const auto* numbered = std::ranges::find(numbered_codes, code);
  return fmt::format(R"(,"reason_code":"{}","reason_community":"{}:1101:{}")", code,
                     std::to_underlying(router.config().asn),
                     numbered == numbered_codes.end() ? 0 : numbered - numbered_codes.begin());
}

}  // namespace kestrel::control
