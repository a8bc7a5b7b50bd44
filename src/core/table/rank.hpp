#pragma once

#include <utility>

#include "core/table/offer.hpp"

namespace kestrel {

// The steps of the decision that come before the MED, as one number that is worked out when an
// offer is stored. The lower order wins. The bits below the order spare hot loops the attributes.
class Rank {
 public:
  static constexpr unsigned origin_shift = 10;
  static constexpr unsigned length_shift = 12;
  static constexpr unsigned preference_shift = 28;
  static constexpr std::uint64_t doubt = bit(60);  // added while the source's link is in doubt
  static constexpr unsigned tier_shift = 61;
  static constexpr std::uint64_t ineligible = std::uint64_t{7} << tier_shift;

  Rank() = default;
  explicit Rank(Offer offer) {
    const Assessment assessment = offer.assessment();
    const PackedAttributes attributes = offer.attributes();
    const bool has_tie_breakers =
        attributes.med() != 0 || attributes.originator() || attributes.cluster_list_length() != 0;
    // No rule can put a colleague's generated default route above ours.
    const std::uint32_t demerit = is_made_up(assessment) ? 0 : ~assessment.preference;
    bits_ = tier_of(assessment) | std::uint64_t{demerit} << preference_shift |
            attributes.path().size() << length_shift |
            unsigned{std::to_underlying(offer.origin())} << origin_shift |
            (has_tie_breakers ? tie_breakers_flag : 0) | (offer.is_tailed() ? tailed_flag : 0) |
            (assessment.linger != Linger::no ? lingers_flag : 0) |
            std::to_underlying(assessment.reach);
  }

  [[nodiscard]] std::uint64_t order() const { return bits_ & -bit(origin_shift); }
  [[nodiscard]] bool is_eligible() const { return bits_ < ineligible; }
  // It has a MED or has been reflected, so its source alone does not settle a tie.
  [[nodiscard]] bool has_tie_breakers() const { return (bits_ & tie_breakers_flag) != 0; }
  [[nodiscard]] bool is_tailed() const { return (bits_ & tailed_flag) != 0; }
  [[nodiscard]] bool lingers() const { return (bits_ & lingers_flag) != 0; }
  [[nodiscard]] Reach reach() const { return static_cast<Reach>(bits_ & (tie_breakers_flag - 1)); }

 private:
  static constexpr unsigned tie_breakers_flag = 1U << 4;
  static constexpr unsigned tailed_flag = 1U << 5;
  static constexpr unsigned lingers_flag = 1U << 6;

  static bool is_made_up(Assessment of) { return of.source == local_slot && of.preference == 0; }
  // Routes that carry no traffic of ours lose even to those of a link in doubt.
  static std::uint64_t tier_of(Assessment of) {
    if (of.rejection != Rejection::none) return ineligible;
    if (of.is_served) return std::uint64_t{of.is_from_feed ? 3U : 2U} << tier_shift;
    return std::uint64_t{is_made_up(of) || of.is_generated} << tier_shift;
  }

  std::uint64_t bits_ = ineligible;
};

}  // namespace kestrel
