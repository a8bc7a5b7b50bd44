#pragma once

#include <array>
#include <vector>

#include "core/output/catalog_names.hpp"
#include "core/output/class_heads.hpp"
#include "core/output/client_routes.hpp"
#include "core/output/deliveries.hpp"
#include "core/output/shared_messages.hpp"

namespace kestrel {

// Turns dirty rows into messages, from what is installed at this moment, and records their
// delivery. Consecutive rows with the same route share a message, and recipients of one kind share
// its bytes. The table must not change between the first row and finish().
class UpdateWriter {
 public:
  UpdateWriter(Table& table, const Recipients& recipients, Deliveries& deliveries,
               CatalogNames& names, CatalogWriter& catalogs)
      : table_{table},
        recipients_{recipients},
        deliveries_{deliveries},
        names_{names},
        catalogs_{catalogs} {}

  // Brings `targets`, who are dirty on this row, up to date, but for those who are fetching its
  // catalog and can wait. False if some of the row is left for the next round.
  bool announce(RowRef row, SlotMask targets, bool is_overdue);
  // Withdraws the row from `targets`, who hold it. Those in `still_owed` stay dirty.
  void withdraw(RowRef row, SlotMask targets, SlotMask still_owed);
  // Withdraws from those targets that would not take the installed route, and announces nothing.
  void withdraw_if_refused(RowRef row, SlotMask targets);
  void finish();
  // Clients' routes are written here, and not to the recipients.
  [[nodiscard]] SharedMessages& shared() { return shared_; }
  [[nodiscard]] const SharedMessages& shared() const { return shared_; }

  // Whether some recipient has been given about as much as a socket should queue.
  [[nodiscard]] bool has_written_enough() const;
  // Whether any row has ever been too large for a round.
  [[nodiscard]] bool has_split_rows() const { return has_split_rows_; }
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
    std::uint64_t number = 0;  // no other has had it
    Block block;
    ClassHeads heads;
  };
  // The kinds whose heads are those of the route being announced, for this catalog.
  struct Heads {
    const Catalog* catalog = nullptr;
    SlotMask encoded = 0;
    SlotMask decided = 0;   // for each class
    SlotMask refusing = 0;  // of those, for some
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
  // Entries that wait to be announced by name.
  struct Named {
    const Catalog* catalog = nullptr;
    SlotMask recipients = 0;
    EntrySet entries;
  };
  // A spilled entry that waits to be withdrawn by name.
  struct WithdrawnEntry {
    SlotMask recipients = 0;
    Home home;
  };
  // Those of a bundle's entries on which the filters of just these recipients agree.
  struct Share {
    SlotMask recipients = 0;
    EntrySet entries;
  };

