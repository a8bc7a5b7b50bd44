#include "core/router/hidden_specifics.hpp"

#include "core/import/originator.hpp"
#include "core/policy/rule_filter.hpp"

namespace kestrel {

LiveRouteMap aggregates_among(const LiveRouteMap& routes) {
  LiveRouteMap aggregates;
  for (const auto& entry : routes) {
    if (entry.second.hides_specifics) aggregates.insert(entry);
  }
  return aggregates;
}

bool takes_aggregate(const ExportProfile& profile, const Prefix& prefix, const LiveRoute& route) {
  if (!is_provider_or_peer(profile.relationship) || !profile.families[prefix.family()])
    return false;
  std::vector<std::uint32_t> words;
  Originator::pack_own(route.attributes, words);
  if (Offer{words}.assessment().reach != Reach::everyone) return false;
  Attributes attributes = route.attributes;
  return !profile.filter ||
         profile.filter->apply(attributes, profile.classify(prefix, attributes)).accepted;
}

void hide_specifics(const LiveRouteMap& aggregates, ExportProfile& profile) {
  PrefixList::Builder inside;
  for (const auto& [prefix, route] : aggregates) {
    const unsigned longest = address_bits(prefix.family());
    if (prefix.length() < longest && takes_aggregate(profile, prefix, route))
      inside.add({prefix, prefix.length() + 1, longest});
  }
  if (inside.size() == 0) return;
  Rule rule{.conditions = {{match::PrefixIn{std::make_shared<const PrefixList>(std::move(inside))}},
                           asks_to_discard(false)},
            .outcome = Outcome::reject,
            .spares_requests = true,
            .description = "hide_specifics: it lies inside an aggregate of ours",
            .code = "hidden_specific"};
  // The configuration's reader has seen to it that there is room.
  profile.filter = with_first_rule(std::move(rule), profile.filter.get()).value_or(profile.filter);
}

}  // namespace kestrel
