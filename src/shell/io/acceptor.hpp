#pragma once

#include <functional>

#include "shell/io/event_loop.hpp"

namespace kestrel {

// Accepts connections on a listening socket. Out of descriptors, it waits and does not spin.
class Acceptor {
 public:
  using Handler = std::function<void(FileDescriptor)>;

  Acceptor(EventLoop& loop, FileDescriptor listener, Handler on_accepted);

  [[nodiscard]] int descriptor() const { return listener_.get(); }

 private:
  void accept_some();

  FileDescriptor listener_;
  Handler on_accepted_;
  EventLoop::Watch watch_;
  EventLoop::Timer retry_;
  bool has_complained_ = false;
};

}  // namespace kestrel
