#include "core/flowspec/border.hpp"

#include "core/base/private_asn.hpp"
#include "core/policy/business_rules.hpp"
#include "core/wire/border_attributes.hpp"

namespace kestrel::flow {
namespace {

using enum Relationship;

bool is_ours(const Match& match, const ImportProfile& sender, Attributes attributes) {
  if (!sender.filter || !sender.filter->defines_ours() || !match.destination()) return false;
  const PrefixClass prefix_class = sender.classify(match.destination()->prefix, attributes);
  return sender.filter->apply(attributes, prefix_class).is_ours;
}

// As a route would be judged without import rules. Those bind a rule through the route it needs.
Assessment as_a_route(const Match& match, const ImportProfile& sender, const RuleOffer& offer) {
  Attributes attributes = *offer.attributes;
  attributes.next_hop = sender.neighbor_address;
  const bool is_claimed = is_ours(match, sender, attributes);
  if (is_claimed) attributes.add(customer_tag(sender.own_asn));
  const ImportProfile bare{.source = sender.source,
                           .own_asn = sender.own_asn,
                           .other_asns = sender.other_asns,
                           .session_asn = sender.session_asn,
                           .own_id = sender.own_id,
                           .cluster_id = sender.cluster_id,
                           .neighbor_asn = sender.neighbor_asn,
                           .neighbor_address = sender.neighbor_address,
                           .relationship = sender.relationship,
                           .may_pass_foreign_tags = sender.may_pass_foreign_tags && !is_claimed,
                           .server = sender.server};
  return Offer{ImportPolicy{}.judge(bare, attributes, offer.fault, {})}.assessment();
}

bool may_have(const RuleOffer& offer, const Source& source, const ExportProfile& recipient) {
  const Relationship to = recipient.relationship;
  // A rule with control communities stays here, since it may not be meant for every client.
  if (offer.reach == Reach::nobody || offer.reach == Reach::chosen_clients) return false;
  if (to == internal) {
    return offer.reach != Reach::clients &&
           (offer.source == local_slot || source.relationship != internal ||
            source.reflector_client || recipient.reflector_client);
  }
  if (to == feed || (offer.source != local_slot && source.id == recipient.neighbor_id &&
                     source.asn == recipient.neighbor_asn))
    return false;
  if (to == collector) return true;
  if (!recipient.takes_own_as && offer.attributes->path_contains(recipient.neighbor_asn))
    return false;
  if (offer.reach == Reach::clients) return to == route_server_client;
  return offer.reach == Reach::everyone ||
         (offer.reach == Reach::customers && has_trait(to, trait::gets_transit));
}

void rewrite_for_internal(const RuleOffer& offer, const Source& source,
                          const ExportProfile& recipient, Attributes& attributes) {
  attributes.local_pref = offer.preference;
  if (offer.reach == Reach::everyone) attributes.add(customer_tag(recipient.own_asn));
  if (offer.source == local_slot || source.relationship != internal) return;
  attributes.originator = attributes.originator.value_or(source.id);
  attributes.cluster_list.insert(attributes.cluster_list.begin(), recipient.cluster_id);
}

void rewrite_for_outside(const RuleOffer& offer, const ExportProfile& recipient,
                         Attributes& attributes) {
  const Asn shown = recipient.local_as.value_or(recipient.own_asn);
  std::vector<Asn>& path = attributes.path;
  if (offer.reach != Reach::clients) {  // RFC 7947 §2.2
    if (recipient.replaced_as) std::ranges::replace(path, *recipient.replaced_as, shown);
    if (recipient.remove_private_as) std::erase_if(path, is_private);
    path.insert(path.begin(), shown);
    attributes.med.reset();
  }
  attributes.local_pref.reset();
  attributes.originator.reset();
  attributes.cluster_list.clear();
  strip_leaving_the_as(attributes);
}

}  // namespace

void assess(const Match& match, const ImportProfile& sender, RuleOffer& offer) {
  const Assessment assessment = as_a_route(match, sender, offer);
  const std::vector<Asn>& path = offer.attributes->path;
  offer.preference = assessment.preference;
  offer.reach = assessment.reach;
  offer.rejection = nullptr;
  offer.claim.reset();
  if (offer.is_over_limit) {
    offer.rejection = "the neighbor has sent more than max_filters";
  } else if (has_trait(sender.relationship, trait::only_observes)) {
    offer.rejection = "the rules of a collector or a feed are not used";
  } else if (assessment.rejection != Rejection::none) {
    offer.rejection = to_string(assessment.rejection);
  } else if (path.empty()) {
    return;  // from our own AS (RFC 9117 §4.1)
  } else if (!match.destination() || match.destination()->offset != 0) {  // RFC 8956 §5
    offer.rejection = "it has no destination prefix";
  } else if (sender.relationship != internal && sender.relationship != route_server &&
             path.front() != sender.neighbor_asn) {
    // Otherwise it could filter another AS's traffic by naming that AS.
    offer.rejection = "the first AS of its path is not the neighbor's";
  } else {
    offer.claim = Claim{match.destination()->prefix, path.front()};
    if (sender.relationship == route_server) offer.claim->server = offer.source;
  }
}

// A sibling knows only by that attribute what is transit, though RFC 9234 has it just for unicast.
std::optional<Attributes> exported(const RuleOffer& offer, const Source& source,
                                   const ExportProfile& recipient) {
  if (!may_have(offer, source, recipient)) return std::nullopt;
  Attributes attributes = *offer.attributes;
  if (source.relationship != internal) strip_entering_the_as(attributes);
  remove_tags(attributes, recipient.own_asn);
  if (recipient.relationship == sibling && offer.reach == Reach::customers &&
      !attributes.only_to_customer)
    attributes.only_to_customer = recipient.local_as.value_or(recipient.own_asn);
  recipient.relationship == internal ? rewrite_for_internal(offer, source, recipient, attributes)
                                     : rewrite_for_outside(offer, recipient, attributes);
  return attributes;
}

}  // namespace kestrel::flow
