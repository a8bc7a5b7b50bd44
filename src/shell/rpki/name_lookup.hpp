#pragma once

#include <expected>
#include <memory>
#include <string>
#include <vector>

#include "core/base/address.hpp"
#include "shell/io/event_loop.hpp"

namespace kestrel::rpki {

// Asks the system's resolver, on a thread that nobody waits for: it cannot be interrupted, and may
// take half a minute.
class NameLookup {
 public:
  using Result = std::expected<std::vector<Address>, std::string>;  // at least one address

  // Calls back on the loop, and the callback must destroy it. Throws
  // std::system_error if the system has no thread or descriptor to give.
  NameLookup(EventLoop& loop, const std::string& name, std::function<void(Result)> done);

 private:
  std::shared_ptr<FileDescriptor> finished_;
  std::optional<EventLoop::Watch> watch_;
};

}  // namespace kestrel::rpki
