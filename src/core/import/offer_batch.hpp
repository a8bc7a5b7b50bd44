#pragma once

#include <vector>

#include "core/base/padding.hpp"
#include "core/import/assignments.hpp"
#include "core/import/prefix_finder.hpp"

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
  // One that only reads adds no prefix or label, and gives each announcement a block of its own.
  enum class Access : std::uint8_t { writes, only_reads };

  OfferBatch(Table& table, Installer& installer, Access access = Access::writes)
      : table_{table},
        installer_{installer},
        access_{access},
        assignments_{table, installer},
        finder_{table, access == Access::writes} {}

  // How an offer compares with the one announced before it.
  enum class Likeness : std::uint8_t { none, but_for_lead, same };

  // The offer must not be labelled.
  Likeness announce(Nlri nlri, Offer::Words offer);
  // With the last offer. Only if that differed in its lead from the one before it may this have
  // another lead; an empty one means the same. Both strings must be padded.
  void announce_alike(Bytes prefixes, std::uint32_t count, Label lead);
  void withdraw(Nlri nlri) { announce(nlri, {}); }
  // Enough to overlap the waits, and little enough that what was prefetched stays in the cache.
  [[nodiscard]] bool is_full() const { return blocks_.size() >= 48 || nlri_.size() >= 8000; }
  // False if the table had no room for something. With `may_wait`, it may go to the intake.
  bool apply(Slot source, bool may_wait = false);

  // The steps of that, for one that only reads.
  [[nodiscard]] std::size_t block_count() const { return blocks_.size(); }
  bool find_prefixes(Slot source);
  // Passes these blocks on to the assignments, unless one of them has a prefix without an id.
  bool enter_if_known(std::size_t first, std::size_t end);
  void clear();
  Assignments& assignments() { return assignments_; }

 private:
  using Ticket = Assignments::Ticket;

  using Run = PrefixFinder::Run;

  // The prefixes that get one offer, but for its lead. Each has a list for the finder.
  struct Block {
    Ticket ticket = Ticket::withdrawal;  // for its first set
    std::uint32_t first_set = 0;
    std::uint32_t set_count = 0;  // zero while there is one lead, and no label is to be added
  };
  // Those of them that have one lead.
  struct Set {
    std::uint32_t prefix_count = 0;
    std::uint32_t lead_start = 0;
    std::uint32_t lead_size = 0;
  };
  // How far a block with sets has been entered.
  struct Progress {
    const Block& block;
    const Set* set = nullptr;
    std::uint32_t left_in_set = 0;
    std::optional<Ticket> labelled;  // the last such offer
    Bytes after_label;               // in that
  };

  [[nodiscard]] Label lead_of(const Set& set) const {
    return leads_.bytes().subspan(set.lead_start, set.lead_size);
  }
  [[nodiscard]] Likeness compare_with_last(Family family, Offer::Words offer) const;
  void add_set(Block& block, Bytes prefixes, Offer offer);
  void end_set(Block& block, std::uint32_t count, std::size_t lead_size);
  void add_first_set(std::size_t number);
  void enter(const Block& block, const Run& run);
  void enter_sets(Progress& progress, const Run& run);
  bool match_labels(Progress& progress, const Run& run);
  PrefixMask enter_each_set(Progress& progress, const Run& run);
  Ticket offer_for(Progress& progress, Label lead, Label label);
  void label_offer(Progress& progress, Bytes after_label);
  Ticket with_lead(const Block& block, Bytes communities, bool is_labelled);

  Table& table_;
  Installer& installer_;
  Access access_;
  Assignments assignments_;
  Buffer nlri_;
  PrefixFinder finder_;
  std::vector<std::uint32_t> scratch_;
  Buffer leads_;  // each after its count, as a page stores labels
  std::vector<Block> blocks_;
  std::vector<Set> sets_;
  std::vector<PrefixFinder::List> lists_;  // by block
};

inline void OfferBatch::announce_alike(Bytes prefixes, std::uint32_t count, Label lead) {
  Block& block = blocks_.back();
  put_padded(prefixes, nlri_.prepare(prefixes.size() + padding));
  nlri_.commit(prefixes.size());
  lists_.back().end = static_cast<std::uint32_t>(nlri_.size());
  if (block.set_count == 0) return;
  if (lead.empty()) {
    sets_.back().prefix_count += count;
    return;
  }
  put_padded(lead, leads_.prepare(1 + lead.size() + padding) + 1);
  end_set(block, count, lead.size());
}

// Its lead has been written a byte past the end of the others. It joins a set that has the same.
inline void OfferBatch::end_set(Block& block, std::uint32_t count, std::size_t lead_size) {
  std::uint8_t* const start = leads_.data() + leads_.size();
  *start = static_cast<std::uint8_t>(lead_size / community_size);
  const Label last = block.set_count == 0 ? Label{} : lead_of(sets_.back());
  if (!last.empty() && lead_size != 0 && load_big_u32(last.data()) == load_big_u32(start + 1) &&
      is_same_label(last, {start + 1, lead_size})) {
    sets_.back().prefix_count += count;
    return;
  }
  sets_.emplace_back(count, leads_.size() + 1, lead_size);
  leads_.commit(1 + lead_size);
  ++block.set_count;
}

}  // namespace kestrel
