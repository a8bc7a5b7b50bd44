#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <filesystem>

#include "core/base/buffer.hpp"
#include "shell/config_file/own_prefix_collector.hpp"

namespace kestrel {

// Which stretches of lines `Config::originated` was made from.
struct OriginatedLines {
  struct Stretch {
    using Hash = std::array<std::uint64_t, 2>;

    Hash hash{};                         // of its text. Zero if it is from no file
    std::size_t size = 0;                // in prefixes
    std::vector<std::uint8_t> prefixes;  // each after a byte for its family
  };

  std::size_t size = 0;
  std::vector<std::shared_ptr<const Stretch>> stretches;  // in the order of the lines
  std::vector<Prefix> repeats;  // sorted; once for each line after a prefix's first
};

namespace config {

// Reads the list of own prefixes. A removed one is withdrawn only after that, by a deadline, so it
// parses just the stretches that an earlier list lacks (journal/bugs/009-removed-own-prefix.md).
// Throws Error.
class OriginatedListReader {
 public:
  // `earlier` may be null.
  explicit OriginatedListReader(const Config* earlier);

  void add_line(std::string_view line);
  // Returns how many entries it has.
  std::size_t add_file(const std::filesystem::path& path);
  // False if so much has changed that a reading without `earlier` takes less time and memory.
  bool finish(Config& config) &&;

 private:
  using Stretch = OriginatedLines::Stretch;
  struct PrefixHash {
    std::size_t operator()(const Prefix& prefix) const;
  };

  [[nodiscard]] bool has_changed_much() const;
  void count(std::size_t prefixes);
  void end_stretch(const Stretch::Hash& hash);
  bool reuse(const Stretch::Hash& hash);
  void note_lost_stretches();
  std::vector<OriginatedGroup> untouched_groups();

  const Config* earlier_;
  std::vector<bool> is_reused_;                                   // by stretch of `earlier_`
  std::size_t next_ = 0;                                          // the likeliest of those to come
  boost::unordered_flat_map<Stretch::Hash, std::size_t> places_;  // of those, by hash
  // The prefixes of new and lost stretches, and how many of their earlier lines were lost.
  boost::unordered_flat_map<Prefix, std::size_t, PrefixHash> touched_;
  OwnPrefixCollector collector_;
  OriginatedLines lines_;
  Buffer in_stretch_;
  std::size_t size_before_stretch_ = 0;
};

}  // namespace config
}  // namespace kestrel
