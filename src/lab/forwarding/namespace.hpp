#pragma once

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

 private:
  FileDescriptor descriptor_;
};

}  // namespace kestrel::lab
