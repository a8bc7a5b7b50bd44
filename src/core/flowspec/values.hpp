#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace kestrel::flow {

// A set of numbers, as sorted spans that do not touch.
class Values {
 public:
  struct Span {
    std::uint32_t first = 0;
    std::uint32_t last = 0;

    bool operator==(const Span&) const = default;
  };

  Values() = default;
  Values(std::initializer_list<Span> spans) : Values{std::vector(spans)} {}
  // In any order, and they may overlap.
  explicit Values(std::vector<Span> spans) {
    std::ranges::sort(spans, {}, &Span::first);
    for (const Span span : spans) {
      if (spans_.empty() || span.first > spans_.back().last + 1ULL) spans_.push_back(span);
      spans_.back().last = std::max(spans_.back().last, span.last);
    }
  }

  [[nodiscard]] const std::vector<Span>& spans() const { return spans_; }
  [[nodiscard]] bool empty() const { return spans_.empty(); }
  [[nodiscard]] Values operator&(const Values& other) const {
    Values both;
    auto theirs = other.spans_.begin();
    for (auto ours = spans_.begin(); ours != spans_.end() && theirs != other.spans_.end();) {
      const Span common{std::max(ours->first, theirs->first), std::min(ours->last, theirs->last)};
      if (common.first <= common.last) both.spans_.push_back(common);
      ours->last < theirs->last ? ++ours : ++theirs;
    }
    return both;
  }
  // The other numbers up to `highest`, which none of these may exceed.
  [[nodiscard]] Values others(std::uint32_t highest) const {
    Values rest;
    std::uint64_t next = 0;
    for (const Span span : spans_) {
      if (span.first > next) rest.spans_.emplace_back(next, span.first - 1);
      next = span.last + 1ULL;
    }
    if (next <= highest) rest.spans_.emplace_back(next, highest);
    return rest;
  }
  bool operator==(const Values&) const = default;

 private:
  std::vector<Span> spans_;
};

}  // namespace kestrel::flow
