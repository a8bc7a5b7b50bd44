#include "core/output/class_heads.hpp"

#include "core/policy/fingerprint.hpp"
#include "core/table/tails.hpp"
#include "core/wire/catalog_records.hpp"

namespace kestrel {
namespace {

LabelClasses classes_for(const Table& table, const Catalog& catalog, const ExportProfile& profile) {
  const bool is_filter_read =
      profile.depends_on_prefix() || (profile.filter && profile.filter->depends_on_label());
  if (!is_filter_read && !profile.remove_private_as && !profile.replaced_as)
    return classes_of(table, catalog, 0, nullptr, nullptr);
  Fingerprint policy;
  policy.add(profile.replaced_as.value_or(Asn{}), profile.remove_private_as,
             is_filter_read ? profile.filter->fingerprint() : 0);
  return classes_of(
      table, catalog, policy.value(), [&](LabelParts label) { return profile.classify(label); },
      is_filter_read ? profile.filter->prefix_tests() : nullptr);
}

// A specimen without communities could not say that theirs is partial.
bool can_be_head(const ExportedRoute& route) {
  return route.message().size() <= largest_specimen &&
         (route.attributes().partial & rule_for(AttributeType::communities).partial_bit) == 0;
}

}  // namespace

bool ClassHeads::encode(const Table& table, const Catalog& catalog, OfferId offer,
                        const ExportProfile& profile, std::uint64_t& last_number) {
  // Validity depends on the head and on the records of the moment, so it has no lasting classes.
  if (profile.filter && profile.filter->uses_rpki()) return false;
  classes_ = classes_for(table, catalog, profile);
  routes_.resize(std::max(routes_.size(), classes_->size()));
  first_number_ = last_number + 1;
  last_number += classes_->size();
  refused_.clear();
  for (std::size_t index = 0; index < classes_->size(); ++index) {
    const auto& [entries, example, prefix_tests] = (*classes_)[index];
    if (!example) return false;
    ExportedRoute& route = routes_[index];
    if (!route.encode_head(table, offer, catalog.family, profile, {prefix_tests}, *example)
             .accepted) {
      refused_ |= entries;
    } else if (!can_be_head(route)) {
      return false;
    }
  }
  return true;
}

}  // namespace kestrel
