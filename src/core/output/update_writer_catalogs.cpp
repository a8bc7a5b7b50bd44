// What the writer does only for prefixes that are in catalogs. A recipient that knows a catalog
// gets sets of its entries, and any other gets their prefixes in UPDATEs.

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "core/output/disclosure.hpp"
#include "core/output/update_writer.hpp"
#include "core/table/bundles.hpp"

namespace kestrel {
namespace {

// Each is searched for among the others, so a bundle is split into no more at a time.
constexpr std::size_t most_shares = 64;

}  // namespace

// An internal neighbor judges by a route under that name who else may see the catalog.
SlotMask UpdateWriter::taking_name_of(const Catalog& catalog) const {
  return names_.knowing(catalog.id) & ~(catalog_ == catalog.id ? 0 : recipients_.internal());
}

bool UpdateWriter::announce_bundle(RowRef row, SlotMask targets) {
  const Catalog& catalog = table_.catalog_of(row.page);
  EntrySet rest{table_.bundle(row).entries};
  shares_.clear();
  do {
    PrefixGroup places = within_a_round(first_block(catalog, rest));
    const SlotMask accepted = encode_for(targets & audience_, places);
    const SlotMask by_name = accepted & taking_name_of(catalog) & ~spelling_;
    const bool is_whole = accepted == by_name && (targets & discerning_) == 0;
    const EntrySet part = is_whole ? rest : EntrySet{lowest_bit(rest.blocks()), places.prefixes};
    add_named(catalog, part, by_name);
    if (accepted != by_name) {
      list_announced_rows();
      announced_rows_ = {places, accepted & ~by_name};
    }
    add_share(accepted, part);
    rest -= part;
  } while (!rest.empty() && !has_written_enough() && shares_.size() < most_shares);

  for (const auto& [accepted, entries] : shares_) {
    const RowRef part = isolate(table_, row, entries);
    record(part, targets, accepted);
    merge_bundle(table_, part);
  }
  return rest.empty();
}

void UpdateWriter::add_share(SlotMask recipients, const EntrySet& entries) {
  const auto same = std::ranges::find(shares_, recipients, &Share::recipients);
  (same != shares_.end() ? *same : shares_.emplace_back(recipients)).entries |= entries;
}

EntrySet UpdateWriter::entries_at(PrefixGroup rows) {
  EntrySet entries;
  if (const PageRole role = table_.catalogs.role(rows.page); role.catalog == catalog_) {
    entries.add(role.block, rows.prefixes);
  } else {
    for (const unsigned place : SetBits{rows.prefixes}) {
      entries.add(table_.twins.leave_by(prefix_id(rows.page, place), catalog_).value());
    }
  }
  return entries;
}

SlotMask UpdateWriter::announce_by_name(PrefixGroup rows, SlotMask recipients) {
  const SlotMask by_name = recipients & names_.knowing(catalog_) & ~spelling_;
  if (by_name != 0) add_named(table_.catalogs[catalog_], entries_at(rows), by_name);
  return recipients & ~by_name;
}

// Any of a prefix's catalogs will do. The one by which its route last left is likeliest to be that
// of others which go at the same time.
SlotMask UpdateWriter::withdraw_by_name(PrefixGroup rows, SlotMask recipients) {
  const PageRole role = table_.catalogs.role(rows.page);
  if (role.catalog != no_catalog) {
    if (const SlotMask knowing = recipients & names_.knowing(role.catalog); knowing != 0) {
      catalogs_.withdraw(table_.catalogs[role.catalog], {role.block, rows.prefixes}, knowing);
      recipients &= ~knowing;
    }
  }
  const bool is_annex = table_.page(rows.page).use() == PageUse::annex;
  const PrefixMask twins = rows.prefixes & (is_annex ? ~0ULL : table_.twins.in_page(rows.page));
  const SlotMask takers = recipients & names_.takers();
  if (twins == 0 || takers == 0) return recipients;
  if (twins != rows.prefixes) add_withdrawn({rows.page, rows.prefixes & ~twins}, takers);
  for (const unsigned place : SetBits{twins}) {
    const PrefixId row = prefix_id(rows.page, place);
    SlotMask left = takers;
    const auto withdraw_from = [&](Home home) {
      const SlotMask knowing = left & names_.knowing(home.catalog);
      if (knowing != 0) withdrawn_entries_.push_back({knowing, home});
      left &= ~knowing;
    };
    withdraw_from(table_.twins.first_home(row));
    if (left != 0) std::ranges::for_each(table_.twins.homes_of(row), withdraw_from);
    if (left != 0) add_withdrawn({rows.page, bit(place)}, left);
  }
  return recipients & ~takers;
}

void UpdateWriter::write_withdrawn_entries() {
  if (withdrawn_entries_.empty()) return;
  const auto key = [](const WithdrawnEntry& of) {
    return __uint128_t{of.home.catalog} << bank_size | of.recipients;
  };
  std::vector<WithdrawnEntry> all = std::exchange(withdrawn_entries_, {});
  for (const WithdrawnEntry& entry : all) table_.catalogs.prefetch(entry.home.catalog);
  boost::sort::pdqsort_branchless(all.begin(), all.end(), [&](const auto& one, const auto& other) {
    return key(one) < key(other);
  });
  for (const WithdrawnEntry& entry : all) prefetch_line(&table_.catalogs[entry.home.catalog]);
  for (auto next = all.begin(); next != all.end();) {
    const WithdrawnEntry& first = *next;
    EntrySet entries;
    for (; next != all.end() && key(*next) == key(first); ++next) entries.add(next->home.entry);
    catalogs_.withdraw(table_.catalogs[first.home.catalog], entries, first.recipients);
  }
}

void UpdateWriter::add_named(const Catalog& catalog, const EntrySet& entries, SlotMask recipients) {
  if (recipients == 0) return;
  if (&catalog != named_.catalog || recipients != named_.recipients) {
    flush_named();
  }
  named_.catalog = &catalog;
  named_.recipients = recipients;
  named_.entries |= entries;
}

void UpdateWriter::flush_named() {
  if (named_.entries.empty()) return;
  for (std::size_t kind = 0, left = named_.recipients; left != 0; ++kind) {
    const SlotMask members = recipients_.kinds()[kind] & left;
    if (members == 0) continue;
    left &= ~members;
    const auto announce = [&](const EntrySet& part, const ExportedRoute& head,
                              std::uint64_t number) {
      catalogs_.announce(*named_.catalog, part, head, number, members);
    };
    const Encoding& encoding = encodings_[kind];
    is_tailed_ ? encoding.heads.for_each(named_.entries, announce)
               : announce(named_.entries, encoding.route, encoding.number);
  }
  named_.entries.clear();
}

SlotMask UpdateWriter::name_catalog(const Catalog& catalog, SlotMask targets) {
  SlotMask strangers = targets & audience_ & names_.strangers(catalog.id);
  if (strangers == 0) return audience_ & names_.fetching(catalog.id);
  const OfferId route = offer_;
  if (catalog_ == catalog.id) strangers &= ~introduce(catalog, route, strangers);
  // A route that came in UPDATEs may go by a name that another route could disclose.
  for (const CatalogOffer& offer : catalog.offers) {
    if (strangers == 0 || !offer.is_eligible || table_.offers[offer.id].catalog() != catalog.id)
      continue;
    strangers &= ~introduce(catalog, offer.id, strangers);
  }
  start_route(route, catalog.family);
  return audience_ & names_.fetching(catalog.id);
}

// Those whose filters also pass what the naming offer's source really offers for each entry.
SlotMask UpdateWriter::passing_other_offers(const Catalog& catalog, OfferId naming,
                                            SlotMask recipients) {
  SlotMask asked = recipients & recipients_.filtered();
  if (asked == 0) return recipients;
  recipients &= ~asked;
  const Slot source = table_.offers[naming].source();
  const auto judge = [&](OfferId offer, PrefixGroup rest) {
    if (offer == naming || offer == OfferId::none || !table_.offers[offer].is_eligible()) return;
    start_route(offer, catalog.family);
    while (rest.prefixes != 0 && asked != 0) {
      PrefixGroup places = rest;
      asked = encode_for(asked, places);
      rest.prefixes &= ~places.prefixes;
    }
  };
  for (const CatalogOffer& offer : catalog.offers) {
    if (offer.source == source)
      for_each_block(catalog, offer.entries, [&](PrefixGroup places) { judge(offer.id, places); });
  }
  catalog.for_each_spilled([&](PrefixGroup rows) {
    const RoutePage& page = table_.page(rows.page);
    for_each_row(table_, rows, [&](PrefixGroup part, RowIndex row) {
      if (row != no_row) judge(page.offer(row, page.column_of(source)), part);
    });
  });
  return recipients | asked;
}

// A body shows every entry. So a catalog is named only to those who may have this offer, whose
// filters would pass it for any entry, and from whom none must be kept. Returns those on whom that
// is settled.
SlotMask UpdateWriter::introduce(const Catalog& catalog, OfferId offer, SlotMask strangers) {
  start_route(offer, catalog.family);
  const SlotMask allowed = strangers & audience_;
  if (allowed == 0) return 0;
  SlotMask passing =
      may_see_all_entries(table_, recipients_, catalog, table_.offers[offer].source(), allowed);
  if (is_tailed_) passing = taking_all_tails(catalog, passing);
  for (EntrySet rest = EntrySet::all(catalog.size); !rest.empty() && passing != 0 && !is_tailed_;) {
    PrefixGroup places = first_block(catalog, rest);
    passing = encode_for(passing, places) & ~spelling_;
    if ((passing & discerning_) == 0) break;
    rest.remove(lowest_bit(rest.blocks()), places.prefixes);
  }
  passing = passing_other_offers(catalog, offer, passing);
  names_.name(catalog, passing);
  names_.exclude(catalog.id, allowed & ~passing);
  return allowed;
}

void UpdateWriter::withdraw_bundle(RowRef row, SlotMask targets) {
  const Catalog& catalog = table_.catalog_of(row.page);
  const Bundle& bundle = table_.bundle(row);
  const SlotMask by_name = targets & names_.knowing(catalog.id);
  if (by_name != 0) catalogs_.withdraw(catalog, EntrySet{bundle.entries}, by_name);
  if (by_name == targets) return;
  for_each_block(catalog, bundle.entries,
                 [&](PrefixGroup places) { add_withdrawn(places, targets & ~by_name); });
}

void UpdateWriter::withdraw_bundle_if_refused(RowRef row, SlotMask targets) {
  const Catalog& catalog = table_.catalog_of(row.page);
  if (is_tailed_) {
    encode_heads(catalog, targets);
    targets &= ~heads_.headed;
  }
  shares_.clear();
  for (EntrySet rest{table_.bundle(row).entries}; !rest.empty();) {
    PrefixGroup places = first_block(catalog, rest);
    const SlotMask refused = targets & ~encode_for(targets, places);
    const EntrySet part =
        (targets & discerning_) == 0 ? rest : EntrySet{lowest_bit(rest.blocks()), places.prefixes};
    if (refused != 0) add_share(refused, part);
    rest -= part;
    if (!rest.empty() && shares_.size() < most_shares) continue;
    for (const auto& [those, entries] : shares_) withdraw(isolate(table_, row, entries), those, 0);
    shares_.clear();
  }
}

}  // namespace kestrel
