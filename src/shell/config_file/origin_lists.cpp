#include "shell/config_file/origin_lists.hpp"

#include <fmt/core.h>

#include "shell/config_file/bgpq4.hpp"
#include "shell/config_file/prefix_lists.hpp"
#include "shell/config_file/rules.hpp"
#include "shell/config_file/syntax.hpp"
#include "shell/config_file/text_file.hpp"

namespace kestrel::config {
namespace {

constexpr std::size_t largest_json_of_origins = std::size_t{16} << 20U;

void read_file(const std::filesystem::path& path, std::vector<NumberRange>& ranges) {
  const auto add = [&](NumberRange range) {
    if (ranges.size() >= max_list_entries)
      throw Error{fmt::format("more than {} entries", max_list_entries)};
    ranges.push_back(range);
  };
  TextFile file{path};
  if (file.first_character() != '{') {
    file.for_each_line([&](std::string_view line) { add(parse_asn_range(bare_entry(line))); });
    return;
  }
  const std::string text = file.read_all(largest_json_of_origins);
  try {
    parse_bgpq4_asns(text, [&](std::uint32_t asn) { add({asn, asn}); });
  } catch (const Error& error) {
    throw Error{fmt::format("{}: {}", path.string(), error.what())};
  }
}

}  // namespace

Rules read_allowed_origins(const Section& neighbor, Config& config, PrefixListSizes& sizes) {
  const auto listed = neighbor.find("allow_origins");
  const auto files = neighbor.find("allow_origins_file");
  if (!listed && !files) return {};
  std::vector<NumberRange> ranges;
  if (listed) std::ranges::copy(read_asns(*listed).ranges(), std::back_inserter(ranges));
  const std::size_t listed_count = ranges.size();
  for (const Value& file : neighbor.items("allow_origins_file")) {
    const std::size_t before = ranges.size();
    const std::filesystem::path path = file.path();
    file.blaming([&] { read_file(path, ranges); });
    sizes[list_key(path)] = ranges.size() - before;
    if (ranges.size() == before)
      config.warnings.push_back(file.remark(path.string() + " is empty"));
  }
  if (files) sizes["allow_origins_file"] = ranges.size() - listed_count;
  return {std::make_shared<const Rule>(Rule{
      .conditions = {{match::OriginAs{AsnSet{std::move(ranges)}}, false}},
      .outcome = Outcome::reject,
      .description =
          fmt::format("{} ({}): origin not listed", files ? "allow_origins_file" : "allow_origins",
                      (files ? files : listed)->location()),
      .code = "origin_not_listed"})};
}

}  // namespace kestrel::config
