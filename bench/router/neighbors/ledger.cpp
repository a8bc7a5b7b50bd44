#include "neighbors/ledger.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <memory>
#include <stdexcept>

namespace kestrel::bench {

Expectation::Expectation(const std::vector<Key>& keys) : keys_{keys}, routes_(keys.size()) {
  // Without huge pages, nearly every look-up would miss the TLB.
  constexpr std::size_t page_size = 4096;
  entries_.reserve((keys.size() * 3) + page_size);
  void* start = entries_.data();
  std::size_t size = entries_.capacity() * sizeof(Entry);
  std::align(page_size, 1, start, size);
  madvise(start, size, MADV_HUGEPAGE);
  entries_.resize(entries_.capacity());
  PrefixId id = 0;
  for (const Key key : keys) {
    entries_[place_of(key)] = {.key = key, .id = id++};
  }
}

std::size_t Expectation::place_of(Key key) const {
  std::size_t place = home(key);
  while (entries_[place].key != key && entries_[place].key != Entry{}.key) {
    if (++place == entries_.size()) place = 0;
  }
  return place;
}

const Expectation::Entry& Expectation::find(Key key) const {
  const Entry& entry = entries_[place_of(key)];
  if (entry.key != key) throw std::runtime_error{"nobody announced " + to_string(key)};
  return entry;
}

Ledger::Ledger(const Expectation& expectation)
    : expectation_{&expectation},
      excepted_(expectation.size()),
      wrong_(expectation.size()),
      watched_((expectation.size() / watch_stride) + 1) {
  for (PrefixId id = 0; id < expectation.size(); ++id) {
    mark(id, expectation[id] != no_route);
  }
}

void Ledger::receive(std::span<const Change> changes, Time now) {
  constexpr std::size_t lookahead = 24;
  for (std::size_t index = 0; index < changes.size(); ++index) {
    if (index + lookahead < changes.size()) expectation_->prefetch(changes[index + lookahead].key);
    const auto [key, fingerprint] = changes[index];
    const Expectation::Entry& expected = expectation_->find(key);
    const bool watched = is_watched(expected.id);
    if (watched) watched_[expected.id / watch_stride] = fingerprint;
    if (watched && logs(expected.id)) log_.push_back({now, expected.id, fingerprint});
    const bool wrong = fingerprint != wanted(expected.id, expected.fingerprint);
    if (wrong && fingerprint == no_route) ++needless_;
    if (wrong == wrong_[expected.id]) continue;
    mark(expected.id, wrong);
    right_since_ = now;
    if (!watched) unwatched_right_since_ = now;
  }
}

void Ledger::reconsider(std::span<const Revision> revisions, Exceptions exceptions) {
  const Exceptions earlier = std::exchange(exceptions_, std::move(exceptions));
  const std::vector<bool> was_excepted =
      std::exchange(excepted_, std::vector<bool>(excepted_.size()));
  for (const auto& exception : exceptions_) excepted_[exception.first] = true;
  const auto compare = [&](PrefixId id, Fingerprint before) {
    const Fingerprint now = wanted(id, (*expectation_)[id]);
    if (now != before) mark(id, !is_watched(id) || watched_[id / watch_stride] != now);
  };
  for (const auto& [id, before] : earlier) compare(id, before);
  for (const auto& [id, before] : revisions) {
    if (!was_excepted[id]) compare(id, before);
  }
  for (const auto& [id, now] : exceptions_) {
    const bool revised = std::ranges::binary_search(revisions, id, {}, &Revision::first);
    if (!was_excepted[id] && !revised) compare(id, (*expectation_)[id]);
  }
}

void Ledger::mark(PrefixId id, bool wrong) {
  const int step = static_cast<int>(wrong) - static_cast<int>(wrong_[id]);
  wrong_[id] = wrong;
  wrong_count_ += step;
  if (!is_watched(id)) wrong_unwatched_ += step;
}

std::optional<Key> Ledger::first_wrong() const {
  const auto found = std::find(wrong_.begin(), wrong_.end(), true);
  if (found == wrong_.end()) return std::nullopt;
  return expectation_->key(found - wrong_.begin());
}

void Ledger::start_log(std::uint32_t share, std::uint32_t offset) {
  log_share_ = share;
  log_offset_ = offset % share;
  log_.clear();
  log_.reserve(1U << 17U);
}

}  // namespace kestrel::bench
