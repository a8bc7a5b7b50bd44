#pragma once

#include <functional>
#include <map>

#include "core/router/change_log.hpp"

namespace kestrel {

// Counts the changes that a log holds, by prefix and by neighbor. It is made when somebody asks, so
// a change costs the router nothing beyond its history.
class Churn {
 public:
  struct OfPrefix {
    Prefix prefix;
    std::uint64_t changes = 0;
  };
  using Filter = std::function<bool(const Event&)>;

  // Of the events that pass the filter. It keeps only the `most` busiest prefixes.
  Churn(const ChangeLog& log, const PrefixIndex& prefixes, const Filter& counts, std::size_t most);

  // The busiest first.
  [[nodiscard]] const std::vector<OfPrefix>& prefixes() const { return busiest_; }
  [[nodiscard]] const std::map<Address, std::uint64_t>& neighbors() const { return neighbors_; }
  [[nodiscard]] std::uint64_t total() const { return total_; }
  // An event may have changed any number of prefixes.
  [[nodiscard]] std::size_t event_count() const { return event_count_; }

 private:
  enum class Use : std::uint8_t { none, counted, frees_ids };  // of an event

  // An id that is freed may go to another prefix, so the counts of those are returned by name.
  std::map<Prefix, std::uint64_t> count_runs(const ChangeLog& log, std::span<const Use> uses);
  void add(PrefixGroup group);
  void clear(PrefixGroup group);
  // Returns that prefix's count, and clears it.
  std::uint64_t take(PrefixId id);
  void rank_page(PageId page, const PrefixIndex& prefixes);
  // False if it is not among the busiest.
  bool rank(const Prefix& prefix, std::uint64_t changes);

  std::size_t most_;
  PageId page_count_ = 0;
  // Binary counters for 64 prefixes at a time: `digits_[n][page]` has bit n of each one's count.
  std::vector<std::vector<PrefixMask>> digits_;
  std::vector<OfPrefix> busiest_;
  std::map<Address, std::uint64_t> neighbors_;
  std::uint64_t total_ = 0;
  std::size_t event_count_ = 0;
};

}  // namespace kestrel
