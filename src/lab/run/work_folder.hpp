#pragma once

#include <filesystem>

namespace kestrel::lab {

// Holds the daemons' configurations, sockets and logs. A temporary one is removed at the end.
class WorkFolder {
 public:
  // Makes a temporary folder if `chosen` is empty.
  explicit WorkFolder(const std::filesystem::path& chosen);
  WorkFolder(const WorkFolder&) = delete;
  WorkFolder& operator=(const WorkFolder&) = delete;
  WorkFolder(WorkFolder&&) = delete;
  WorkFolder& operator=(WorkFolder&&) = delete;
  ~WorkFolder();

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  // Leaves it in place, and says so.
  void keep();

 private:
  std::filesystem::path path_;
  bool remove_;
};

}  // namespace kestrel::lab
