#include "core/flowspec/words.hpp"

#include <fmt/format.h>

#include <map>
#include <ranges>

#include "core/base/number.hpp"

namespace kestrel::flow {
namespace {

using Name = std::pair<std::string_view, std::uint32_t>;
template <typename T>
using Parsed = std::expected<T, std::string>;

constexpr auto type_names = std::to_array<std::string_view>(
    {"destination", "source", "protocol", "port", "destination-port", "source-port", "icmp-type",
     "icmp-code", "tcp-flags", "length", "dscp", "fragment", "flow-label"});
constexpr auto protocol_names = std::to_array<Name>({{"icmp", 1},
                                                     {"tcp", 6},
                                                     {"udp", 17},
                                                     {"gre", 47},
                                                     {"esp", 50},
                                                     {"icmpv6", 58},
                                                     {"sctp", 132}});
constexpr auto tcp_flag_names = std::to_array<Name>({{"fin", 1},
                                                     {"syn", 2},
                                                     {"rst", 4},
                                                     {"psh", 8},
                                                     {"ack", 16},
                                                     {"urg", 32},
                                                     {"ece", 64},
                                                     {"cwr", 128}});
constexpr auto fragment_names = std::to_array<Name>({{"dont-fragment", fragment_bit::dont_fragment},
                                                     {"is-fragment", fragment_bit::is_fragment},
                                                     {"first-fragment", fragment_bit::first},
                                                     {"last-fragment", fragment_bit::last}});

std::string_view name_of(Type type) { return type_names.at(std::to_underlying(type) - 1); }

std::span<const Name> names_for(Type type) {
  if (type == Type::protocol) return protocol_names;
  if (type == Type::tcp_flags) return tcp_flag_names;
  if (type == Type::fragment) return fragment_names;
  return {};
}

std::string spelled(Type type, std::uint32_t value) {
  const auto names = names_for(type);
  const auto found = std::ranges::find(names, value, &Name::second);
  return found == names.end() ? std::to_string(value) : std::string{found->first};
}

Parsed<std::uint32_t> parse_value(Type type, std::string_view word) {
  const auto names = names_for(type);
  if (const auto found = std::ranges::find(names, word, &Name::first); found != names.end())
    return found->second;
  if (const auto number = parse_number<std::uint32_t>(word); number && *number <= highest_of(type))
    return *number;
  return std::unexpected(fmt::format("{} takes {}{}numbers up to {}, and not {:?}", name_of(type),
                                     fmt::join(std::views::keys(names), ", "),
                                     names.empty() ? "" : " or ", highest_of(type),
                                     word.substr(0, 40)));
}

// An empty text has one empty piece.
std::vector<std::string_view> pieces(std::string_view text, char separator) {
  std::vector<std::string_view> all;
  for (const auto piece : std::views::split(text, separator))
    all.emplace_back(piece.begin(), piece.end());
  if (all.empty()) all.emplace_back();
  return all;
}

Parsed<std::vector<Term>> parse_numbers(Type type, std::string_view text) {
  std::vector<Values::Span> spans;
  for (const std::string_view piece : pieces(text, ',')) {
    const std::size_t dash = piece.find('-');
    const auto first = parse_value(type, piece.substr(0, dash));
    const auto last =
        dash == std::string_view::npos ? first : parse_value(type, piece.substr(dash + 1));
    if (!first || !last) return std::unexpected(first ? last.error() : first.error());
    if (*first > *last)
      return std::unexpected(fmt::format("{} {}-{} runs backwards", name_of(type), *first, *last));
    spans.emplace_back(*first, *last);
  }
  std::vector<Term> terms;
  for (const Values values{std::move(spans)}; const auto [first, last] : values.spans()) {
    terms.emplace_back(first == last ? Term::equal : Term::equal | Term::greater, first);
    if (first != last) terms.emplace_back(Term::joined | Term::equal | Term::less, last);
  }
  return terms;
}

Parsed<std::vector<Term>> parse_flags(Type type, std::string_view text) {
  std::vector<Term> terms;
  for (const std::string_view alternative : pieces(text, ',')) {
    std::uint8_t joint = 0;
    for (const std::string_view word : pieces(alternative, '+')) {
      const bool is_negated = word.starts_with('!');
      const auto bits = parse_value(type, word.substr(is_negated ? 1 : 0));
      if (!bits) return std::unexpected(bits.error());
      terms.emplace_back(joint | (is_negated ? Term::negated : Term::all_bits), *bits);
      joint = Term::joined;
    }
  }
  return terms;
}

Parsed<Prefix> parse_address_or_prefix(std::string_view text) {
  if (const auto address = Address::parse(text)) return Prefix::host(*address);
  return Prefix::parse(text);
}

std::string numbers_as_text(const Component& component) {
  std::vector<std::string> all;
  for (const Values values = component.values(); const auto [first, last] : values.spans())
    all.push_back(first == last ? spelled(component.type, first)
                                : fmt::format("{}-{}", first, last));
  return all.empty() ? "none" : fmt::to_string(fmt::join(all, ","));
}

std::string flags_as_text(const Component& component) {
  std::string text;
  for (const Term term : component.terms) {
    if (!text.empty()) text += term.has(Term::joined) ? '+' : ',';
    std::vector<std::string> names;
    for (std::uint32_t bit = 1; bit <= highest_of(component.type); bit <<= 1) {
      if ((term.value & bit) != 0) names.push_back(spelled(component.type, bit));
    }
    if (term.has(Term::negated)) text += '!';
    text += names.size() == 1 ? names.front()
                              : fmt::format("{}({})", term.has(Term::all_bits) ? "all" : "any",
                                            fmt::join(names, ","));
  }
  return text;
}

Parsed<std::map<Type, std::string_view>> values_by_type(std::span<const std::string_view> words) {
  std::map<Type, std::string_view> given;
  for (; !words.empty(); words = words.subspan(2)) {
    const auto* name = std::ranges::find(type_names, words[0]);
    if (name == type_names.end()) {
      return std::unexpected(
          fmt::format("{:?} is none of {}", words[0].substr(0, 40), fmt::join(type_names, ", ")));
    }
    if (words.size() == 1) return std::unexpected(fmt::format("{} needs a value", *name));
    if (!given.emplace(static_cast<Type>(name - type_names.begin() + 1), words[1]).second)
      return std::unexpected(fmt::format("{} is given twice", *name));
  }
  return given;
}

}  // namespace

std::expected<Match, std::string> parse_match(std::span<const std::string_view> words) {
  const auto given = values_by_type(words);
  if (!given) return std::unexpected(given.error());
  std::optional<Family> family;
  std::optional<Pattern> destination;
  std::optional<Pattern> source;
  std::vector<Component> components;
  for (const auto& [type, text] : *given) {
    if (type <= Type::source) {
      const auto prefix = parse_address_or_prefix(text);
      if (!prefix) return std::unexpected(fmt::format("{}: {}", name_of(type), prefix.error()));
      if (family.value_or(prefix->family()) != prefix->family())
        return std::unexpected("the destination and the source are of different families");
      family = prefix->family();
      (type == Type::source ? source : destination) = Pattern{*prefix};
      continue;
    }
    auto terms = is_bitmask(type) ? parse_flags(type, text) : parse_numbers(type, text);
    if (!terms) return std::unexpected(terms.error());
    components.emplace_back(type, std::move(*terms));
  }
  if (!family) return std::unexpected("a rule needs a destination or a source");
  if (family == Family::ipv4 && given->contains(Type::flow_label))
    return std::unexpected("only IPv6 has a flow-label");
  Match match{*family, destination, source, components};
  if (match.encode().size() > Match::longest)
    return std::unexpected("the rule is longer than the 4,095 bytes that BGP allows");
  return match;
}

std::string to_string(const Match& match) {
  std::vector<std::string> words;
  const auto add_pattern = [&](Type type, const std::optional<Pattern>& pattern) {
    if (!pattern) return;
    words.push_back(fmt::format("{} {}", name_of(type), to_string(pattern->prefix)));
    if (pattern->offset != 0) words.push_back(fmt::format("offset {}", pattern->offset));
  };
  add_pattern(Type::destination, match.destination());
  add_pattern(Type::source, match.source());
  for (const Component& one : match.components()) {
    words.push_back(fmt::format("{} {}", name_of(one.type),
                                is_bitmask(one.type) ? flags_as_text(one) : numbers_as_text(one)));
  }
  return fmt::to_string(fmt::join(words, " "));
}

}  // namespace kestrel::flow
