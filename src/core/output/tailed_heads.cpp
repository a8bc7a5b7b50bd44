#include "core/output/tailed_heads.hpp"

#include "core/policy/fingerprint.hpp"
#include "core/table/tails.hpp"
#include "core/wire/catalog_records.hpp"

namespace kestrel {
namespace {

LabelClasses classes_for(const Table& table, const Catalog& catalog, const ExportProfile& profile) {
  const bool is_filter_read = profile.filter && profile.filter->depends_on_label();
  if (!is_filter_read && !profile.remove_private_as) return classes_of(table, catalog, 0, nullptr);
  Fingerprint policy;
  policy.add(profile.remove_private_as, is_filter_read ? profile.filter->fingerprint() : 0);
  return classes_of(table, catalog, policy.value(),
                    [&](LabelParts label) { return profile.classify(label); });
}

// A specimen without communities could not say that theirs is partial.
bool can_be_head(const ExportedRoute& route) {
  return route.message().size() <= largest_specimen &&
         (route.attributes().partial & rule_for(AttributeType::communities).partial_bit) == 0;
}

}  // namespace

TailedHeads::Outcome TailedHeads::encode(const Table& table, const Catalog& catalog, OfferId offer,
                                         const ExportProfile& profile, std::uint64_t& last_number) {
  classes_ = classes_for(table, catalog, profile);
  routes_.resize(std::max(routes_.size(), classes_->size()));
  first_number_ = last_number + 1;
  last_number += classes_->size();
  std::size_t refusals = 0;
  for (std::size_t index = 0; index < classes_->size(); ++index) {
    const Label example = (*classes_)[index].example;
    if (example.empty()) return Outcome::undecided;
    if (!routes_[index].encode_head(table, offer, catalog.family, profile, example).accepted) {
      ++refusals;
    } else if (!can_be_head(routes_[index])) {
      return Outcome::undecided;
    }
  }
  if (refusals == 0) return Outcome::headed;
  return refusals == classes_->size() ? Outcome::refused : Outcome::undecided;
}

}  // namespace kestrel
