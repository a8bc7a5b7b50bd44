#include "core/output/exporter.hpp"
#include "core/output/steering.hpp"
#include "core/table/route_labels.hpp"

namespace kestrel {

std::expected<const Attributes*, std::string_view> Exporter::preview(Slot slot, PrefixId id,
                                                                     std::optional<OfferId> route,
                                                                     ExportedRoute& scratch) const {
  const OfferId offer = route.value_or(OfferId::none);
  const ExportProfile* export_profile = profile(slot);
  if (export_profile == nullptr) return std::unexpected("the session is not established");
  const Recipients& bank = recipients(bank_of(slot));
  const Family family = table_.prefixes.family(page_of(id));
  if ((bank.audience(table_, offer, family) & mask_of(slot)) == 0) {
    return std::unexpected(bank.why_excluded(table_, offer, family, position_of(slot)));
  }
  const Label label = label_of(table_, offer, id);
  if ((bank.on_tail(label) & mask_of(slot)) != 0 && table_.offers[offer].is_tailed()) {
    return std::unexpected("the neighbor's AS is in the path");
  }
  PrefixGroup ids = group_of(id);
  Attributes unfiltered;
  const PrefixClass prefix_class =
      narrow_to_class(table_, offer, label, *export_profile, ids, unfiltered);
  const Verdict verdict =
      scratch.encode(table_, offer, family, *export_profile, prefix_class, label,
                     Steering{bank, table_.offers[offer]}.prepends_for(position_of(slot)));
  if (!verdict.accepted) return std::unexpected(verdict.reason);
  if (scratch.room() < table_.prefixes.encoded_size_of(id)) {
    return std::unexpected("the attributes do not fit in a message");
  }
  return &scratch.attributes();
}

}  // namespace kestrel
