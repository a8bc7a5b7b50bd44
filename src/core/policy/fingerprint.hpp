#pragma once

#include <cstdint>
#include <type_traits>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace kestrel {

// A running hash of plain values, in order.
class Fingerprint {
 public:
  template <typename... Plain>
    requires(std::has_unique_object_representations_v<Plain> && ...)
  void add(const Plain&... values) {
    ((value_ = XXH3_64bits_withSeed(&values, sizeof(values), value_)), ...);
  }

  template <typename Range>
  void add_each(const Range& values) {
    add(values.size());
    for (const auto& value : values) add(value);
  }

  [[nodiscard]] std::uint64_t value() const { return value_; }

 private:
  std::uint64_t value_ = 0;
};

}  // namespace kestrel
