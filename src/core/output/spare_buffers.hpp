#pragma once

#include <array>

#include "core/output/recipients.hpp"

namespace kestrel {

// Banks are filled one after another, and most sockets take a whole round at once. So one bank's
// worth of buffers serves all, and only a recipient whose socket is full keeps one.
class SpareBuffers {
 public:
  void lend(const Recipients& bank, SlotMask to) {
    for (const unsigned position : SetBits{to})
      move_if_larger(spare_[position], *bank[position].out);
  }
  void take_back(const Recipients& bank, SlotMask from) {
    for (const unsigned position : SetBits{from}) {
      Buffer& out = *bank[position].out;
      move_if_larger(out, spare_[position]);
      if (out.empty()) out = {};
    }
    has_any_ |= from != 0;
  }
  void release() {
    if (std::exchange(has_any_, false)) spare_ = {};
  }

 private:
  static void move_if_larger(Buffer& from, Buffer& to) {
    if (from.empty() && to.empty() && from.capacity() > to.capacity()) to = std::move(from);
  }

  std::array<Buffer, bank_size> spare_;  // by position
  bool has_any_ = false;
};

}  // namespace kestrel
