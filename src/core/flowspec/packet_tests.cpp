#include "core/flowspec/packet_tests.hpp"

#include <fmt/format.h>

namespace kestrel::flow {
namespace {

using enum Field::Place;
using Cases = std::vector<Case>;

// Linux has 4 KiB for a rule's expressions, and counts a limit in nanoseconds.
constexpr std::size_t most_spans = 40;
constexpr std::uint64_t most_bytes_a_second = 18'000'000'000;
constexpr std::uint64_t most_packets_a_second = 100'000'000;

constexpr Field source_port_field{transport_header, 0, 2, 0xffff};
constexpr Field destination_port_field{transport_header, 2, 2, 0xffff};

Values each_span(const Values& values, const auto& change) {
  std::vector<Values::Span> spans;
  std::ranges::transform(values.spans(), std::back_inserter(spans), change);
  return Values{std::move(spans)};
}

Values shifted(const Values& values, unsigned bits) {
  return each_span(values, [&](Values::Span span) {
    return Values::Span{span.first << bits, span.last << bits};
  });
}

Test test_of_length(Family family, const Values& lengths) {
  if (family == Family::ipv4) return {{network_header, 2, 2, 0xffff}, lengths};
  constexpr std::uint32_t header = 40;  // which IPv6's field leaves out
  return {{network_header, 4, 2, 0xffff},
          each_span(lengths & Values{{header, 0xffff}}, [&](Values::Span span) {
            return Values::Span{span.first - header, span.last - header};
          })};
}

// It tries each setting of the flags that the terms name. A span may bridge impossible values.
Test test_of_flags(const Component& flags) {
  std::uint32_t mask = 0;
  for (const Term term : flags.terms) mask |= term.value & highest_of(flags.type);
  std::vector<Values::Span> spans;
  bool is_open = false;
  std::uint32_t bits = 0;
  do {
    const bool was_open = std::exchange(is_open, flags.matches(bits));
    if (is_open && !was_open) spans.emplace_back(bits, bits);
    if (is_open) spans.back().last = bits;
    bits = (bits - mask) & mask;
  } while (bits != 0);
  return {{transport_header, 12, 2, mask}, Values{std::move(spans)}};
}

// Only the first fragment has a transport header (RFC 8955 §4.2.2.4).
Cases cases_of_fragments(Family family, const Component* fragment, bool needs_header) {
  using namespace fragment_bit;
  constexpr std::uint32_t last_offset = 0x1fff;
  const auto offsets = [&](bool has_more, std::uint32_t other_bits = 0) {
    const auto matches = [&](std::uint32_t bits) {
      return fragment == nullptr || fragment->matches(bits | other_bits);
    };
    std::vector<Values::Span> spans;
    if (matches(has_more ? first : 0)) spans.emplace_back(0, 0);
    if (!needs_header && matches(has_more ? is_fragment : is_fragment | last))
      spans.emplace_back(1, last_offset);
    return Values{std::move(spans)};
  };
  if (family == Family::ipv4) {
    if (fragment == nullptr) return {{{{network_header, 6, 2, last_offset}, offsets(false)}}};
    std::vector<Values::Span> spans;
    for (std::uint32_t flags = 0; flags < 4; ++flags) {
      const Values found = offsets((flags & 1) != 0, (flags & 2) != 0 ? dont_fragment : 0);
      for (const Values::Span span : found.spans())
        spans.emplace_back(flags << 13 | span.first, flags << 13 | span.last);
    }
    return {{{{network_header, 6, 2, 0x7fff}, Values{std::move(spans)}}}};
  }
  const auto at = [&](bool has_more) {
    return Test{{fragment_header, 2, 2, last_offset << 3}, shifted(offsets(has_more), 3)};
  };
  Cases cases;
  if (fragment == nullptr || fragment->matches(0))
    cases.push_back({Test{{has_fragment_header}, {{0, 0}}}});
  if (offsets(false) == offsets(true)) {
    cases.push_back({at(false)});
    return cases;
  }
  for (const std::uint32_t more : {0, 1})
    cases.push_back({at(more != 0), Test{{fragment_header, 3, 1, 1}, {{more, more}}}});
  return cases;
}

// Nothing unless the component looks into the transport header.
std::optional<Values> protocols_with(Type type, Family family) {
  const std::uint32_t icmp = family == Family::ipv4 ? 1 : 58;
  if (type >= Type::port && type <= Type::source_port) return Values{{6, 6}, {17, 17}};
  if (type == Type::icmp_type || type == Type::icmp_code) return Values{{icmp, icmp}};
  if (type == Type::tcp_flags) return Values{{6, 6}};
  return std::nullopt;
}

Cases cases_of(const Component& one, Family family) {
  const auto only = [](Test test) { return Cases{Case{std::move(test)}}; };
  if (one.type == Type::tcp_flags) return only(test_of_flags(one));
  const Values values = one.values();
  switch (one.type) {
    case Type::port:
      return {Case{Test{source_port_field, values}},
              Case{Test{source_port_field, values.others(0xffff)},
                   Test{destination_port_field, values}}};
    case Type::destination_port:
      return only({destination_port_field, values});
    case Type::source_port:
      return only({source_port_field, values});
    case Type::icmp_type:
      return only({{transport_header, 0}, values});
    case Type::icmp_code:
      return only({{transport_header, 1}, values});
    case Type::length:
      return only(test_of_length(family, values));
    case Type::dscp:
      return family == Family::ipv4 ? only({{network_header, 1, 1, 0xfc}, shifted(values, 2)})
                                    : only({{network_header, 0, 2, 0xfc0}, shifted(values, 6)});
    default:
      assert(one.type == Type::flow_label);
      return only({{network_header, 0, 4, 0xfffff}, values});
  }
}

Cases combined(const Cases& some, const Cases& others) {
  Cases all;
  for (const Case& one : some) {
    for (const Case& other : others)
      std::ranges::copy(other, std::back_inserter(all.emplace_back(one)));
  }
  return all;
}

}  // namespace

std::expected<Cases, std::string> cases_of(const Match& match, const Action& action) {
  if (!action.others.empty())
    return std::unexpected(fmt::format("Kestrel cannot enforce: {}", action.others));
  if (!action.discards() &&
      (action.bytes > most_bytes_a_second || action.packets > most_packets_a_second))
    return std::unexpected("the rate is higher than Linux can enforce");
  const auto too_long = [] {
    return std::unexpected(fmt::format("it needs more than {} comparisons", most_spans));
  };
  const Values any_protocol{{0, 0xff}};
  Values protocols = any_protocol;
  bool needs_header = false;
  const Component* fragment = nullptr;
  Cases cases(1);
  const std::vector<Component> components = match.components();
  for (const Component& one : components) {
    if (is_bitmask(one.type) && one.terms.size() > most_spans) return too_long();
    if (const auto implied = protocols_with(one.type, match.family())) {
      protocols = protocols & *implied;
      needs_header = true;
    }
    if (one.type == Type::protocol) {
      protocols = protocols & one.values();
    } else if (one.type == Type::fragment) {
      fragment = &one;
    } else {
      cases = combined(cases, cases_of(one, match.family()));
    }
  }
  if (protocols != any_protocol) cases = combined({Case{Test{{protocol}, protocols}}}, cases);
  if (fragment != nullptr || needs_header)
    cases = combined(cases, cases_of_fragments(match.family(), fragment, needs_header));
  std::erase_if(cases, [](const Case& tests) {
    return std::ranges::any_of(tests, &Values::empty, &Test::values);
  });
  for (const Case& tests : cases) {
    std::size_t spans = 0;
    for (const Test& test : tests) spans += test.values.spans().size();
    if (spans > most_spans) return too_long();
  }
  return cases;
}

Case envelope_of(std::span<const Case* const> cases) {
  if (cases.empty()) return {};
  Case envelope;
  for (const Test& first : *cases.front()) {
    Values::Span hull = first.values.spans().front();
    const auto widen = [&](const Case* tests) {
      const auto same = std::ranges::find(*tests, first.field, &Test::field);
      if (same == tests->end()) return false;
      hull = {std::min(hull.first, same->values.spans().front().first),
              std::max(hull.last, same->values.spans().back().last)};
      return true;
    };
    if (std::ranges::all_of(cases, widen)) envelope.push_back({first.field, {hull}});
  }
  return envelope;
}

}  // namespace kestrel::flow
