#pragma once

#include <memory>
#include <string>
#include <variant>

#include "core/policy/filter.hpp"
#include "core/policy/patterns.hpp"
#include "core/policy/prefix_list.hpp"
#include "core/policy/roa_table.hpp"
#include "core/wire/attribute_types.hpp"

namespace kestrel {

// What a match looks at. A reload relies on it to find the routes that an edited rule may affect.
enum class RoutePart : std::uint8_t { prefix, path, communities, next_hop, med, giver };

namespace match {

struct PrefixIn {
  static constexpr RoutePart reads = RoutePart::prefix;
  std::shared_ptr<const PrefixList> list;
};
struct RpkiState {
  static constexpr RoutePart reads = RoutePart::prefix;
  std::array<bool, 3> any_of{};  // indexed by Validity
};
struct AspaState {
  static constexpr RoutePart reads = RoutePart::path;
  std::array<bool, 3> any_of{};  // indexed by PathValidity
  // From the session. Without records, the rule waits as one that tests RPKI does.
  Relationship from = Relationship::internal;
  Asn neighbor{};
  std::shared_ptr<const AspaTable> records;

  [[nodiscard]] PathValidity validity_of(std::span<const Asn> path) const;
  [[nodiscard]] std::string why_invalid(std::span<const Asn> path) const;
};
struct Path {
  static constexpr RoutePart reads = RoutePart::path;
  std::vector<PathPattern> any_of;
};
struct PathContains {
  static constexpr RoutePart reads = RoutePart::path;
  AsnSet asns;
};
// Like PathContains, but blind to the nearest AS, wherever that recurs.
struct FartherAs {
  static constexpr RoutePart reads = RoutePart::path;
  AsnSet asns;
};
struct FirstAs {
  static constexpr RoutePart reads = RoutePart::path;
  AsnSet asns;
  bool is_the_neighbors = false;  // whose AS only the session knows
};
struct OriginAs {
  static constexpr RoutePart reads = RoutePart::path;
  AsnSet asns;
};
struct PathLongerThan {
  static constexpr RoutePart reads = RoutePart::path;
  std::uint32_t length;
};
struct HasCommunity {
  static constexpr RoutePart reads = RoutePart::communities;
  CommunitySet any_of;
};
struct HasAllCommunities {
  static constexpr RoutePart reads = RoutePart::communities;
  std::vector<CommunitySet> each_of;
};
struct HasExtendedCommunity {
  static constexpr RoutePart reads = RoutePart::communities;
  std::vector<ExtendedPattern> any_of;
};
struct NextHopIn {
  static constexpr RoutePart reads = RoutePart::next_hop;
  std::vector<Prefix> prefixes;
  bool or_the_neighbor = false;
  std::vector<Address> addresses;  // the neighbor's, from the session
};
struct MedIn {
  static constexpr RoutePart reads = RoutePart::med;
  std::vector<NumberRange> any_of;
};
struct From {
  static constexpr RoutePart reads = RoutePart::giver;
  static constexpr std::size_t own = neighbor_kinds.size();
  std::array<bool, own + 1> any_of{};  // indexed by Relationship

  [[nodiscard]] bool includes(Giver giver) const {
    return any_of[giver ? std::to_underlying(*giver) : own];
  }
};

}  // namespace match

struct Condition {
  using Test =
      std::variant<match::PrefixIn, match::RpkiState, match::Path, match::PathContains,
                   match::FartherAs, match::FirstAs, match::OriginAs, match::PathLongerThan,
                   match::HasCommunity, match::HasAllCommunities, match::HasExtendedCommunity,
                   match::AspaState, match::NextHopIn, match::MedIn, match::From>;

  Test test;
  bool expected = true;  // false for `unless`

  [[nodiscard]] const PrefixList* list() const {
    const auto* in = std::get_if<match::PrefixIn>(&test);
    return in != nullptr ? in->list.get() : nullptr;
  }
  [[nodiscard]] RoutePart reads() const {
    return std::visit([]<typename Match>(const Match&) { return Match::reads; }, test);
  }
  [[nodiscard]] bool depends_on_prefix() const { return reads() == RoutePart::prefix; }
  // Only for a condition that does not depend on the prefix.
  [[nodiscard]] bool holds_for(const Attributes& route, Asn own_asn, RoutePast past = {}) const;
};

// Applied in this order.
struct Changes {
  std::optional<std::uint32_t> preference;
  std::optional<std::uint32_t> med;
  std::optional<std::int64_t> add_med;
  bool remove_med = false;  // RFC 4271 §5.1.4
  std::uint8_t prepend = 0;
  NextHopChoice next_hop = NextHopChoice::usual;
  PerFamily<std::optional<Address>> given_next_hop;  // by the family of the one that it replaces
  CommunitySet remove_communities;
  std::vector<Community> add_communities;
  std::vector<LargeCommunity> add_large_communities;
  CommunitySet add_with_peer;  // single communities, which binding moves to the two above
  std::vector<AttributeType> drop_attributes;
  std::optional<Origin> origin;
  std::vector<ExtendedPattern> remove_extended;
  std::vector<ExtendedCommunity> add_extended;  // a bandwidth replaces any other
  std::vector<ExtendedPattern> add_extended_with_peer;

  [[nodiscard]] bool touches_med() const { return med || add_med || remove_med; }
  [[nodiscard]] bool adds_extended() const {
    return !add_extended.empty() || !add_extended_with_peer.empty();
  }
  [[nodiscard]] bool empty() const {
    return !preference && !touches_med() && add_with_peer.empty() && !origin &&
           remove_extended.empty() && !adds_extended() && prepend == 0 &&
           remove_communities.empty() && add_communities.empty() && add_large_communities.empty() &&
           drop_attributes.empty() && next_hop == NextHopChoice::usual;
  }
};

enum class Outcome : std::uint8_t { next_rule, accept, reject };

// When all its conditions hold, a rule makes its changes and has its outcome.
struct Rule {
  std::vector<Condition> conditions;
  Changes changes;
  Outcome outcome = Outcome::next_rule;
  bool spares_requests = false;  // its rejection lapses if the route ends up with BLACKHOLE
  bool only_requests = false;    // its rejection lapses unless it does
  bool marks_as_ours = false;    // it stands for the key `ours`
  std::string description;       // for the operator, with file and line
  std::string code = "rule";     // for programs, if it rejects

  [[nodiscard]] bool touches_standard_communities() const;
};

// Neighbors share their rules.
using Rules = std::vector<std::shared_ptr<const Rule>>;

struct FilterContext {
  Asn own_asn;        // the origin of an empty path
  Asn prepended_asn;  // ours on export, the neighbor's on import
  // A request to discard is longer than its ROA allows, so only its origin is validated.
  bool carries_blackholes = false;

  bool operator==(const FilterContext&) const = default;
};

// Holds for a route with BLACKHOLE (RFC 7999), or with `false` for one without.
Condition asks_to_discard(bool expected);

// Whether one of them adds BLACKHOLE.
bool make_requests(const Rules& rules);

// Updates `next_hop` if the changes have a word on it. False if the result fits no message.
bool change(Attributes& route, const Changes& changes, Asn prepended_asn, NextHopChoice& next_hop);

// The rule for routes that all have this giver, as those of one import do.
std::shared_ptr<const Rule> with_giver(const std::shared_ptr<const Rule>& rule, Giver giver);

std::uint64_t fingerprint_of(const Condition::Test& test);
// A fingerprint of all that the rule does, but for what its prefix lists contain.
std::uint64_t shape_of(const Rule& rule, Asn prepended_asn);

}  // namespace kestrel
