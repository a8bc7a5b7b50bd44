// What the writer does only for prefixes that are in catalogs. A recipient that knows a catalog
// gets sets of its entries, and any other gets their prefixes in UPDATEs.

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "core/output/awaited_names.hpp"
#include "core/output/disclosure.hpp"
#include "core/output/entry_rows.hpp"
#include "core/output/update_writer.hpp"
#include "core/table/bundles.hpp"

namespace kestrel {
namespace {

// Each is searched for among the others, so a bundle is split into no more at a time.
constexpr std::size_t most_shares = 64;

// Charges the split to those targets whose filters are `dividing`, or else to all that could be.
RowRef isolate_for(Table& table, const Recipients& recipients, SlotMask targets, SlotMask dividing,
                   RowRef bundle, const EntrySet& part) {
  const SlotMask able = targets & recipients.discerning();
  return table.divide_for(recipients.bank(), (able & dividing) != 0 ? able & dividing : able,
                          bundle.page, [&] { return isolate(table, bundle, part); });
}

}  // namespace

// An internal neighbor judges by a route under that name who else may see the list that it knows.
// So that must hold no more than the route's source named, unless it may go as far anyway.
SlotMask UpdateWriter::taking_name_of(const Catalog& catalog, const EntrySet& entries) const {
  const SlotMask knowing = names_.knowing(catalog.id, entries);
  if (catalog_ != catalog.id) return knowing & ~recipients_.internal();
  if (!catalog.has_had_editions) return knowing;
  const Assessment route = table_.offers[offer_].assessment();
  SlotMask misled = knowing & recipients_.internal() & ~names_.named_for(catalog.id, route.reach);
  if (misled == 0) return knowing;
  const EntrySet named = entries_named_by(table_, catalog, route.source);
  if (named.count() == catalog.size) return knowing;
  names_.for_each_edition(catalog.id, misled, [&](const Edition& edition, SlotMask those) {
    if (named.includes(edition.shared())) misled &= ~those;
  });
  return knowing & ~misled;
}

bool UpdateWriter::announce_bundle(RowRef row, SlotMask targets) {
  const Catalog& catalog = table_.catalog_of(row.page);
  EntrySet rest{table_.bundle(row).entries};
  for (std::size_t parts = 1;; ++parts) {
    EntrySet alike{rest};
    keep_alike_for(targets & audience_, catalog, alike);
    rest -= alike;
    const RowRef part = isolate_for(table_, recipients_, targets, heads_.refusing, row, alike);
    const SlotMask due = targets & ~(audience_ & awaiting_name(table_, names_, part));
    if (due != 0 && !announce_alike(part, alike, due)) {
      has_split_rows_ |= !rest.empty();
      return false;
    }
    if (rest.empty()) return true;
    effort::spend(effort::in_a_row);
    if (parts == most_shares || has_written_enough()) return false;
  }
}

// Narrows the entries to those that each target knows or lacks, and passes or refuses, as it does
// the first.
void UpdateWriter::keep_alike_for(SlotMask targets, const Catalog& catalog, EntrySet& entries) {
  const auto keep_alike_in = [&](const StoredEntries& some) {
    some.has(entries.first()) ? entries &= some : entries -= some;
  };
  names_.for_each_edition(catalog.id, targets, [&](const Edition& edition, SlotMask /*those*/) {
    keep_alike_in(edition.shared());
  });
  for_each_refusal(
      encode_heads(catalog, targets),
      [&](SlotMask /*those*/, const StoredEntries& refused) { keep_alike_in(refused); });
}

// The entries are the bundle's.
bool UpdateWriter::announce_alike(RowRef row, const EntrySet& entries, SlotMask targets) {
  const Catalog& catalog = table_.catalog_of(row.page);
  if (by_class(targets) != 0) targets = announce_by_class(row, catalog, entries, targets);
  if (targets == 0) {
    merge_bundle(table_, row);
    return true;
  }
  const SlotMask taking_name = taking_name_of(catalog, entries);
  EntrySet rest{entries};
  shares_.clear();
  do {
    PrefixGroup places = within_a_round(first_block(catalog, rest));
    const SlotMask accepted = encode_for(targets & audience_, places);
    const SlotMask by_name = accepted & taking_name & ~spelling_;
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

  SlotMask dividing = 0;
  for (const Share& share : shares_) dividing |= share.recipients ^ shares_.front().recipients;
  for (const auto& [accepted, share] : shares_) {
    const RowRef part = isolate_for(table_, recipients_, targets, dividing, row, share);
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
  SlotMask by_name = recipients & names_.knowing(catalog_) & ~spelling_;
  if (by_name == 0) return recipients;
  const EntrySet entries = entries_at(rows);
  by_name &= taking_name_of(table_.catalogs[catalog_], entries);
  add_named(table_.catalogs[catalog_], entries, by_name);
  return recipients & ~by_name;
}

// Any of a prefix's catalogs will do. The one by which its route last left is likeliest to be that
// of others which go at the same time.
SlotMask UpdateWriter::withdraw_by_name(PrefixGroup rows, SlotMask recipients) {
  const PageRole role = table_.catalogs.role(rows.page);
  if (role.catalog != no_catalog) {
    const EntrySet entries{role.block, rows.prefixes};
    if (const SlotMask knowing = recipients & names_.knowing(role.catalog, entries); knowing != 0) {
      write_withdrawal(table_.catalogs[role.catalog], entries, knowing);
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
      const SlotMask knowing = left & names_.knowing(home.catalog, {home.entry / block_size,
                                                                    bit(home.entry % block_size)});
      if (knowing != 0) withdrawn_entries_.push_back({knowing, home});
      left &= ~knowing;
    };
    withdraw_from(table_.twins.first_home(row));
    if (left != 0) std::ranges::for_each(table_.twins.homes_of(row), withdraw_from);
    if (left != 0) add_withdrawn({rows.page, bit(place)}, left);
  }
  return recipients & ~takers;
}

void UpdateWriter::write_withdrawal(const Catalog& catalog, const EntrySet& entries,
                                    SlotMask recipients) {
  names_.for_each_set(catalog, entries, recipients, [&](NamedSet set, SlotMask those) {
    catalogs_.withdraw(catalog, set, those);
  });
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
    write_withdrawal(table_.catalogs[first.home.catalog], entries, first.recipients);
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
      names_.for_each_set(*named_.catalog, part, members, [&](NamedSet set, SlotMask those) {
        catalogs_.announce(*named_.catalog, set, head, number, those);
      });
    };
    const Encoding& encoding = encodings_[kind];
    named_.catalog == heads_.catalog && (members & heads_.decided) != 0
        ? encoding.heads.for_each(named_.entries, announce)
        : announce(named_.entries, encoding.route, encoding.number);
  }
  named_.entries.clear();
}

SlotMask UpdateWriter::name_catalog(const Catalog& catalog, RowRef row, SlotMask targets) {
  SlotMask strangers = targets & audience_ & names_.strangers(catalog.id);
  if (strangers == 0) return audience_ & names_.fetching(catalog.id);
  const OfferId route = offer_;
  EntrySet due;
  for_each_entry_of(table_, row, catalog.id,
                    [&](unsigned block, std::uint64_t places) { due.add(block, places); });
  if (catalog_ == catalog.id) strangers &= ~introduce(catalog, route, due, strangers);
  const auto bears_the_name = [&](const CatalogOffer& offer) {
    return offer.is_eligible && table_.offers[offer.id].catalog() == catalog.id;
  };
  // A route that came in UPDATEs may go by a name that another route could disclose. But whoever is
  // refused the installed route has no use for that name.
  if (strangers != 0 && std::ranges::any_of(catalog.offers, bears_the_name)) {
    start_route(route, catalog.family);
    for_each_block(catalog, due,
                   [&](PrefixGroup places) { strangers = passing_each(strangers, places); });
    for (const CatalogOffer& offer : catalog.offers) {
      if (strangers != 0 && bears_the_name(offer))
        strangers &= ~introduce(catalog, offer.id, due, strangers);
    }
  }
  start_route(route, catalog.family);
  return audience_ & names_.fetching(catalog.id);
}

// Those who take the route being announced for all of the prefixes.
SlotMask UpdateWriter::passing_each(SlotMask recipients, PrefixGroup group) {
  while (group.prefixes != 0 && recipients != 0) {
    PrefixGroup places = group;
    recipients = encode_for(recipients, places);
    group.prefixes &= ~places.prefixes;
  }
  return recipients;
}

// Those whose filters also pass what the naming offer's source really offers for each entry.
SlotMask UpdateWriter::passing_other_offers(const Catalog& catalog, OfferId naming,
                                            const EntrySet& shown, SlotMask recipients) {
  SlotMask asked = recipients & recipients_.filtered();
  if (asked == 0) return recipients;
  recipients &= ~asked;
  const Slot source = table_.offers[naming].source();
  const auto is_other = [&](OfferId offer) {
    return offer != naming && offer != OfferId::none && table_.offers[offer].is_eligible();
  };
  for (const CatalogOffer& offer : catalog.offers) {
    if (offer.source != source || !is_other(offer.id)) continue;
    const EntrySet entries{offer.entries, shown};
    start_route(offer.id, catalog.family);
    const SlotMask decided = encode_heads(catalog, asked);
    SlotMask others = asked & ~decided;
    for_each_block(catalog, entries,
                   [&](PrefixGroup places) { others = passing_each(others, places); });
    asked = others | passing_all(decided, entries);
  }
  for_each_row_part(table_, catalog, EntrySet{catalog.spilled, shown}, [&](const RowPart& part) {
    const RoutePage& page = table_.page(part.row.page);
    const OfferId offer = page.offer(part.row.row, page.column_of(source));
    if (!is_other(offer)) return;
    start_route(offer, catalog.family);
    asked = passing_each(asked, {part.row.page, part.places});
  });
  return recipients | asked;
}

// A body shows all its entries. So a neighbor who may have this offer is named only those for which
// its filter would pass it, and that need not be kept from it. Nobody is named a list whose AS is
// in one of its tails. Returns those on whom that is settled.
SlotMask UpdateWriter::introduce(const Catalog& catalog, OfferId offer, const EntrySet& due,
                                 SlotMask strangers) {
  start_route(offer, catalog.family);
  const SlotMask allowed = strangers & audience_;
  if (allowed == 0) return 0;
  const Assessment route = table_.offers[offer].assessment();
  EntrySet shown = entries_named_by(table_, catalog, route.source);
  SlotMask passing = may_see_entries(table_, recipients_, catalog, route.source, allowed, shown);
  passing &= ~in_a_tail(catalog, passing);
  const SlotMask decided = encode_heads(catalog, passing);
  passing = is_tailed_ ? 0 : passing & ~decided;
  for (EntrySet rest{shown}; !rest.empty() && passing != 0;) {
    PrefixGroup places = first_block(catalog, rest);
    passing = encode_for(passing, places) & ~spelling_;
    if ((passing & discerning_) == 0) break;
    rest.remove(lowest_bit(rest.blocks()), places.prefixes);
  }
  shares_.clear();
  shares_.push_back({passing | (decided & ~heads_.refusing), shown});
  for_each_refusal(decided, [&](SlotMask those, const StoredEntries& refused) {
    shares_.push_back({those, shown});
    shares_.back().entries -= refused;
  });
  SlotMask settled = allowed;
  for (const auto& [those, entries] : shares_) {
    // A list is named only along with a route for one of its entries.
    if (!entries.empty() && !entries.intersects(due)) {
      settled &= ~those;
      continue;
    }
    const SlotMask named = passing_other_offers(catalog, offer, entries, those);
    names_.name(catalog, entries, route.reach, named);
  }
  names_.exclude(catalog.id, settled & names_.strangers(catalog.id));
  return settled;
}

void UpdateWriter::withdraw_bundle(RowRef row, SlotMask targets) {
  const Catalog& catalog = table_.catalog_of(row.page);
  const EntrySet entries{table_.bundle(row).entries};
  const auto spell_out = [&](const EntrySet& some, SlotMask those) {
    for_each_block(catalog, some, [&](PrefixGroup places) { add_withdrawn(places, those); });
  };
  const SlotMask by_name = targets & names_.knowing(catalog.id);
  write_withdrawal(catalog, entries, by_name);
  names_.for_each_edition(catalog.id, by_name, [&](const Edition& edition, SlotMask those) {
    EntrySet lacking{entries};
    lacking -= edition.shared();
    spell_out(lacking, those);
  });
  if (by_name != targets) spell_out(entries, targets & ~by_name);
}

void UpdateWriter::withdraw_bundle_if_refused(RowRef row, SlotMask targets) {
  const Catalog& catalog = table_.catalog_of(row.page);
  targets &= ~passing_all(encode_heads(catalog, targets), EntrySet{table_.bundle(row).entries});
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
