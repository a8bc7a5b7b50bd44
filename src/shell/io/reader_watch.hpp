#pragma once

#include "core/base/time.hpp"

namespace kestrel {

// Tells a reader that is lost from one that is slow. TCP_USER_TIMEOUT cannot, since it also ends a
// connection whose window stays closed, and a reader opens that only after much of its buffer.
class ReaderWatch {
 public:
  static constexpr Seconds interval{5};

  // Takes over from notice_silent_loss(), once the socket is connected.
  explicit ReaderWatch(int socket);

  // Call once in each interval. It counts calls and not time, so a pause of ours blames nobody.
  bool is_lost();

 private:
  int socket_;
  bool has_probed_ = false;
  int unanswered_ = 0;  // intervals in a row, here and below
  int stalled_ = 0;
  std::uint64_t acknowledged_ = 0;
};

}  // namespace kestrel
