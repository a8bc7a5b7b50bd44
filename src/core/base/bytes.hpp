#pragma once

#include <boost/endian/conversion.hpp>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>

namespace kestrel {

using Bytes = std::span<const std::uint8_t>;

using boost::endian::load_big_u16;
using boost::endian::load_big_u32;
using boost::endian::load_big_u64;
using boost::endian::store_big_u16;
using boost::endian::store_big_u32;
using boost::endian::store_big_u64;

// Returns the end of the copy. g++ 12 makes std::ranges::copy of a span a loop over single bytes.
inline std::uint8_t* put(Bytes bytes, std::uint8_t* out) {
  if (!bytes.empty()) std::memcpy(out, bytes.data(), bytes.size());
  return out + bytes.size();
}

// The one way to read untrusted bytes. Reading past the end yields zeros or an empty span and
// clears ok(), so a parser can read a whole structure and check once.
class Reader {
 public:
  explicit Reader(Bytes bytes) : rest_{bytes} {}

  Bytes take(std::size_t count) {
    if (count > rest_.size()) {
      ok_ = false;
      rest_ = {};
      return {};
    }
    const Bytes taken = rest_.first(count);
    rest_ = rest_.subspan(count);
    return taken;
  }
  Bytes take_rest() { return take(rest_.size()); }

  std::uint8_t u8() {
    const Bytes bytes = take(1);
    return bytes.empty() ? 0 : bytes[0];
  }
  std::uint16_t u16() {
    const Bytes bytes = take(2);
    return bytes.empty() ? 0 : load_big_u16(bytes.data());
  }
  std::uint32_t u32() {
    const Bytes bytes = take(4);
    return bytes.empty() ? 0 : load_big_u32(bytes.data());
  }
  std::uint64_t u64() {
    const Bytes bytes = take(8);
    return bytes.empty() ? 0 : load_big_u64(bytes.data());
  }

  [[nodiscard]] Bytes rest() const { return rest_; }
  [[nodiscard]] bool empty() const { return rest_.empty(); }
  [[nodiscard]] bool ok() const { return ok_; }

 private:
  Bytes rest_;
  bool ok_ = true;
};

}  // namespace kestrel
