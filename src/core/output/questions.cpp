#include "core/output/questions.hpp"

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>

#include "core/table/catalog_loads.hpp"

namespace kestrel {
namespace {

// Whether one of the catalog's bundles has one. It is asked for each answer, so many are not read.
bool may_have_open_hold(const Table& table, const Catalog& catalog) {
  if (catalog.bundles.size() > page_size) return true;
  for (std::size_t index = 0; index < catalog.bundles.size(); ++index) {
    const RowRef bundle = row_of_bundle(catalog, index);
    if (table.page(bundle.page).hold(bundle.row).is_open()) return true;
  }
  return false;
}

}  // namespace

// A set that is sent as a short list mostly names twins, so its catalog's bundles are not loaded
// ahead.
void Questions::Inbox::add(Slot neighbor, CatalogId catalog, const EncodedSet& set,
                           bool is_for_spilled) {
  heard.push_back({neighbor, catalog, set.form != EncodedSet::Form::list, is_for_spilled, set.form,
                   static_cast<std::uint32_t>(bytes.size()),
                   static_cast<std::uint32_t>(set.bytes.size())});
  bytes.append(set.bytes);
}

void Questions::take_question(Slot asker, CatalogId catalog, const EncodedSet& set) {
  questions_.add(asker, catalog, set);
}

// Spilled entries are dear to visit, and a change of route ends their holds anyway. But an
// announcement that changes nothing may be all the answer that a question gets.
void Questions::take_answer(Slot source, CatalogId catalog, const Record& record) {
  const bool is_asked = catalog < asked_.size() && (asked_[catalog] & mask_of(source)) != 0;
  if (!is_asked && record.set.form == EncodedSet::Form::list) return;
  answers_.add(source, catalog, record.set, is_asked);
}

void Questions::remove_neighbor(Slot slot) {
  std::erase_if(questions_.heard, [&](const Heard& heard) { return heard.neighbor == slot; });
  for (auto& [catalog, open] : open_) {
    const auto asker = std::ranges::find(open.askers, slot, &Asker::slot);
    if (asker != open.askers.end()) open.askers.erase(asker);
  }
}

void Questions::forget(CatalogId catalog) { open_.erase(catalog); }

template <typename Item, typename AddEntries, typename Visit>
void Questions::for_each_with_rows(std::span<const Item> items, const AddEntries& add_entries,
                                   const Visit& visit) {
  for (const Item& item : items) table_.catalogs.prefetch(item.catalog);
  const auto load = [&](const Item& item, unsigned step) {
    start_loading(table_, item.catalog, step, {.twins = true, .bundles = item.may_have_bundles},
                  ~0ULL);
  };
  for_each_loaded_few(items, load, [&](std::span<const Item> some) {
    rows_.clear();
    for (const Item& item : some) {
      EntrySet entries;
      add_entries(item, entries);
      table_.catalogs[item.catalog].take_twins(entries,
                                               [&](Twin twin) { rows_.push_back(twin.row); });
    }
    load_rows(table_, rows_);
    std::ranges::for_each(some, visit);
  });
}

template <typename Visit>
void Questions::read(Inbox& inbox, const Visit& visit) {
  if (inbox.bytes.empty() && inbox.heard.empty()) return;
  Inbox all = std::exchange(inbox, {});
  // What a neighbor says of one catalog is read as one, however often it repeats itself.
  const auto subject = [](const Heard& of) {
    return std::tuple{of.catalog, of.neighbor, of.is_for_spilled};
  };
  std::ranges::sort(all.heard, {}, subject);
  struct Merged : Heard {
    std::span<const Heard> parts;
  };
  std::vector<Merged> merged;
  for (const Heard& heard : all.heard) {
    if (merged.empty() || subject(merged.back()) != subject(heard))
      merged.push_back({heard, {&heard, 0}});
    merged.back().may_have_bundles |= heard.may_have_bundles;
    merged.back().parts = {merged.back().parts.data(), &heard + 1};
  }
  // Entries past the catalog's end are no fault: we may have reused its number while a question was
  // on its way.
  const auto decode = [&](const Merged& heard, EntrySet& entries) {
    for (const Heard& part : heard.parts) {
      const EncodedSet set{part.form, all.bytes.bytes().subspan(part.start, part.size)};
      EntrySet some;
      set.decode(table_.catalogs[heard.catalog].size, some);
      entries |= some;
    }
  };
  const auto add_entries = [&](const Merged& heard, EntrySet& entries) {
    if (heard.is_for_spilled) decode(heard, entries);
  };
  for_each_with_rows(std::span<const Merged>{merged}, add_entries, [&](const Merged& heard) {
    EntrySet entries;
    decode(heard, entries);
    if (!heard.is_for_spilled) entries -= table_.catalogs[heard.catalog].spilled;
    visit(heard, entries);
  });
}

void Questions::read_answers(const std::function<void(Slot, const RowPart&)>& visit) {
  std::erase_if(answers_.heard, [&](const Heard& answer) {
    return !answer.is_for_spilled && !may_have_open_hold(table_, table_.catalogs[answer.catalog]);
  });
  read(answers_, [&](const Heard& answer, const EntrySet& entries) {
    for_each_row_part(table_, table_.catalogs[answer.catalog], entries,
                      [&](const RowPart& part) { visit(answer.neighbor, part); });
  });
}

void Questions::note_progress(CatalogId catalog) {
  const auto found = open_.find(catalog);
  if (found != open_.end() && !std::exchange(found->second.is_due, true))
    due_.push_back({catalog, found->second.may_have_bundles});
}

void Questions::sort_out(Slot asker, const Catalog& catalog, const EntrySet& entries, bool is_new,
                         const ReplyTo& reply, EntrySet& waiting) {
  EntrySet confirmed;
  for_each_row_part(table_, catalog, entries, [&](const RowPart& part) {
    const Reply verdict = reply(asker, part.row, is_new);
    if (verdict == Reply::yes) confirmed |= part.entries;
    if (verdict == Reply::later) waiting |= part.entries;
  });
  if (!confirmed.empty()) send_(asker, RecordKind::answer, catalog, confirmed);
}

void Questions::review(const ReplyTo& reply) {
  review_open(reply);
  review_new(reply);
}

void Questions::review_open(const ReplyTo& reply) {
  if (due_.empty()) return;
  std::vector<Due> all = std::exchange(due_, {});
  std::erase_if(all, [&](Due due) { return !open_.contains(due.catalog); });
  const auto add_entries = [&](Due due, EntrySet& entries) {
    for (const Asker& asker : open_.at(due.catalog).askers) entries |= asker.waiting;
  };
  for_each_with_rows(std::span<const Due>{all}, add_entries, [&](Due due) {
    Open& open = open_.at(due.catalog);
    open.is_due = false;
    for (auto asker = open.askers.begin(); asker != open.askers.end();) {
      EntrySet waiting;
      sort_out(asker->slot, table_.catalogs[due.catalog], EntrySet{asker->waiting}, false, reply,
               waiting);
      asker->waiting &= waiting;
      asker = waiting.empty() ? open.askers.erase(asker) : asker + 1;
    }
  });
  for (const Due due : all) {
    const auto found = open_.find(due.catalog);
    if (found != open_.end() && found->second.askers.empty()) open_.erase(found);
  }
}

void Questions::review_new(const ReplyTo& reply) {
  read(questions_, [&](const Heard& question, const EntrySet& entries) {
    const Catalog& catalog = table_.catalogs[question.catalog];
    EntrySet waiting;
    sort_out(question.neighbor, catalog, entries, true, reply, waiting);
    if (waiting.empty()) return;
    Open& open = open_[catalog.id];
    open.may_have_bundles |= question.may_have_bundles;
    auto asker = std::ranges::find(open.askers, question.neighbor, &Asker::slot);
    if (asker == open.askers.end())
      asker = open.askers.insert(asker, {question.neighbor, StoredEntries{catalog.size}});
    asker->waiting |= waiting;
  });
}

void Questions::ask(Slot source, CatalogId catalog, RowRef row) {
  for_each_entry_of(table_, row, catalog, [&](unsigned block, std::uint64_t places) {
    own_.push_back({source, catalog, block, places});
  });
}

void Questions::send_questions() {
  if (own_.empty()) return;
  const auto key = [](const OwnQuestion& of) {
    return std::uint32_t{of.catalog} << 16 | of.source;
  };
  std::vector<OwnQuestion> all = std::exchange(own_, {});
  for (const OwnQuestion& question : all) table_.catalogs.prefetch(question.catalog);
  boost::sort::pdqsort_branchless(all.begin(), all.end(), [&](const auto& one, const auto& other) {
    return key(one) < key(other);
  });
  for (unsigned step = 0; step < 2; ++step) {
    CatalogId last = no_catalog;
    for (const OwnQuestion& question : all) {
      if (std::exchange(last, question.catalog) != question.catalog)
        start_loading(table_, question.catalog, step, {.bindings = true}, ~0ULL);
    }
  }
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
