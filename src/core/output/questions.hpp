#pragma once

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

  Questions(const Table& table, Send send) : table_{table}, send_{std::move(send)} {}

  void take_question(Slot asker, const Catalog& catalog, const EncodedSet& set);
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
  void review(const std::function<Reply(Slot, RowRef, bool)>& reply);

  // About the row's installed route, which came under that name.
  void ask(Slot source, CatalogId catalog, RowRef row);
  void send_questions();

 private:
  struct Asker {
    Slot slot = local_slot;
    StoredEntries fresh;
    StoredEntries waiting;
  };
  struct Open {
    std::vector<Asker> askers;
    bool is_due = false;
  };
  struct Answer {
    Slot source = local_slot;
    CatalogId catalog = no_catalog;
    EncodedSet::Form form{};
    bool is_for_spilled = false;
    std::size_t end = 0;  // of its bytes
  };
  struct OwnQuestion {
    Slot source = local_slot;
    CatalogId catalog = no_catalog;
    unsigned block = 0;
    std::uint64_t places = 0;
  };

  const Table& table_;
  Send send_;
  boost::unordered_flat_map<CatalogId, Open> open_;
  std::vector<CatalogId> due_;
  std::vector<Answer> answers_;
  Buffer answer_bytes_;
  std::vector<OwnQuestion> own_;
  std::vector<SlotMask> asked_;  // by catalog: who may owe us an answer, in any bank
};

}  // namespace kestrel
