#pragma once

#include <fmt/format.h>

#include <cstdlib>
#include <string_view>

#include "core/base/bytes.hpp"

namespace kestrel::fuzz {

// Each target defines this.
void try_input(Bytes input);

inline void require(bool holds, std::string_view what) {
  if (holds) return;
  fmt::print(stderr, "not true: {}\n", what);
  std::abort();
}

inline std::string_view as_text(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Up to `count` bytes, so that the last piece of an input is not wasted.
inline Bytes take_up_to(Reader& reader, std::size_t count) {
  return reader.take(std::min(count, reader.rest().size()));
}

}  // namespace kestrel::fuzz

// NOLINTNEXTLINE(misc-definitions-in-headers): each program has one source file
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  kestrel::fuzz::try_input({data, size});
  return 0;
}
