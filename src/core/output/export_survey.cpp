#include "core/output/export_survey.hpp"

#include "core/table/bundles.hpp"

namespace kestrel {
namespace {

constexpr effort::Steps steps_to_look_up = 2;
constexpr effort::Steps steps_to_validate = 12;

bool validates(const ExportProfile& profile) {
  return profile.filter && profile.filter->uses_rpki();
}

// All that rules can learn from the records. Nothing if the route waits for them.
std::optional<std::pair<Validity, Validity>> verdict(const RoaTable* roas, const Prefix& prefix,
                                                     Asn origin, bool tells_valid) {
  constexpr std::pair not_found{Validity::not_found, Validity::not_found};
  if (roas == nullptr) return not_found;
  if (roas->keeps_waiting(prefix, origin)) return std::nullopt;
  effort::spend(steps_to_validate);
  const Validity validity = roas->validate(prefix, origin);
  if (validity == Validity::valid && !tells_valid) return not_found;
  return std::pair{validity,
                   validity == Validity::invalid ? roas->validate(prefix, origin, true) : validity};
}

// Calls `visit(group)` for all prefixes of the row.
template <typename Visit>
void for_each_group(const Table& table, RowRef row, const Visit& visit) {
  const RoutePage& page = table.page(row.page);
  page.holds_bundles()
      ? for_each_block(table.catalog_of(row.page), table.bundle(row).entries, visit)
      : visit(PrefixGroup{row.page, page.members(row.row)});
}

}  // namespace

std::shared_ptr<ExportSurvey> ExportSurvey::of(const ExportProfile& before,
                                               const ExportProfile& after) {
  ExportProfile edited = before;
  edited.filter = after.filter;
  edited.roas = after.roas;
  if (!edited.encodes_like(after)) return nullptr;
  auto survey = std::make_shared<ExportSurvey>();
  survey->telltale_.own_asn = after.own_asn;
  survey->telltale_.server = after.server;
  edited.roas = before.roas;
  if (!edited.encodes_like(before)) {
    ExportProfile& telltale = survey->telltale_ = after;
    telltale.filter = after.filter ? after.filter->telltale(before.filter.get())
                                   : before.filter->telltale(nullptr);
    if (!telltale.filter) return nullptr;
    telltale.roas = validates(after) ? after.roas : before.roas;
    if (!validates(telltale)) telltale.roas = nullptr;
  }
  if (validates(before) && validates(after) && before.roas != after.roas) {
    survey->old_roas_ = before.roas;
    survey->new_roas_ = after.roas;
    survey->tells_valid_ =
        before.filter->tells_valid_from_not_found() || after.filter->tells_valid_from_not_found();
    if (before.roas && after.roas)
      survey->changed_records_ = after.roas->changes_since(*before.roas);
  }
  return survey;
}

bool ExportSurvey::try_share(const ExportSurvey& needed) {
  const bool is_alike = !has_started() && old_roas_ == needed.old_roas_ &&
                        new_roas_ == needed.new_roas_ && tells_valid_ == needed.tells_valid_ &&
                        telltale_.encodes_like(needed.telltale_);
  if (is_alike) ++revisions_;
  return is_alike;
}

void ExportSurvey::advance(const Table& table, std::size_t rows_in_a_slice) {
  is_done_ = walk_.advance(table, [&](PageId id) { survey_page(table, id); }, rows_in_a_slice);
}

void ExportSurvey::note_moved(const Table& table, RowRef row) {
  if (has_started()) for_each_group(table, row, [&](PrefixGroup group) { add(row, group); });
}

PageId ExportSurvey::next_page(const Table& table, PageId id) const {
  while (id < found_.size() && found_[id] == 0) ++id;
  return id < found_.size() ? id : table.page_count();
}

void ExportSurvey::survey_page(const Table& table, PageId id) {
  const RoutePage& page = table.page(id);
  for (RowIndex row = 0; row < page.row_count(); ++row) table.offers.prefetch(page.installed(row));
  for (RowIndex row = 0; row < page.row_count(); ++row) {
    effort::spend(steps_to_look_up);
    for_each_group(table, {id, row}, [&](PrefixGroup group) {
      group.prefixes = candidates(table, group);
      if (group.prefixes == 0) return;
      if (!telltale_.server || page.holds_bundles()) {
        add({id, row}, {group.page, affected(table, group, page.installed(row))});
        return;
      }
      // A client may hold any of them. But a revision mostly looks only at the first, so it is
      // cheaper to leave a row with many to a few revisions.
      std::size_t offers = 0;
      for (Column column = 0; column < page.column_count(); ++column) {
        const OfferId offer = page.offer(row, column);
        if (offer == OfferId::none || !table.offers[offer].is_eligible()) continue;
        const bool is_worth_it = ++offers <= 2 * revisions_;
        add({id, row}, is_worth_it ? PrefixGroup{id, affected(table, group, offer)} : group);
        if (!is_worth_it) break;
      }
    });
  }
}

void ExportSurvey::add(RowRef row, PrefixGroup group) {
  if (group.prefixes == 0) return;
  const PageId last = std::max(row.page, group.page);
  if (last >= found_.size()) found_.resize(last + 1);
  found_[group.page] |= group.prefixes;
  found_[row.page] |= group.prefixes;
}

// Those whose routes need a look.
PrefixMask ExportSurvey::candidates(const Table& table, PrefixGroup group) const {
  if (telltale_.filter || !changed_records_) return group.prefixes;
  effort::spend(steps_to_look_up * count_bits(group.prefixes));
  PrefixMask found = 0;
  for (const unsigned place : SetBits{group.prefixes}) {
    if (changed_records_->contains(table.prefixes.prefix(prefix_id(group.page, place))))
      found |= bit(place);
  }
  return found;
}

PrefixMask ExportSurvey::affected(const Table& table, PrefixGroup group, OfferId id) {
  if (id == OfferId::none) return 0;
  PrefixMask found = 0;
  for_each_exported_label(
      table, id, group, telltale_.reads_labels(),
      [&](PrefixGroup part, Label label) { found |= affected(table, part, id, label); });
  return found;
}

PrefixMask ExportSurvey::affected(const Table& table, PrefixGroup group, OfferId id, Label label) {
  effort::spend(table.offers[id].words().size() / 2);
  table.unpack(id, unfiltered_, label);
  const Assessment assessment = table.offers[id].assessment();
  // Rules validate a request in a way of their own. Only a client is sent a served route.
  if (unfiltered_.has(Community::blackhole) || assessment.is_blackhole_request ||
      assessment.reach == Reach::blackhole_takers || (assessment.is_served && !telltale_.server)) {
    return group.prefixes;
  }
  const Asn origin = unfiltered_.origin_as(telltale_.own_asn);
  const Family family = table.prefixes.family(group.page);
  std::optional<PrefixClass> last_class;
  bool is_refused = false;
  PrefixMask found = 0;
  for (const unsigned place : SetBits{group.prefixes}) {
    const Prefix prefix = table.prefixes.prefix(prefix_id(group.page, place));
    if (telltale_.filter) {
      const PrefixClass prefix_class = telltale_.classify(prefix, unfiltered_);
      if (std::exchange(last_class, prefix_class) != prefix_class)
        is_refused = !route_.rewrite(table, id, family, telltale_, prefix_class, label).accepted;
    }
    if (is_refused || verdict(old_roas_.get(), prefix, origin, tells_valid_) !=
                          verdict(new_roas_.get(), prefix, origin, tells_valid_))
      found |= bit(place);
  }
  return found;
}

}  // namespace kestrel
