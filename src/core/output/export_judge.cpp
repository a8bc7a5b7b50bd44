#include "core/output/export_judge.hpp"

#include "core/wire/attribute_types.hpp"

namespace kestrel {

// A route without communities of its own could not say that those of a label are partial.
bool has_room_for_labels(const ExportedRoute& route) {
  return route.message().size() + UpdateTemplate::room_for_a_label + largest_encoded_prefix <=
             classic_message_limit &&
         (route.attributes().partial & rule_for(AttributeType::communities).partial_bit) == 0;
}

void ExportJudge::begin(OfferId offer, const ExportProfile& profile, bool is_whole) {
  offer_ = offer;
  profile_ = &profile;
  is_labelled_ = table_.offers[offer].is_labelled();
  is_whole_ = is_whole || profile.reads_labels() || table_.offers[offer].is_tailed();
  usual_ = nullptr;
  encoded_ = 0;
  last_accepted_ = nullptr;
}

PrefixMask ExportJudge::accepted(PrefixGroup places) {
  if (usual_ != nullptr) return places.prefixes;
  PrefixMask found = 0;
  for_each(places, [&](const Outcome& outcome) {
    if (outcome.route != nullptr) found |= outcome.places.prefixes;
  });
  return found;
}

ExportJudge::Outcome ExportJudge::judge_by_class(PrefixGroup places, Label label) {
  const Encoding& encoding =
      encoding_for(narrow_to_class(table_, offer_, label, *profile_, places, unfiltered_), label);
  if (!narrow_to_fit(table_, encoding.route.room(), places)) return {places, label};
  last_accepted_ = &encoding;
  if (!is_whole_ && !profile_->depends_on_prefix()) usual_ = &encoding.route;
  return {places, label, &encoding.route, encoding.label ? Label{} : label};
}

const ExportJudge::Encoding& ExportJudge::encoding_for(PrefixClass prefix_class, Label label) {
  for (const Encoding& known :
       std::span{encodings_}.first(std::min<std::size_t>(encoded_, encodings_.size()))) {
    if (known.prefix_class == prefix_class && (!known.label || is_same_label(*known.label, label)))
      return known;
  }
  if (&encodings_[encoded_ % encodings_.size()] == last_accepted_) ++encoded_;
  Encoding& encoding = encodings_[encoded_++ % encodings_.size()];
  const auto encode = [&] {
    encoding.label = is_whole_ ? std::optional{label} : std::nullopt;
    return encoding.route
        .encode(table_, offer_, family_of(offer_), *profile_, prefix_class,
                encoding.label.value_or(Label{}))
        .accepted;
  };
  encoding.prefix_class = prefix_class;
  if (encode() && !is_whole_ && !has_room_for_labels(encoding.route)) {
    is_whole_ = true;
    encode();
  }
  return encoding;
}

}  // namespace kestrel
