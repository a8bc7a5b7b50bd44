#pragma once

#include <vector>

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
  OfferBatch(Table& table, Installer& installer)
      : table_{table}, installer_{installer}, assignments_{table, installer}, finder_{table} {}

  // How an offer compares with the one announced before it.
  enum class Likeness : std::uint8_t { none, but_for_lead, same };

  // The offer must not be labelled.
  Likeness announce(Nlri nlri, Offer::Words offer);
  // With the last offer. Only if that differed in its lead from the one before it may this have
  // another lead; an empty one means the same.
  void announce_alike(Bytes prefixes, std::uint32_t count, Label lead);
  void withdraw(Nlri nlri) { announce(nlri, {}); }
  // Enough to overlap the waits, and little enough that what was prefetched stays in the cache.
  [[nodiscard]] bool is_full() const { return blocks_.size() >= 48 || nlri_.size() >= 8000; }
  // False if the table had no room for something.
  bool apply(Slot source);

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
  void add_first_set(std::size_t number);
  void enter(const Block& block, const Run& run);
  void enter_sets(Progress& progress, const Run& run);
  void reserve_labels(const Progress& progress, const Run& run);
  Ticket offer_for(Progress& progress, Label lead, Label label);
  void label_offer(Progress& progress, Bytes after_label);
  Ticket with_lead(const Block& block, Bytes communities, bool is_labelled);

  Table& table_;
  Installer& installer_;
  Assignments assignments_;
  Buffer nlri_;
  PrefixFinder finder_;
  std::vector<std::uint32_t> scratch_;
  Buffer leads_;
  std::vector<Block> blocks_;
  std::vector<Set> sets_;
  std::vector<PrefixFinder::List> lists_;  // by block
};

inline void OfferBatch::announce_alike(Bytes prefixes, std::uint32_t count, Label lead) {
  Block& block = blocks_.back();
  nlri_.append(prefixes);
  lists_.back().end = static_cast<std::uint32_t>(nlri_.size());
  if (block.set_count == 0) return;
  if (lead.empty()) {
    sets_.back().prefix_count += count;
    return;
  }
  sets_.push_back(
      {count, static_cast<std::uint32_t>(leads_.size()), static_cast<std::uint32_t>(lead.size())});
  leads_.append(lead);
  ++block.set_count;
}

}  // namespace kestrel
