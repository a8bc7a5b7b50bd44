#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <utility>
#include <vector>

#include "workload/workload.hpp"

namespace kestrel::bench {

// The route that every receiver should hold for each prefix; at first, none.
class Expectation {
 public:
  struct Entry {
    Key key = Key{~std::uint64_t{0}};
    PrefixId id = 0;
    Fingerprint fingerprint = no_route;
  };

  explicit Expectation(const std::vector<Key>& keys);

  [[nodiscard]] std::size_t size() const { return keys_.size(); }
  [[nodiscard]] Fingerprint operator[](PrefixId id) const { return routes_[id]; }
  [[nodiscard]] Key key(PrefixId id) const { return keys_[id]; }
  [[nodiscard]] const Entry& find(Key key) const;  // throws if it is not in the table
  // GCC drops a call to a function that only prefetches, unless it is inlined first.
  [[gnu::always_inline]] void prefetch(Key key) const {
    __builtin_prefetch(&entries_[home(key)]);
    __builtin_prefetch(&entries_[home(key)] + 1);
  }
  void set(PrefixId id, Fingerprint fingerprint) {
    entries_[place_of(keys_[id])].fingerprint = routes_[id] = fingerprint;
  }

 private:
  [[nodiscard]] std::size_t home(Key key) const {
    const std::uint64_t hash = (static_cast<std::uint64_t>(key) >> 8U) * 0x9e3779b97f4a7c15;
    return ((hash ^ (hash << 32U)) >> 32U) * entries_.size() >> 32U;
  }
  [[nodiscard]] std::size_t place_of(Key key) const;

  std::vector<Entry> entries_;  // open addressing, so that a look-up is one prefetched line
  std::span<const Key> keys_;
  std::vector<Fingerprint> routes_;
};

struct Sighting {
  Time time;
  PrefixId id = 0;
  Fingerprint fingerprint = no_route;
};

// The prefixes for which one receiver should hold another route than the rest.
using Exceptions = boost::unordered_flat_map<PrefixId, Fingerprint>;

// A prefix whose expectation has changed, and what it was. A list of them is in order.
using Revision = std::pair<PrefixId, Fingerprint>;

// Which of a receiver's routes are wrong, in a bit a prefix.
class Ledger {
 public:
  // A receiver that holds nothing.
  explicit Ledger(const Expectation& expectation);

  void receive(std::span<const Change> changes, Time now);
  // To be called when the expectation has changed. An unwatched prefix must have been right until
  // then, since what the receiver holds for it is not remembered.
  void reconsider(std::span<const Revision> revisions, Exceptions exceptions);

  [[nodiscard]] std::size_t wrong() const { return wrong_count_; }
  [[nodiscard]] std::size_t wrong_unwatched() const { return wrong_unwatched_; }
  [[nodiscard]] std::optional<Key> first_wrong() const;
  [[nodiscard]] Time right_since() const { return right_since_; }
  [[nodiscard]] Time unwatched_right_since() const { return unwatched_right_since_; }

  // Withdrawals of prefixes that should have a route, since the last call.
  std::size_t take_needless() { return std::exchange(needless_, 0); }

  // Logs changes to one watched prefix in `share`, starting with the `offset`-th.
  void start_log(std::uint32_t share, std::uint32_t offset);
  std::vector<Sighting> take_log() { return std::exchange(log_, {}); }
  [[nodiscard]] bool logs(PrefixId id) const {
    return log_share_ != 0 && id / watch_stride % log_share_ == log_offset_;
  }

 private:
  void mark(PrefixId id, bool wrong);
  [[nodiscard]] Fingerprint wanted(PrefixId id, Fingerprint common) const {
    return !exceptions_.empty() && excepted_[id] ? exceptions_.at(id) : common;
  }

  const Expectation* expectation_;
  Exceptions exceptions_;
  std::vector<bool> excepted_;  // spares most look-ups
  std::vector<bool> wrong_;
  std::vector<Fingerprint> watched_;
  std::size_t wrong_count_ = 0;
  std::size_t wrong_unwatched_ = 0;
  std::size_t needless_ = 0;
  Time right_since_;
  Time unwatched_right_since_;
  std::uint32_t log_share_ = 0;
  std::uint32_t log_offset_ = 0;
  std::vector<Sighting> log_;
};

}  // namespace kestrel::bench
