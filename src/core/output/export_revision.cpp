#include "core/output/export_revision.hpp"

#include <limits>

#include "core/decision/best_path.hpp"
#include "core/table/bundles.hpp"

namespace kestrel {
namespace {

// A filter may read each prefix of a row, and a bundle has thousands.
constexpr unsigned prefixes_worth_a_row = 16;

PrefixMask fitting(const Table& table, PrefixGroup group, std::size_t room) {
  if (room == 0) return 0;
  if (room >= largest_encoded_prefix) return group.prefixes;
  PrefixMask found = 0;
  for (const unsigned place : SetBits{group.prefixes}) {
    if (table.prefixes.encoded_size_of(prefix_id(group.page, place)) <= room) found |= bit(place);
  }
  return found;
}

// It may split rows.
void reconsider(Table& table, Outbox& outbox, PrefixGroup group, SlotMask clients) {
  if (clients == 0) return;
  for_each_row(table, group, [&](PrefixGroup part, RowIndex /*row*/) {
    const RowIndex row = table.isolate(part);
    const RoutePage& page = table.page(group.page);
    outbox.reconsider(group.page, row, clients,
                      outbox.recipients().audience(table, page, row, page.family()));
  });
}

}  // namespace

bool ExportRevision::try_include(Slot slot, const ExportProfile& before,
                                 const ExportProfile& after) {
  const bool is_alike = bank_of(slot) == bank_ && !has_started_ &&
                        !(survey_ && survey_->has_started()) && before.encodes_like(before_) &&
                        after.encodes_like(after_);
  if (is_alike) recipients_ |= mask_of(slot);
  return is_alike;
}

SlotMask ExportRevision::outdated_on(const Table& table, RowRef row) {
  if (survey_) survey_->note_moved(table, row);
  if (row.page >= walk_.next() || recipients_ == 0) return 0;
  const RoutePage& page = table.page(row.page);
  const OfferId offer = page.installed(row.row);
  if (offer == OfferId::none) return 0;
  if (after_.server && !page.holds_bundles()) return recipients_;  // they may hold another route
  bool has_changed = false;
  const auto compare = [&](PrefixGroup group) {
    has_changed = has_changed || changed_prefixes(table, group, offer) != 0;
  };
  page.holds_bundles()
      ? for_each_block(table.catalog_of(row.page), table.bundle(row).entries, compare)
      : compare({row.page, page.members(row.row)});
  return has_changed ? recipients_ : 0;
}

bool ExportRevision::advance(Table& table, Outbox& outbox, std::size_t& rows_left) {
  has_started_ = true;
  if (recipients_ == 0) return true;
  if (survey_ && !survey_->is_done()) {
    survey_->advance(table, std::exchange(rows_left, 0));
    return false;
  }
  const effort::Meter meter;
  std::size_t rows_done = 0;
  const auto revise_page = [&](PageId id) {
    const RoutePage& page = table.page(id);
    const RowIndex rows = page.row_count();  // rows split off below are already done
    rows_done += 1 + rows;
    for (RowIndex row = 0; row < rows; ++row) table.offers.prefetch(page.installed(row));
    for (RowIndex row = 0; row < rows; ++row) {
      if (after_.server && !page.holds_bundles()) {
        revise_for_clients(table, outbox, id, row);
        continue;
      }
      const OfferId offer = page.installed(row);
      const SlotMask audience =
          outbox.recipients().audience(table, page, row, table.prefixes.family(id));
      const SlotMask waiting = page.is_held(row) ? ~SlotMask{0} : outbox.names().fetching();
      const SlotMask due_soon = page.delivery(row, bank_).dirty & ~waiting;
      if ((recipients_ & audience & ~due_soon) == 0) continue;
      rows_done += table.size_of({id, row}) / prefixes_worth_a_row;
      const auto pick = [&](PrefixGroup group) { return changed_prefixes(table, group, offer); };
      const RowRef changed = table.divide_for(
          bank_, recipients_, id, [&] { return isolate_picked(table, {id, row}, pick); });
      if (changed.row != no_row)
        outbox.invalidate(changed.page, changed.row, recipients_, audience);
    }
  };
  bool is_done = false;
  while (!is_done && std::max(rows_done, meter.rows()) < rows_left) {
    if (survey_) walk_ = PageWalk{survey_->next_page(table, walk_.next())};
    is_done = walk_.advance(table, revise_page, 1);
  }
  rows_left -= std::min(rows_left, std::max(rows_done, meter.rows()));
  return is_done;
}

// A route server's client may hold any of the row's routes. A change to that one concerns it, and
// so does a change to one ahead.
void ExportRevision::revise_for_clients(Table& table, Outbox& outbox, PageId id, RowIndex row) {
  const RoutePage& page = table.page(id);
  const PrefixGroup group{id, page.members(row) & in_question(id)};
  if (group.prefixes == 0) return;
  const SlotMask holders = recipients_ & page.delivery(row, bank_).advertised;
  Holdings::List left = outbox.holdings().of(group, holders);
  constexpr Slot nobody = std::numeric_limits<Slot>::max();
  left.push_back({nobody, false, recipients_ & ~holders, group.prefixes});
  Holdings::List concerned;
  Ranking ranking{table, page.offers(row), page.best_column(row)};
  for (std::size_t rank = 0; ranking.offer_at(rank) != OfferId::none; ++rank) {
    const OfferId offer = ranking.offer_at(rank);
    const Slot source = table.offers[offer].source();
    const SlotMask audience = outbox.recipients().audience(table, offer, page.family());
    PrefixMask asked = 0;
    for (const Holding& part : left) asked |= (part.clients & audience) == 0 ? 0 : part.prefixes;
    const PrefixMask changed = asked == 0 ? 0 : changed_prefixes(table, {id, asked}, offer);
    for (Holding& part : left) {
      if ((part.prefixes & changed) != 0 && (part.clients & audience) != 0) {
        concerned.push_back(
            {source, part.source == source, part.clients & audience, part.prefixes & changed});
      }
      if (part.source == source) part.clients = 0;
    }
    if (std::ranges::none_of(left, &Holding::clients)) break;
  }
  for (const Holding& part : concerned) {
    if (part.is_outdated) outbox.holdings().outdate({id, part.prefixes}, part.clients);
    reconsider(table, outbox, {id, part.prefixes}, part.clients);
  }
}

PrefixMask ExportRevision::changed_prefixes(const Table& table, PrefixGroup group, OfferId offer) {
  group.prefixes &= in_question(group.page);
  if (group.prefixes == 0) return 0;
  PrefixMask changed = 0;
  for_each_exported_label(table, offer, group, before_.reads_labels() || after_.reads_labels(),
                          [&](PrefixGroup part, Label label) {
                            changed |= changed_prefixes(table, part, offer, label);
                          });
  return changed;
}

PrefixMask ExportRevision::changed_prefixes(const Table& table, PrefixGroup group, OfferId offer,
                                            Label label) {
  const Family family = table.prefixes.family(group.page);
  if (!before_.depends_on_prefix() && !after_.depends_on_prefix()) {
    return fitting(table, group, room_if_changed(table, offer, family, label, {}, {}));
  }
  table.unpack(offer, unfiltered_, label);
  PrefixMask changed = 0;
  std::optional<std::pair<PrefixClass, PrefixClass>> last_classes;
  std::size_t room = 0;
  for (const unsigned place : SetBits{group.prefixes}) {
    const Prefix prefix = table.prefixes.prefix(prefix_id(group.page, place));
    const std::pair classes{before_.classify(prefix, unfiltered_),
                            after_.classify(prefix, unfiltered_)};
    if (classes != last_classes) {
      room = room_if_changed(table, offer, family, label, classes.first, classes.second);
    }
    last_classes = classes;
    changed |= fitting(table, {group.page, bit(place)}, room);
  }
  return changed;
}

// A client that can be sent a route neither before nor after holds another, which must not be
// repeated. Anyone else would be sent nothing, so it is cheaper to leave that to the writer.
std::size_t ExportRevision::room_if_changed(const Table& table, OfferId offer, Family family,
                                            Label label, PrefixClass old_class,
                                            PrefixClass new_class) {
  if (!differs(table, offer, family, label, old_class, new_class)) return 0;
  if (!after_.server) return largest_encoded_prefix;
  old_route_.encode(table, offer, family, before_, old_class, label);
  new_route_.encode(table, offer, family, after_, new_class, label);
  return std::max(old_route_.room(), new_route_.room());
}

bool ExportRevision::differs(const Table& table, OfferId offer, Family family, Label label,
                             PrefixClass old_class, PrefixClass new_class) {
  const bool was_sent =
      old_route_.rewrite(table, offer, family, before_, old_class, label).accepted;
  const bool is_sent = new_route_.rewrite(table, offer, family, after_, new_class, label).accepted;
  if (!was_sent || !is_sent) return was_sent != is_sent;
  // The profiles have the first recipient's next hop, and another's may differ from the route's.
  return old_route_.attributes() != new_route_.attributes() ||
         old_route_.has_our_next_hop() != new_route_.has_our_next_hop();
}

}  // namespace kestrel
