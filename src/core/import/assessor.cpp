#include "core/import/assessor.hpp"

#include <array>

#include "core/policy/roa_table.hpp"

#include "core/table/route_labels.hpp"

namespace kestrel {

void Assessor::begin(const ImportProfile& profile, const Attributes& received, PathFault fault,
                     OfferId current, CatalogId catalog) {
  profile_ = &profile;
  // A reload that turns RPKI on takes no backup away while the records are awaited.
  if (current != OfferId::none && profile.roas && profile.roas->is_awaited() &&
      table_.offers[current].is_eligible()) {
    without_records_ = profile;
    without_records_.roas = nullptr;
    profile_ = &without_records_;
  }
  received_ = &received;
  fault_ = fault;
  current_ = current;
  catalog_ = catalog;
  depends_on_prefix_ = profile.depends_on_prefix();
  reads_labels_ =
      profile.reads_labels() || (current != OfferId::none ? table_.offers[current].is_tailed()
                                                          : table_.catalogs[catalog].has_tails);
  judged_class_.reset();
  usual_batch_.reset();
}

template <typename Visit>
void Assessor::for_each_class(PrefixGroup group, const Attributes& attributes,
                              const Visit& visit) const {
  if (!depends_on_prefix_ && !table_.prefixes.has_default_route(group)) {
    visit(group, PrefixClass{});
    return;
  }
  std::array<PrefixClass, page_size> classes;
  for (const unsigned place : SetBits{group.prefixes}) {
    classes[place] =
        profile_->classify(table_.prefixes.prefix(prefix_id(group.page, place)), attributes);
  }
  for (PrefixMask rest = group.prefixes; rest != 0;) {
    PrefixMask alike = rest;
    const PrefixClass prefix_class =
        keep_alike(alike, [&](unsigned place) { return classes[place]; });
    rest &= ~alike;
    visit(PrefixGroup{group.page, alike}, prefix_class);
  }
}

void Assessor::assess_by_class(PrefixGroup group, bool is_labelled) {
  if (is_labelled && reads_labels_) {
    for_each_label(table_, catalog_, group, [&](PrefixMask part, Label label) {
      assess_with({group.page, part}, label, catalog_ != no_catalog);
    });
    return;
  }
  for_each_class(group, *received_, [&](PrefixGroup part, PrefixClass prefix_class) {
    if (judged_class_ != prefix_class) judge(prefix_class);
    if (!is_labelled) {
      assign_fitted(part, judged_);
      return;
    }
    if (labelled_.empty()) {
      Offer{judged_}.replace_lead(0, {}, true, labelled_);
      if (catalog_ != no_catalog) Offer::name_after(catalog_, labelled_);
    }
    if (depends_on_prefix_ || current_ != OfferId::none || prefix_class != PrefixClass{}) {
      assign(part, labelled_);
      return;
    }
    usual_ = assignments_.ticket_for(labelled_);
    usual_batch_ = assignments_.batch();
    assignments_.add(part, usual_);
  });
}

void Assessor::assess_with(PrefixGroup group, Label label, bool may_keep_name) {
  judged_class_.reset();
  whole_ = *received_;
  add_label_to(whole_, label);
  for_each_class(group, whole_, [&](PrefixGroup part, PrefixClass prefix_class) {
    const Offer judged{policy_.judge(*profile_, whole_, fault_, prefix_class)};
    if (!may_keep_name || !try_assign_named(part, judged, label))
      assign_fitted(part, judged.words());
  });
}

void Assessor::prefetch(const ImportProfile& profile, PrefixGroup group) {
  if (!profile.depends_on_prefix()) return;
  prefixes_.clear();
  for (const unsigned place : SetBits{group.prefixes}) {
    prefixes_.push_back(table_.prefixes.prefix(prefix_id(group.page, place)));
  }
  profile.prefetch(prefixes_);
}

void Assessor::judge(PrefixClass prefix_class) {
  judged_class_ = prefix_class;
  judged_ = policy_.judge(*profile_, *received_, fault_, prefix_class);
  labelled_.clear();
}

// False if the policy has changed the label.
bool Assessor::try_assign_named(PrefixGroup group, Offer offer, Label label) {
  const Offer fitted{label.empty() ? offer.replace_lead(0, {}, true, fitted_)
                                   : offer.fitted_to(label, fitted_)};
  if (!fitted.is_labelled()) return false;
  Offer::name_after(catalog_, fitted_);
  assign(group, fitted_);
  return true;
}

void Assessor::assign_fitted(PrefixGroup group, Offer::Words offer) {
  table_.prefixes.labels(group.page).for_each(group.prefixes, [&](PrefixMask part, Label label) {
    assign({group.page, part}, Offer{offer}.fitted_to(label, fitted_));
  });
}

void Assessor::assign(PrefixGroup group, Offer::Words offer) {
  if (current_ != OfferId::none && std::ranges::equal(offer, table_.offers[current_].words())) {
    return;
  }
  assignments_.add(group, assignments_.ticket_for(offer));
}

}  // namespace kestrel
