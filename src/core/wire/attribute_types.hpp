#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "core/base/bytes.hpp"

// One table describes every path attribute that Kestrel knows. A new one needs a line here, a case
// in update_decoder.cpp, and, unless it is only passed on, a field in Attributes that is
// packed and encoded (core/README.md lists the places).

namespace kestrel {

enum class AttributeType : std::uint8_t {
  origin = 1,
  as_path = 2,
  next_hop = 3,
  med = 4,
  local_pref = 5,
  atomic_aggregate = 6,
  aggregator = 7,
  communities = 8,
  originator_id = 9,
  cluster_list = 10,
  mp_reach = 14,
  mp_unreach = 15,
  extended_communities = 16,
  as4_path = 17,
  as4_aggregator = 18,
  large_communities = 32,
  only_to_customer = 35,
};

namespace attribute_flag {
inline constexpr std::uint8_t optional = 0x80;
inline constexpr std::uint8_t transitive = 0x40;
inline constexpr std::uint8_t partial = 0x20;
inline constexpr std::uint8_t long_length = 0x10;
inline constexpr std::uint8_t optional_transitive = optional | transitive;
}  // namespace attribute_flag

enum class SegmentType : std::uint8_t { set = 1, sequence, confed_sequence, confed_set };

// What a malformed attribute costs (RFC 7606 §2).
enum class Remedy : std::uint8_t { discard_attribute, withdraw_routes, reset_session };

struct AttributeRule {
  std::string_view name;  // empty for an unknown type
  std::uint8_t flags = 0;
  Remedy remedy = Remedy::withdraw_routes;
  bool internal_only = false;    // discarded when it comes from an external neighbor
  std::uint8_t partial_bit = 0;  // its bit in Attributes::partial
};

inline constexpr auto attribute_rules = [] {
  using enum AttributeType;
  using enum Remedy;
  using namespace attribute_flag;
  std::array<AttributeRule, 256> rules{};
  const auto rule = [&](AttributeType type) -> auto& { return rules[std::to_underlying(type)]; };
  rule(origin) = {"ORIGIN", transitive};
  rule(as_path) = {"AS_PATH", transitive};
  rule(next_hop) = {"NEXT_HOP", transitive};
  rule(med) = {"MED", optional};
  rule(local_pref) = {"LOCAL_PREF", transitive, withdraw_routes, true};
  rule(atomic_aggregate) = {"ATOMIC_AGGREGATE", transitive, discard_attribute};
  rule(aggregator) = {"AGGREGATOR", optional_transitive, discard_attribute};
  rule(communities) = {"COMMUNITIES", optional_transitive, withdraw_routes, false, 1};
  rule(originator_id) = {"ORIGINATOR_ID", optional, withdraw_routes, true};
  rule(cluster_list) = {"CLUSTER_LIST", optional, withdraw_routes, true};
  rule(mp_reach) = {"MP_REACH_NLRI", optional, reset_session};
  rule(mp_unreach) = {"MP_UNREACH_NLRI", optional, reset_session};
  rule(extended_communities) = {"EXTENDED_COMMUNITIES", optional_transitive};
  rule(as4_path) = {"AS4_PATH", optional_transitive, discard_attribute};
  rule(as4_aggregator) = {"AS4_AGGREGATOR", optional_transitive, discard_attribute};
  rule(large_communities) = {"LARGE_COMMUNITY", optional_transitive, withdraw_routes, false, 2};
  rule(only_to_customer) = {"OTC", optional_transitive, withdraw_routes, false, 4};
  return rules;
}();

constexpr const AttributeRule& rule_for(AttributeType type) {
  return attribute_rules[std::to_underlying(type)];
}

struct RawAttribute {
  std::uint8_t flags = 0;
  AttributeType type{};
  Bytes value;
};

inline RawAttribute read_attribute(Reader& reader) {
  if (const Bytes head = reader.rest();
      head.size() >= 3 && (head[0] & attribute_flag::long_length) == 0) [[likely]] {
    reader.take(3);
    return {head[0], AttributeType{head[1]}, reader.take(head[2])};
  }
  const std::uint8_t flags = reader.u8();
  const AttributeType type{reader.u8()};
  const bool is_long = (flags & attribute_flag::long_length) != 0;
  return {flags, type, reader.take(is_long ? reader.u16() : reader.u8())};
}

// Reads a value that is a list of four-byte numbers, and returns the least.
template <typename Number>
std::uint32_t append_numbers(Bytes value, std::vector<Number>& numbers) {
  std::uint32_t least = 0xffffffff;
  for (std::size_t at = 0; at < value.size(); at += 4) {
    const std::uint32_t number = load_big_u32(&value[at]);
    least = std::min(least, number);
    numbers.push_back(Number{number});
  }
  return least;
}

}  // namespace kestrel