  [[nodiscard]] std::size_t unwritten_size() const;
  PrefixGroup within_a_round(PrefixGroup group);
  void start_route(OfferId offer, Family family, unsigned prepends = 0);
  void announce_route(PageId id, RowIndex row, SlotMask targets, SlotMask choosers);
  [[nodiscard]] SlotMask taking_name_of(const Catalog& catalog, const EntrySet& entries) const;
  bool announce_bundle(RowRef row, SlotMask targets);
  void keep_alike_for(SlotMask targets, const Catalog& catalog, EntrySet& entries);
  bool announce_alike(RowRef row, const EntrySet& entries, SlotMask targets);
  // Returns those for whom the route must wait.
  SlotMask name_catalog(const Catalog& catalog, RowRef row, SlotMask targets);
  SlotMask passing_each(SlotMask recipients, PrefixGroup group);
  SlotMask passing_other_offers(const Catalog& catalog, OfferId naming, const EntrySet& shown,
                                SlotMask recipients);
  SlotMask introduce(const Catalog& catalog, OfferId offer, const EntrySet& due,
                     SlotMask strangers);
  void add_named(const Catalog& catalog, const EntrySet& entries, SlotMask recipients);
  // For rows whose route bears a catalog's name.
  [[nodiscard]] EntrySet entries_at(PrefixGroup rows);
  // Those for whom the route is encoded once for each class of a catalog's entries, if it can be.
  [[nodiscard]] SlotMask by_class(SlotMask targets) const {
    return is_tailed_ ? targets : targets & recipients_.discerning() & names_.takers();
  }
  // Returns those of them for whom it could be. The next two are for those.
  SlotMask encode_heads(const Catalog& catalog, SlotMask targets);
  // Calls `visit(those, refused)` for each kind that refuses some entries.
  template <typename Visit>
  void for_each_refusal(SlotMask targets, const Visit& visit) const {
    targets &= heads_.refusing;
    for (std::size_t kind = 0; targets != 0; targets &= ~recipients_.kinds()[kind++]) {
      if (const SlotMask those = targets & recipients_.kinds()[kind]; those != 0)
        visit(those, encodings_[kind].heads.refused());
    }
  }
  [[nodiscard]] SlotMask passing_all(SlotMask targets, const EntrySet& entries) const;
  [[nodiscard]] SlotMask in_a_tail(const Catalog& catalog, SlotMask targets) const;
  // These return the recipients for whom it must be spelled out.
  SlotMask announce_by_class(RowRef row, const Catalog& catalog, const EntrySet& entries,
                             SlotMask targets);
  SlotMask announce_by_name(PrefixGroup rows, SlotMask recipients);
  SlotMask withdraw_by_name(PrefixGroup rows, SlotMask recipients);
  void write_withdrawal(const Catalog& catalog, const EntrySet& entries, SlotMask recipients);
  void write_withdrawn_entries();
  void add_share(SlotMask recipients, const EntrySet& entries);
  void flush_named();
  void withdraw_bundle(RowRef row, SlotMask targets);
  void withdraw_bundle_if_refused(RowRef row, SlotMask targets);
  void add_withdrawn(PrefixGroup group, SlotMask targets);
  SlotMask keeping_route(SlotMask targets, RowIndex row, PrefixGroup& group) const;
  void note_holders(PrefixGroup group, SlotMask clients);
  void write_client_routes();
  void choose_for(SlotMask clients, PrefixGroup group);
  void choose_no_route_for(SlotMask clients, PrefixGroup group);
  bool try_share_with_clients(Block& block);
  void address_shared(SharedMessages::Section& section, SlotMask clients, OutputCounters written);
  std::size_t write_sets(const Encoding& encoding, std::size_t message_limit, Buffer& out) const;
  SlotMask encode_for(SlotMask targets, PrefixGroup& group);
  void encode(SlotMask kind, Encoding& encoding, PrefixGroup& group);
  void record(RowRef row, SlotMask targets, SlotMask accepted, SlotMask choosers = 0);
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
  CatalogNames& names_;
  CatalogWriter& catalogs_;

  OfferId offer_ = OfferId::none;
  CatalogId catalog_ = no_catalog;  // whose name it bears
  unsigned prepends_ = 0;
  SlotMask audience_ = 0;
  SlotMask encoded_ = 0;  // the kinds whose encoding is that of offer_
  std::vector<Encoding> encodings_;
  Attributes unfiltered_;
  std::size_t update_size_ = 0;  // of one for that route, about
  bool has_split_rows_ = false;
  bool is_labelled_ = false;
  bool is_tailed_ = false;
  Heads heads_;
  SlotMask spelling_ = 0;    // the kinds whose encoding cannot be a head
  SlotMask discerning_ = 0;  // those that may need another for other prefixes
  std::uint64_t encoding_count_ = 0;
  Rows announced_rows_;
  Run announcing_;
  std::vector<Set> sets_;
  Named named_;
  std::vector<WithdrawnEntry> withdrawn_entries_;
  std::vector<Share> shares_;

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
  std::size_t withdrawn_bytes_ = 0;

  std::size_t fullest_ = 0;
};

}  // namespace kestrel
