#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <vector>

#include "core/output/entry_rows.hpp"
#include "core/wire/catalog_records.hpp"

namespace kestrel {

// The questions that neighbors have asked, those that we are about to ask, and the answers that
// have come in this turn. A neighbor's open questions are one set for each catalog.
class Questions {
 public:
  // Sends an ASK or an ANSWER, if the neighbor has room for it.
  using Send = std::function<void(Slot, RecordKind, const Catalog&, const EntrySet&)>;
  enum class Reply : std::uint8_t { yes, later, otherwise };
  using ReplyTo = std::function<Reply(Slot, RowRef, bool)>;

  Questions(const Table& table, Send send) : table_{table}, send_{std::move(send)} {}

  void take_question(Slot asker, CatalogId catalog, const EncodedSet& set);
  // An ANSWER, or an ANNOUNCE, which says as much.
  void take_answer(Slot source, CatalogId catalog, const Record& record);
  void remove_neighbor(Slot slot);
  void forget(CatalogId catalog);
  // No open question will get an answer.
  void clear() {
    open_.clear();
    asked_.clear();
  }

  // Calls `visit(source, part)` for what the answers speak of, and drops them.
  void read_answers(const std::function<void(Slot, const RowPart&)>& visit);
  // Some question about the catalog may have its answer now.
  void note_progress(CatalogId catalog);
  // Replies to those, and to new questions, as `reply(asker, row, is_new)` says.
  void review(const ReplyTo& reply);

  // About the row's installed route, which came under that name.
  void ask(Slot source, CatalogId catalog, RowRef row);
  void send_questions();

 private:
  struct Asker {
    Slot slot = local_slot;
    StoredEntries waiting;
  };
  struct Open {
    boost::container::small_vector<Asker, 1> askers;
    bool is_due = false;
    bool may_have_bundles = false;
  };
  // A question or an answer of this turn.
  struct Heard {
    Slot neighbor = local_slot;
    CatalogId catalog = no_catalog;
    bool may_have_bundles = false;  // only a hint, for loading
    bool is_for_spilled = true;
    EncodedSet::Form form{};
    std::uint32_t start = 0;  // of its bytes
    std::uint32_t size = 0;
  };
  struct Inbox {
    void add(Slot neighbor, CatalogId catalog, const EncodedSet& set, bool is_for_spilled = true);

    std::vector<Heard> heard;
    Buffer bytes;
  };
  struct Due {
    CatalogId catalog = no_catalog;
    bool may_have_bundles = false;
  };
  struct OwnQuestion {
    Slot source = local_slot;
    CatalogId catalog = no_catalog;
    unsigned block = 0;
    std::uint64_t places = 0;
  };

  // Calls `visit(item)` for each, with the rows of its entries on their way into the cache.
  // `add_entries(item, entries)` says which those are.
  template <typename Item, typename AddEntries, typename Visit>
  void for_each_with_rows(std::span<const Item> items, const AddEntries& add_entries,
                          const Visit& visit);
  // Empties it, and calls `visit(heard, entries)`.
  template <typename Visit>
  void read(Inbox& inbox, const Visit& visit);
  // Sends what can be answered, and adds to `waiting` what will be.
  void sort_out(Slot asker, const Catalog& catalog, const EntrySet& entries, bool is_new,
                const ReplyTo& reply, EntrySet& waiting);
  void review_open(const ReplyTo& reply);
  void review_new(const ReplyTo& reply);

  const Table& table_;
  Send send_;
  boost::unordered_flat_map<CatalogId, Open> open_;
  std::vector<Due> due_;
  Inbox questions_;
  Inbox answers_;
  std::vector<PrefixId> rows_;
  std::vector<OwnQuestion> own_;
  std::vector<SlotMask> asked_;  // by catalog: who may owe us an answer, in any bank
};

}  // namespace kestrel
