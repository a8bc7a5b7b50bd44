#pragma once

#include "core/import/run_finder.hpp"

namespace kestrel {

// Finds or makes ids for the prefixes of a batch of UPDATEs, in their order.
//
// They come in three ways: new, known and in the order of their ids, or known and shuffled. Each
// has a loop of its own, and the way of the last prefixes is taken as the likely one for the next.
class PrefixFinder {
 public:
  // Part of the input.
  struct List {
    Family family = Family::ipv4;
    bool inserts = false;
    bool keeps_order = false;  // a run's prefixes must be in the order of their ids
    std::uint32_t start = 0;
    std::uint32_t end = 0;
    std::uint32_t stretches_end = 0;
    std::uint32_t runs_end = 0;  // find() sets these two
    bool has_unknown = false;    // prefixes that got no id
  };
  // Prefixes of one page that came one after another.
  struct Run {
    PageId page = 0;
    PrefixMask prefixes = 0;
    PrefixMask new_prefixes = 0;
  };
  // That of a run of one prefix without an id. Only a list that keeps order has these.
  static constexpr PageId no_page = page_of(PrefixIndex::absent);

  // Unless it may insert, it only reads the table. Otherwise call Table::add_pages() after find().
  PrefixFinder(Table& table, bool may_insert)
      : table_{table}, index_{table.prefixes}, may_insert_{may_insert}, run_finder_{table} {}

  // PrefixIndex::overread bytes must follow the input. False if some prefix found no room.
  bool find(Slot source, Bytes input, std::span<List> lists);
  [[nodiscard]] std::span<const Run> runs() const { return runs_; }

 private:
  void find_lists(Bytes input, std::span<List> lists);
  void find_joined(Bytes input, std::span<List> lists);
  [[nodiscard]] bool do_most_follow_on(std::span<const List> lists) const;
  void hash_each(Nlri nlri);
  void find_each(List& list, Nlri nlri);
  bool insert_new(const List& list, Nlri& nlri);
  PrefixId find_one(const List& list, const std::uint8_t* encoded);
  void load_ahead(std::size_t number);
  void add_run(const List& list, PrefixGroup group, bool is_new);

  Table& table_;
  PrefixIndex& index_;
  bool may_insert_;
  RunFinder run_finder_;
  std::vector<Run> runs_;
  std::vector<List> joined_lists_;
  std::vector<Run> joined_runs_;
  std::size_t first_run_ = 0;  // of the list

  // For the prefixes that are in no run.
  std::vector<std::uint32_t> hashes_;   // it only grows
  std::array<PrefixId, 32> guesses_{};  // a ring
  std::size_t hash_count_ = 0;
  std::size_t next_ = 0;
  std::size_t next_guess_ = 0;

  Slot last_source_ = local_slot;
  bool expects_runs_ = true;
  bool joins_lists_ = false;  // since one tends to go on where the last one ended
  unsigned since_new_ = 1;    // known prefixes, up to a few
  std::ptrdiff_t evidence_of_runs_ = 0;
  bool had_room_ = true;
};

}  // namespace kestrel
