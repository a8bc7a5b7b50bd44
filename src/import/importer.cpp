#include "import/importer.hpp"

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
  classified_.clear();
  for (std::uint32_t at = 0; at < nlri.bytes.size(); at += encoded_size(nlri.bytes[at])) {
    const Prefix prefix = decode_prefix(nlri.family, &nlri.bytes[at]);
    classified_.push_back({profile.classify(prefix, update.attributes), at});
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

void Importer::reassess(const ImportProfile& profile, PageId id) {
  const RoutePage& page = table_.page(id);
  const Column column = page.column_of(profile.source);
  if (column == no_column) return;
  const RowIndex rows = page.row_count();  // rows split off below are already done
  for (RowIndex row = 0; row < rows; ++row) table_.offers.prefetch(page.offer(row, column));

  std::array<PrefixClass, page_size> classes{};
  for (RowIndex row = 0; row < rows; ++row) {
    const OfferId old = page.offer(row, column);
    if (old == OfferId::none) continue;
    table_.unpack_received(old, received_);
    const PathFault fault = path_fault_of(table_.offers[old]);
    PrefixMask rest = page.members(row);
    if (profile.depends_on_prefix()) {
      for (const unsigned place : SetBits{rest}) {
        classes[place] = profile.classify(table_.prefixes.prefix(prefix_id(id, place)), received_);
      }
    }
    while (rest != 0) {
      const PrefixClass prefix_class = classes[lowest_bit(rest)];
      PrefixMask alike = 0;
      for (const unsigned place : SetBits{rest}) {
        if (classes[place] == prefix_class) alike |= bit(place);
      }
      rest &= ~alike;
      const OfferId offer =
          table_.offers.intern(policy_.judge(profile, received_, fault, prefix_class));
      installer_.set_offer(profile.source, {id, alike}, offer);
      if (offer != OfferId::none) table_.offers.release(offer);
    }
  }
}

}  // namespace kestrel
