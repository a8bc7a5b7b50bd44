#include "core/flowspec/action.hpp"

#include <fmt/format.h>

#include <bit>
#include <cmath>
#include <set>

#include "core/wire/attribute_types.hpp"
#include "core/wire/extended_communities.hpp"

namespace kestrel::flow {
namespace {

enum class ActionType : std::uint16_t {
  rate_of_bytes = 0x8006,
  flags = 0x8007,
  redirect = 0x8008,
  mark = 0x8009,
  rate_of_packets = 0x800c,
  redirect_by_address = 0x8108,
  redirect_by_wide_as = 0x8208,
  // These two are from drafts.
  redirect_to_next_hop = 0x0800,
  redirect_to_address = 0x010c
};

constexpr std::uint32_t goes_on_flag = 1;
constexpr std::uint32_t sample_flag = 2;

// RFC 8956 §6.1, its draft's type, and the draft's redirection to an address.
bool has_ipv6_redirect(Bytes opaque) {
  constexpr AttributeType ipv6_communities{25};
  constexpr std::size_t size = 20;
  for (Reader reader{opaque}; !reader.empty();) {
    const RawAttribute attribute = read_attribute(reader);
    if (attribute.type != ipv6_communities) continue;
    for (Reader value{attribute.value}; !value.empty(); value.take(size - 2)) {
      if (const auto type = value.u16(); type == 0x000d || type == 0x800b || type == 0x000c)
        return true;
    }
  }
  return false;
}

// The lowest of several holds, and a negative one counts as zero (RFC 8955 §7.1).
void limit_to(float rate, std::optional<std::uint64_t>& limit) {
  const auto whole = static_cast<std::uint64_t>(std::ceil(std::clamp(rate, 0.0F, 1e18F)));
  limit = std::min(whole, limit.value_or(whole));
}

}  // namespace

Action action_in(const Attributes& attributes) {
  using enum ActionType;
  Action action;
  std::set<std::string_view> others;
  for (const ExtendedCommunity community : extended_communities_in(attributes.opaque)) {
    const auto type = static_cast<ActionType>(std::to_underlying(community) >> 48);
    const auto value = static_cast<std::uint32_t>(community);
    switch (type) {
      case rate_of_bytes:
      case rate_of_packets:
        if (const auto rate = std::bit_cast<float>(value); std::isnan(rate)) {
          others.insert("unreadable-rate");
        } else {
          limit_to(rate, type == rate_of_bytes ? action.bytes : action.packets);
        }
        break;
      case flags:
        action.goes_on |= (value & goes_on_flag) != 0;
        if ((value & sample_flag) != 0) others.insert("sample");
        break;
      case mark:
        others.insert("mark");
        break;
      case redirect:
      case redirect_by_address:
      case redirect_by_wide_as:
      case redirect_to_next_hop:
      case redirect_to_address:
        others.insert("redirect");
        break;
    }
  }
  if (has_ipv6_redirect(attributes.opaque)) others.insert("redirect");
  action.others = fmt::to_string(fmt::join(others, " "));
  return action;
}

Attributes attributes_for(std::optional<std::uint64_t> bytes_a_second) {
  Attributes attributes;
  if (!bytes_a_second) return attributes;
  const ExtendedCommunity rate{std::uint64_t{std::to_underlying(ActionType::rate_of_bytes)} << 48 |
                               std::bit_cast<std::uint32_t>(static_cast<float>(*bytes_a_second))};
  set_extended_communities(attributes.opaque, {&rate, 1});
  return attributes;
}

std::string to_string(const Action& action) {
  std::vector<std::string> words;
  if (action.discards()) {
    words.emplace_back("discard");
  } else {
    if (action.bytes) words.push_back(fmt::format("rate {}", *action.bytes));
    if (action.packets) words.push_back(fmt::format("packet-rate {}", *action.packets));
  }
  if (!action.others.empty()) words.push_back(action.others);
  if (words.empty()) words.emplace_back("accept");
  if (action.goes_on) words.emplace_back("continue");
  return fmt::to_string(fmt::join(words, " "));
}

}  // namespace kestrel::flow
