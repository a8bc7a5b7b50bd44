#pragma once

#include <vector>

#include "core/base/buffer.hpp"
#include "core/table/ids.hpp"

namespace kestrel {

// One round's messages for the route-server clients of a bank. They get nearly the same bytes, so
// each message is kept once, with who gets it, and no client needs a buffer of its own.
class SharedMessages {
 public:
  class Section {
   public:
    // Append whole messages here, and then call address().
    Buffer& bytes() { return bytes_; }
    void address(SlotMask recipients) {
      if (runs_.empty() || runs_.back().recipients != recipients) runs_.push_back({recipients});
      runs_.back().end = bytes_.size();
    }

   private:
    friend class SharedMessages;

    struct Run {
      SlotMask recipients = 0;
      std::size_t end = 0;
    };

    void clear() {
      bytes_.clear();
      runs_.clear();
    }
    // Appends what the recipient gets, but for the last stretch, which it returns.
    Bytes gather(unsigned position, Buffer& out) const {
      std::size_t start = 0;  // of what it gets, and has not been copied
      std::size_t end = 0;
      for (const Run& run : runs_) {
        if ((run.recipients & bit(position)) == 0) {
          out.append(bytes_.bytes().subspan(start, end - start));
          start = run.end;
        }
        end = run.end;
      }
      return bytes_.bytes().subspan(start);
    }

    Buffer bytes_;
    std::vector<Run> runs_;
  };

  void clear() {
    withdrawals.clear();
    announcements.clear();
  }

  // All that one recipient is sent, with `own` between the sections. It may be put together in
  // `scratch`.
  [[nodiscard]] Bytes gather(unsigned position, Bytes own, Buffer& scratch) const {
    scratch.clear();
    const Bytes withdrawn = withdrawals.gather(position, scratch);
    if (scratch.empty() && own.empty() && announcements.bytes_.empty()) return withdrawn;
    scratch.append(withdrawn);
    scratch.append(own);
    const Bytes announced = announcements.gather(position, scratch);
    if (scratch.empty()) return announced;
    scratch.append(announced);
    return scratch.bytes();
  }

  Section withdrawals;  // first, since a client may limit its prefixes
  Section announcements;
};

}  // namespace kestrel
