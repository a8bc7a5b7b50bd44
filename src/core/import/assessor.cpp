#include "core/import/assessor.hpp"

namespace kestrel {

void Assessor::begin(const ImportProfile& profile, OfferId route) {
  profile_ = &profile;
  route_ = route;
  const Offer offer = table_.offers[route];
  reads_labels_ = profile.reads_labels() || offer.is_tailed() || !offer.is_labelled();
  label_ = {};
  verdicts_.clear();
}

void Assessor::assess(PrefixGroup places, std::vector<Edit>& edits) {
  if (profile_->depends_on_prefix()) {
    effort::spend(effort::Steps{profile_->roas ? 12U : 4U} * count_bits(places.prefixes));
    prefixes_.clear();
    for (const unsigned place : SetBits{places.prefixes})
      prefixes_.push_back(table_.prefixes.prefix(prefix_id(places.page, place)));
    profile_->prefetch(prefixes_);
  }
  if (!reads_labels_ && !table_.prefixes.has_tails(places.page)) {
    assess_alike(places, {}, edits);
    return;
  }
  table_.prefixes.labels(places.page).for_each(places.prefixes, [&](PrefixMask part, Label label) {
    assess_alike({places.page, part}, label, edits);
  });
}

void Assessor::assess_alike(PrefixGroup places, Label label, std::vector<Edit>& edits) {
  constexpr std::size_t most_verdicts = 16;
  if (!is_same_label(std::exchange(label_, label), label) || verdicts_.size() > most_verdicts)
    verdicts_.clear();
  const bool has_classes =
      profile_->depends_on_prefix() || table_.prefixes.has_default_route(places);
  std::array<PrefixClass, page_size> classes;
  if (has_classes) table_.unpack_received(route_, received_, label);
  for (const unsigned place : SetBits{has_classes ? places.prefixes : 0})
    classes[place] =
        profile_->classify(table_.prefixes.prefix(prefix_id(places.page, place)), received_);
  for (PrefixMask left = places.prefixes; left != 0;) {
    PrefixMask alike = left;
    const PrefixClass its = has_classes
                                ? keep_alike(alike, [&](unsigned place) { return classes[place]; })
                                : PrefixClass{};
    left &= ~alike;
    auto verdict = std::ranges::find(verdicts_, its, &decltype(verdicts_)::value_type::first);
    if (verdict == verdicts_.end()) verdict = verdicts_.insert(verdict, {its, judge(label, its)});
    edits.push_back({alike, places.page, verdict->second});
  }
}

Offer Assessor::run_policy(Label label, PrefixClass prefix_class) {
  effort::spend(effort::in_a_row / 2);
  table_.unpack_received(route_, received_, label);
  return Offer{
      policy_.judge(*profile_, received_, path_fault_of(table_.offers[route_]), prefix_class)};
}

OfferId Assessor::judge(Label label, PrefixClass prefix_class) {
  const Offer whole = run_policy(label, prefix_class);
  const bool leaves_any_label = label.empty() && table_.offers[route_].is_labelled();
  const Offer fitted{leaves_any_label ? whole.replace_lead(0, {}, true, fitted_)
                                      : whole.fitted_to(label, fitted_)};
  const OfferId id = results_.intern(fitted.words(), family_of(route_));
  if (id == OfferId::none || !is_named(route_) || !fitted.is_labelled()) return id;
  results_.set_path_number(id, table_.offers.path_number(route_));
  return named_by(id, 0);
}

OfferId Assessor::judge_apart(PrefixId id, Label label) {
  table_.unpack_received(route_, received_, label);
  const Offer whole = run_policy(label, profile_->classify(table_.prefixes.prefix(id), received_));
  return results_.intern(whole.fitted_to(table_.prefixes.label(id), fitted_), family_of(route_));
}

}  // namespace kestrel
