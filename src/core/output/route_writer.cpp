#include "core/output/route_writer.hpp"

#include "core/output/disclosure.hpp"
#include "core/output/shared_rules.hpp"

namespace kestrel {
namespace {

// A round ends only between parcels.
constexpr std::size_t most_prefixes_to_spell = 2048;
constexpr std::size_t most_groups = 1024;
constexpr std::ptrdiff_t groups_ahead = 2;  // whose keys and labels are being loaded
constexpr std::size_t bytes_for_a_block = 8;

}  // namespace

SlotMask RouteWriter::name_catalog(OfferId offer, PrefixGroup places, SlotMask recipients) {
  const PageRole role = table_.catalogs.role(places.page);
  const EntrySet due{role.block, places.prefixes};
  if (const SlotMask strangers = recipients & names_.strangers(role.catalog); strangers != 0)
    introduce(table_, recipients_, names_, table_.catalogs[role.catalog], offer, due, strangers);
  // A route that could not go by that name has no reason to wait for it.
  SlotMask waiting = recipients & names_.fetching(role.catalog);
  names_.for_each_edition(role.catalog, waiting, [&](const Edition& edition, SlotMask those) {
    if (!edition.shared().intersects(due)) waiting &= ~those;
  });
  return waiting;
}

void RouteWriter::add_to_parcel(News news, std::span<const PrefixGroup> ids) {
  const OfferId offer = news.offer;
  if (is_named(offer)) news.offer = named_by(offer, 0);
  Parcel& parcel = parcel_for(news);
  for (const PrefixGroup group : ids) {
    parcel.prefixes += count_bits(group.prefixes);
    table_.for_each_place(offer, group, [&](PrefixGroup /*ids*/, PrefixGroup places) {
      parcel.places.push_back(places);
    });
  }
  limit(parcel);
}

void RouteWriter::withdraw(std::span<const PrefixGroup> ids, SlotMask recipients) {
  const auto add = [this](PrefixGroup group, SlotMask those) {
    if (group.prefixes == 0 || those == 0) return;
    Parcel& parcel = parcel_for({OfferId::none, those});
    parcel.places.push_back(group);
    parcel.prefixes += count_bits(group.prefixes);
    limit(parcel);
  };
  for (const PrefixGroup group : ids) {
    SlotMask usual = recipients;
    for (const unsigned position : SetBits{recipients & holdings_.refusers(group)}) {
      const PrefixMask lacking = holdings_.forget_refusals(position, group);
      if (lacking == 0) continue;
      usual &= ~bit(position);
      add({group.page, group.prefixes & ~lacking}, bit(position));
    }
    add(group, usual);
  }
}

// Additions are counted as if all were accepted, so a refusal always takes from the count.
void RouteWriter::refuse(PrefixGroup places, SlotMask recipients, Effect effect) {
  for (const unsigned position : SetBits{recipients}) {
    table_.for_each_id(places, [&](PrefixGroup ids) {
      ids.prefixes = holdings_.refuse(position, ids);
      if (effect == Effect::adds) {
        holdings_.add_to_counts(bit(position), -std::ptrdiff_t{count_bits(ids.prefixes)});
      } else if (ids.prefixes != 0) {
        refused_.emplace_back(position, ids);
      }
    });
  }
}

PrefixMask RouteWriter::put_off(PrefixGroup places, unsigned position) {
  const auto note = [&](PrefixGroup ids) {
    effort::spend(1);
    ids.prefixes &= holdings_.refused(position, ids.page);
    if (ids.prefixes != 0) put_off_.emplace_back(position, ids);
    return ids.prefixes;
  };
  const PrefixMask aliases = places.prefixes & table_.twins.aliases(places.page);
  PrefixMask found = note({places.page, places.prefixes & ~aliases});
  for (const unsigned place : SetBits{aliases}) {
    if (note(group_of(table_.twins.id_at(prefix_id(places.page, place)))) != 0) found |= bit(place);
  }
  return found;
}

// For those to whom the outcome would add prefixes. Returns them.
inline SlotMask RouteWriter::spell_out_held_part(const ExportJudge::Outcome& outcome,
                                                 SlotMask among) {
  if (among != 0) among &= refusers_at(outcome.places);
  for (const unsigned position : SetBits{among}) {
    ExportJudge::Outcome held = outcome;
    held.places.prefixes &= ~put_off(outcome.places, position);
    if (held.places.prefixes == outcome.places.prefixes) {
      among &= ~bit(position);
    } else if (held.places.prefixes != 0) {
      updates_.announce(held, bit(position));
    }
  }
  return among;
}

inline void RouteWriter::note_accepted(PrefixGroup places, SlotMask recipients, Effect effect) {
  if (effect != Effect::replaces) return;
  for (const unsigned position : SetBits{recipients & refusers_at(places)}) {
    table_.for_each_id(places, [&](PrefixGroup ids) {
      holdings_.add_to_counts(bit(position), count_bits(holdings_.forget_refusals(position, ids)));
    });
  }
}

RouteWriter::Parcel& RouteWriter::parcel_for(const News& news) {
  for (std::size_t age = 1; age <= std::min(opened_, parcels_.size()); ++age) {
    if (Parcel& parcel = parcels_[(opened_ - age) % parcels_.size()]; parcel.news == news)
      return parcel;
  }
  Parcel& parcel = parcels_[opened_++ % parcels_.size()];
  write(parcel);
  parcel.news = news;
  return parcel;
}

inline void RouteWriter::limit(Parcel& parcel) {
  if (parcel.prefixes < std::min(most_prefixes_to_spell,
                                 prefixes_in_a_round(parcel.news.offer, parcel.news.recipients)))
    return;
  const CatalogId catalog = table_.catalogs.role(parcel.places.back().page).catalog;
  if (parcel.places.size() >= most_groups ||
      (parcel.news.recipients & ~names_.knowing(catalog)) != 0)
    write(parcel);
}

void RouteWriter::finish() {
  for (std::size_t age = std::min(opened_, parcels_.size()); age > 0; --age)
    write(parcels_[(opened_ - age) % parcels_.size()]);
  opened_ = 0;
  std::ranges::stable_sort(refused_, {}, &decltype(refused_)::value_type::first);
  Parcel& parcel = parcels_.front();
  for (const auto& [position, ids] : refused_) {
    if (parcel.news != News{OfferId::none, bit(position)}) write(parcel);
    parcel.news = {OfferId::none, bit(position)};
    parcel.places.push_back(ids);
    parcel.prefixes += count_bits(ids.prefixes);
  }
  refused_.clear();
  write(parcel);
  updates_.finish();
}

void RouteWriter::write(Parcel& parcel) {
  if (parcel.places.empty()) return;
  const News& news = parcel.news;
  const auto count = static_cast<std::ptrdiff_t>(std::exchange(parcel.prefixes, 0));
  const bool withdraws = news.offer == OfferId::none;
  if (withdraws || news.effect == Effect::adds)
    holdings_.add_to_counts(news.recipients, withdraws ? -count : count);

  const bool may_be_named =
      (news.recipients & names_.takers()) != 0 && news.effect != Effect::vets &&
      (withdraws || is_named(news.offer) || table_.offers[news.offer].is_labelled());
  // By catalog, and then the loose pages. A set of entries takes its blocks in any order.
  const auto order = [&](PrefixGroup group) {
    const PageRole role = table_.catalogs.role(group.page);
    return std::uint64_t{role.catalog} << 32 |
           (role.catalog == no_catalog ? group.page : role.block * unsigned{!may_be_named});
  };
  std::vector<PrefixGroup>& places = parcel.places;
  if (!std::ranges::is_sorted(places, {}, order)) std::ranges::sort(places, {}, order);
  auto last = places.begin();
  for (const PrefixGroup group : places)
    group.page == last->page ? last->prefixes |= group.prefixes : (*++last = group).prefixes;
  const std::span<const PrefixGroup> all{places.begin(), last + 1};

  const auto is_listed = [this](PrefixGroup group) {
    return table_.catalogs.role(group.page).catalog != no_catalog;
  };
  const std::size_t listed =
      may_be_named ? std::ranges::partition_point(all, is_listed) - all.begin() : 0;
  for_each_catalog(all.first(listed), [&](const Catalog& catalog, const EntrySet& entries) {
    bytes_by_name_ += bytes_for_a_block * count_bits(entries.blocks());
    withdraws ? withdraw_by_name(catalog, entries, news.recipients)
              : announce_by_name(news, catalog, entries);
  });
  if (withdraws) {
    for (const PrefixGroup ids : all.subspan(listed)) withdraw_by_any_name(ids, news.recipients);
  } else if (listed < all.size()) {
    spell_out(news, all.subspan(listed), news.recipients);
  }
  places.clear();
}

template <typename Visit>
void RouteWriter::for_each_catalog(std::span<const PrefixGroup> places, const Visit& visit) {
  for (auto next = places.begin(); next != places.end();) {
    const CatalogId catalog = table_.catalogs.role(next->page).catalog;
    EntrySet entries;
    for (; next != places.end() && table_.catalogs.role(next->page).catalog == catalog; ++next)
      entries.add(table_.catalogs.role(next->page).block, next->prefixes);
    visit(table_.catalogs[catalog], entries);
  }
}

void RouteWriter::announce_by_name(const News& news, const Catalog& catalog,
                                   const EntrySet& entries) {
  SlotMask takers =
      news.recipients & taking_name_of(table_, recipients_, names_, catalog, news.offer);
  if (catalog.has_tails != table_.offers.rank(news.offer).is_tailed()) takers = 0;
  spell_out(news, catalog, entries, news.recipients & ~takers);
  const SlotMask discerning = catalog.has_tails ? takers : takers & recipients_.discerning();
  if (takers != discerning) announce_class(news, catalog, entries, {}, takers & ~discerning);
  if (discerning == 0) return;
  for (const SlotMask kind : recipients_.kinds()) {
    const SlotMask those = kind & discerning;
    if (those == 0) continue;
    const auto announce = [&](const EntrySet& part, std::optional<ExportClass> its) {
      its ? announce_class(news, catalog, part, *its, those)
          : spell_out(news, catalog, part, those);
    };
    for_each_export_class(table_, catalog, entries, news.offer,
                          recipients_[lowest_bit(those)].profile, std::ref(announce));
  }
}

void RouteWriter::announce_class(const News& news, const Catalog& catalog, const EntrySet& entries,
                                 const ExportClass& its, SlotMask recipients) {
  const SentPaths::Path path = paths_.make_known(news.offer, its, recipients);
  SlotMask knowing = recipients & path.knowing;
  for (const unsigned position : SetBits{knowing & putting_off(news)}) {
    EntrySet held;
    for (const unsigned block : SetBits{entries.blocks()}) {
      const PrefixMask all = entries.in_block(block);
      const PrefixMask added = put_off({catalog.pages[block], all}, position);
      if (added != 0) knowing &= ~bit(position);
      if (added != all) held.add(block, all & ~added);
    }
    if ((knowing & bit(position)) == 0 && !held.empty())
      announce_class({news.offer, bit(position)}, catalog, held, its, bit(position));
  }
  names_.for_each_set(catalog, entries, knowing, [&](NamedSet set, SlotMask those) {
    records_.write({.kind = RecordKind::announce, .number = catalog.id, .path = path.number}, set,
                   those);
  });
  if ((recipients & (path.refused | holdings_.with_refusals())) != 0) {
    for_each_block(catalog, entries, [&](PrefixGroup places) {
      refuse(places, recipients & path.refused, news.effect);
      note_accepted(places, knowing, news.effect);
    });
  }
  names_.for_each_edition(catalog.id, knowing, [&](const Edition& edition, SlotMask those) {
    EntrySet lacking{entries};
    lacking -= edition.shared();
    spell_out(news, catalog, lacking, those);
  });
  spell_out(news, catalog, entries, recipients & path.spelled_out);
}

void RouteWriter::spell_out(const News& news, const Catalog& catalog, const EntrySet& entries,
                            SlotMask recipients) {
  if (recipients == 0 || entries.empty()) return;
  boost::container::small_vector<PrefixGroup, most_blocks> places;
  for_each_block(catalog, entries, [&](PrefixGroup group) { places.push_back(group); });
  spell_out(news, {places.data(), places.size()}, recipients);
}

void RouteWriter::spell_out(const News& news, std::span<const PrefixGroup> places,
                            SlotMask recipients) {
  const auto spell_out_for = [&](SlotMask those, const ExportProfile& profile,
                                 const OwnTags& tags) {
    updates_.expect_tags(tags);
    spell_out_for_one_lot(news, places, those, profile);
  };
  const SlotMask refusing =
      for_each_lot(table_, recipients_, news.offer, places, recipients, spell_out_for);
  for (const PrefixGroup group : refusing != 0 ? places : places.first(0))
    refuse(group, refusing, news.effect);
}

void RouteWriter::spell_out_for_one_lot(const News& news, std::span<const PrefixGroup> places,
                                        SlotMask those, const ExportProfile& profile) {
  const bool is_tailed = table_.offers.rank(news.offer).is_tailed();
  const auto write = [&](const ExportJudge::Outcome& outcome) {
    SlotMask accepting = outcome.route != nullptr ? those : 0;
    if (is_tailed) accepting &= ~recipients_.on_tail(outcome.label);
    if (accepting != those) refuse(outcome.places, those & ~accepting, news.effect);
    accepting &= ~spell_out_held_part(outcome, accepting & putting_off(news));
    if (accepting == 0 && outcome.route != nullptr) updates_.end_route();
    if (accepting == 0 || news.effect == Effect::vets) return;
    updates_.announce(outcome, accepting);
    note_accepted(outcome.places, accepting, news.effect);
  };
  judge_.begin(news.offer, profile);
  for (const PrefixGroup& group : places) {
    if (&places.back() - &group >= groups_ahead) {
      const PrefixGroup soon = *(&group + groups_ahead);
      table_.prefixes.prefetch_run(first_of(soon),
                                   count_bits(soon.prefixes) * sizeof(std::uint64_t));
      table_.prefixes.labels(soon.page).prefetch();
    }
    if (judge_.for_any_label() == nullptr || news.effect == Effect::vets ||
        (those & refusers_at(group)) != 0 ||
        (group.prefixes & ~table_.prefixes.labels(group.page).labelled()) != 0) {
      judge_.for_each(group, write);
    } else {
      updates_.announce_labelled(*judge_.for_any_label(), group, those);
    }
  }
  updates_.end_route();
}

void RouteWriter::withdraw_by_name(const Catalog& catalog, const EntrySet& entries,
                                   SlotMask recipients) {
  const SlotMask knowing = recipients & names_.knowing(catalog.id);
  names_.for_each_set(catalog, entries, knowing, [&](NamedSet set, SlotMask those) {
    records_.write({RecordKind::withdraw, catalog.id}, set, those);
  });
  names_.for_each_edition(catalog.id, knowing, [&](const Edition& edition, SlotMask those) {
    EntrySet lacking{entries};
    lacking -= edition.shared();
    for_each_block(catalog, lacking, [&](PrefixGroup ids) { updates_.withdraw(ids, those); });
  });
  if (knowing == recipients) return;
  for_each_block(catalog, entries,
                 [&](PrefixGroup ids) { withdraw_by_any_name(ids, recipients & ~knowing); });
}

// A prefix has one route on a session, so any catalog that lists it can withdraw that.
void RouteWriter::withdraw_by_any_name(PrefixGroup ids, SlotMask recipients) {
  const PrefixMask twins = ids.prefixes & table_.twins.in_page(ids.page);
  SlotMask knowing = 0;
  CatalogId catalog = no_catalog;
  if ((recipients & names_.takers()) != 0 && twins != 0) {
    table_.twins.for_each_home(first_of({ids.page, twins}), [&](Twins::Home home) {
      if (knowing == 0)
        knowing = recipients &
                  names_.knowing(catalog = table_.catalogs.role(page_of(home.place)).catalog);
    });
  }
  EntrySet entries;
  PrefixMask listed = 0;
  for (const unsigned place : SetBits{knowing == 0 ? 0 : twins}) {
    table_.twins.for_each_home(prefix_id(ids.page, place), [&](Twins::Home home) {
      const PageRole role = table_.catalogs.role(page_of(home.place));
      if (role.catalog != catalog) return;
      entries.add(role.block, bit(place_of(home.place)));
      listed |= bit(place);
    });
  }
  if (knowing != 0) knowing &= names_.knowing(catalog, entries);
  if (knowing != 0) withdraw_by_name(table_.catalogs[catalog], entries, knowing);
  updates_.withdraw({ids.page, ids.prefixes & ~listed}, knowing);
  updates_.withdraw(ids, recipients & ~knowing);
}

}  // namespace kestrel
