#include "shell/config_file/syntax.hpp"

#include <fmt/core.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/container/static_vector.hpp>
#include <cctype>
#include <ranges>

#include "core/base/number.hpp"
#include "shell/config_file/error.hpp"
#include "shell/config_file/text_file.hpp"

namespace kestrel::config {
namespace {

std::string_view without_as(std::string_view text) {
  text = trimmed(text);
  const bool has_as =
      text.size() >= 2 && (text[0] == 'A' || text[0] == 'a') && (text[1] == 'S' || text[1] == 's');
  return has_as ? trimmed(text.substr(2)) : text;
}

// RFC 5396. It reads too much like a decimal fraction to be taken.
void refuse_asdot(std::string_view text) {
  const std::string_view digits = without_as(text);
  const std::size_t dot = digits.find('.');
  if (dot == std::string_view::npos) return;
  const auto high = parse_number<std::uint16_t>(digits.substr(0, dot));
  const auto low = parse_number<std::uint16_t>(digits.substr(dot + 1));
  if (!high || !low) return;
  throw Error{fmt::format("{} is in asdot notation; write it as one number, {}", excerpt(text),
                          std::uint32_t{*high} << 16U | *low)};
}

std::optional<std::uint32_t> parse_as_number(std::string_view text) {
  refuse_asdot(text);
  return parse_number<std::uint32_t>(without_as(text));
}

std::optional<std::uint32_t> parse_plain_number(std::string_view text) {
  return parse_number<std::uint32_t>(trimmed(text));
}

// "N" or "N-M".
std::optional<NumberRange> parse_range(std::string_view text, decltype(&parse_as_number) parse,
                                       char separator = '-') {
  const std::size_t middle = text.find(separator);
  const auto first = parse(text.substr(0, middle));
  const auto last = middle == std::string_view::npos ? first : parse(text.substr(middle + 1));
  if (!first || !last || *first > *last) return std::nullopt;
  return NumberRange{*first, *last};
}

std::string_view resolve_well_known(std::string_view text) {
  constexpr auto names = std::to_array<std::pair<std::string_view, std::string_view>>({
      {"graceful-shutdown", "65535:0"},
      {"gshut", "65535:0"},
      {"blackhole", "65535:666"},
      {"no-export", "65535:65281"},
      {"no-advertise", "65535:65282"},
      {"no-export-subconfed", "65535:65283"},
      {"local-as", "65535:65283"},
  });
  if (text.contains(':')) return text;
  for (const auto& [name, value] : names) {
    if (is_same_word(name, text)) return value;
  }
  return text;
}

bool is_peer(std::string_view word) { return word == "PEER" || word == "peer"; }

using CommunityFields = boost::container::static_vector<NumberRange, 3>;

CommunityFields parse_community_fields(std::string_view text) {
  if (is_extended(text)) {
    throw Error{excerpt(text) +
                " is an extended community, which only a rule's extended_community, "
                "add_communities and remove_communities take"};
  }
  const auto refuse = [&] {
    return Error{excerpt(text) +
                 " is not a community: write 64500:7 (each part up to 65535), 64500:1:2, or a "
                 "name such as no-export"};
  };
  std::string_view rest = resolve_well_known(text);
  const auto count = std::ranges::count(rest, ':') + 1;
  if (count != 2 && count != 3) throw refuse();
  const std::uint32_t highest = count == 2 ? 0xffff : ~0U;
  CommunityFields fields(count);
  for (NumberRange& field : fields) {
    const std::string_view word = rest.substr(0, rest.find(':'));
    rest.remove_prefix(std::min(rest.size(), word.size() + 1));
    if (is_peer(word)) {
      field = peer_field;
      continue;
    }
    const auto range =
        word == "*"
            ? NumberRange{0, highest}
            : parse_range(word, &field == fields.data() ? parse_as_number : parse_plain_number);
    if (!range || range->last > highest) throw refuse();
    field = *range;
  }
  return fields;
}

// What follows "bandwidth:", if it begins so.
std::optional<std::string_view> megabits_in(std::string_view text) {
  constexpr std::string_view word = "bandwidth:";
  if (!boost::istarts_with(text, word)) return std::nullopt;
  return text.substr(word.size());
}

Error bad_bandwidth(std::string_view text) {
  return Error{excerpt(text) +
               " is not a bandwidth: write whole megabits a second, as in bandwidth:10000"};
}

// Both forms, from any AS. Positive floats are in the order of their bits.
void parse_bandwidth_pattern(std::string_view text, std::string_view megabits,
                             std::vector<ExtendedPattern>& patterns) {
  NumberRange bits;
  if (megabits != "*") {
    const auto range = parse_range(megabits, parse_plain_number);
    if (!range) throw bad_bandwidth(text);
    bits = {static_cast<std::uint32_t>(bandwidth_community({}, range->first)),
            static_cast<std::uint32_t>(bandwidth_community({}, range->last))};
  }
  for (const std::uint32_t type : {0U, ExtendedPattern::non_transitive})
    patterns.push_back({type, ExtendedPattern::link_bandwidth, {}, bits});
}

// What follows a prefix in BIRD's sets, or in RPSL (RFC 2622 §2).
std::optional<NumberRange> parse_length_suffix(const Prefix& prefix, std::string_view suffix) {
  const unsigned bits = address_bits(prefix.family());
  if (suffix == "+" || suffix == "^+") return NumberRange{prefix.length(), bits};
  if (suffix == "^-") return NumberRange{prefix.length() + 1, bits};
  if (suffix.starts_with('^')) return parse_range(suffix.substr(1), parse_plain_number);
  if (!suffix.starts_with('{') || !suffix.ends_with('}')) return std::nullopt;
  return parse_range(suffix.substr(1, suffix.size() - 2), parse_plain_number, ',');
}

}  // namespace

bool is_same_word(std::string_view one, std::string_view other) {
  const auto letters = std::views::filter([](char byte) { return byte != '-' && byte != '_'; }) |
                       std::views::transform([](unsigned char byte) { return std::tolower(byte); });
  return std::ranges::equal(one | letters, other | letters);
}

std::string_view bare_entry(std::string_view text) {
  text = trimmed(text);
  if (text.ends_with(',') || text.ends_with(';')) text.remove_suffix(1);
  return trimmed(text);
}

Prefix parse_prefix(std::string_view text) {
  const auto prefix = Prefix::parse(text);
  if (!prefix) throw Error{fmt::format("{}: {}", excerpt(text), prefix.error())};
  return *prefix;
}

PrefixRange prefix_range(const Prefix& prefix, std::optional<unsigned> shortest,
                         std::optional<unsigned> longest) {
  if (!shortest && !longest) return PrefixRange::exactly(prefix);
  const unsigned bits = address_bits(prefix.family());
  const PrefixRange range{prefix, shortest.value_or(prefix.length()), longest.value_or(bits)};
  if (range.shortest < prefix.length() || range.shortest > range.longest || range.longest > bits) {
    throw Error{fmt::format("{}: lengths {} to {} are not a range within {} to {}",
                            to_string(prefix), range.shortest, range.longest, prefix.length(),
                            bits)};
  }
  return range;
}

PrefixRange parse_prefix_range(std::string_view text) {
  std::string_view rest = bare_entry(text);
  const auto ends_prefix = [](char byte) {
    return is_blank(byte) || byte == '+' || byte == '^' || byte == '{';
  };
  const std::size_t size = std::ranges::find_if(rest, ends_prefix) - rest.begin();
  const Prefix prefix = parse_prefix(rest.substr(0, size));
  rest = trimmed(rest.substr(size));
  if (const auto lengths = parse_length_suffix(prefix, rest)) {
    return prefix_range(prefix, lengths->first, lengths->last);
  }
  std::optional<unsigned> shortest;
  std::optional<unsigned> longest;
  while (!rest.empty()) {
    const std::string_view word = take_word(rest);
    const bool is_lower = boost::iequals(word, "ge");
    const auto length = parse_number<unsigned>(take_word(rest));
    auto& bound = is_lower ? shortest : longest;
    if (!(is_lower || boost::iequals(word, "le")) || !length || bound) {
      throw Error{excerpt(text) +
                  " is not of the form PREFIX [ge LENGTH] [le LENGTH], PREFIX+, PREFIX{MIN,MAX} or "
                  "PREFIX^MIN-MAX"};
    }
    bound = length;
  }
  return prefix_range(prefix, shortest, longest);
}

Asn parse_asn(std::string_view text) {
  const auto number = parse_as_number(text);
  if (number.value_or(0) == 0)
    throw Error{excerpt(text) + " is not an AS number from 1 to 4294967295"};
  return Asn{*number};
}

NumberRange parse_asn_range(std::string_view text) {
  if (boost::istarts_with(text, "AS-") || boost::icontains(text, ":AS-")) {
    throw Error{excerpt(text) +
                " names an AS-SET, which Kestrel does not look up; list its AS numbers"};
  }
  const auto range = parse_range(text, parse_as_number);
  if (!range) throw Error{excerpt(text) + " is not an AS number, or a range such as 64512-65534"};
  return *range;
}

NumberRange parse_number_range(std::string_view text) {
  const auto range = parse_range(text, parse_plain_number);
  if (!range)
    throw Error{excerpt(text) + " is not a number up to 4294967295, or a span such as 0-99"};
  return *range;
}

PathPattern parse_path_pattern(std::string_view text) {
  for (std::string_view words = trimmed(text); !words.empty();) refuse_asdot(take_word(words));
  if (text.find_first_of("^$_.+[(|") != std::string_view::npos) {
    throw Error{excerpt(text) + R"( looks like a regular expression; write a pattern such as )"
                                R"("64501 * 64510", where * is any number of ASes and ? is one)"};
  }
  PathPattern pattern;
  for (text = trimmed(text); !text.empty();) {
    const std::string_view word = take_word(text);
    if (word == "*") {
      pattern.steps.push_back(PathPattern::any_run);
    } else {
      pattern.steps.push_back(word == "?" ? NumberRange{} : parse_asn_range(word));
    }
  }
  return pattern;
}

void parse_community(std::string_view text, std::vector<Community>& communities,
                     std::vector<LargeCommunity>& large_communities) {
  const CommunityFields fields = parse_community_fields(text);
  if (std::ranges::any_of(fields, [](NumberRange field) { return field.first != field.last; })) {
    throw Error{excerpt(text) + " must be one community, without *, a range or PEER"};
  }
  if (fields.size() == 2) {
    communities.push_back(Community{fields[0].first << 16U | fields[1].first});
  } else {
    large_communities.push_back({fields[0].first, fields[1].first, fields[2].first});
  }
}

bool names_peer(std::string_view text) {
  const CommunityFields fields = parse_community_fields(text);
  return std::ranges::count(fields, peer_field) != 0 &&
         std::ranges::none_of(fields, [](NumberRange field) { return field.first < field.last; });
}

void parse_community_pattern(std::string_view text, CommunitySet& set) {
  const CommunityFields fields = parse_community_fields(text);
  if (fields.size() == 2) {
    set.standard.push_back({fields[0], fields[1]});
  } else {
    set.large.push_back({fields[0], fields[1], fields[2]});
  }
}

bool is_extended(std::string_view text) {
  return std::ranges::any_of(std::array{"rt:", "soo:", "ro:", "bandwidth:", "0x"},
                             [&](const char* start) { return boost::istarts_with(text, start); });
}

ExtendedPattern parse_extended_community(std::string_view text, Asn own_asn) {
  if (const auto megabits = megabits_in(text)) {
    const std::uint32_t number = parse_plain_number(*megabits).value_or(0);
    if (number == 0) throw bad_bandwidth(text);
    return ExtendedPattern::exactly(bandwidth_community(own_asn, number));
  }
  std::vector<ExtendedPattern> forms;
  parse_extended_pattern(text, forms);
  const ExtendedPattern& shortest = forms.front();
  if (shortest.global.first < shortest.global.last || shortest.local.first < shortest.local.last)
    throw Error{excerpt(text) + " must be one community, without * or a range"};
  return shortest;
}

void parse_extended_pattern(std::string_view text, std::vector<ExtendedPattern>& patterns) {
  if (const auto megabits = megabits_in(text)) {
    parse_bandwidth_pattern(text, *megabits, patterns);
    return;
  }
  const auto refuse = [&] {
    return Error{excerpt(text) + " is not an extended community: write rt:64500:7, " +
                 "soo:192.0.2.1:7, bandwidth:1000, or 0x and 16 hexadecimal digits. " +
                 "Only one of two numbers may be above 65535"};
  };
  if (text.starts_with("0x")) {
    std::uint64_t value = 0;
    const auto read = std::from_chars(text.data() + 2, text.data() + text.size(), value, 16);
    if (text.size() != 18 || read.ptr != text.data() + text.size()) throw refuse();
    patterns.push_back(ExtendedPattern::exactly(ExtendedCommunity{value}));
    return;
  }
  if (std::ranges::count(text, ':') != 2) throw refuse();
  const std::string_view kind = text.substr(0, text.find(':'));
  const std::string_view owner = text.substr(0, text.rfind(':')).substr(kind.size() + 1);
  const std::string_view number = text.substr(text.rfind(':') + 1);
  const bool is_target = is_same_word(kind, "rt");
  const auto parse_field = [](std::string_view word, auto parse) -> std::optional<NumberRange> {
    if (is_peer(word)) return peer_field;
    return word == "*" ? NumberRange{} : parse_range(word, parse);
  };
  const auto local = parse_field(number, parse_plain_number);
  if (!local || (!is_target && !is_same_word(kind, "soo") && !is_same_word(kind, "ro")))
    throw refuse();
  const std::size_t before = patterns.size();
  const auto add = [&](ExtendedPattern::Type type, NumberRange global) {
    const NumberRange& short_field = type == ExtendedPattern::two_byte_as ? global : *local;
    if (short_field.first <= 0xffff) {
      patterns.push_back({type,
                          is_target ? ExtendedPattern::route_target : ExtendedPattern::route_origin,
                          global, *local});
    }
  };
  if (const auto address = Address::parse(owner)) {
    const std::uint32_t value = load_big_u32(address->bytes().data());
    add(ExtendedPattern::ipv4_address, {value, value});
  } else if (const auto asns = parse_field(owner, parse_as_number)) {
    add(ExtendedPattern::two_byte_as, *asns);
    add(ExtendedPattern::four_byte_as, *asns);
    if (owner == "*") add(ExtendedPattern::ipv4_address, *asns);
  }
  if (patterns.size() == before) throw refuse();
}

}  // namespace kestrel::config
