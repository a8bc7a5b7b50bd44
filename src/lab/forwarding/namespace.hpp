#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "core/base/file_descriptor.hpp"

namespace kestrel::lab {

// A fresh network namespace, which lasts while this or anything in it does.
class Namespace {
 public:
  Namespace();

  [[nodiscard]] int descriptor() const { return descriptor_.get(); }
  // How `ip` can be told of it.
  [[nodiscard]] std::string path() const;
  // Sockets that `task` opens belong to the namespace, as does what it sees of /proc/sys/net.
  void within(const std::function<void()>& task) const;
  // Runs iproute2's `ip` or `tc` on a batch of commands. `scratch` is a file that it may overwrite.
  void run(const std::string& program, const std::string& commands,
           const std::filesystem::path& scratch) const;

 private:
  FileDescriptor descriptor_;
};

}  // namespace kestrel::lab
