#pragma once

#include "core/import/originator.hpp"
#include "core/table/prefix_index.hpp"

namespace kestrel::control {

// What an `announce --file` or a `withdraw --file` has yet to apply. A prefix that is only renewed
// or withdrawn is *marked*, with one bit, so that this needs no memory to speak of.
class StagedFile {
 public:
  using Entry = std::pair<Prefix, SharedLiveRoute>;  // a withdrawal ignores the route

  StagedFile(const Originator& originator, const PrefixIndex& prefixes, bool announces)
      : originator_{originator}, prefixes_{prefixes}, announces_{announces} {}

  [[nodiscard]] bool announces() const { return announces_; }
  [[nodiscard]] bool empty() const { return routes_.empty() && marked_.empty(); }
  // For the route that is announced now. False if the table lacks it, or the prefix has been added.
  bool mark(const Prefix& prefix);
  // Returns the route that the prefix was first staged with.
  const SharedLiveRoute& add(const Prefix& prefix, const SharedLiveRoute& route);
  [[nodiscard]] bool was_added(const Prefix& prefix) const { return routes_.contains(prefix); }
  // Turns a mark into an entry with a copy of the announcement, which is about to change or end.
  void spell_out(const Prefix& prefix);
  void strike_out(const Prefix& prefix);
  void end_reading() { is_being_read_ = false; }
  // Nothing, if the next one no longer counts. The file must not be empty.
  std::optional<Entry> take_next();

 private:
  bool unmark(PrefixId id);
  [[nodiscard]] const SharedLiveRoute& announced(const Prefix& prefix) const {
    return originator_.live().announced().at(prefix).route;
  }

  const Originator& originator_;
  const PrefixIndex& prefixes_;
  bool announces_;
  bool is_being_read_ = true;
  std::map<Prefix, SharedLiveRoute> routes_;
  std::vector<PrefixMask> marked_;  // by page, and the last is not 0
  std::set<Prefix> struck_out_;     // while it was being read
};

// The files under way, the earliest first. A later command for a prefix strikes it out, so the
// outcome is that of the commands' order, and yet none waits for another.
class StagedFiles {
 public:
  explicit StagedFiles(LiveRoutes& live);
  StagedFiles(const StagedFiles&) = delete;
  StagedFiles& operator=(const StagedFiles&) = delete;
  StagedFiles(StagedFiles&&) = delete;
  StagedFiles& operator=(StagedFiles&&) = delete;
  ~StagedFiles() { live_.before_a_change({}); }

  void add(StagedFile& file) { files_.push_back(&file); }
  void remove(StagedFile& file) { std::erase(files_, &file); }
  [[nodiscard]] bool announce_before(const StagedFile& file) const;
  // In those before `later_file`, or else in all.
  void strike_out(const Prefix& prefix, const StagedFile* later_file = nullptr);

 private:
  LiveRoutes& live_;
  std::vector<StagedFile*> files_;
};

}  // namespace kestrel::control
