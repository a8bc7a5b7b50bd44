#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "core/base/file_descriptor.hpp"

namespace kestrel::lab {

// A question for a router's control socket.
struct Query {
  std::string request;
  // Takes the answer piece by piece, and says when it is complete. It may throw a Refusal.
  std::function<bool(std::string_view)> take;
};

// One query on a connection of its own. Any failure is a Refusal.
class Call {
 public:
  Call(const std::filesystem::path& socket, Query query);

  // Sends and receives what it can without waiting. True once the answer is complete.
  bool advance();
  // Waits for the whole answer.
  void finish();
  [[nodiscard]] int descriptor() const { return socket_.get(); }

 private:
  FileDescriptor socket_;
  Query query_;
  std::size_t sent_ = 0;
};

}  // namespace kestrel::lab
