#pragma once

#include <vector>

#include "core/decision/installer.hpp"

namespace kestrel {

// What one source is about to offer for prefixes whose ids are known. They enter the table
// together and in order, so that the waits for memory overlap.
class Assignments {
 public:
  Assignments(Table& table, Installer& installer) : table_{table}, installer_{installer} {}

  // Stands for an offer until install().
  enum class Ticket : std::uint32_t { withdrawal };

  // An offer for which there is then no room still removes the route that it replaces.
  Ticket ticket_for(Offer::Words words);
  // Valid until the next ticket.
  [[nodiscard]] Offer::Words words_of(Ticket ticket) const {
    const Wanted& wanted = wanted_[std::to_underlying(ticket)];
    return Offer::Words{words_}.subspan(wanted.start, wanted.size);
  }

  void add(PrefixGroup group, Ticket ticket) {
    // A group that arrives shuffled goes back and forth between its few pages.
    constexpr std::ptrdiff_t look_back = 3;
    const std::ptrdiff_t in_part = std::ssize(pending_) - part_start_;
    const auto end = pending_.rbegin() + std::min(look_back, in_part);
    for (auto earlier = pending_.rbegin(); earlier != end && earlier->ticket == ticket; ++earlier) {
      if (earlier->page != group.page) continue;
      earlier->prefixes |= group.prefixes;
      return;
    }
    pending_.push_back({group.prefixes, group.page, ticket, table_.prefixes.family(group.page)});
  }

  // What is added from now on needs a further install().
  void end_part() { part_ends_.push_back(part_start_ = std::ssize(pending_)); }
  void clear();
  // False if there was no room for some offer. With `may_wait`, they may go to the intake.
  bool install(Slot source, bool may_wait = false);

 private:
  struct Wanted {
    std::uint32_t start = 0;
    std::uint32_t size = 0;
    std::uint32_t hash = 0;
    OfferNumber number = 0;  // once it is stored
  };
  struct Pending {
    PrefixMask prefixes = 0;
    PageId page = 0;
    Ticket ticket = Ticket::withdrawal;
    Family family = Family::ipv4;  // while its page is in the cache
  };

  PrefixMask name_listed(PrefixGroup ids, Offer offer);
  [[nodiscard]] const Catalog* cut_for(Slot source, PageId page) const;

  Table& table_;
  Installer& installer_;
  std::vector<std::uint32_t> words_;
  std::vector<Wanted> wanted_{1};  // by ticket
  std::vector<Pending> pending_;
  std::vector<std::ptrdiff_t> part_ends_;  // in those, but for the last part's
  std::ptrdiff_t part_start_ = 0;          // of the last
  std::size_t installed_parts_ = 0;
  std::vector<Edit> edits_;
  std::vector<std::uint32_t> whole_;
  std::vector<std::uint32_t> listed_;
};

}  // namespace kestrel
