#include "shell/config_file/originated.hpp"

#include <fmt/core.h>

#include <boost/sort/spreadsort/integer_sort.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <numeric>
#include <set>

#include "shell/config_file/syntax.hpp"
#include "shell/config_file/text_file.hpp"

namespace kestrel::config {
namespace {

// Leaves over 1,000 bytes of a 4,096-byte UPDATE for the path and the other attributes.
constexpr std::size_t most_community_bytes = 3000;

// An IPv4 prefix and its group in one word, which sorts fast: address, length, group.
constexpr unsigned group_bits = 26;
constexpr std::uint64_t group_mask = (1U << group_bits) - 1;
static_assert(max_list_entries <= group_mask);

constexpr auto origination_keys =
    std::to_array<std::string_view>({"prefixes", "while_host_has", "from", "policy"});

template <typename T>
void sort_unique(std::vector<T>& values) {
  std::ranges::sort(values);
  values.erase(std::unique(values.begin(), values.end()), values.end());
}

auto communities_of(const OriginatedGroup& group) {
  return std::tie(group.communities, group.large_communities);
}

OriginatedGroup parse_group(std::string_view text) {
  OriginatedGroup group;
  while (!text.empty()) {
    parse_community(take_word(text), group.communities, group.large_communities);
  }
  sort_unique(group.communities);
  sort_unique(group.large_communities);
  const std::size_t bytes = (4 * group.communities.size()) + (12 * group.large_communities.size());
  if (bytes > most_community_bytes) {
    throw Error{fmt::format("the communities take {} bytes, and at most {} fit an UPDATE", bytes,
                            most_community_bytes)};
  }
  return group;
}

class Collector {
 public:
  [[nodiscard]] std::size_t size() const { return ipv4_.size() + ipv6_.size(); }

  void add(std::string_view line) {
    if (size() == max_list_entries) {
      throw Error{fmt::format("more than {} prefixes", max_list_entries)};
    }
    const Prefix prefix = parse_prefix(take_word(line));
    const std::uint32_t spelling = spelling_of(line);
    if (prefix.family() == Family::ipv6) {
      ipv6_.emplace_back(prefix, spelling);
      return;
    }
    const std::uint64_t address = load_big_u32(prefix.address().bytes().data());
    ipv4_.push_back(address << 32U | prefix.length() << group_bits | spelling);
  }

  std::vector<OriginatedGroup> finish() && {
    spellings_ = {};
    boost::sort::spreadsort::integer_sort(ipv4_.begin(), ipv4_.end());
    std::ranges::sort(ipv6_);
    merge_equal_groups();
    std::vector<std::uint32_t> sizes(groups_.size());
    for (const std::uint64_t word : ipv4_) ++sizes[group_of_spelling_[word & group_mask]];
    for (const auto& entry : ipv6_) ++sizes[group_of_spelling_[entry.second]];
    for (std::size_t i = 0; i < sizes.size(); ++i) groups_[i].prefixes.reserve(sizes[i]);
    for (const std::uint64_t word : ipv4_) {
      const unsigned length = static_cast<std::uint32_t>(word) >> group_bits;
      place(Prefix{Address::ipv4(word >> 32U), length}, word & group_mask);
    }
    for (const auto& [prefix, spelling] : ipv6_) place(prefix, spelling);
    return std::move(groups_);
  }

 private:
  // Each distinct text of communities is parsed once.
  std::uint32_t spelling_of(std::string_view text) {
    if (!groups_.empty() && text == last_text_) return last_spelling_;
    last_text_ = text;
    const auto [entry, is_new] = spellings_.try_emplace(last_text_, groups_.size());
    if (is_new) groups_.push_back(parse_group(text));
    return last_spelling_ = entry->second;
  }

  void merge_equal_groups() {
    std::vector<std::uint32_t> order(groups_.size());
    std::iota(order.begin(), order.end(), 0U);
    std::ranges::sort(order, {}, [&](std::uint32_t i) { return communities_of(groups_[i]); });
    std::vector<OriginatedGroup> merged;
    merged.reserve(groups_.size());
    group_of_spelling_.resize(groups_.size());
    for (const std::uint32_t i : order) {
      if (merged.empty() || merged.back() != groups_[i]) merged.push_back(std::move(groups_[i]));
      group_of_spelling_[i] = merged.size() - 1;
    }
    groups_ = std::move(merged);
  }

  void place(const Prefix& prefix, std::uint32_t spelling) {
    const std::uint32_t group = group_of_spelling_[spelling];
    if (last_placed_ && last_placed_->first == prefix) {
      if (last_placed_->second == group) return;
      throw Error{to_string(prefix) + " is listed twice, with different communities"};
    }
    groups_[group].prefixes.push_back(prefix);
    last_placed_ = {prefix, group};
  }

  std::vector<std::uint64_t> ipv4_;
  std::vector<std::pair<Prefix, std::uint32_t>> ipv6_;
  boost::unordered_flat_map<std::string, std::uint32_t> spellings_;
  std::string last_text_;
  std::uint32_t last_spelling_ = 0;
  std::vector<OriginatedGroup> groups_;  // one for each spelling, until merged
  std::vector<std::uint32_t> group_of_spelling_;
  std::optional<std::pair<Prefix, std::uint32_t>> last_placed_;
};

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

Attributes parse_own_attributes(std::string_view text) { return parse_group(text).attributes(); }

Section origination_section(const Value& value) { return value.section(origination_keys); }

std::vector<Origination> read_originations(const Section& file) {
  std::vector<Origination> rules;
  for (const Value& value : file.items("originate")) rules.push_back(read_origination(value));
  return rules;
}

std::vector<OriginatedGroup> read_originated(const Section& router,
                                             std::vector<std::string>& warnings) {
  Collector collector;
  const auto add = [&](std::string_view line) { collector.add(bare_entry(line)); };
  for (const Value& item : router.items("originate")) item.parsed(add);
  const auto file = router.find("originate_file");
  if (file) {
    const std::size_t before = collector.size();
    file->blaming([&, path = file->path()] { TextFile{path}.for_each_line(add); });
    if (collector.size() == before)
      warnings.push_back(file->remark(file->path().string() + " is empty"));
  }
  const Value source = file.value_or(router.find("originate").value_or(router.value()));
  return source.blaming([&] { return std::move(collector).finish(); });
}

}  // namespace kestrel::config
