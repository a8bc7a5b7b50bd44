#pragma once

#include "core/table/table.hpp"

namespace kestrel {

// What one source offers for some places from now on. `none` withdraws them.
struct Edit {
  PrefixMask places = 0;
  PageId page = 0;
  OfferId offer = OfferId::none;  // if it is named, then by whichever home each place is
};

// Turns edits of places into steps by ids, and starts loading the rows that they will change.
class EditPlanner {
 public:
  struct Step {
    PrefixGroup ids;
    OfferId offer = OfferId::none;
    std::uint16_t rest_in = 0;  // so many steps from this one on may have all of a catalog's rest
    std::uint16_t others = 0;   // their prefixes, if those are all the catalog's but its twins
    std::uint16_t twins = 0;    // so many of those come before it
  };
  struct TwinStep {
    RowId row = no_row;
    OfferId offer = OfferId::none;
  };

  explicit EditPlanner(Table& table) : table_{table} {}

  // Makes the steps for the first few edits, and returns how many those are.
  std::size_t plan(std::span<const Edit> edits);
  std::span<Step> steps() { return steps_; }
  std::span<const TwinStep> twins() { return {twins_.data(), twin_count_}; }
  // If the steps do have all of it, takes it out of them and returns it.
  RowId take_rest(Step& first);

 private:
  void load_catalog(Catalog& catalog, std::span<const Edit> edits) const;
  void add_twins(const Catalog& catalog, const EntrySet& entries, OfferId offer);
  void plan(Catalog& catalog, std::span<const Edit> edits);
  void add_step_for_alias(PrefixId alias, OfferId offer, std::size_t first);
  OfferId named_at(OfferId offer, Twins::Home home, PrefixId alias);
  [[nodiscard]] RowId rest_of(const Step& step) const;
  [[nodiscard]] bool is_whole_rest(const Step& first) const;
  void load_rows();

  Table& table_;
  std::vector<Step> steps_;
  std::vector<TwinStep> twins_;
  std::size_t twin_count_ = 0;
  std::vector<PrefixGroup> to_look_up_;
  std::vector<RowId> loading_;
  std::vector<std::uint32_t> whole_;
  std::vector<std::uint32_t> fitted_;
};

}  // namespace kestrel
