#include "core/import/importer.hpp"

#include <array>

namespace kestrel {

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
  for (; series_.is_open() && !batch_.is_full() && input.size() > padding; ++count) {
    const UpdateSeries::Member member = series_.match(input.first(input.size() - padding));
    if (member.message_size == 0) break;
    batch_.announce_alike(member.prefixes, member.prefix_count, member.communities);
    input = input.subspan(member.message_size);
  }
  return count;
}

bool Importer::commit(Slot source, bool may_wait) {
  series_.end();
  return batch_.apply(source, may_wait);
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

}  // namespace kestrel
