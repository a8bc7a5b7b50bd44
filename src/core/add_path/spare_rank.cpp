#include "core/add_path/spare_rank.hpp"

#include <algorithm>

#include "core/policy/business_rules.hpp"
#include "core/table/route_labels.hpp"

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

}  // namespace

std::optional<std::uint32_t> SpareRank::ceiling_of(const DuePath& path,
                                                   std::span<const DuePath> earlier,
                                                   Attributes& scratch) const {
  std::uint32_t ceiling = UINT32_MAX;
  if (bank_[position_].profile.relationship != internal || path.offer == installed_) return ceiling;
  for (const auto limit : {behind_exit_in_use(path, scratch), behind_its_like(path, earlier)}) {
    if (limit == 0) return std::nullopt;
    if (limit) ceiling = std::min(ceiling, *limit - 1);
  }
  return ceiling;
}

bool SpareRank::is_internal(OfferId offer) const {
  return table_.offers.source_of(offer) != local_slot &&
         table_.source_of(offer).relationship == internal;
}

// The best route that the recipient itself offers us, if it beats the backup or ranks as ours does.
OfferId SpareRank::recipients_winner(OfferId backup) const {
  const auto is_its = [&](OfferId offer) {
    return table_.is_eligible(offer) &&
           table_.neighbor_of(table_.offers.source_of(offer)) == slot_at(bank_.bank(), position_);
  };
  if (is_its(installed_)) return installed_;
  const auto order = [&](OfferId offer) { return table_.offers.rank(offer).order(); };
  OfferId best = OfferId::none;
  for (const OfferId offer : offers_) {
    if (is_its(offer) && (order(offer) < order(backup) || order(offer) == order(installed_)) &&
        (best == OfferId::none || order(offer) < order(best)))
      best = offer;
  }
  return best;
}

// A backup is harmless only beside the route that beats it, so it keeps a rank only at a neighbor
// that offers us such a route. All others get it with preference 0. To withhold it from them would
// flap where a rule of theirs raises it (journal/backups.md).
std::optional<std::uint32_t> SpareRank::behind_exit_in_use(const DuePath& path,
                                                           Attributes& scratch) const {
  if (!is_internal(installed_)) return std::nullopt;
  if (is_internal(path.offer)) {
    // Those who get the installed route from us see both as our rules have left them.
    const bool has_both =
        (bank_.audience(table_, installed_, family_of(installed_)) & bit(position_)) != 0;
    return has_both ? std::nullopt : behind(installed_, path, scratch);
  }
  constexpr std::uint32_t last_resort = 1;
  if (behind(installed_, path, scratch) == 0) return 0;
  const OfferId winner = recipients_winner(path.offer);
  if (winner == OfferId::none) return last_resort;
  // A reflector's rule may have raised the winner unseen by its border. Only a Kestrel next to that
  // border is known to rank the backup anew when it passes it on.
  const std::uint32_t reflectors = table_.offers[winner].attributes().cluster_list_length();
  if (reflectors > (table_.source_of(winner).is_kestrel ? 1 : 0)) return last_resort;
  return behind(winner, path, scratch).transform([](std::uint32_t limit) {
    return std::max(limit, std::uint32_t{last_resort});
  });
}

// A rule may make a spare read better than an iBGP route that beats it did when it came. That
// route's border would then send packets to the spare's, which sends them back.
std::optional<std::uint32_t> SpareRank::behind(OfferId winner, const DuePath& path,
                                               Attributes& scratch) const {
  const bool is_reflected = is_internal(path.offer);
  table_.unpack_received(winner, scratch, example_ ? label_of(table_, winner, *example_) : Label{});
  const Attributes& in_use = scratch;
  const Attributes& spare = path.route.attributes();
  const bool compares_meds =
      table_.sources[local_slot].compares_all_meds ||
      (!spare.path.empty() && !in_use.path.empty() && spare.path.front() == in_use.path.front());
  const auto preference_of = [](const Attributes& route) {
    return route.local_pref.value_or(default_preference(internal));
  };
  const Assessment ours = table_.offers[path.offer].assessment();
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
