#include "shell/config_file/originated.hpp"

#include <fmt/format.h>

#include <set>

#include "shell/config_file/originated_list.hpp"
#include "shell/config_file/own_prefix_collector.hpp"
#include "shell/config_file/syntax.hpp"
#include "shell/config_file/text_file.hpp"

namespace kestrel::config {
namespace {

constexpr auto origination_keys =
    std::to_array<std::string_view>({"prefixes", "while_host_has", "while_learned",
                                     "unless_learned", "hide_specifics", "from", "policy"});

void read_conditional_prefixes(const Section& section, Origination& rule) {
  std::set<Prefix> seen;
  for (const Value& item : section.items("prefixes")) {
    rule.prefixes.push_back(item.parsed([&](std::string_view line) {
      line = bare_entry(line);
      const Prefix prefix = parse_prefix(take_word(line));
      if (!seen.insert(prefix).second) throw Error{to_string(prefix) + " is listed twice"};
      return ConditionalPrefix{prefix, parse_own_attributes(line)};
    }));
  }
  for (const Value& item : section.items("while_host_has")) {
    const auto address = Address::parse(item.text());
    rule.witnesses.push_back(address ? Prefix::host(*address) : item.parsed(parse_prefix));
  }
}

std::vector<PrefixRange> read_ranges(const Section& section, std::string_view key) {
  std::vector<PrefixRange> ranges;
  for (const Value& item : section.items(key)) ranges.push_back(item.parsed(parse_prefix_range));
  return ranges;
}

void read_learned_conditions(const Section& section, Origination& rule) {
  rule.while_learned = read_ranges(section, "while_learned");
  rule.unless_learned = read_ranges(section, "unless_learned");
  rule.hides_specifics = section.flag("hide_specifics");
  const auto is_own = [&](const PrefixRange& range) {
    return range == PrefixRange::exactly(range.prefix) &&
           std::ranges::count(rule.prefixes, range.prefix, &ConditionalPrefix::prefix) != 0;
  };
  if (!rule.while_learned.empty() && std::ranges::all_of(rule.while_learned, is_own)) {
    section.require("while_learned")
        .fail(R"(can never hold, as it ignores this table's own prefixes; add "le" and a length)");
  }
  for (const ConditionalPrefix& one : rule.prefixes) {
    if (rule.hides_specifics && one.prefix.length() == 0)
      section.require("hide_specifics").fail("providers and peers never get our default route");
  }
}

Origination read_origination(const Value& value) {
  const Section section = origination_section(value);
  const bool has_prefixes = section.find("prefixes").has_value();
  if (has_prefixes == section.find("from").has_value()) {
    value.fail(R"(needs either "prefixes" or "from")");
  }
  for (const std::string_view key : origination_keys) {
    const auto given = section.find(key);
    if (given && has_prefixes == (key == "from" || key == "policy"))
      given->fail(has_prefixes ? R"(goes only with "from")" : R"(goes only with "prefixes")");
    if (given && given->items().empty()) given->fail("is empty");
  }
  if (!has_prefixes && !section.find("policy")) {
    value.fail(R"("from" needs a "policy" that says which of the host's routes to originate)");
  }
  Origination rule{.location = value.location()};
  read_conditional_prefixes(section, rule);
  read_learned_conditions(section, rule);
  for (const Value& item : section.items("from")) {
    const bool is_static =
        item.one_of(std::to_array<std::string_view>({"connected", "static"})) == 1;
    (is_static ? rule.takes_static : rule.takes_connected) = true;
  }
  return rule;
}

// A route is noted once for each range that it lies in. `wide` has those of the earlier tables.
void check_overlaps(const Origination& rule, const Value& value, std::multiset<Prefix>& wide) {
  constexpr unsigned most_narrow_lengths = 8;
  constexpr std::size_t most_overlaps = 64;
  for (const auto* ranges : {&rule.while_learned, &rule.unless_learned}) {
    for (const auto& [prefix, shortest, longest] : *ranges) {
      if (longest <= prefix.length() + most_narrow_lengths) continue;
      wide.insert(prefix);
      if (wide.count(prefix) > most_overlaps) {
        value.fail(
            fmt::format("more than {} conditions follow the parts of {}; let prefixes with "
                        "the same condition share a table",
                        most_overlaps, to_string(prefix)));
      }
    }
  }
}

}  // namespace

Attributes parse_own_attributes(std::string_view text) {
  OriginatedGroup group;
  parse_group(text, group);
  return group.attributes();
}

Section origination_section(const Value& value) { return value.section(origination_keys); }

std::vector<Origination> read_originations(const Section& file) {
  std::vector<Origination> rules;
  std::multiset<Prefix> wide;
  for (const Value& value : file.items("originate"))
    check_overlaps(rules.emplace_back(read_origination(value)), value, wide);
  return rules;
}

void read_originated(const Section& router, const Config* running, Config& config) {
  const auto file = router.find("originate_file");
  const auto read = [&](const Config* earlier) {
    OriginatedListReader reader{earlier};
    for (const Value& item : router.items("originate"))
      item.parsed([&](std::string_view line) { reader.add_line(line); });
    if (file) {
      config.originate_file_size =
          file->blaming([&, path = file->path()] { return reader.add_file(path); });
    }
    const Value source = file.value_or(router.find("originate").value_or(router.value()));
    return source.blaming([&] { return std::move(reader).finish(config); });
  };
  if (!read(running)) read(nullptr);
  if (config.originate_file_size == 0)
    config.warnings.push_back(file->remark(file->path().string() + " is empty"));
}

}  // namespace kestrel::config
