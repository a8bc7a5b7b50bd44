#include "core/import/importer.hpp"

#include <array>

#include "core/table/route_labels.hpp"

namespace kestrel {
namespace {

void spend_on_classes(const ImportProfile& profile, PrefixMask prefixes) {
  if (profile.depends_on_prefix())
    effort::spend(effort::Steps{profile.roas ? 12U : 4U} * count_bits(prefixes));
}

}  // namespace

void Importer::add(const ImportProfile& profile, Update& update, Bytes body,
                   PerFamily<bool> families) {
  series_.end();
  // Withdrawals first: a prefix in both parts counts as announced (RFC 4271 §4.3).
  for (const Nlri nlri : update.withdrawn) {
    if (!nlri.bytes.empty()) batch_.withdraw(nlri);
  }
  for (const Announcement& announcement : update.announced) {
    const Nlri nlri = announcement.nlri;
    if (nlri.bytes.empty() || !families[nlri.family]) continue;
    update.attributes.next_hop = announcement.next_hop;
    update.attributes.link_local_next_hop = announcement.link_local_next_hop;
    if (update.treat_as_withdraw) {
      batch_.withdraw(nlri);
    } else if (profile.depends_on_prefix() || announcement.has_default_route) {
      announce_by_class(profile, update, nlri);
    } else {
      const Offer offer{policy_.judge(profile, update.attributes, update.path_fault, {})};
      const OfferBatch::Likeness likeness = batch_.announce(nlri, offer.words());
      if (likeness == OfferBatch::Likeness::none || !update.fault.empty()) continue;
      series_.begin(body, nlri.family,
                    likeness == OfferBatch::Likeness::but_for_lead && !profile.reads_labels() &&
                        offer.lead().size() == update.attributes.communities.size());
    }
  }
}

std::size_t Importer::add_alike(Bytes& input) {
  std::size_t count = 0;
  for (; series_.is_open() && !batch_.is_full(); ++count) {
    const UpdateSeries::Member member = series_.match(input);
    if (member.message_size == 0) break;
    batch_.announce_alike(member.prefixes, member.prefix_count, member.communities);
    input = input.subspan(member.message_size);
  }
  return count;
}

CatalogImporter* Importer::catalogs_after_updates(Slot source) {
  series_.end();
  return batch_.apply(source) ? &catalogs_ : nullptr;
}

bool Importer::commit(Slot source) {
  series_.end();
  return batch_.apply(source);
}

void Importer::announce_by_class(const ImportProfile& profile, const Update& update, Nlri nlri) {
  prefixes_.clear();
  for_each_prefix(nlri, [&](const Prefix& prefix) { prefixes_.push_back(prefix); });
  profile.prefetch(prefixes_);
  classified_.clear();
  std::uint32_t at = 0;
  for (const Prefix& prefix : prefixes_) {
    classified_.push_back({profile.classify(prefix, update.attributes), at});
    at += encoded_size(prefix.length());
  }
  if (!std::ranges::is_sorted(classified_)) std::ranges::sort(classified_);
  for (auto next = classified_.begin(); next != classified_.end();) {
    const PrefixClass prefix_class = next->prefix_class;
    one_class_.clear();
    for (; next != classified_.end() && next->prefix_class == prefix_class; ++next) {
      one_class_.append(
          nlri.bytes.subspan(next->position, encoded_size(nlri.bytes[next->position])));
    }
    batch_.announce({nlri.family, one_class_.bytes()},
                    policy_.judge(profile, update.attributes, update.path_fault, prefix_class));
  }
}

std::size_t Importer::reassess(const ImportProfile& profile, PageId id,
                               const std::optional<AffectedRoutes>& affected) {
  const RoutePage& page = table_.page(id);
  if (page.holds_bundles()) return 0;
  const bool reads_labels = profile.reads_labels() || table_.prefixes.has_tails(id);
  const std::size_t labels = reads_labels ? table_.prefixes.labels(id).count() : 0;
  if (page.use() == PageUse::entries) {
    catalogs_.reassess(profile, id, [&](OfferId offer, PrefixGroup places) {
      if (affected) {
        places.prefixes = pick_by_prefix(places, *affected) |
                          pick_by_attributes(profile, places, offer, *affected);
      }
      spend_on_classes(profile, places.prefixes);
      return places.prefixes;
    });
  }
  const Column column = page.column_of(profile.source);
  if (column == no_column) return labels;
  const PrefixMask picked = pick_out(profile, id, affected);
  spend_on_classes(profile, picked);
  assessor_.prefetch(profile, {id, picked});
  for_each_row(table_, {id, picked}, [&](PrefixGroup part, RowIndex row) {
    const OfferId old = page.offer(row, column);
    table_.unpack_received(old, received_);
    assessor_.begin(profile, received_, path_fault_of(table_.offers[old]), old,
                    table_.offers[old].catalog());
    assessor_.assess(part, table_.offers[old].is_labelled());
  });
  assignments_.install(profile.source);
  return labels;
}

// The page's affected prefixes that the neighbor offers.
PrefixMask Importer::pick_out(const ImportProfile& profile, PageId id,
                              const std::optional<AffectedRoutes>& affected) {
  const RoutePage& page = table_.page(id);
  const Column column = page.column_of(profile.source);
  PrefixMask offered = ~page.members(no_row);
  for (RowIndex row = 0; row < page.row_count(); ++row) {
    const OfferId offer = page.offer(row, column);
    if (offer == OfferId::none) offered &= ~page.members(row);
    if (!affected || affected->by_attributes) table_.offers.prefetch(offer);
  }
  if (!affected) return offered;
  PrefixMask picked = pick_by_prefix({id, offered}, *affected);
  for (RowIndex row = 0; affected->by_attributes && row < page.row_count(); ++row) {
    if (const OfferId offer = page.offer(row, column); offer != OfferId::none) {
      picked |= pick_by_attributes(profile, {id, page.members(row)}, offer, *affected);
    }
  }
  return picked;
}

PrefixMask Importer::pick_by_prefix(PrefixGroup group, const AffectedRoutes& affected) {
  if (!affected.by_prefix) return 0;
  effort::spend(count_bits(group.prefixes));
  // A step of its own, so that the look-ups that follow are close enough together to overlap.
  for (const unsigned place : SetBits{group.prefixes}) {
    page_prefixes_[place] = table_.prefixes.prefix(prefix_id(group.page, place));
  }
  PrefixMask picked = 0;
  for (const unsigned place : SetBits{group.prefixes}) {
    picked |= PrefixMask{affected.by_prefix(page_prefixes_[place])} << place;
  }
  return picked;
}

PrefixMask Importer::pick_by_attributes(const ImportProfile& profile, PrefixGroup group,
                                        OfferId offer, const AffectedRoutes& affected) {
  if (!affected.by_attributes) return 0;
  PrefixMask picked = 0;
  for_each_label(table_, table_.offers[offer].catalog(), group, [&](PrefixMask part, Label label) {
    table_.unpack_received(offer, received_, label);
    strip_foreign_parts(profile, received_);
    if (affected.by_attributes(received_)) picked |= part;
  });
  return picked;
}

}  // namespace kestrel
