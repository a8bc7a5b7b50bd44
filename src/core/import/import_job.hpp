#pragma once

#include "core/import/importer.hpp"

namespace kestrel {

// Some of one neighbor's UPDATEs, and the part of their import that changes nothing: decoding,
// policy and finding prefixes. Any thread can do that (journal/intake.md).
//
// An UPDATE that does more than announce known prefixes is *left* to the routing thread. So the
// result is a row of parts, each of which is followed by some UPDATEs that were left.
class ImportJob {
 public:
  ImportJob(Table& table, Installer& installer)
      : importer_{table, installer, OfferBatch::Access::only_reads} {}

  void begin(Slot source);
  [[nodiscard]] Slot source() const { return source_; }
  [[nodiscard]] std::size_t size() const { return bodies_.size(); }
  void add(Bytes body) {
    bodies_.append(body);
    ends_.push_back(static_cast<std::uint32_t>(bodies_.size()));
  }

  // Meanwhile no prefix or label may be added to the table, or leave it.
  void prepare(const ImportProfile& profile, UpdateDialect dialect, PerFamily<bool> families);
  // Instead of that.
  void leave_all() { left_.push_back({0, count()}); }

  // By their numbers.
  struct Left {
    std::size_t first = 0;
    std::size_t end = 0;
  };
  // One for each part.
  [[nodiscard]] std::span<const Left> left() const { return left_; }
  [[nodiscard]] std::size_t count() const { return ends_.size(); }
  [[nodiscard]] Bytes body(std::size_t number) const {
    return bodies_.bytes().first(ends_[number]).subspan(number == 0 ? 0 : ends_[number - 1]);
  }
  // Stores the next part. False if the table had no room for something.
  bool commit_part(bool may_wait) {
    return importer_.batch().assignments().install(source_, may_wait);
  }

 private:
  void leave(std::size_t number);

  Importer importer_;
  UpdateDecoder decoder_;
  Slot source_ = local_slot;
  Buffer bodies_;
  std::vector<std::uint32_t> ends_;
  std::vector<Left> left_;
};

}  // namespace kestrel
