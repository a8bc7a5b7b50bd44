#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "core/config/config.hpp"

namespace kestrel::config {

// Reads communities, separated by spaces, into `group`. Throws Error.
void parse_group(std::string_view text, OriginatedGroup& group);

// Sorts own prefixes into groups. A large list's lines name their groups in any order, so each
// stage is arranged to wait for memory as little as it can.
class OwnPrefixCollector {
 public:
  struct Result {
    std::vector<OriginatedGroup> groups;
    std::vector<Prefix> repeats;  // sorted; once for each line after a prefix's first
  };

  // A number for these communities. Each distinct text is parsed once. Throws Error.
  std::uint32_t spelling_of(std::string_view text);
  std::uint32_t add_spelling(const OriginatedGroup& group);
  void add(const Prefix& prefix, std::uint32_t spelling);
  // Throws Error.
  Result finish() &&;

 private:
  // One way of writing a group's communities, as ranges of the two pools.
  struct Spelling {
    std::uint64_t leading = 0;  // its first two communities, which decide most comparisons
    std::uint32_t number = 0;
    std::uint16_t count = 0;
    std::uint16_t large_count = 0;
    std::size_t start = 0;
    std::size_t large_start = 0;
  };

  [[nodiscard]] std::span<const Community> communities(const Spelling& of) const {
    return std::span{pool_}.subspan(of.start, of.count);
  }
  [[nodiscard]] std::span<const LargeCommunity> large_communities(const Spelling& of) const {
    return std::span{large_pool_}.subspan(of.large_start, of.large_count);
  }
  [[nodiscard]] std::strong_ordering compare(const Spelling& one, const Spelling& other) const;
  std::vector<std::uint32_t> make_groups();
  void place(const Prefix& prefix, std::uint32_t group);

  std::vector<std::uint64_t> ipv4_;
  std::vector<std::pair<Prefix, std::uint32_t>> ipv6_;
  boost::unordered_flat_map<std::string, std::uint32_t> numbers_;  // of spellings
  std::string last_text_;
  std::uint32_t last_spelling_ = 0;
  OriginatedGroup parsed_;
  std::vector<Spelling> spellings_;
  std::vector<Community> pool_;
  std::vector<LargeCommunity> large_pool_;
  std::vector<OriginatedGroup> groups_;
  std::vector<std::vector<Prefix>> members_;  // by group
  std::vector<Prefix> repeats_;
  std::optional<std::pair<Prefix, std::uint32_t>> last_placed_;
};

}  // namespace kestrel::config
