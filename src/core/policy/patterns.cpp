#include "core/policy/patterns.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "core/wire/attribute_types.hpp"

namespace kestrel {
namespace {

Bytes extended_values(const Attributes& route) {
  for (Reader attributes{route.opaque}; !attributes.empty();) {
    const RawAttribute attribute = read_attribute(attributes);
    if (attribute.type == AttributeType::extended_communities) return attribute.value;
  }
  return {};
}

}  // namespace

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

ExtendedPattern ExtendedPattern::exactly(std::uint64_t community) {
  const auto bits = [&](unsigned shift, unsigned count) {
    return static_cast<std::uint32_t>((community >> shift) & ((std::uint64_t{1} << count) - 1));
  };
  const std::uint32_t type = bits(56, 8);
  const unsigned local_bits = type == ipv4_address || type == four_byte_as ? 16 : 32;
  const std::uint32_t global = bits(local_bits, 48 - local_bits);
  const std::uint32_t local = bits(0, local_bits);
  return {type, bits(48, 8), {global, global}, {local, local}};
}

bool ExtendedPattern::is_on(const Attributes& route) const {
  for (Reader values{extended_values(route)}; !values.empty();) {
    const ExtendedPattern one = exactly(load_big_u64(values.take(sizeof(std::uint64_t)).data()));
    if (one.type == type && one.subtype == subtype && global.contains(one.global.first) &&
        local.contains(one.local.first)) {
      return true;
    }
  }
  return false;
}

std::vector<std::string> extended_communities_of(const Attributes& route) {
  constexpr std::uint32_t route_target = 2;
  constexpr std::uint32_t route_origin = 3;
  std::vector<std::string> names;
  for (Reader values{extended_values(route)}; !values.empty();) {
    const std::uint64_t value = load_big_u64(values.take(sizeof(value)).data());
    const auto [type, subtype, global, local] = ExtendedPattern::exactly(value);
    if (type > ExtendedPattern::four_byte_as ||
        (subtype != route_target && subtype != route_origin)) {
      names.push_back(fmt::format("0x{:016x}", value));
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
