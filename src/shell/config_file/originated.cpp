#include "shell/config_file/originated.hpp"

#include <set>

#include "shell/config_file/originated_list.hpp"
#include "shell/config_file/own_prefix_collector.hpp"
#include "shell/config_file/syntax.hpp"
#include "shell/config_file/text_file.hpp"

namespace kestrel::config {
namespace {

constexpr auto origination_keys =
    std::to_array<std::string_view>({"prefixes", "while_host_has", "from", "policy"});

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

Origination read_origination(const Value& value) {
  const Section section = origination_section(value);
  const bool has_prefixes = section.find("prefixes").has_value();
  if (has_prefixes == section.find("from").has_value()) {
    value.fail(R"(needs either "prefixes" or "from")");
  }
  if (const auto stray = section.find(has_prefixes ? "policy" : "while_host_has")) {
    stray->fail(has_prefixes ? R"(goes only with "from")" : R"(goes only with "prefixes")");
  }
  for (const std::string_view key : origination_keys) {
    if (const auto list = section.find(key); list && list->items().empty()) list->fail("is empty");
  }
  if (!has_prefixes && !section.find("policy")) {
    value.fail(R"("from" needs a "policy" that says which of the host's routes to originate)");
  }
  Origination rule{.location = value.location()};
  read_conditional_prefixes(section, rule);
  for (const Value& item : section.items("from")) {
    const bool is_static =
        item.one_of(std::to_array<std::string_view>({"connected", "static"})) == 1;
    (is_static ? rule.takes_static : rule.takes_connected) = true;
  }
  return rule;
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
  for (const Value& value : file.items("originate")) rules.push_back(read_origination(value));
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
