#pragma once

#include <expected>
#include <map>

#include "core/import/assessor.hpp"
#include "core/import/definitions.hpp"
#include "core/import/group_placer.hpp"

namespace kestrel {

inline std::unexpected<Notification> table_is_full() {
  return std::unexpected(Notification{ErrorCode::out_of_resources, "the table is full"});
}

// Takes in the messages of route groups. An error means that the session must be reset.
class GroupImporter : public TableObserver {
 public:
  using Outcome = std::expected<void, Notification>;

  GroupImporter(Table& table, Installer& installer, Assignments& assignments)
      : table_{table}, installer_{installer}, assignments_{assignments} {}

  void add_source(Slot source, std::uint32_t limit) { sources_.try_emplace(source, limit); }
  void remove_source(Slot source);

  // Starts loading the definitions that the messages at the start of `input` refer to. One for a
  // few prefixes has too little work of its own to hide that wait behind.
  void prefetch(Slot source, Bytes input) const;
  // Each reads the rest of its message.
  Outcome define(Slot source, Reader& reader, PerFamily<bool> families);
  Outcome announce(const ImportProfile& profile, Update& specimen, bool is_labelled,
                   Reader& reader);
  Outcome withdraw(Slot source, Reader& reader);
  Outcome forget(Slot source, Reader& reader);

  // A prefix that has a place keeps its id. Call this before ids are collected, or those whose
  // places have been forgotten will too.
  void recount_ids_in_use();
  [[nodiscard]] PrefixMask ids_in_use(PageId page) const override {
    return page < in_use_.size() ? in_use_[page] : 0;
  }

 private:
  Outcome define(Definitions& known, const Definition& definition);
  void add_segments(Definitions& known, const Definition& definition,
                    const GroupPlacer::Part& part);
  template <typename Visit>
  Outcome for_each_part(Slot source, Reader& reader, const Visit& visit);

  Table& table_;
  Installer& installer_;
  Assignments& assignments_;
  Assessor assessor_{table_, assignments_};
  GroupPlacer placer_{table_.prefixes};
  std::vector<Definition> parsed_;
  std::map<Slot, Definitions> sources_;
  std::vector<PrefixMask> in_use_;  // by page
};

}  // namespace kestrel
