#include "core/output/export_policy.hpp"

#include <tuple>

#include "core/base/private_asn.hpp"
#include "core/policy/business_rules.hpp"
#include "core/policy/condition_marks.hpp"
#include "core/policy/fingerprint.hpp"
#include "core/wire/border_attributes.hpp"

namespace kestrel {
namespace {

using enum Relationship;

// No client may set one. Export rules see them first, since they may reject by them.
void remove_reasons(Attributes& route, Asn own_asn) {
  std::erase_if(route.large_communities,
                [&](LargeCommunity community) { return is_reason(community, own_asn); });
}

std::size_t encoded_size(const std::optional<NextHop>& hop) {
  return hop ? hop->address.bytes().size() + (hop->link_local ? address_size(Family::ipv6) : 0) : 0;
}

bool is_request(Offer offer, const Attributes& route) {
  return offer.assessment().is_blackhole_request ||
         (offer.source() == local_slot && route.has(Community::blackhole));
}

// Its border has not lowered it, so we rank it by its LOCAL_PREF, and so must our clients.
bool has_unheeded_shutdown(Offer offer) {
  return offer.assessment().preference != 0 &&
         std::ranges::count(offer.received().communities(),
                            std::to_underlying(Community::graceful_shutdown)) != 0;
}

// The LOCAL_PREF that asks an iBGP neighbor to let the route linger, if it should. `route` still
// has the one that it came with.
std::optional<std::uint32_t> request_to_linger(Assessment assessment, const Attributes& route,
                                               bool is_reflected, const ExportProfile& profile) {
  if (profile.draining && !profile.asks_to_linger) return std::nullopt;
  if (assessment.linger >= Linger::in_our_as) {
    const bool is_exit_drained = !is_reflected || route.local_pref == lingering_local_pref;
    return is_exit_drained ? lingering_local_pref : rerouting_local_pref;
  }
  if (!profile.draining || assessment.reach != Reach::everyone ||
      route.has(Community::graceful_shutdown))
    return std::nullopt;
  return rerouting_local_pref;
}

// A default route that stands in for a learned one, here or at a colleague.
bool is_generated(Assessment assessment) {
  return assessment.is_generated ||
         (assessment.source == local_slot && assessment.reach == Reach::default_route_takers);
}

std::uint32_t usual_local_pref(Assessment assessment) {
  if (assessment.source != local_slot) return assessment.preference;
  if (assessment.preference == own_exit_preference) return exit_local_pref;
  const bool yields = is_generated(assessment) || assessment.preference == own_default_preference;
  return yields ? 0 : own_route_preference;
}

// No rule may turn a request into a usual route, or lead it out of our AS. RFC 7999 §3.2 has
// NO_EXPORT for internal neighbors of any make; the other binds a Kestrel as well.
void mark_request(Attributes& route, Offer offer, bool is_for_internal) {
  route.add(Community::blackhole);
  if (!is_for_internal) return;
  route.add(Community::no_export);
  if (offer.assessment().reach == Reach::internal) route.add(Community::no_export_subconfed);
}

// Those that it had in the table. What an export rule has added is a message to the client.
void remove_controls(PackedAttributes stored, const ControlCommunities& controls,
                     Attributes& route) {
  const PackedAttributes::Words standard = stored.communities();
  std::erase_if(route.communities, [&](Community community) {
    return controls.read(community) &&
           std::ranges::find(standard, std::to_underlying(community)) != standard.end();
  });
  for (auto rest = stored.large_communities(); !rest.empty(); rest = rest.subspan(3)) {
    const LargeCommunity community{rest[0], rest[1], rest[2]};
    if (controls.read(community)) std::erase(route.large_communities, community);
  }
  if (!controls.has_extended()) return;
  erase_extended_communities(route.opaque, [&](ExtendedCommunity community) {
    return controls.read(community) &&
           std::ranges::count(extended_communities_in(stored.opaque()), community) != 0;
  });
}

auto dialect_of(const ExportProfile& of) {
  return std::tuple{of.own_asn,
                    of.local_as,
                    of.cluster_id,
                    of.relationship,
                    of.remove_private_as,
                    of.faces_internet,
                    of.replaced_as,
                    of.removes_meds,
                    of.draining,
                    of.forwards.ipv4,
                    of.forwards.ipv6,
                    of.asks_to_linger,
                    of.four_byte_as,
                    of.extended_next_hop,
                    of.message_limit,
                    of.forbidden_next_hop,
                    encoded_size(of.next_hop.ipv4),
                    encoded_size(of.next_hop.ipv6)};
}

void add_field(Fingerprint& hash, const auto& field) { hash.add(field); }
void add_field(Fingerprint& hash, const Address& field) { hash.add_each(field.bytes()); }
template <typename Field>
void add_field(Fingerprint& hash, const std::optional<Field>& field) {
  hash.add(field.has_value());
  if (field) add_field(hash, *field);
}

}  // namespace

bool ExportProfile::encodes_like(const ExportProfile& other) const {
  const auto rules_of = [](const ExportProfile& of) {
    return std::pair{of.filter ? std::optional{of.filter->fingerprint()} : std::nullopt,
                     of.roas.get()};
  };
  return rules_of(*this) == rules_of(other) && dialect_of(*this) == dialect_of(other) &&
         are_equal(server, other.server);
}

std::uint64_t ExportProfile::dialect() const {
  Fingerprint hash;
  std::apply([&](const auto&... fields) { (add_field(hash, fields), ...); }, dialect_of(*this));
  return hash.value();
}

PrefixClass narrow_to_class(const Table& table, OfferId offer, Label label,
                            const ExportProfile& profile, PrefixGroup& prefixes,
                            Attributes& scratch) {
  if (!profile.depends_on_prefix()) return {};
  table.unpack(offer, scratch, label);
  return keep_alike(prefixes.prefixes, [&](unsigned place) {
    return profile.classify(table.prefixes.prefix(prefix_id(prefixes.page, place)), scratch);
  });
}

std::optional<std::uint64_t> ExportProfile::classify(LabelParts label) const {
  const auto is_changed = [&](std::uint32_t asn) {
    return Asn{asn} == replaced_as || (remove_private_as && is_private(Asn{asn}));
  };
  if ((remove_private_as || replaced_as) && std::ranges::any_of(words_in(label.tail), is_changed)) {
    return std::nullopt;
  }
  return filter ? filter->classify(label) : 0;
}

Verdict ExportedRoute::rewrite(const Table& table, OfferId offer, Family family,
                               const ExportProfile& profile, PrefixClass prefix_class, Label label,
                               unsigned prepends) {
  const Offer route = table.offers[offer];
  const Source& source = table.sources[route.source()];
  effort::spend(20 + (route.words().size() / 2));
  table.unpack(offer, attributes_, label);
  received_next_hop_ = attributes_.next_hop;
  past_ = {.learned_med = attributes_.med.value_or(0), .giver = table.giver_of(offer)};
  const bool is_for_client = route.assessment().is_served && profile.server;
  // Import has vetted a client's next hop. Routers on one host may share the sender's address.
  const auto& recipient = is_for_client ? profile.forbidden_next_hop : profile.neighbor_address;
  came_with_recipients_address_ =
      received_next_hop_.unmapped() == recipient && recipient != source.address;
  const bool was_request = is_request(route, attributes_);
  if (prefix_class.is_valid_as_request && !was_request && attributes_.has(Community::blackhole))
    prefix_class.is_valid_as_request = false;
  if (is_for_client) [[unlikely]] {
    const Verdict verdict = rewrite_for_client(route, profile, prefix_class, prepends);
    remove_reasons(attributes_, profile.own_asn);
    return finish_next_hop(verdict, family, profile);
  }
  // RFC 9234 §5 adds this on arrival. Adding it here spares storing it.
  if (!attributes_.only_to_customer && is_provider_or_peer(source.relationship)) {
    attributes_.only_to_customer = source.asn;
  }
  // Only that attribute tells a sibling what is transit, and our border may have lacked RFC 9234.
  if (!attributes_.only_to_customer && profile.relationship == sibling &&
      route.assessment().reach == Reach::customers) {
    attributes_.only_to_customer = profile.local_as.value_or(profile.own_asn);
  }
  is_reflected_ = profile.relationship == internal && source.relationship == internal &&
                  route.source() != local_slot;
  // Without one of ours, a rule may yet give one of the prefix's family.
  choose_next_hop(profile.next_hop[family].value_or(NextHop{Address{family, {}}}), is_reflected_);
  // No filter sees a customer tag that came from outside.
  if (profile.filter && source.relationship != internal) {
    remove_tags(attributes_, profile.own_asn);
  }
  // If it has NO_EXPORT and yet may go out, that was an internal neighbor's addition.
  if (profile.relationship != internal && route.assessment().reach == Reach::blackhole_takers) {
    std::erase(attributes_.communities, Community::no_export);
  }
  const Verdict verdict = profile.relationship != internal
                              ? rewrite_for_outside(profile, prefix_class)
                              : rewrite_for_internal(route, source, profile, prefix_class);
  if (route.assessment().is_served) remove_reasons(attributes_, profile.own_asn);
  if (route.assessment().is_generated && profile.relationship != internal)
    std::erase(attributes_.large_communities, generated_tag(profile.own_asn));
  if (was_request) mark_request(attributes_, route, profile.relationship == internal);
  const Verdict last = finish_next_hop(verdict, family, profile);
  if (!profile.forwards[family] && last.accepted && !keeps_next_hop_ &&
      profile.relationship != collector && is_transit(route.assessment())) [[unlikely]] {
    return {false, not_forwarding};
  }
  return last;
}

inline Verdict ExportedRoute::finish_next_hop(Verdict verdict, Family family,
                                              const ExportProfile& profile) {
  if (verdict.next_hop == NextHopChoice::given) {
    if (verdict.accepted && attributes_.next_hop == profile.forbidden_next_hop)  // RFC 4271 §5.1.3
      return {false, "a rule gives it this neighbor's own address as its next hop"};
    keeps_next_hop_ = true;
  } else if (verdict.next_hop != NextHopChoice::usual) {
    choose_next_hop(profile.next_hop[family], verdict.next_hop == NextHopChoice::unchanged);
  }
  if (verdict.accepted && keeps_next_hop_ && verdict.next_hop != NextHopChoice::given &&
      came_with_recipients_address_)
    return {false, "its next hop is this neighbor's own address"};
  if (verdict.accepted && !keeps_next_hop_ && !profile.next_hop[family])
    return {false, "we have no next hop of its family on this session"};
  if (family != attributes_.next_hop.family() && !profile.extended_next_hop) {  // RFC 8950 §5
    return {false, "its next hop is of a family that this neighbor does not take"};
  }
  return verdict;
}

void ExportedRoute::choose_next_hop(const std::optional<NextHop>& ours, bool prefers_received) {
  keeps_next_hop_ = prefers_received && !received_next_hop_.is_link_local() &&
                    !received_next_hop_.is_unspecified();
  const bool is_ours = ours && !keeps_next_hop_;
  attributes_.next_hop = is_ours ? ours->address : received_next_hop_;
  attributes_.link_local_next_hop = is_ours ? ours->link_local : std::nullopt;
}

Verdict ExportedRoute::encode(const Table& table, OfferId offer, Family family,
                              const ExportProfile& profile, PrefixClass prefix_class, Label label,
                              unsigned prepends) {
  const Verdict verdict = rewrite(table, offer, family, profile, prefix_class, label, prepends);
  room_ = 0;
  if (verdict.accepted) {
    message_.set(attributes_, family, profile.four_byte_as);
    room_ = profile.message_limit - std::min(profile.message_limit, message_.size());
  }
  return verdict;
}

Verdict ExportedRoute::encode_head(const Table& table, OfferId offer, Family family,
                                   const ExportProfile& profile, PrefixClass prefix_class,
                                   Label label) {
  const Verdict verdict = rewrite(table, offer, family, profile, prefix_class, label);
  if (verdict.accepted) {
    take_label_from(attributes_, label);
    message_.set(attributes_, family, profile.four_byte_as);
  }
  return verdict;
}

// RFC 4271 §5.1.
Verdict ExportedRoute::rewrite_for_outside(const ExportProfile& profile, PrefixClass prefix_class) {
  if (!attributes_.path.empty()) attributes_.med.reset();
  const Verdict verdict = apply_filter(profile, prefix_class);
  const Asn shown_asn = profile.local_as.value_or(profile.own_asn);
  if (profile.replaced_as) std::ranges::replace(attributes_.path, *profile.replaced_as, shown_asn);
  if (profile.remove_private_as) {
    std::erase_if(attributes_.path, [&](Asn asn) { return is_private(asn) && asn != shown_asn; });
  }
  attributes_.path.insert(attributes_.path.begin(), shown_asn);
  attributes_.local_pref.reset();
  attributes_.originator.reset();
  attributes_.cluster_list.clear();
  if (!attributes_.opaque.empty()) strip_leaving_the_as(attributes_);
  remove_tags(attributes_, profile.own_asn);
  if (profile.faces_internet) remove_condition_marks(attributes_);
  if (!attributes_.only_to_customer &&
      (profile.relationship == customer || profile.relationship == peer || profile.server)) {
    attributes_.only_to_customer = shown_asn;  // RFC 9234 §5
  }
  return verdict;
}

// RFC 7947 §2.2.
Verdict ExportedRoute::rewrite_for_client(Offer offer, const ExportProfile& profile,
                                          PrefixClass prefix_class, unsigned prepends) {
  keeps_next_hop_ = true;
  // Import has vetted only one address. Beside it, a link-local one could be another member's.
  if (!attributes_.next_hop.is_unspecified() &&
      attributes_.link_local_next_hop != attributes_.next_hop)
    attributes_.link_local_next_hop.reset();
  const Verdict verdict = apply_filter(profile, prefix_class);
  if (offer.assessment().is_steered()) {
    remove_controls(offer.attributes(), profile.server->controls, attributes_);
    attributes_.path.insert(attributes_.path.begin(), prepends, Asn{attributes_.path.front()});
  }
  if (offer.assessment().is_blackhole_request) {  // RFC 7999
    attributes_.add(Community::blackhole);
    attributes_.add(Community::no_export);
  }
  attributes_.only_to_customer = profile.local_as.value_or(profile.own_asn);  // RFC 9234 §5
  return verdict;
}

Verdict ExportedRoute::rewrite_for_internal(Offer offer, const Source& source,
                                            const ExportProfile& profile,
                                            PrefixClass prefix_class) {
  const Assessment assessment = offer.assessment();
  const bool is_own = attributes_.path.empty();
  if (is_reflected_) {  // RFC 4456 §8
    attributes_.originator = attributes_.originator.value_or(source.id);
    attributes_.cluster_list.insert(attributes_.cluster_list.begin(), profile.cluster_id);
  }
  const auto lingers = request_to_linger(assessment, attributes_, is_reflected_, profile);
  attributes_.local_pref = usual_local_pref(assessment);
  if (lingers) attributes_.add(Community::graceful_shutdown);
  const bool asks_to_discard = is_request(offer, attributes_);
  if (asks_to_discard) {
    mark_request(attributes_, offer, true);  // for the rules to see
  } else if (attributes_.has(Community::blackhole) && source.relationship != internal) {
    attributes_.add(Community::no_export);  // RFC 7999 §3.2
  }
  const bool is_tagged = asks_to_discard || assessment.reach == Reach::everyone ||
                         source.relationship == customer || assessment.source == local_slot ||
                         (is_reflected_ && has_customer_tag(attributes_, profile.own_asn));
  const bool is_kept_inside =
      attributes_.has(Community::blackhole) && attributes_.has(Community::no_export);
  const bool had_shutdown = attributes_.has(Community::graceful_shutdown);
  const Verdict verdict = apply_filter(profile, prefix_class);
  if (profile.removes_meds && !is_own && !is_reflected_) attributes_.med.reset();
  // RFC 8326 §4: also while a drain leaves it its preference here, as not every make acts on the
  // tag.
  if ((had_shutdown || attributes_.has(Community::graceful_shutdown)) &&
      !(is_reflected_ && has_unheeded_shutdown(offer))) {
    attributes_.local_pref = lingers.value_or(0);
  }
  // Another make would pass the blackhole on to other ASes.
  if (is_kept_inside && attributes_.has(Community::blackhole))
    attributes_.add(Community::no_export);
  // While the neighbor prefers our route, it does not offer us its own.
  if (profile.draining) attributes_.local_pref = lingers.value_or(0);
  if (source.state == SourceState::doubted) attributes_.local_pref = 0;
  remove_tags(attributes_, profile.own_asn);
  if (lingers) attributes_.add(linger_tag(profile.own_asn));
  if (is_tagged && !is_generated(assessment)) attributes_.add(customer_tag(profile.own_asn));
  if (is_generated(assessment)) attributes_.add(generated_tag(profile.own_asn));
  if (asks_to_discard) attributes_.add(discard_tag(profile.own_asn));
  return verdict;
}

Verdict ExportedRoute::apply_filter(const ExportProfile& profile, PrefixClass prefix_class) {
  past_.learned_next_hop = &received_next_hop_;
  const Verdict verdict = profile.filter
                              ? profile.filter->apply_to_stored(attributes_, prefix_class, past_)
                              : Verdict{};
  if (profile.draining) attributes_.add(Community::graceful_shutdown);  // RFC 8326 §4
  return verdict;
}

}  // namespace kestrel
