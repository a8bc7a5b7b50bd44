#pragma once

#include <vector>

#include "core/import/assignments.hpp"
#include "core/import/run_finder.hpp"

namespace kestrel {

// Collects one source's announcements and withdrawals, and enters them into the table in order.
//
// Nearly all of the cost is waiting for memory. So a batch is taken through each step before the
// next, and each step starts the loads that the next one needs.
//
// Prefixes get their labels here, where one announcement after another differs only in its leading
// communities. A feed in which that does not happen has nothing to gain by them.
class OfferBatch {
 public:
  OfferBatch(Table& table, Installer& installer)
      : table_{table}, installer_{installer}, assignments_{table, installer}, finder_{table} {}

  // The offer must not be labelled. True if it differs from the last one in its lead alone.
  bool announce(Nlri nlri, Offer::Words offer);
  // With the last offer, but for its lead. The batch must not be empty.
  void announce_alike(Bytes prefixes, Label lead);
  void withdraw(Nlri nlri) { announce(nlri, {}); }
  [[nodiscard]] bool is_empty() const { return blocks_.empty(); }
  [[nodiscard]] bool is_full() const;
  // False if the table had no room for something.
  bool apply(Slot source);

 private:
  // The prefixes that get one offer, but for its lead.
  struct Block {
    Family family = Family::ipv4;
    std::uint32_t stretches_end = 0;
    std::uint32_t offer_start = 0;  // that of its first set
    std::uint32_t offer_size = 0;
    std::uint32_t offer_hash = 0;
    std::uint32_t first_set = 0;
    std::uint32_t set_count = 0;
    std::uint32_t lookups_end = 0;
    std::uint32_t runs_end = 0;
  };
  // Those of them that have one lead.
  struct Set {
    std::uint32_t nlri_start = 0;
    std::uint32_t lead_start = 0;
    std::uint32_t lead_size = 0;
  };
  // A run that has been found, or one prefix that has yet to be.
  struct Lookup {
    PrefixGroup run;
    std::uint32_t nlri_offset = 0;
    std::uint32_t hash = 0;
  };
  // Prefixes that came one after another, and have such ids.
  struct Run {
    PrefixId first = 0;  // `absent` for one that has none
    std::uint32_t count = 0;
  };
  // The offers that have been made for the block being entered.
  struct Made {
    std::optional<Assignments::Ticket> whole;  // for its first set
    std::optional<Assignments::Ticket> labelled;
    Bytes after_label;
  };

  [[nodiscard]] Offer::Words offer_of(const Block& block) const;
  [[nodiscard]] Label lead_of(std::size_t set) const;
  [[nodiscard]] bool continues_last_block(Family family, Offer::Words offer);
  std::size_t append_prefixes(Bytes prefixes);
  void list_lookups();
  void add_run(const Block& block, std::size_t first_run, Run run);
  void find_the_rest();
  void enter(const Block& block, std::span<const Run> runs, bool adds_labels);
  Assignments::Ticket offer_for(const Block& block, std::size_t set, Label label, Made& made);

  Table& table_;
  Installer& installer_;
  Assignments assignments_;
  Buffer nlri_;
  RunFinder finder_;
  std::vector<std::uint32_t> offer_words_;
  std::vector<std::uint32_t> scratch_;
  Buffer leads_;
  std::vector<Block> blocks_;
  std::vector<Set> sets_;
  std::vector<Lookup> lookups_;
  std::vector<Run> runs_;
  bool had_room_ = true;
};

}  // namespace kestrel
