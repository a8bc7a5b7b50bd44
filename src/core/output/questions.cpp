#include "core/output/questions.hpp"

#include <algorithm>

namespace kestrel {

void Questions::take_question(Slot asker, const Catalog& catalog, const EncodedSet& set) {
  EntrySet entries;
  set.decode(catalog.size, entries);  // the number may have meant another catalog when it was sent
  std::vector<Asker>& askers = open_[catalog.id].askers;
  auto known = std::ranges::find(askers, asker, &Asker::slot);
  if (known == askers.end())
    known = askers.insert(known, {asker, StoredEntries{catalog.size}, StoredEntries{catalog.size}});
  known->fresh |= entries;
  note_progress(catalog.id);
}

// Spilled entries are dear to visit, and a change of route ends their holds anyway. But an
// announcement that changes nothing may be all the answer that a question gets.
void Questions::take_answer(Slot source, CatalogId catalog, const Record& record) {
  const bool is_asked = catalog < asked_.size() && (asked_[catalog] & mask_of(source)) != 0;
  if (!is_asked && record.set.form == EncodedSet::Form::list) return;
  answer_bytes_.append(record.set.bytes);
  answers_.push_back({source, catalog, record.set.form, is_asked, answer_bytes_.size()});
}

void Questions::remove_neighbor(Slot slot) {
  for (auto& [catalog, open] : open_)
    std::erase_if(open.askers, [&](const Asker& asker) { return asker.slot == slot; });
}

void Questions::forget(CatalogId catalog) { open_.erase(catalog); }

void Questions::read_answers(const std::function<void(Slot, const RowPart&)>& visit) {
  if (answers_.empty()) return;
  const Buffer bytes = std::move(answer_bytes_);
  std::size_t start = 0;
  for (const Answer& answer : std::exchange(answers_, {})) {
    const Catalog& catalog = table_.catalogs[answer.catalog];
    EntrySet entries;
    EncodedSet{answer.form, bytes.bytes().subspan(start, answer.end - start)}.decode(catalog.size,
                                                                                     entries);
    start = answer.end;
    if (!answer.is_for_spilled) entries -= catalog.spilled;
    for_each_row_part(table_, catalog, entries,
                      [&](const RowPart& part) { visit(answer.source, part); });
  }
}

void Questions::note_progress(CatalogId catalog) {
  const auto found = open_.find(catalog);
  if (found != open_.end() && !std::exchange(found->second.is_due, true)) due_.push_back(catalog);
}

void Questions::review(const std::function<Reply(Slot, RowRef, bool)>& reply) {
  for (const CatalogId id : std::exchange(due_, {})) {
    const auto found = open_.find(id);
    if (found == open_.end()) continue;
    const Catalog& catalog = table_.catalogs[id];
    Open& open = found->second;
    open.is_due = false;
    for (Asker& asker : open.askers) {
      EntrySet confirmed;
      const auto sort_out = [&](const EntrySet& entries, bool is_new) {
        for_each_row_part(table_, catalog, entries, [&](const RowPart& part) {
          const Reply verdict = reply(asker.slot, part.row, is_new);
          if (verdict == Reply::yes) confirmed |= part.entries;
          if (verdict == Reply::later) asker.waiting |= part.entries;
        });
      };
      const EntrySet older{asker.waiting};
      asker.waiting.clear();
      sort_out(older, false);
      sort_out(EntrySet{asker.fresh}, true);
      asker.fresh.clear();
      if (!confirmed.empty()) send_(asker.slot, RecordKind::answer, catalog, confirmed);
    }
    std::erase_if(open.askers, [](const Asker& asker) { return asker.waiting.empty(); });
    if (open.askers.empty()) open_.erase(found);
  }
}

void Questions::ask(Slot source, CatalogId catalog, RowRef row) {
  for_each_entry_of(table_, row, catalog, [&](unsigned block, std::uint64_t places) {
    own_.push_back({source, catalog, block, places});
  });
}

void Questions::send_questions() {
  if (own_.empty()) return;
  const auto key = [](const OwnQuestion& of) { return std::pair{of.source, of.catalog}; };
  std::vector<OwnQuestion> all = std::exchange(own_, {});
  std::ranges::sort(all, {}, key);
  for (auto next = all.begin(); next != all.end();) {
    const OwnQuestion& first = *next;
    EntrySet entries;
    for (; next != all.end() && key(*next) == key(first); ++next)
      entries.add(next->block, next->places);
    if (first.catalog >= asked_.size()) asked_.resize(first.catalog + 1);
    asked_[first.catalog] |= mask_of(first.source);
    send_(first.source, RecordKind::ask, table_.catalogs[first.catalog], entries);
  }
}

}  // namespace kestrel
