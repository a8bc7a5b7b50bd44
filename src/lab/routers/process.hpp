#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace kestrel::lab {

// A child that never outlives this object, nor the thread that started it.
class Process {
 public:
  // Its output is appended to `log`. `network` is a namespace's descriptor, or -1 for our own.
  Process(std::vector<std::string> command, const std::filesystem::path& log, int network = -1);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  Process(Process&&) = delete;
  Process& operator=(Process&&) = delete;
  ~Process();

  [[nodiscard]] pid_t id() const { return id_; }
  void signal(int number) const;
  void lower_priority(int steps) const;
  void wait();
  // How it ended, once it has.
  [[nodiscard]] std::optional<std::string> ending();

  [[nodiscard]] double cpu_seconds() const;
  // Resident anonymous memory: the kernel keeps a count, so this is cheap.
  [[nodiscard]] std::uint64_t private_memory() const;
  // The proportional set size, for which the kernel walks the page tables.
  [[nodiscard]] std::uint64_t proportional_memory() const;

 private:
  pid_t id_ = -1;
  std::optional<int> status_;
};

}  // namespace kestrel::lab
