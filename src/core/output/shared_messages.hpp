#pragma once

#include <vector>

#include "core/base/buffer.hpp"
#include "core/table/ids.hpp"

namespace kestrel {

// One round's messages for the route-server clients of a bank. They get nearly the same bytes, so
// each message is kept once, with who gets it, and no client needs a buffer of its own. These go
// after whatever else a client is sent in the round.
class SharedMessages {
 public:
  // Append whole messages here, and then call address().
  Buffer& bytes() { return bytes_; }
  void address(SlotMask recipients) {
    if (runs_.empty() || runs_.back().recipients != recipients) runs_.push_back({recipients});
    runs_.back().end = bytes_.size();
  }
  void clear() {
    bytes_.clear();
    runs_.clear();
  }

  // All that one recipient is sent, beginning with `own`. It may be put together in `scratch`.
  [[nodiscard]] Bytes gather(unsigned position, Bytes own, Buffer& scratch) const {
    scratch.clear();
    scratch.append(own);
    std::size_t start = 0;  // of what it gets, and has not been copied
    std::size_t end = 0;
    for (const Run& run : runs_) {
      if ((run.recipients & bit(position)) == 0) {
        scratch.append(bytes_.bytes().subspan(start, end - start));
        start = run.end;
      }
      end = run.end;
    }
    if (scratch.empty()) return bytes_.bytes().subspan(start);
    scratch.append(bytes_.bytes().subspan(start));
    return scratch.bytes();
  }

 private:
  struct Run {
    SlotMask recipients = 0;
    std::size_t end = 0;
  };

  Buffer bytes_;
  std::vector<Run> runs_;
};

}  // namespace kestrel
