#include "core/session/concessions.hpp"

#include <algorithm>
#include <array>

namespace kestrel {
namespace {

// RFC 5492 §5. Read leniently: a code may come alone, or inside the OPEN's optional parameter.
bool lists_only_basic_capabilities(Bytes list) {
  constexpr std::uint8_t capabilities_parameter = 2;  // route refresh has that code, and no value
  constexpr std::array<std::uint8_t, 3> basic_codes{1, 2, 65};
  for (Reader reader{list}; !reader.empty();) {
    const std::uint8_t code = reader.u8();
    if (std::ranges::count(basic_codes, code) == 0) return false;
    const std::uint8_t length = reader.u8();
    if (code != capabilities_parameter) reader.take(length);
  }
  return !list.empty();
}

bool may_concern_a_newer_capability(const Notification& refusal) {
  if (refusal.code == ErrorCode::unsupported_capability)
    return !lists_only_basic_capabilities(refusal.data);
  // A speaker with an experiment of its own under the same code finds our value malformed.
  return refusal.code == ErrorCode::malformed_open ||
         refusal.code == ErrorCode::unsupported_optional_parameter;
}

}  // namespace

Open Concessions::applied_to(const Open& ours) const { return reduced(ours, conceded_); }

std::optional<std::string_view> Concessions::note_refusal(const Open& ours, const Open& theirs,
                                                          const Notification& refusal) {
  if (!may_concern_a_newer_capability(refusal)) return std::nullopt;
  theirs_ = theirs;
  for (const Offer offer : {Offer::standard, Offer::basic}) {
    if (reduced(ours, offer) == ours) continue;
    conceded_ = offer;
    return offer == Offer::standard ? "leaving out our private capability (239)"
                                    : "leaving out the newer capabilities that it lacks";
  }
  return std::nullopt;
}

Open Concessions::reduced(Open ours, Offer offer) const {
  if (offer == Offer::everything || theirs_.is_from_kestrel()) return ours;
  ours.catalogs = false;
  ours.reflects.reset();
  if (offer == Offer::standard) return ours;
  if (!theirs_.role) ours.role.reset();
  ours.extended_messages &= theirs_.extended_messages;
  ours.extended_next_hop &= theirs_.extended_next_hop;
  return ours;
}

}  // namespace kestrel
