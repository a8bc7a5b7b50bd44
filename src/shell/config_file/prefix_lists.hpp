#pragma once

#include <map>

#include "core/config/config.hpp"
#include "core/policy/prefix_list.hpp"
#include "shell/config_file/section.hpp"

namespace kestrel::config {

using SharedPrefixList = std::shared_ptr<const PrefixList>;

// The key of a list file in PrefixListSizes, however its path is written.
std::string list_key(const std::filesystem::path& path);

// Builds prefix lists, each set of files once however many neighbors name it.
class PrefixLists {
 public:
  // `config` gains the lists' sizes, and warnings of empty ones.
  PrefixLists(const Section& file, Config& config);

  // The [prefix_list.NAME] that `reference` names.
  [[nodiscard]] SharedPrefixList named(const Value& reference) const {
    return named_.at(reference);
  }
  // The union of ranges written in the configuration, and of plain or JSON files.
  // `with_parts` adds every part of what they contain, except of a default route.
  SharedPrefixList read(const std::vector<Value>& ranges, const std::vector<Value>& files,
                        bool with_parts = false) {
    return read(ranges, files, with_parts, sizes_);
  }
  // The same, with the files' sizes noted in `sizes`.
  SharedPrefixList read(const std::vector<Value>& ranges, const std::vector<Value>& files,
                        bool with_parts, PrefixListSizes& sizes);

 private:
  struct ListOfFiles {
    SharedPrefixList list;
    PrefixListSizes sizes;
  };

  SharedPrefixList define(const Value& definition);

  PrefixListSizes& sizes_;
  std::vector<std::string>& warnings_;
  std::map<std::pair<std::vector<std::filesystem::path>, bool>, ListOfFiles> by_files_;
  Named<SharedPrefixList> named_;
};

}  // namespace kestrel::config
