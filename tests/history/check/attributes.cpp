#include "check/attributes.hpp"

#include <algorithm>

#include "check/offers.hpp"

namespace history {
namespace {

const char* fault_inside_member(Source source, Asn own, const Update& update) {
  // The replay judges whether a lower one has its cause.
  if (update.preference != preference_of(source) && update.preference != 0 &&
      !is_demoted(source, update)) {
    return "its LOCAL_PREF is not that of its source";
  }
  const bool tagged = carries(update.communities, member_tag(own));
  const bool owes_tag = source == Source::own_member || source == Source::customer;
  if (tagged != owes_tag) return "the tag is for own and customers' routes, and for all of them";
  const bool restricted = source > Source::customer;
  if (update.only_to_customer.has_value() != restricted) {
    return "only-to-customer is for peers' and providers' routes, and for all of them";
  }
  return nullptr;
}

const char* fault_in_reflection(const Scenario& scenario, RouterId router, const Link& to,
                                const Update& update) {
  if (to.relation != Relation::internal) return "a reflector's attributes leave the member";
  if (!update.originator || update.clusters.empty() || update.clusters[0] != bgp_identifier(router))
    return "a reflected route needs an ORIGINATOR_ID, and the reflector first in its CLUSTER_LIST";
  const auto is_next_hop = [&](const Link& link) {
    return link.relation == Relation::internal &&
           bgp_identifier(link.neighbor) == update.clusters.back() &&
           (!update.next_hop || update.next_hop == address_of(link.session, link.side));
  };
  const Router& entry = scenario.routers[trail_of(scenario, router, update).entry - 1];
  return std::ranges::any_of(entry.links, is_next_hop) ? nullptr
                                                       : "a reflected route's next hop has changed";
}

const char* fault_in_blackhole_marks(bool is_request, Asn own, Relation to, const Update& update) {
  const bool has_blackhole = carries(update.communities, blackhole_community);
  if (carries(update.communities, request_tag(own)) !=
      (has_blackhole && is_request && to == Relation::internal)) {
    return "the tag for requests is for those between internal neighbors, and for all of them";
  }
  const bool goes_no_further = to == Relation::internal || to == Relation::client;
  if (carries(update.communities, no_export) != (has_blackhole && goes_no_further)) {
    return "NO_EXPORT is for BLACKHOLE routes to internal neighbors and clients, and for all of "
           "them";
  }
  return nullptr;
}

const char* fault_outside_member(const Link& to, const Update& update) {
  if (update.preference) return "LOCAL_PREF leaves the member";
  if (to.is_upstream()) {
    return update.only_to_customer ? "only-to-customer goes to a provider or route server"
                                   : nullptr;
  }
  if (!update.only_to_customer) return "only-to-customer is missing";
  if (to.relation != Relation::customer && update.only_to_customer != to.own_asn) {
    return "another network's only-to-customer goes to a peer or client";
  }
  return nullptr;
}

}  // namespace

const char* fault_in_attributes(const Record& record, RouterId router, const Link& to,
                                const Update& update) {
  const bool is_reflected = update.originator || !update.clusters.empty();
  if (is_reflected) {
    if (const char* fault = fault_in_reflection(record.scenario, router, to, update)) return fault;
  }
  // A route server passes on the next hop, which is then part of the route.
  if (!is_reflected && to.relation != Relation::client && update.next_hop &&
      update.next_hop != address_of(to.session, to.side)) {
    return "the next hop is not its address on that session";
  }
  const Scenario& scenario = record.scenario;
  const Asn own = scenario.routers[router].asn;
  const bool is_inside = to.relation == Relation::internal;
  const Source source =
      is_inside ? source_at_internal_neighbor(scenario, router, update) : Source::provider;
  const bool is_request = may_request(scenario, scenario.routers[router], source);
  if (const char* fault = fault_in_blackhole_marks(is_request, own, to.relation, update))
    return fault;
  return is_inside ? fault_inside_member(source, own, update) : fault_outside_member(to, update);
}

}  // namespace history
