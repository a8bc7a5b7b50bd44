#include "shell/config_file/syntax.hpp"

#include <fmt/core.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/container/static_vector.hpp>

#include "core/base/number.hpp"
#include "shell/config_file/error.hpp"
#include "shell/config_file/text_file.hpp"

namespace kestrel::config {
namespace {

// "N" or "N-M".
std::optional<NumberRange> parse_range(std::string_view text) {
  const std::size_t dash = text.find('-');
  const auto first = parse_number<std::uint32_t>(text.substr(0, dash));
  const auto last =
      dash == std::string_view::npos ? first : parse_number<std::uint32_t>(text.substr(dash + 1));
  if (!first || !last || *first > *last) return std::nullopt;
  return NumberRange{*first, *last};
}

std::string_view resolve_well_known(std::string_view text) {
  constexpr auto names = std::to_array<std::pair<std::string_view, std::string_view>>({
      {"graceful-shutdown", "65535:0"},
      {"blackhole", "65535:666"},
      {"no-export", "65535:65281"},
      {"no-advertise", "65535:65282"},
      {"no-export-subconfed", "65535:65283"},
  });
  if (text.contains(':')) return text;
  for (const auto& [name, value] : names) {
    if (boost::iequals(name, text)) return value;
  }
  return text;
}

using CommunityFields = boost::container::static_vector<NumberRange, 3>;

CommunityFields parse_community_fields(std::string_view text) {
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
    const auto range = word == "*" ? NumberRange{0, highest} : parse_range(word);
    if (!range || range->last > highest) throw refuse();
    field = *range;
  }
  return fields;
}

}  // namespace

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
  std::string_view rest = trimmed(text);
  const Prefix prefix = parse_prefix(take_word(rest));
  std::optional<unsigned> shortest;
  std::optional<unsigned> longest;
  while (!rest.empty()) {
    const std::string_view word = take_word(rest);
    const bool is_lower = boost::iequals(word, "ge");
    const auto length = parse_number<unsigned>(take_word(rest));
    auto& bound = is_lower ? shortest : longest;
    if (!(is_lower || boost::iequals(word, "le")) || !length || bound) {
      throw Error{excerpt(text) + " is not of the form PREFIX [ge LENGTH] [le LENGTH]"};
    }
    bound = length;
  }
  return prefix_range(prefix, shortest, longest);
}

NumberRange parse_asn_range(std::string_view text) {
  const auto range = parse_range(boost::istarts_with(text, "AS") ? text.substr(2) : text);
  if (!range) throw Error{excerpt(text) + " is not an AS number, or a range such as 64512-65534"};
  return *range;
}

PathPattern parse_path_pattern(std::string_view text) {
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
    throw Error{excerpt(text) + " must be one community, without * or a range"};
  }
  if (fields.size() == 2) {
    communities.push_back(Community{fields[0].first << 16U | fields[1].first});
  } else {
    large_communities.push_back({fields[0].first, fields[1].first, fields[2].first});
  }
}

void parse_community_pattern(std::string_view text, CommunitySet& set) {
  const CommunityFields fields = parse_community_fields(text);
  if (fields.size() == 2) {
    set.standard.push_back({fields[0], fields[1]});
  } else {
    set.large.push_back({fields[0], fields[1], fields[2]});
  }
}

}  // namespace kestrel::config
