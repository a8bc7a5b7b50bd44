#pragma once

#include "core/import/live_routes.hpp"
#include "core/table/prefix_index.hpp"

namespace kestrel::control {

// What an `announce --file` or a `withdraw --file` has yet to apply.
struct StagedFile {
  bool announces = false;
  Announcements routes;
  std::vector<PrefixMask> marked;  // by page: prefixes to withdraw, at a bit each
  bool is_being_read = true;
  std::set<Prefix> struck_out;  // of the marked ones, and of those that were not read yet

  [[nodiscard]] bool empty() const { return routes.empty() && marked.empty(); }
  void mark(PrefixId id);
  // Nothing, if the next one no longer counts. The file must not be empty.
  std::optional<Announcements::value_type> take_next(const PrefixIndex& prefixes);
};

// The files under way, the earliest first. A later command for a prefix strikes it out, so the
// outcome is that of the commands' order, and yet none waits for another.
class StagedFiles {
 public:
  void add(StagedFile& file) { files_.push_back(&file); }
  void remove(StagedFile& file) { std::erase(files_, &file); }
  [[nodiscard]] bool announce_before(const StagedFile& file) const;
  // In those before `later_file`, or else in all.
  void strike_out(const Prefix& prefix, const StagedFile* later_file = nullptr);

 private:
  std::vector<StagedFile*> files_;
};

}  // namespace kestrel::control
