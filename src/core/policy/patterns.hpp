#pragma once

#include <span>
#include <string>
#include <vector>

#include "core/base/attributes.hpp"
#include "core/wire/extended_communities.hpp"

// What rules compare AS numbers, paths and communities with.

namespace kestrel {

struct NumberRange {
  std::uint32_t first = 0;
  std::uint32_t last = ~0U;

  [[nodiscard]] bool contains(std::uint32_t number) const {
    return first <= number && number <= last;
  }
  auto operator<=>(const NumberRange&) const = default;
};

// PEER in a community. It contains nothing until the neighbor's AS is put in its place.
inline constexpr NumberRange peer_field{1, 0};

class AsnSet {
 public:
  explicit AsnSet(std::vector<NumberRange> ranges);

  [[nodiscard]] bool contains(Asn asn) const;
  [[nodiscard]] std::span<const NumberRange> ranges() const { return ranges_; }

 private:
  std::vector<NumberRange> ranges_;  // sorted, neither touching nor overlapping
};

// Describes a whole path, nearest AS first. Each step stands for one AS.
struct PathPattern {
  // The step that stands for any number of ASes instead, none included.
  static constexpr NumberRange any_run{1, 0};

  std::vector<NumberRange> steps;

  [[nodiscard]] bool matches(std::span<const Asn> path) const;
};

// Communities of both kinds, with a range for each field.
struct CommunitySet {
  std::vector<std::array<NumberRange, 2>> standard;
  std::vector<std::array<NumberRange, 3>> large;

  [[nodiscard]] bool contains(Community community) const;
  [[nodiscard]] bool contains(const LargeCommunity& community) const;
  [[nodiscard]] bool is_on(const Attributes& route) const {
    const auto is_listed = [this](const auto& community) { return contains(community); };
    return std::ranges::any_of(route.communities, is_listed) ||
           std::ranges::any_of(route.large_communities, is_listed);
  }
  [[nodiscard]] bool empty() const { return standard.empty() && large.empty(); }
};

// An extended community (RFC 4360, RFC 5668), with a range for each field of its value.
struct ExtendedPattern {
  // The first byte. It says where the value's two fields meet.
  enum Type : std::uint32_t { two_byte_as, ipv4_address, four_byte_as };
  enum Subtype : std::uint32_t { route_target = 2, route_origin, link_bandwidth };
  static constexpr std::uint32_t non_transitive = 0x40;  // a bit of the type

  std::uint32_t type = two_byte_as;
  std::uint32_t subtype = 0;
  NumberRange global;
  NumberRange local;

  static ExtendedPattern exactly(ExtendedCommunity community);
  // The reverse, with `peer` for PEER. An AS that needs four bytes gets them. Nothing if the fields
  // do not fit.
  [[nodiscard]] std::optional<ExtendedCommunity> value(Asn peer = {}) const;
  [[nodiscard]] bool contains(ExtendedCommunity community) const;
  [[nodiscard]] bool is_on(const Attributes& route) const;
};

// Each as a rule would name it: rt:64500:7, soo:192.0.2.1:7, or else in hexadecimal.
std::vector<std::string> extended_communities_of(const Attributes& route);

}  // namespace kestrel
