// Reads and writes the fields of binary messages.
#pragma once

#include <algorithm>
#include <ranges>
#include <stdexcept>

#include "model/system.hpp"

namespace history {

class Reader {
 public:
  explicit Reader(ByteView bytes) : rest_{bytes} {}
  [[nodiscard]] bool done() const { return rest_.empty(); }
  ByteView rest() { return take(rest_.size()); }
  ByteView take(std::size_t size) {
    if (size > rest_.size()) throw std::runtime_error("a field overruns its container");
    return std::exchange(rest_, rest_.subspan(size)).first(size);
  }
  std::uint32_t big(std::size_t size) { return fold(take(size)); }
  std::uint32_t little(std::size_t size) { return fold(take(size) | std::views::reverse); }
  std::uint64_t big64() {
    const std::uint64_t high = big(4);
    return (high << 32U) | big(4);
  }

 private:
  static std::uint32_t fold(auto bytes) {
    std::uint32_t value = 0;
    for (const std::uint8_t byte : bytes) value = (value << 8U) | byte;
    return value;
  }
  ByteView rest_;
};

inline void put_little(Bytes& out, std::uint64_t value, std::size_t size) {
  for (std::size_t i = 0; i < size; ++i) out.push_back(static_cast<std::uint8_t>(value >> (8 * i)));
}

inline void put_big(Bytes& out, std::uint64_t value, std::size_t size) {
  put_little(out, value, size);
  std::ranges::reverse(std::span{out}.last(size));
}

inline void append(Bytes& out, ByteView bytes) {
  out.insert(out.end(), bytes.begin(), bytes.end());
}

}  // namespace history
