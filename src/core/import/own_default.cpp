#include "core/import/own_default.hpp"

#include "core/policy/business_rules.hpp"

namespace kestrel {

bool has_providers_default(const Table& table, Family family, std::optional<Slot> without) {
  const PrefixId id = table.prefixes.find(Prefix::default_route(family));
  if (id == PrefixIndex::absent) return false;
  return std::ranges::any_of(table.rows[table.rows.row_of(id)].offers(), [&](OfferId offer) {
    const Source& source = table.source_of(offer);
    return source.relationship == Relationship::provider && table.is_eligible(offer) &&
           source.is_usable() && table.neighbor_of(table.offers.source_of(offer)) != without &&
           table.offers[offer].assessment().preference > exit_local_pref;
  });
}

bool rank_own_default(std::vector<std::uint32_t>& offer, bool has_exit) {
  if (offer.empty()) return false;
  Assessment assessment = Offer{offer}.assessment();
  const std::uint32_t from = has_exit ? own_default_preference : own_exit_preference;
  if (assessment.preference != from ||
      std::ranges::count(Offer{offer}.attributes().communities(),
                         std::to_underlying(Community::blackhole)) != 0)
    return false;
  assessment.preference = has_exit ? own_exit_preference : own_default_preference;
  std::memcpy(offer.data(), &assessment, sizeof(assessment));
  return true;
}

}  // namespace kestrel
