#pragma once

#include <filesystem>
#include <mutex>

#include "shell/config_file/file_stamp.hpp"
#include "shell/config_file/rpki_json.hpp"

namespace kestrel {

// The `file` of [rpki]. A validator rewrites it at its own times, so unlike a list it belongs to no
// one configuration: all that name it share this object. Any thread but the loop's may read it.
class RpkiFile {
 public:
  struct Reading {
    // Of the last good version, less those that have expired. The same while nothing changes,
    // and null until there has been such a version.
    std::shared_ptr<const config::RpkiRecords> records;
    std::string error;         // if the present version is bad
    bool is_outdated = false;  // most of its records have expired
  };

  static constexpr const char* outdated = "most of its records have expired";

  explicit RpkiFile(std::filesystem::path path) : path_{std::move(path)} {}

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  // Cheap unless the file has changed.
  Reading read();
  // The same without asking the disk, and without waiting for anyone who does.
  Reading recall();
  // Before the first read(): those of the last good version that an earlier program has read.
  void take_over(std::shared_ptr<const config::RpkiRecords> records) {
    records_ = std::move(records);
  }

 private:
  void parse_if_changed();
  void drop_expired();

  const std::filesystem::path path_;
  std::mutex mutex_;  // never held while the disk is asked
  std::uint64_t parses_begun_ = 0;
  std::uint64_t latest_parse_ = 0;  // that has ended
  std::optional<config::FileStamp> stamp_;
  std::string parse_error_;  // of the version with that stamp
  std::shared_ptr<const config::RpkiRecords> records_;
  std::size_t expired_ = 0;
  config::CalendarTime next_expiry_;
};

}  // namespace kestrel
