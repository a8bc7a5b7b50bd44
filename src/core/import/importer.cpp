#include "core/import/importer.hpp"

#include <array>

namespace kestrel {

void Importer::add(const ImportProfile& profile, Update& update, PerFamily<bool> families) {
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
    } else if (profile.depends_on_prefix()) {
      announce_by_class(profile, update, nlri);
    } else {
      batch_.announce(nlri, policy_.judge(profile, update.attributes, update.path_fault, {}));
    }
  }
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

void Importer::reassess(const ImportProfile& profile, PageId id,
                        const std::optional<AffectedRoutes>& affected) {
  const RoutePage& page = table_.page(id);
  const Column column = page.column_of(profile.source);
  if (column == no_column) return;
  const PrefixMask picked = pick_out(profile, id, affected);
  if (profile.depends_on_prefix()) {
    decode_page({id, picked});
    prefixes_.clear();
    for (const unsigned place : SetBits{picked}) {
      table_.offers.prefetch(page.offer(page.row_at(place), column));
      prefixes_.push_back(page_prefixes_[place]);
    }
    profile.prefetch(prefixes_);
  }
  for_each_row(table_, {id, picked}, [&](PrefixGroup part, RowIndex row) {
    reassess_offer(profile, part, page.offer(row, column));
  });
}

// A step of its own, so that the look-ups that follow are close enough together to overlap.
void Importer::decode_page(PrefixGroup group) {
  for (const unsigned place : SetBits{group.prefixes}) {
    page_prefixes_[place] = table_.prefixes.prefix(prefix_id(group.page, place));
  }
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
  PrefixMask picked = affected ? 0 : offered;
  if (affected && affected->by_prefix) {
    decode_page({id, offered});
    for (const unsigned place : SetBits{offered}) {
      picked |= PrefixMask{affected->by_prefix(page_prefixes_[place])} << place;
    }
  }
  for (RowIndex row = 0; affected && affected->by_attributes && row < page.row_count(); ++row) {
    if (page.offer(row, column) == OfferId::none) continue;
    table_.unpack_received(page.offer(row, column), received_);
    strip_foreign_tag(profile, received_);
    if (affected->by_attributes(received_)) picked |= page.members(row);
  }
  return picked;
}

void Importer::reassess_offer(const ImportProfile& profile, PrefixGroup group, OfferId old) {
  table_.unpack_received(old, received_);
  const PathFault fault = path_fault_of(table_.offers[old]);
  std::array<PrefixClass, page_size> classes;
  for (const unsigned place : SetBits{group.prefixes}) {
    classes[place] = profile.classify(page_prefixes_[place], received_);
  }
  for (PrefixMask rest = group.prefixes; rest != 0;) {
    PrefixMask alike = rest;
    const PrefixClass prefix_class =
        keep_alike(alike, [&](unsigned place) { return classes[place]; });
    rest &= ~alike;
    const Offer::Words words = policy_.judge(profile, received_, fault, prefix_class);
    // `old` lives on for as long as some of these prefixes still have it.
    if (std::ranges::equal(words, table_.offers[old].words())) continue;
    const OfferId offer = table_.offers.intern(words);
    installer_.set_offer(profile.source, {group.page, alike}, offer);
    if (offer != OfferId::none) table_.offers.release(offer);
  }
}

}  // namespace kestrel
