#pragma once

#include <zlib.h>

#include <filesystem>
#include <memory>
#include <stdexcept>
#include <vector>

#include "core/base/bytes.hpp"

// Recorded BGP sessions (RFC 6396), for the lab's and the benchmarks' real tables.

namespace kestrel::lab {

// A file that is not compressed is read as it is.
inline std::vector<std::uint8_t> gunzip(const std::filesystem::path& path) {
  const std::unique_ptr<gzFile_s, decltype(&gzclose)> file{gzopen(path.c_str(), "rb"), gzclose};
  std::vector<std::uint8_t> all;
  std::vector<std::uint8_t> block(1U << 20U);
  int size = 0;
  while ((size = gzread(file.get(), block.data(), block.size())) > 0) {
    all.insert(all.end(), block.begin(), block.begin() + size);
  }
  if (size < 0) throw std::runtime_error{"cannot read " + path.string()};
  return all;
}

struct LoggedMessage {
  Bytes bytes;
  bool has_path_ids = false;  // before each prefix (RFC 8050 §3)
};

// The BGP message in the next record, if it has one with four-byte ASNs (RFC 6396 §4.4.3).
inline LoggedMessage take_logged_message(Reader& file) {
  constexpr unsigned bgp4mp = 16;
  constexpr unsigned bgp4mp_et = 17;
  constexpr unsigned message_as4 = 4;
  constexpr unsigned message_as4_add_path = 9;
  file.u32();
  const unsigned type = file.u16();
  const unsigned subtype = file.u16();
  Reader record{file.take(file.u32())};
  if ((type != bgp4mp && type != bgp4mp_et) ||
      (subtype != message_as4 && subtype != message_as4_add_path)) {
    return {};
  }
  record.take(type == bgp4mp_et ? 14 : 10);
  record.take(record.u16() == 1 ? 8 : 32);
  return {record.rest(), subtype == message_as4_add_path};
}

// The same, if it can be sent as it is on a session without ADD-PATH.
inline Bytes take_message(Reader& file) {
  const LoggedMessage message = take_logged_message(file);
  return message.has_path_ids ? Bytes{} : message.bytes;
}

}  // namespace kestrel::lab
