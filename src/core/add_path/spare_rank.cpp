#include "core/add_path/spare_rank.hpp"

#include <algorithm>

#include "core/policy/business_rules.hpp"

namespace kestrel {
namespace {

using enum Relationship;

// Packets that are sent to us take our best route, whichever path their sender chose. In a tie it
// could only choose by age, and might announce an AS path that its packets do not take.
std::optional<std::uint32_t> behind_its_like(const DuePath& path,
                                             std::span<const DuePath> earlier) {
  const auto leads_to_us = [](const DuePath& one) { return one.route.has_our_next_hop(); };
  const auto first = std::ranges::find_if(earlier, leads_to_us);
  if (first == earlier.end() || !leads_to_us(path)) return std::nullopt;
  const Attributes& best = first->route.attributes();
  const Attributes& spare = path.route.attributes();
  const bool loses = spare.local_pref < best.local_pref ||
                     (spare.local_pref == best.local_pref && spare.path.size() > best.path.size());
  return loses ? std::nullopt : best.local_pref;
}

// A reflector's rule may have raised a route's preference, and its border does not hear of that.
// Unless a rule of its own says otherwise, that border gives it what we give ours, or a provider's
// default. A customer's backup must stay ahead of peers' routes, whatever numbers the AS uses.
std::uint32_t least_at_its_border(Assessment reflected, Assessment ours) {
  const std::uint32_t alike = std::max<std::uint32_t>(ours.preference, 1);  // none is below 0
  return reflected.reach == Reach::everyone ? alike : std::min(alike, default_preference(provider));
}

}  // namespace

std::optional<std::uint32_t> SpareRank::ceiling_of(const DuePath& path,
                                                   std::span<const DuePath> earlier,
                                                   Attributes& in_use) const {
  std::uint32_t ceiling = UINT32_MAX;
  if (bank_[position_].profile.relationship != internal || path.offer == installed_) return ceiling;
  for (const auto limit : {behind_exit_in_use(path, in_use), behind_its_like(path, earlier)}) {
    if (limit == 0) return std::nullopt;
    if (limit) ceiling = std::min(ceiling, *limit - 1);
  }
  return ceiling;
}

// A rule may make a spare read better than the iBGP route that we use did when it came. That
// route's border would then send packets to the spare's, which sends them back. Those who get the
// installed route from us see it as our rules have left it, so they can rank a reflected spare.
std::optional<std::uint32_t> SpareRank::behind_exit_in_use(const DuePath& path,
                                                           Attributes& in_use) const {
  const auto is_internal = [&](OfferId offer) {
    return table_.offers.source_of(offer) != local_slot &&
           table_.source_of(offer).relationship == internal;
  };
  if (!is_internal(installed_)) return std::nullopt;
  const bool is_reflected = is_internal(path.offer);
  if (is_reflected &&
      (bank_.audience(table_, installed_, family_of(installed_)) & bit(position_)) != 0)
    return std::nullopt;
  table_.unpack_received(installed_, in_use, label_);
  const Attributes& spare = path.route.attributes();
  const bool compares_meds =
      table_.sources[local_slot].compares_all_meds ||
      (!spare.path.empty() && !in_use.path.empty() && spare.path.front() == in_use.path.front());
  const auto preference_of = [](const Attributes& route) {
    return route.local_pref.value_or(default_preference(internal));
  };
  const Assessment ours = table_.offers[path.offer].assessment();
  if (in_use.originator && !is_reflected) {
    in_use.local_pref = std::min(preference_of(in_use),
                                 least_at_its_border(table_.offers[installed_].assessment(), ours));
  }
  const auto order = [&](const Attributes& route) {
    return std::tuple{~preference_of(route), route.path.size(), route.origin,
                      compares_meds ? route.med.value_or(0) : 0};
  };
  // In a tie, that border keeps its own route (RFC 4271 §9.1.2.2 d).
  // But a reflector between us holds both by iBGP, and may break the tie either way.
  // So may one that finds us nearer than its client, if we are the spare's next hop.
  const bool leads_to_us = path.route.has_our_next_hop();
  const bool must_not_tie = in_use.originator && (!is_reflected || leads_to_us);
  if (order(spare) > order(in_use) || (order(spare) == order(in_use) && !must_not_tie))
    return std::nullopt;
  const std::uint32_t limit = std::min(preference_of(in_use), ours.preference);
  // A border whose link is suspect says 0, and needs the spare. Two reflectors that lower each
  // other's spares come to rest there too. But a spare that leads to us and has 0 itself would tie.
  return is_reflected && !(leads_to_us && ours.preference == 0) ? std::max(limit, 1U) : limit;
}

}  // namespace kestrel
