#pragma once

#include "core/base/bytes.hpp"

namespace kestrel {

// Memory from which one thread sends, and which another can take away from under its send(2).
// Linux copies a call's bytes while it holds the socket's lock. So after revoke(), the socket's
// count of bytes is final, wherever that call has got to.
class RevocableBuffer {
 public:
  RevocableBuffer();
  RevocableBuffer(const RevocableBuffer&) = delete;
  RevocableBuffer& operator=(const RevocableBuffer&) = delete;
  RevocableBuffer(RevocableBuffer&&) = delete;
  RevocableBuffer& operator=(RevocableBuffer&&) = delete;
  ~RevocableBuffer();

  // Copies as many as fit, which is more than any one message.
  Bytes fill(Bytes bytes);
  // Until restore(), a system call that reads it fails with EFAULT.
  void revoke();
  void restore();

 private:
  void* pages_;
};

}  // namespace kestrel
