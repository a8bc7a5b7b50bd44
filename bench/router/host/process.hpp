#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

namespace kestrel::bench {

using Command = std::vector<std::string>;

// A program with its children. They are killed when this goes.
class Process {
 public:
  // Its output goes to a file. `prepare` runs in the child.
  Process(const Command& command, const std::filesystem::path& output,
          const std::function<void()>& prepare = {});
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process();

  [[nodiscard]] bool running() const;
  void finish() const;  // waits, and throws unless it succeeded
  void signal(int number) const;

  // Summed over the processes that were there at the last `find_children`.
  [[nodiscard]] double cpu_seconds() const;
  [[nodiscard]] double peak_mebibytes() const;
  void find_children();

 private:
  std::string name_;
  pid_t leader_;
  std::vector<pid_t> members_;
};

}  // namespace kestrel::bench
