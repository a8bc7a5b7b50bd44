#pragma once

#include <array>
#include <vector>

#include "core/output/client_routes.hpp"
#include "core/output/deliveries.hpp"
#include "core/output/group_writer.hpp"
#include "core/output/shared_messages.hpp"

namespace kestrel {

// Turns dirty rows into messages, from what is installed at this moment, and records their
// delivery. Consecutive rows with the same route share a message, and recipients of one kind share
// its bytes. The table must not change between the first row and finish().
class UpdateWriter {
 public:
  UpdateWriter(Table& table, const Recipients& recipients, Deliveries& deliveries,
               GroupWriter& groups)
      : table_{table}, recipients_{recipients}, deliveries_{deliveries}, groups_{groups} {}

  // Brings `targets`, who are dirty on this row, up to date.
  void announce(PageId id, RowIndex row, SlotMask targets);
  // Withdraws the row from `targets`, who hold it. Those in `still_owed` stay dirty.
  void withdraw(PageId id, RowIndex row, SlotMask targets, SlotMask still_owed);
  // Withdraws from those targets that would not take the installed route, and announces nothing.
  void withdraw_if_refused(PageId id, RowIndex row, SlotMask targets);
  void finish();
  // Clients' routes are written here, and not to the recipients.
  [[nodiscard]] SharedMessages& shared() { return shared_; }
  [[nodiscard]] const SharedMessages& shared() const { return shared_; }

  // Whether some recipient has been given about as much as a socket should queue.
  [[nodiscard]] bool has_written_enough() const;
  // Whether announcing this route would add to the message being built.
  [[nodiscard]] bool continues_message(OfferId offer) const;

 private:
  // Consecutive messages for the same recipients. They are written to the first one's buffer, and
  // copied to the others' as one block.
  struct Block {
    SlotMask recipients = 0;
    Family family = Family::ipv4;
    std::size_t start = 0;
    std::size_t fullest_before = 0;
    std::size_t shared_before = 0;  // bytes of this kind that have gone to the shared messages
    std::vector<std::uint32_t> next_hops;  // where they are, from the start
    OutputCounters counters;
  };
  // The route being announced, as one kind of recipient gets it.
  struct Encoding {
    ExportedRoute route;
    PrefixClass prefix_class{};
    bool is_for_one_label = false;  // the route has `label` in it, and no other can be added
    Label label;
    Block block;
  };
  // Rows of one page that go to the same recipients. Together they are in the order of their ids,
  // which is the order that a neighbor expects.
  struct Rows {
    PrefixGroup group;
    SlotMask recipients = 0;
  };
  // Prefixes that wait to be put into UPDATEs.
  struct Run {
    Buffer nlri;
    Family family = Family::ipv4;
    SlotMask recipients = 0;
    std::size_t prefix_count = 0;
  };
  // Those of a run's prefixes that have one label.
  struct Set {
    Label label;
    std::size_t nlri_end = 0;
  };

  [[nodiscard]] std::size_t unwritten_size() const;
  void start_route(OfferId offer, Family family, unsigned prepends = 0);
  void announce_route(PageId id, RowIndex row, SlotMask targets, SlotMask choosers);
  void write_client_routes();
  void choose_for(SlotMask clients, PrefixGroup group);
  void choose_no_route_for(SlotMask clients, PrefixGroup group);
  bool try_share_with_clients(Block& block);
  void address_shared(SlotMask clients, OutputCounters written);
  std::size_t write_sets(const Encoding& encoding, std::size_t message_limit, Buffer& out) const;
  SlotMask encode_for(SlotMask targets, PrefixGroup& group);
  void encode(SlotMask kind, Encoding& encoding, PrefixGroup& group);
  void record(PrefixGroup group, RowIndex row, SlotMask targets, SlotMask accepted,
              SlotMask choosers);
  void list_announced_rows();
  void flush_announcements();
  void flush_updates();
  void list_withdrawn_rows();
  void write_messages(Encoding& encoding, SlotMask recipients);
  void share(Block& block);
  void flush_withdrawals();

  Table& table_;
  const Recipients& recipients_;
  Deliveries& deliveries_;
  GroupWriter& groups_;

  OfferId offer_ = OfferId::none;
  unsigned prepends_ = 0;
  SlotMask audience_ = 0;
  SlotMask encoded_ = 0;  // the kinds whose encoding is that of offer_
  std::vector<Encoding> encodings_;
  Attributes unfiltered_;
  bool is_labelled_ = false;
  SlotMask without_groups_ = 0;  // the kinds whose encoding cannot go in a route group
  Rows announced_rows_;
  SlotMask holders_ = ~SlotMask{0};  // of all those rows, before
  Run announcing_;
  std::vector<Set> sets_;

  // What clients get in place of an installed route. These wait for finish(), so that they break
  // up neither the others' messages nor their own.
  ClientRoutes clients_{table_};
  std::vector<ClientRoute> client_routes_;
  std::vector<std::size_t> client_route_bytes_;  // by position, about
  std::size_t most_client_route_bytes_ = 0;
  SharedMessages shared_;
  Rows withdrawn_rows_;
  Run withdrawing_;
  std::vector<PerFamily<Buffer>> withdrawn_;  // by position
  SlotMask has_withdrawn_ = 0;
  SlotMask owed_after_withdrawal_ = 0;  // an announcement may follow, so theirs are not shared
  std::size_t withdrawn_bytes_ = 0;

  std::size_t fullest_ = 0;
};

}  // namespace kestrel
