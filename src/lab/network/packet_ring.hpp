#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "core/base/buffer.hpp"
#include "core/base/file_descriptor.hpp"
#include "core/base/time.hpp"

namespace kestrel::lab {

// The firewall's mark on packets that need not pass the delay line, or have done so.
inline constexpr int passed_mark = 1;

// A packet socket that receives into shared memory, whose size no sysctl limits. All rings of a
// network namespace share its frames by flow, so that each flow stays in order.
class PacketRing {
 public:
  // Frames must be no longer than Ethernet's.
  static constexpr unsigned mtu = 1500;

  struct Arrival {
    Bytes frame;
    Bytes packet;  // as `send` wants it: the frame, after a note on its unfinished checksum
    Instant at;
  };
  struct Departure {
    unsigned interface = 0;
    std::vector<std::uint8_t> packet;
  };

  // Interface 0 stands for all.
  explicit PacketRing(unsigned interface);

  // Until a frame has arrived, but no longer than this.
  void wait(Duration longest) const;
  // Takes all that have arrived.
  void receive(const std::function<void(const Arrival&)>& take);
  void send(std::span<Departure> departures) const;
  // The frames that found the ring full since the last call.
  [[nodiscard]] std::uint64_t take_overflows() const;

 private:
  FileDescriptor socket_;
  std::unique_ptr<std::uint8_t, void (*)(std::uint8_t*)> slots_;
  std::size_t next_ = 0;
};

}  // namespace kestrel::lab
