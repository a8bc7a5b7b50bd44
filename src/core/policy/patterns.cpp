#include "core/policy/patterns.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace kestrel {

AsnSet::AsnSet(std::vector<NumberRange> ranges) {
  std::ranges::sort(ranges);
  for (const NumberRange& range : ranges) {
    if (!ranges_.empty() && range.first <= std::uint64_t{ranges_.back().last} + 1) {
      ranges_.back().last = std::max(ranges_.back().last, range.last);
    } else {
      ranges_.push_back(range);
    }
  }
}

bool AsnSet::contains(Asn asn) const {
  const auto range =
      std::ranges::lower_bound(ranges_, std::to_underlying(asn), {}, &NumberRange::last);
  return range != ranges_.end() && range->first <= std::to_underlying(asn);
}

// On a mismatch only the latest run needs to take one more AS, so no path can make this slow.
bool PathPattern::matches(std::span<const Asn> path) const {
  std::size_t step = 0;
  std::size_t after_run = 0;  // the step after the latest run; 0 before the first
  std::size_t run_end = 0;
  for (std::size_t at = 0; at < path.size();) {
    if (step < steps.size() && steps[step] == any_run) {
      after_run = ++step;
      run_end = at;
    } else if (step < steps.size() && steps[step].contains(std::to_underlying(path[at]))) {
      ++step;
      ++at;
    } else if (after_run != 0) {
      step = after_run;
      at = ++run_end;
    } else {
      return false;
    }
  }
  return std::ranges::all_of(std::span{steps}.subspan(step),
                             [](NumberRange rest) { return rest == any_run; });
}

bool CommunitySet::contains(Community community) const {
  const std::uint32_t value = std::to_underlying(community);
  return std::ranges::any_of(standard, [&](const auto& fields) {
    return fields[0].contains(value >> 16U) && fields[1].contains(value & 0xffffU);
  });
}

bool CommunitySet::contains(const LargeCommunity& community) const {
  return std::ranges::any_of(large, [&](const auto& fields) {
    return fields[0].contains(community.global) && fields[1].contains(community.first) &&
           fields[2].contains(community.second);
  });
}

ExtendedPattern ExtendedPattern::exactly(ExtendedCommunity community) {
  const auto bits = [&](unsigned shift, unsigned count) {
    return static_cast<std::uint32_t>((std::to_underlying(community) >> shift) &
                                      ((std::uint64_t{1} << count) - 1));
  };
  const std::uint32_t type = bits(56, 8);
  const unsigned local_bits = type == ipv4_address || type == four_byte_as ? 16 : 32;
  const std::uint32_t global = bits(local_bits, 48 - local_bits);
  const std::uint32_t local = bits(0, local_bits);
  return {type, bits(48, 8), {global, global}, {local, local}};
}

std::optional<ExtendedCommunity> ExtendedPattern::value(Asn peer) const {
  const auto number = [peer](NumberRange field) -> std::uint64_t {
    return field == peer_field ? std::to_underlying(peer) : field.first;
  };
  const std::uint64_t fitting =
      type == two_byte_as && number(global) > 0xffff ? std::uint32_t{four_byte_as} : type;
  const unsigned local_bits = fitting == ipv4_address || fitting == four_byte_as ? 16 : 32;
  if (number(local) >> local_bits != 0) return std::nullopt;
  return ExtendedCommunity{fitting << 56 | std::uint64_t{subtype} << 48 |
                           number(global) << local_bits | number(local)};
}

bool ExtendedPattern::contains(ExtendedCommunity community) const {
  const ExtendedPattern one = exactly(community);
  return one.type == type && one.subtype == subtype && global.contains(one.global.first) &&
         local.contains(one.local.first);
}

bool ExtendedPattern::is_on(const Attributes& route) const {
  return std::ranges::any_of(extended_communities_in(route.opaque),
                             [this](ExtendedCommunity one) { return contains(one); });
}

std::vector<std::string> extended_communities_of(const Attributes& route) {
  using enum ExtendedPattern::Subtype;
  std::vector<std::string> names;
  for (const ExtendedCommunity value : extended_communities_in(route.opaque)) {
    const auto [type, subtype, global, local] = ExtendedPattern::exactly(value);
    if (type > ExtendedPattern::four_byte_as ||
        (subtype != route_target && subtype != route_origin)) {
      names.push_back(fmt::format("0x{:016x}", std::to_underlying(value)));
      continue;
    }
    const std::string owner = type == ExtendedPattern::ipv4_address
                                  ? to_string(Address::ipv4(global.first))
                                  : std::to_string(global.first);
    names.push_back(
        fmt::format("{}:{}:{}", subtype == route_target ? "rt" : "soo", owner, local.first));
  }
  return names;
}

}  // namespace kestrel
