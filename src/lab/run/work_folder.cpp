#include "lab/run/work_folder.hpp"

#include <cstdlib>

#include "lab/support/refusal.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::lab {

WorkFolder::WorkFolder(const std::filesystem::path& chosen) : remove_{chosen.empty()} {
  if (!chosen.empty()) {
    path_ = std::filesystem::absolute(chosen);
    std::filesystem::create_directories(path_);
    return;
  }
  std::string name = std::filesystem::temp_directory_path() / "kestrel-lab-XXXXXX";
  if (mkdtemp(name.data()) == nullptr) refuse("cannot make {}: {}", name, error_text());
  path_ = name;
}

WorkFolder::~WorkFolder() {
  std::error_code ignored;
  if (remove_) std::filesystem::remove_all(path_, ignored);
}

void WorkFolder::keep() {
  remove_ = false;
  fmt::print(stderr, "The daemons' configurations and logs are in {}\n", path_.string());
}

}  // namespace kestrel::lab
