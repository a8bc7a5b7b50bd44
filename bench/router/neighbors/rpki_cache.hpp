#pragma once

#include <atomic>
#include <thread>

#include "core/base/file_descriptor.hpp"
#include "workload/codec.hpp"

namespace kestrel::bench {

// An IPv4 prefix that this AS may originate, with nothing longer.
struct Roa {
  Key key{};
  std::uint32_t asn = 0;
};

// A cache whose records never change, for one router at a time (RFC 8210).
class RpkiCache {
 public:
  explicit RpkiCache(std::vector<Roa> records);

  [[nodiscard]] bool delivered() const { return delivered_; }

 private:
  void serve(int connection, const std::stop_token& stop);

  std::vector<Roa> records_;
  FileDescriptor listener_;
  std::atomic<bool> delivered_ = false;
  std::jthread thread_;
};

}  // namespace kestrel::bench
