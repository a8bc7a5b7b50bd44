#include "core/import/import_policy.hpp"

#include <array>
#include <limits>

#include "core/policy/business_rules.hpp"
#include "core/policy/condition_marks.hpp"
#include "core/policy/roa_table.hpp"
#include "core/wire/border_attributes.hpp"

namespace kestrel {
namespace {

using enum Relationship;

// RFC 4271 §6.3. Our own address is fine where the neighbor shares it.
bool has_usable_next_hop(const ImportProfile& profile, const Attributes& route) {
  if (route.next_hop == profile.neighbor_address) return true;
  const Address hop = route.next_hop.unmapped();
  if (hop.is_unspecified()) return route.link_local_next_hop.has_value();
  return !hop.is_multicast() && hop != profile.other_local_address &&
         (hop != profile.local_address || hop == profile.neighbor_address);
}

bool has_own_as(const ImportProfile& profile, const Attributes& route) {
  return route.path_contains(profile.own_asn) ||
         std::ranges::any_of(profile.other_asns, [&](Asn asn) { return route.path_contains(asn); });
}

// RFC 9234 §5.
bool is_leak(const ImportProfile& profile, const Attributes& route) {
  return route.only_to_customer &&
         (profile.relationship == customer || profile.relationship == route_server_client ||
          (profile.relationship == peer && route.only_to_customer != profile.neighbor_asn));
}

// RFC 4456 §8.
bool has_looped_through_reflectors(const ImportProfile& profile, const Attributes& route) {
  return route.originator == profile.own_id ||
         std::ranges::find(route.cluster_list, profile.cluster_id) != route.cluster_list.end();
}

// RFC 7948 §4.8. Other members would send their traffic wherever the route says.
Rejection rejection_of_client(const ImportProfile& profile, const Attributes& route) {
  if (route.path.front() != profile.neighbor_asn) return Rejection::foreign_first_as;
  const Address hop = route.next_hop.is_unspecified()
                          ? route.link_local_next_hop.value_or(route.next_hop)
                          : route.next_hop.unmapped();
  const bool is_own =
      hop == profile.neighbor_address || std::ranges::count(profile.next_hops, hop) != 0;
  return is_own ? Rejection::none : Rejection::foreign_next_hop;
}

// The rules that no filter can override.
Rejection fixed_rejection(const ImportProfile& profile, const Attributes& route, PathFault fault) {
  if (fault == PathFault::as_set) return Rejection::as_set;
  if (fault == PathFault::as_zero) return Rejection::as_zero;
  if (has_own_as(profile, route)) return Rejection::own_as;
  // Our internal neighbors would take it for one of the member's own.
  if (route.path.empty() && profile.relationship != internal) return Rejection::empty_path;
  if (is_leak(profile, route)) return Rejection::route_leak;
  if (has_looped_through_reflectors(profile, route)) return Rejection::reflection_loop;
  return profile.server ? rejection_of_client(profile, route) : Rejection::none;
}

bool is_listed_hop(const ImportProfile& profile, const Address& hop) {
  return std::ranges::count(profile.only_next_hops, hop) != 0;
}

// Forwarding takes the link-local next hop where the first is not on the link, as the peer's
// address is. It could be any host's there.
bool has_unvetted_second_hop(const ImportProfile& profile, const Attributes& route) {
  return !profile.only_next_hops.empty() && route.link_local_next_hop &&
         profile.neighbor_address.family() == Family::ipv6 &&
         route.next_hop != profile.neighbor_address &&
         !is_listed_hop(profile, *route.link_local_next_hop);
}

// One that a rule has set is the operator's choice.
bool names_a_third_party(const ImportProfile& profile, const Attributes& received,
                         const Attributes& effective) {
  if (profile.only_next_hops.empty() || effective.next_hop != received.next_hop) return false;
  const Address hop = received.next_hop.unmapped();
  // Only `next_hops` can say which addresses of the other family are the peer's.
  const bool is_family_known = hop.family() == profile.neighbor_address.family() ||
                               std::ranges::any_of(profile.next_hops, [&](const Address& listed) {
                                 return listed.family() == hop.family() && !listed.is_link_local();
                               });
  return !is_listed_hop(profile, hop) &&
         (is_family_known || has_unvetted_second_hop(profile, received));
}

bool is_unwanted_default(const ImportProfile& profile, PrefixClass prefix_class) {
  const std::optional<Family> family = prefix_class.default_route_of;
  return family && !profile.may_send_default_route[*family];
}

bool has_discard_tags(const ImportProfile& profile, const Attributes& route) {
  return profile.relationship == internal && has_customer_tag(route, profile.own_asn) &&
         has_tag(route, discard_tag(profile.own_asn));
}

// Another make may have let our tags in from outside, so they count only where `ours` matches. What
// it has reflected may be another Kestrel's, though.
bool has_foreign_tags(const ImportProfile& profile, const Attributes& received,
                      PrefixClass prefix_class) {
  if (!profile.may_pass_foreign_tags || received.path.empty() || received.originator ||
      !has_customer_tag(received, profile.own_asn)) {
    return false;
  }
  if (!profile.filter || !profile.filter->defines_ours()) return true;
  Attributes route = received;
  return !profile.filter->apply(route, prefix_class).is_ours;
}

// RFC 7999 §3.3. A customer's filter has the list of what it may ask for.
bool may_be_request(const ImportProfile& profile, const Attributes& route) {
  // RFC 9234 §5: whatever its tags say, this is no customer's, and must reach no provider.
  if (route.only_to_customer) return false;
  return has_discard_tags(profile, route) ||
         (profile.takes_blackholes && (profile.relationship != internal || route.path.empty()));
}

bool is_blackhole_request(const ImportProfile& profile, const Attributes& route) {
  return route.has(Community::blackhole) && may_be_request(profile, route);
}

// What a request is and how far it goes was settled by the router that vetted it.
void restore_marks_of_request(Asn own_asn, const Attributes& received, Attributes& route) {
  route.add(customer_tag(own_asn));
  route.add(discard_tag(own_asn));
  if (received.has(Community::no_export_subconfed)) route.add(Community::no_export_subconfed);
}

// After the filter, which may have set another. What is discarded anyway need not resolve. False if
// it rejects the route.
bool check_next_hop(const ImportProfile& profile, const Attributes& route, PrefixClass prefix_class,
                    Assessment& assessment) {
  if (!has_usable_next_hop(profile, route)) {
    assessment.rejection = Rejection::bad_next_hop;
  } else if (assessment.is_blackhole_request) {
    assessment.discards = true;
  } else if (profile.resolves_next_hop && profile.relationship != feed &&
             !profile.resolves_next_hop(profile.source, route)) {
    assessment.discards = profile.discards_next_hop(profile.source, route);
    if (!assessment.discards) assessment.rejection = Rejection::unresolved_next_hop;
  }
  if (prefix_class.guarded_as != 0 && assessment.rejection == Rejection::none &&
      profile.guarded->refuses(prefix_class.guarded_as, route, assessment.discards))
    assessment.rejection = Rejection::takes_a_neighbor;
  return assessment.rejection == Rejection::none;
}

// RFC 7999 §3.2: a blackhole that we do not honor stays inside.
Reach narrowed(Reach reach, const Attributes& route) {
  return limit_by_communities(route.has(Community::blackhole) ? Reach::internal : reach, route);
}

// The router that vetted it added NO_EXPORT, for internal neighbors of other makes. If the request
// itself is to stay inside, it added NO_EXPORT_SUBCONFED too.
Reach reach_of_request(const ImportProfile& profile, Attributes route) {
  if (has_discard_tags(profile, route)) std::erase(route.communities, Community::no_export);
  return limit_by_communities(Reach::blackhole_takers, route);
}

Reach reach_among_clients(const ServerPolicy& server, const Attributes& route, bool is_request) {
  if (route.has(Community::blackhole) && !is_request) return Reach::nobody;
  const Reach wanted = server.controls.are_on(route) ? Reach::chosen_clients : Reach::clients;
  const Reach reach = limit_by_communities(wanted, route);
  if (reach != Reach::internal) return reach;
  // RFC 7999 §3.2 has NO_EXPORT on a request. It binds the clients, who get it with that anyway.
  const bool is_for_clients = is_request && !route.has(Community::no_export_subconfed);
  return server.passes_no_export || is_for_clients ? wanted : Reach::nobody;
}

// `usual` is what the business rules allow.
Reach reach_of(const ImportProfile& profile, Reach usual, const Attributes& route,
               bool has_well_known, bool is_request) {
  if (profile.relationship == feed) return Reach::nobody;
  if (profile.server) return reach_among_clients(*profile.server, route, is_request);
  if (is_request) return reach_of_request(profile, route);
  return has_well_known ? narrowed(usual, route) : usual;
}

// Judged on the route as received, so that no filter can widen it.
Reach business_reach(const ImportProfile& profile, const Attributes& route, bool is_ours,
                     bool is_default) {
  if (profile.relationship == customer) return Reach::everyone;
  if (profile.relationship == sibling && !route.only_to_customer) return Reach::everyone;
  if (profile.relationship != internal) return Reach::customers;
  const bool is_our_default = is_default && route.path.empty();
  if (is_ours) return route.only_to_customer || is_our_default ? Reach::customers : Reach::everyone;
  if (!route.path.empty()) return Reach::customers;
  // An internal neighbor's static or connected route. As our default, it stands in for the made-up
  // one.
  return is_default ? Reach::default_route_takers : Reach::internal;
}

bool is_generated_default(const ImportProfile& profile, const Attributes& route, bool is_default) {
  return is_default && profile.relationship == internal && route.path.empty() &&
         has_tag(route, generated_tag(profile.own_asn)) &&
         !has_customer_tag(route, profile.own_asn);
}

bool asks_to_linger(const ImportProfile& profile, const Attributes& received) {
  return (received.local_pref == lingering_local_pref ||
          received.local_pref == rerouting_local_pref) &&
         received.has(Community::graceful_shutdown) &&
         has_tag(received, linger_tag(profile.own_asn));
}

// RFC 8326 §4 lowers the preference where the route enters the AS. If that router has not, we must
// rank it by its LOCAL_PREF, as other makes do. If it has, no rule may raise it again.
bool is_shutting_down(const ImportProfile& profile, const Attributes& received,
                      const Attributes& effective) {
  return effective.has(Community::graceful_shutdown) &&
         (profile.relationship != internal || !received.has(Community::graceful_shutdown) ||
          received.local_pref == 0 || asks_to_linger(profile, received));
}

// For a drain of ours, or of another of our routers. Returns whether the route is to be tagged.
bool drain(const ImportProfile& profile, const Attributes& received, Assessment& assessment) {
  const bool may_linger = assessment.reach == Reach::everyone;
  if (!profile.draining) {
    if (may_linger && asks_to_linger(profile, received)) assessment.linger = Linger::in_our_as;
    return false;
  }
  if (may_linger) assessment.linger = profile.linger;
  // Any other keeps its preference until our other routers have moved.
  if (may_linger || profile.linger != Linger::for_our_routers) assessment.preference = 0;
  return assessment.linger != Linger::for_our_routers;
}

// For a poor link. A route that may go to everyone keeps its preference, since one that took its
// place might not, and our providers would then lose the prefix. Any other only has to stay above
// a drained route.
void demote(const ImportProfile& profile, Attributes& route, Assessment& assessment) {
  constexpr std::size_t prepends = 5;
  constexpr std::uint32_t divisor = 50;
  if (profile.relationship == customer ||
      (profile.relationship == sibling && !route.only_to_customer)) {
    route.path.insert(route.path.begin(), prepends, Asn{route.path.front()});
  } else {
    assessment.preference = std::min(assessment.preference, 1 + assessment.preference / divisor);
  }
}

}  // namespace

const char* to_string(Rejection rejection) {
  constexpr std::array reasons{
      "accepted",
      "our own AS is in the path",
      "the path has an AS_SET",
      "the path has AS 0",
      "an external neighbor sent an empty path",
      "the next hop is unspecified, multicast or our own address",
      "the next hop does not resolve",
      "a route leak: its only-to-customer attribute forbids this direction",
      "it has been reflected back to us",
      "import policy",
      "the first AS is not the client's",
      "the next hop is not an address of the client's AS",
      "it would take a neighbor's traffic off its link",
  };
  return reasons.at(std::to_underlying(rejection));
}

// While records are awaited, a filter may note the classes that it meets.
bool ImportProfile::suits_any_thread() const {
  return !resolves_next_hop && !note_unclaimed && !(roas && roas->is_awaited());
}

void strip_foreign_parts(const ImportProfile& profile, Attributes& route) {
  if (profile.relationship != internal) strip_entering_the_as(route);
  if (profile.relationship != internal && !profile.server) remove_tags(route, profile.own_asn);
  if (profile.faces_internet) remove_condition_marks(route);
}

PathFault path_fault_of(Offer offer) {
  const Rejection rejection = offer.assessment().rejection;
  if (rejection == Rejection::as_set) return PathFault::as_set;
  return rejection == Rejection::as_zero ? PathFault::as_zero : PathFault::none;
}

// RFC 1997.
Reach limit_by_communities(Reach reach, const Attributes& attributes) {
  for (const Community community : attributes.communities) {
    if (community < Community::no_export) [[likely]]
      continue;
    if (community == Community::no_advertise) return Reach::nobody;
    if (community <= Community::no_export_subconfed) reach = Reach::internal;
  }
  return reach;
}

// Returns `received` itself unless the filter changed it.
const Attributes& ImportPolicy::apply_filter(const ImportProfile& profile,
                                             const Attributes& received, PrefixClass prefix_class,
                                             Assessment& assessment) {
  filtered_ = received;
  filtered_.local_pref = assessment.preference;
  strip_foreign_parts(profile, filtered_);
  if (has_unvetted_second_hop(profile, received)) filtered_.link_local_next_hop.reset();
  if (has_foreign_tags(profile, received, prefix_class)) {
    remove_tags(filtered_, profile.own_asn);
    is_ours_ = false;
    assessment.is_blackhole_request = false;
  }
  if (prefix_class.is_valid_as_request && !may_be_request(profile, filtered_))
    prefix_class.is_valid_as_request = false;
  const Verdict verdict =
      profile.filter ? profile.filter->apply(filtered_, prefix_class) : Verdict{};
  deciding_rule_ = verdict.reason;
  is_ours_ |= verdict.is_ours;
  // The routers to which we reflect it know it by the tag.
  if (verdict.is_ours || (is_ours_ && received.path.empty()))
    filtered_.add(customer_tag(profile.own_asn));
  deciding_code_ = verdict.code;
  if (!verdict.accepted) assessment.rejection = Rejection::filter;
  // A rule may turn a route into a request, but none may turn a request into a usual route.
  assessment.is_blackhole_request |= is_blackhole_request(profile, filtered_);
  if (assessment.is_blackhole_request) filtered_.add(Community::blackhole);
  if (assessment.is_blackhole_request && has_discard_tags(profile, received))
    restore_marks_of_request(profile.own_asn, received, filtered_);
  // Were we to reflect it without, another make would pass the blackhole on to other ASes.
  if (profile.relationship == internal && !assessment.is_blackhole_request &&
      received.has(Community::no_export) && filtered_.has(Community::blackhole)) {
    filtered_.add(Community::no_export);
  }
  assessment.preference = filtered_.local_pref.value_or(assessment.preference);
  filtered_.local_pref = received.local_pref;
  if (profile.is_poor && !assessment.is_blackhole_request) demote(profile, filtered_, assessment);
  const Attributes& effective = verdict.accepted && filtered_ != received ? filtered_ : received;
  // No installed path has our own AS, whatever a filter does to it.
  if (has_own_as(profile, effective)) assessment.rejection = Rejection::own_as;
  return effective;
}

void ImportPolicy::apply_last_checks(const ImportProfile& profile, const Attributes& received,
                                     const Attributes& effective, PrefixClass prefix_class,
                                     Assessment& assessment) {
  if (!check_next_hop(profile, effective, prefix_class, assessment)) {
    deciding_rule_ = {};
  } else if (names_a_third_party(profile, received, effective)) {
    assessment.rejection = Rejection::filter;
    deciding_rule_ = "internet_baseline: the next hop is not the peer's, nor in its next_hops";
    deciding_code_ = "foreign_next_hop";
  } else if (profile.is_quarantined) {
    assessment.rejection = Rejection::filter;
    deciding_rule_ = "the neighbor has passed its limit before, so its whole table is awaited";
    deciding_code_ = "table_pending";
  }
}

Offer::Words ImportPolicy::judge(const ImportProfile& profile, const Attributes& received,
                                 PathFault fault, PrefixClass prefix_class) {
  // Most routes have none, and one search spares the four that follow.
  bool has_well_known = std::ranges::any_of(received.communities, is_well_known);
  Assessment assessment{
      .preference = received.local_pref.value_or(default_preference(profile.relationship)),
      .source = profile.source,
      .is_blackhole_request = has_well_known && is_blackhole_request(profile, received),
      .rejection = fixed_rejection(profile, received, fault)};
  const Attributes* effective = &received;
  is_ours_ = profile.relationship == internal && has_customer_tag(received, profile.own_asn);
  deciding_rule_ = {};

  if (assessment.rejection == Rejection::none && profile.relationship == collector) {
    assessment.rejection = Rejection::filter;
    deciding_rule_ = "a collector's routes are not used";
    deciding_code_ = "collector";
  }
  if (assessment.rejection == Rejection::none && is_unwanted_default(profile, prefix_class)) {
    assessment.rejection = Rejection::filter;
    deciding_rule_ = "a default route needs accept_default_route, or a prefix list that names it";
    deciding_code_ = "default_route";
  }
  const bool is_stripped =
      !received.opaque.empty() && profile.relationship != internal && !may_enter_the_as(received);
  if (assessment.rejection == Rejection::none &&
      (profile.filter || profile.draining || profile.is_poor || is_stripped ||
       (is_ours_ && profile.may_pass_foreign_tags))) {
    effective = &apply_filter(profile, received, prefix_class, assessment);
    has_well_known = std::ranges::any_of(effective->communities, is_well_known);
  }
  // After the filter, which may have made the request.
  if (assessment.rejection == Rejection::none && assessment.is_blackhole_request &&
      prefix_class.default_route_of && profile.relationship != internal) {
    assessment.rejection = Rejection::filter;
    deciding_rule_ = "a default route cannot be blackholed";
    deciding_code_ = "default_route";
  }
  if (assessment.rejection == Rejection::none)
    apply_last_checks(profile, received, *effective, prefix_class, assessment);

  if (has_well_known && is_shutting_down(profile, received, *effective)) assessment.preference = 0;
  const bool is_default = prefix_class.default_route_of.has_value();
  Reach usual = business_reach(profile, received, is_ours_, is_default);
  // What we sent has come back. No reload can accept it in this session, so it is no leak.
  if (assessment.rejection == Rejection::own_as && received.path_contains(profile.session_asn))
    usual = std::min(usual, Reach::customers);
  if (profile.note_unclaimed && !is_ours_ && !received.only_to_customer && !is_default &&
      assessment.rejection == Rejection::none &&
      narrowed(Reach::everyone, *effective) == Reach::everyone) {
    profile.note_unclaimed(received);
  }
  assessment.reach =
      reach_of(profile, usual, *effective, has_well_known, assessment.is_blackhole_request);
  assessment.is_generated = is_generated_default(profile, received, is_default);
  assessment.is_from_feed = profile.relationship == feed;
  assessment.is_served = profile.server != nullptr || profile.relationship == feed;
  if (assessment.rejection == Rejection::none && (profile.draining || has_well_known) &&
      drain(profile, received, assessment) && !effective->has(Community::graceful_shutdown)) {
    filtered_.add(Community::graceful_shutdown);
    effective = &filtered_;
  }
  return Offer::pack_into(assessment, received, effective == &received ? nullptr : effective,
                          profile.neighbor_address, words_);
}

}  // namespace kestrel
