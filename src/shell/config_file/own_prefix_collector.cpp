#include "shell/config_file/own_prefix_collector.hpp"

#include <fmt/core.h>

#include <boost/sort/spreadsort/integer_sort.hpp>

#include "shell/config_file/error.hpp"
#include "shell/config_file/syntax.hpp"
#include "shell/config_file/text_file.hpp"

namespace kestrel::config {
namespace {

// Leaves over 1,000 bytes of a 4,096-byte UPDATE for the path and the other attributes.
constexpr std::size_t most_community_bytes = 3000;

// An IPv4 prefix and its group in one word, which sorts fast: address, length, group.
constexpr unsigned group_bits = 26;
constexpr std::uint64_t group_mask = (1U << group_bits) - 1;
static_assert(2 * max_list_entries <= group_mask);

template <typename T>
void sort_unique(std::vector<T>& values) {
  std::ranges::sort(values);
  values.erase(std::unique(values.begin(), values.end()), values.end());
}

}  // namespace

void parse_group(std::string_view text, OriginatedGroup& group) {
  group.communities.clear();
  group.large_communities.clear();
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
}

std::uint32_t OwnPrefixCollector::spelling_of(std::string_view text) {
  if (!numbers_.empty() && text == last_text_) return last_spelling_;
  last_text_ = text;
  const auto [entry, is_new] = numbers_.try_emplace(last_text_, spellings_.size());
  if (is_new) {
    parse_group(text, parsed_);
    add_spelling(parsed_);
  }
  return last_spelling_ = entry->second;
}

std::uint32_t OwnPrefixCollector::add_spelling(const OriginatedGroup& group) {
  const auto number = static_cast<std::uint32_t>(spellings_.size());
  const auto community = [&](std::size_t at) -> std::uint64_t {
    return at < group.communities.size() ? std::to_underlying(group.communities[at]) : 0;
  };
  spellings_.push_back({community(0) << 32U | community(1), number,
                        static_cast<std::uint16_t>(group.communities.size()),
                        static_cast<std::uint16_t>(group.large_communities.size()), pool_.size(),
                        large_pool_.size()});
  std::ranges::copy(group.communities, std::back_inserter(pool_));
  std::ranges::copy(group.large_communities, std::back_inserter(large_pool_));
  return number;
}

void OwnPrefixCollector::add(const Prefix& prefix, std::uint32_t spelling) {
  if (prefix.family() == Family::ipv6) {
    ipv6_.emplace_back(prefix, spelling);
    return;
  }
  const std::uint64_t address = load_big_u32(prefix.address().bytes().data());
  ipv4_.push_back(address << 32U | prefix.length() << group_bits | spelling);
}

OwnPrefixCollector::Result OwnPrefixCollector::finish() && {
  numbers_ = {};
  boost::sort::spreadsort::integer_sort(ipv4_.begin(), ipv4_.end());
  std::ranges::sort(ipv6_);
  const std::vector<std::uint32_t> group_of_spelling = make_groups();
  std::vector<std::uint32_t> sizes(groups_.size());
  for (std::uint64_t& word : ipv4_) {
    word = (word & ~group_mask) | group_of_spelling[word & group_mask];
    ++sizes[word & group_mask];
  }
  for (auto& entry : ipv6_) ++sizes[entry.second = group_of_spelling[entry.second]];
  members_.resize(sizes.size());
  for (std::size_t i = 0; i < sizes.size(); ++i) members_[i].reserve(sizes[i]);
  constexpr std::size_t lead = 8;
  for (std::size_t at = 0; at < ipv4_.size(); ++at) {
    if (at + 2 * lead < ipv4_.size()) {
      __builtin_prefetch(&members_[ipv4_[at + 2 * lead] & group_mask]);
      __builtin_prefetch(members_[ipv4_[at + lead] & group_mask].data());
    }
    const std::uint64_t word = ipv4_[at];
    const unsigned length = static_cast<std::uint32_t>(word) >> group_bits;
    place(Prefix{Address::ipv4(word >> 32U), length}, word & group_mask);
  }
  for (const auto& [prefix, group] : ipv6_) place(prefix, group);
  for (std::size_t i = 0; i < groups_.size(); ++i)
    groups_[i].prefixes = SharedPrefixes{std::move(members_[i])};
  return {std::move(groups_), std::move(repeats_)};
}

std::strong_ordering OwnPrefixCollector::compare(const Spelling& one, const Spelling& other) const {
  if (one.leading != other.leading) return one.leading <=> other.leading;
  const auto by = [](auto left, auto right) {
    return std::lexicographical_compare_three_way(left.begin(), left.end(), right.begin(),
                                                  right.end());
  };
  const auto order = by(communities(one), communities(other));
  return order != 0 ? order : by(large_communities(one), large_communities(other));
}

// Returns each spelling's group.
std::vector<std::uint32_t> OwnPrefixCollector::make_groups() {
  std::ranges::sort(spellings_, [this](const Spelling& one, const Spelling& other) {
    return compare(one, other) < 0;
  });
  std::vector<std::uint32_t> group_of_spelling(spellings_.size());
  std::vector<const Spelling*> distinct;
  for (const Spelling& spelling : spellings_) {
    if (distinct.empty() || compare(*distinct.back(), spelling) != 0) distinct.push_back(&spelling);
    group_of_spelling[spelling.number] = distinct.size() - 1;
  }
  groups_.reserve(distinct.size());
  for (const Spelling* spelling : distinct) {
    const auto plain = communities(*spelling);
    const auto large = large_communities(*spelling);
    groups_.push_back({{plain.begin(), plain.end()}, {large.begin(), large.end()}});
  }
  return group_of_spelling;
}

void OwnPrefixCollector::place(const Prefix& prefix, std::uint32_t group) {
  if (last_placed_ && last_placed_->first == prefix) {
    if (last_placed_->second != group)
      throw Error{to_string(prefix) + " is listed twice, with different communities"};
    repeats_.push_back(prefix);
    return;
  }
  members_[group].push_back(prefix);
  last_placed_ = {prefix, group};
}

}  // namespace kestrel::config
