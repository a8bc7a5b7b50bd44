#include "core/output/export_sieve.hpp"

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

}  // namespace

ExportSieve::ExportSieve(const Table& table, const ExportProfile& before,
                         const ExportProfile& after)
    : table_{table}, telltale_{.own_asn = after.own_asn, .server = after.server} {
  ExportProfile edited = before;
  edited.filter = after.filter;
  edited.roas = after.roas;
  if (!edited.encodes_like(after)) return;
  edited.roas = before.roas;
  if (!edited.encodes_like(before)) {
    telltale_ = after;
    telltale_.neighbor_address.reset();  // others share the sieve
    telltale_.filter = after.filter ? after.filter->telltale(before.filter.get())
                                    : before.filter->telltale(nullptr);
    if (!telltale_.filter) return;
    telltale_.roas = validates(after) ? after.roas : before.roas;
    if (!validates(telltale_)) telltale_.roas = nullptr;
  }
  is_of_use_ = true;
  if (!validates(before) || !validates(after) || before.roas == after.roas) return;
  old_roas_ = before.roas;
  new_roas_ = after.roas;
  tells_valid_ =
      before.filter->tells_valid_from_not_found() || after.filter->tells_valid_from_not_found();
  if (old_roas_ && new_roas_) changed_records_ = new_roas_->changes_since(*old_roas_);
}

bool ExportSieve::is_like(const ExportSieve& other) const {
  return old_roas_ == other.old_roas_ && new_roas_ == other.new_roas_ &&
         tells_valid_ == other.tells_valid_ && telltale_.encodes_like(other.telltale_);
}

void ExportSieve::sift(RowId row) {
  found_.clear();
  const Row& routes = table_.rows[row];
  // A route server's client may hold any of them.
  const auto offers = telltale_.server ? routes.offers() : std::span{&routes.installed, 1};
  for (PrefixGroup room; const PrefixGroup all : table_.rows.members(row, room)) {
    PrefixMask found = 0;
    for (const OfferId offer : offers) {
      if (!table_.offers.rank(offer).is_eligible()) continue;
      table_.for_each_place(offer, all, [&](PrefixGroup /*ids*/, PrefixGroup places) {
        table_.for_each_id({places.page, affected(offer, places)},
                           [&](PrefixGroup ids) { found |= ids.prefixes; });
      });
    }
    if (found != 0) found_.push_back({all.page, found});
  }
}

PrefixMask ExportSieve::affected(OfferId offer, PrefixGroup places) {
  if (!telltale_.filter && changed_records_) {
    effort::spend(steps_to_look_up * count_bits(places.prefixes));
    for (const unsigned place : SetBits{places.prefixes}) {
      if (!changed_records_->contains(table_.prefixes.prefix(prefix_id(places.page, place))))
        places.prefixes &= ~bit(place);
    }
    if (places.prefixes == 0) return 0;
  }
  const Offer route = table_.offers[offer];
  if (!route.is_labelled() || !(telltale_.reads_labels() || route.is_tailed()))
    return affected(offer, places, {});
  PrefixMask found = 0;
  table_.prefixes.labels(places.page).for_each(places.prefixes, [&](PrefixMask part, Label label) {
    found |= affected(offer, {places.page, part}, label);
  });
  return found;
}

PrefixMask ExportSieve::affected(OfferId offer, PrefixGroup places, Label label) {
  effort::spend(table_.offers[offer].words().size() / 2);
  table_.unpack(offer, unfiltered_, label);
  const Assessment assessment = table_.offers[offer].assessment();
  // Rules validate a request in a way of their own. Only a client is sent a served route.
  if (unfiltered_.has(Community::blackhole) || assessment.is_blackhole_request ||
      assessment.reach == Reach::blackhole_takers || (assessment.is_served && !telltale_.server))
    return places.prefixes;
  const Asn origin = unfiltered_.origin_as(telltale_.own_asn);
  std::optional<PrefixClass> last_class;
  bool is_refused = false;
  PrefixMask found = 0;
  for (const unsigned place : SetBits{places.prefixes}) {
    const Prefix prefix = table_.prefixes.prefix(prefix_id(places.page, place));
    const PrefixClass its = telltale_.classify(prefix, unfiltered_);
    if (telltale_.filter && std::exchange(last_class, its) != its)
      is_refused = !route_.rewrite(table_, offer, family_of(offer), telltale_, its, label).accepted;
    if (is_refused || verdict(old_roas_.get(), prefix, origin, tells_valid_) !=
                          verdict(new_roas_.get(), prefix, origin, tells_valid_))
      found |= bit(place);
  }
  return found;
}

}  // namespace kestrel
