#include "core/output/recipients.hpp"

#include "core/base/effort.hpp"
#include "core/output/shared_rules.hpp"
#include "core/output/steering.hpp"

namespace kestrel {
namespace {

std::size_t short_hash(std::uint32_t asn) { return asn * 0x9e3779b1U >> 21; }

const char* why_only_internal(const Table& table, OfferId offer) {
  Attributes route;
  table.unpack(offer, route);
  if (route.has(Community::no_export) || route.has(Community::no_export_subconfed)) {
    return "the route carries no-export";
  }
  if (route.has(Community::blackhole)) return "a learned blackhole route stays in our AS";
  return "an iBGP route with an empty path stays in our AS unless its sender's `ours` matches it "
         "or it carries OUR_ASN:1:1";
}

const char* why_only_to_customers(const Table& table, OfferId offer) {
  Attributes route;
  table.unpack(offer, route);
  if (route.path.empty() && !route.only_to_customer)
    return "our own default route goes only to customers";
  const Relationship from = table.sources[table.offers[offer].source()].relationship;
  return from == Relationship::internal && !route.only_to_customer
             ? "an iBGP route goes to peers and providers only if its sender's `ours` matches it "
               "or a Kestrel has given it OUR_ASN:1:1"
             : "only our own and customers' routes go to peers and providers";
}

// The default route that we make up is no route.
bool is_for_collectors(Offer offer) {
  const Reach reach = offer.assessment().reach;
  if (reach == Reach::default_route_takers) return offer.source() != local_slot;
  return reach != Reach::nobody ||
         (!offer.assessment().is_from_feed &&
          std::ranges::count(offer.attributes().communities(),
                             std::to_underlying(Community::no_advertise)) == 0);
}

const char* why_not_served(const Table& table, OfferId offer) {
  Attributes route;
  table.unpack(offer, route);
  if (route.has(Community::no_advertise)) return "the route carries no-advertise";
  if (route.has(Community::blackhole) && !table.offers[offer].assessment().is_blackhole_request)
    return "the route carries blackhole, and its sender lacks blackhole = true";
  return "the route carries no-export, and pass_no_export is off";
}

}  // namespace

Entitlement::Entitlement(const ExportProfile& profile)
    : relationship{profile.relationship},
      asn{profile.neighbor_asn},
      id{profile.neighbor_id},
      is_client{profile.server != nullptr},
      is_reflector_client{profile.reflector_client},
      takes_default_route{profile.takes_default_route},
      default_needs_provider{profile.default_needs_provider},
      takes_blackholes{profile.takes_blackholes},
      takes_own_as{profile.takes_own_as},
      families{profile.families},
      address{profile.neighbor_address},
      keeps_reflected_next_hops{relationship == Relationship::internal &&
                                !(profile.filter && profile.filter->sets_next_hops())} {
  // A reflected route keeps its next hop, and a rule may give or keep one.
  for (const Family family : all_families) {
    may_have_next_hop[family] =
        profile.next_hop[family] || relationship == Relationship::internal || profile.filter;
    may_get_transit[family] = profile.forwards[family] || relationship == Relationship::collector ||
                              (profile.filter && profile.filter->sets_next_hops());
  }
}

void Recipients::set(unsigned position, Recipient recipient) {
  if (position >= recipients_.size()) recipients_.resize(position + 1);
  recipients_[position] = std::move(recipient);
  index();
}

void Recipients::remove(unsigned position) { set(position, {}); }

void Recipients::index() {
  masks_ = {};
  kinds_.clear();
  rules_.reset();
  external_by_asn_.clear();
  sharers_of_an_as_.clear();
  by_address_.clear();
  for (unsigned position = 0; position < recipients_.size(); ++position) {
    if (recipients_[position].out == nullptr) continue;
    const ExportProfile& profile = recipients_[position].profile;
    const auto include_if = [&](bool condition, SlotMask& mask) {
      if (condition) mask |= bit(position);
    };
    add_to_audiences(position, Entitlement{profile});
    include_if(profile.filter != nullptr, masks_.filtered);
    include_if(recipients_[position].takes_catalogs, masks_.taking_catalogs);
    include_if(profile.depends_on_prefix() || profile.reads_labels(), masks_.discerning);
    const auto kind = std::ranges::find_if(kinds_, [&](SlotMask members) {
      return recipients_[lowest_bit(members)].profile.encodes_like(profile);
    });
    (kind == kinds_.end() ? kinds_.emplace_back() : *kind) |= bit(position);
  }
  masks_.plain_external = masks_.all & ~(masks_.internal | masks_.clients | masks_.filtered);
}

void Recipients::gather_rules() const {
  rules_ = std::make_shared<SharedRules>();
  for (const unsigned position : SetBits{masks_.all})
    rules_->add(position, recipients_[position].profile);
}

void Recipients::add_to_audiences(unsigned position, const Entitlement& its) {
  const auto include_if = [&](bool condition, SlotMask& mask) {
    if (condition) mask |= bit(position);
  };
  const bool is_internal = its.relationship == Relationship::internal;
  const bool is_collector = its.relationship == Relationship::collector;
  const bool is_feed = its.relationship == Relationship::feed;
  include_if(true, masks_.all);
  include_if(is_internal, masks_.internal);
  include_if(has_trait(its.relationship, trait::gets_transit), masks_.customers);
  include_if(is_collector, masks_.collectors);
  include_if(its.is_reflector_client, masks_.reflector_clients);
  include_if(recipients_[position].profile.draining, masks_.draining);
  include_if(its.takes_default_route, masks_.default_route_takers);
  include_if(its.default_needs_provider, masks_.needing_a_provider);
  include_if(is_internal || its.takes_blackholes, masks_.blackhole_takers);
  include_if(its.is_client, masks_.clients);
  for (const Family family : all_families) {
    if (!its.families[family]) continue;
    include_if(its.may_have_next_hop[family] && !is_feed, masks_.families[family]);
    include_if(its.is_client, masks_.clients_by_family[family]);
    include_if(!its.may_get_transit[family], masks_.without_transit[family]);
  }
  include_if(its.keeps_reflected_next_hops, masks_.keeping_reflected_next_hops);
  if (its.address) by_address_[*its.address] |= bit(position);
  if (its.takes_own_as) {
    sharers_of_an_as_[{its.asn, its.id}] |= bit(position);
  } else if (!is_internal && !is_collector) {
    external_by_asn_[std::to_underlying(its.asn)] |= bit(position);
    masks_.asn_hashes.set(short_hash(std::to_underlying(its.asn)));
  }
}

[[gnu::flatten]] SlotMask Recipients::audience(const Table& table, OfferId offer,
                                               Family family) const {
  if (offer == OfferId::none) return 0;
  const Offer route = table.offers[offer];
  const SlotMask usual = audience_but_collectors(table, route, family);
  const SlotMask collectors = masks_.collectors & masks_.families[family];
  return collectors != 0 && is_for_collectors(route) ? usual | collectors : usual;
}

SlotMask Recipients::audience_but_collectors(const Table& table, Offer route, Family family) const {
  const Assessment assessment = route.assessment();
  if (assessment.is_served) return audience_among_clients(route, family);
  SlotMask audience = masks_.families[family] & within_reach(assessment) &
                      ~kept_from_internal(table, assessment.source);
  const Slot sender = table.neighbor_of(assessment.source);
  if (bank_of(sender) == bank_) audience &= ~mask_of(sender);
  if ((audience & ~masks_.internal) != 0) audience &= ~on_path(route);
  if ((audience & masks_.internal) != 0) audience &= ~at_reflected_next_hop(table, route);
  if (!sharers_of_an_as_.empty()) audience &= ~other_sessions_of(table.sources[assessment.source]);
  if (masks_.without_transit[family] != 0) audience &= ~denied_transit(table, route, family);
  return audience;
}

// A reflected route keeps its next hop.
SlotMask Recipients::denied_transit(const Table& table, Offer offer, Family family) const {
  if (!is_transit(offer.assessment())) return 0;
  const bool is_reflected = offer.source() != local_slot &&
                            table.sources[offer.source()].relationship == Relationship::internal;
  return masks_.without_transit[family] & ~(is_reflected ? masks_.internal : 0);
}

// The path no longer keeps a route from returning to such a router, so its identifier must.
SlotMask Recipients::other_sessions_of(const Source& source) const {
  const auto found = sharers_of_an_as_.find({source.asn, source.id});
  return found == sharers_of_an_as_.end() ? 0 : found->second;
}

SlotMask Recipients::audience_among_clients(Offer offer, Family family) const {
  const Assessment assessment = offer.assessment();
  if (assessment.reach == Reach::nobody) return 0;
  SlotMask audience = clients_off_path(offer, family);
  if (assessment.is_steered()) audience &= Steering{*this, offer}.allowed();
  return audience;
}

const char* Recipients::why_kept_from_client(const Table& table, OfferId offer, Family family,
                                             unsigned position) const {
  const Offer route = table.offers[offer];
  if ((masks_.clients & bit(position)) == 0) return "a client's route goes only to other clients";
  if (!recipients_[position].profile.families[family])
    return "the session does not carry this family";
  if (route.assessment().reach == Reach::nobody) return why_not_served(table, offer);
  if ((on_path(route) & bit(position)) != 0) return "the neighbor's AS is in the path";
  return (Steering{*this, route}.barred() & bit(position)) != 0
             ? "a control community says not to this client"
             : "a control community says to nobody else, and none names this client";
}

const char* Recipients::why_excluded(const Table& table, OfferId offer, Family family,
                                     unsigned position) const {
  if (offer == OfferId::none) return "no route is installed";
  const Assessment assessment = table.offers[offer].assessment();
  if (table.neighbor_of(assessment.source) == slot_at(bank_, position))
    return "the route came from this neighbor";
  if (assessment.is_from_feed) return "a feed's routes go to nobody";
  if (recipients_[position].profile.relationship == Relationship::feed)
    return "a feed is sent nothing";
  if ((other_sessions_of(table.sources[assessment.source]) & bit(position)) != 0)
    return "the route came from this router, on another session";
  if (assessment.is_served) return why_kept_from_client(table, offer, family, position);
  if ((masks_.families[family] & bit(position)) == 0) {
    return "the session does not carry this family, or we have no next hop for it";
  }
  if ((within_reach(assessment) & bit(position)) == 0) {
    if (assessment.reach == Reach::internal) return why_only_internal(table, offer);
    if (assessment.reach == Reach::customers) return why_only_to_customers(table, offer);
    if (assessment.lacks_provider && (masks_.needing_a_provider & bit(position)) != 0)
      return "no provider of this router offers a route of this family";
    constexpr std::array reasons{
        "the route carries no-advertise",
        "",
        "",
        "",
        "the neighbor is not configured with default_route",
        "a blackhole goes only to providers and route servers with blackhole = true"};
    return reasons.at(std::to_underlying(assessment.reach));
  }
  if ((denied_transit(table, table.offers[offer], family) & bit(position)) != 0)
    return not_forwarding;
  if ((masks_.internal & bit(position)) != 0) {
    if ((at_reflected_next_hop(table, table.offers[offer]) & bit(position)) != 0)
      return "its next hop is this neighbor's own address";
    return "internal routes are not passed to other internal neighbors";
  }
  return "the neighbor's AS is in the path";
}

SlotMask Recipients::within_reach(Assessment assessment) const {
  switch (assessment.reach) {
    case Reach::internal:
      return masks_.internal;
    case Reach::customers:
      return masks_.internal | masks_.customers;
    case Reach::everyone:
      return masks_.all;
    case Reach::default_route_takers:  // the default that we make up, or an internal neighbor's
      if (assessment.lacks_provider)
        return masks_.default_route_takers & ~masks_.needing_a_provider;
      return masks_.default_route_takers | (assessment.source == local_slot ? 0 : masks_.internal);
    case Reach::blackhole_takers:
      return masks_.blackhole_takers;
    case Reach::nobody:
    case Reach::clients:
    case Reach::chosen_clients:
      break;
  }
  return 0;
}

// RFC 4271 §9.2, RFC 4456 §6.
SlotMask Recipients::kept_from_internal(const Table& table, Slot source) const {
  const Source& from = table.sources[source];
  const bool is_confined =
      source != local_slot && from.relationship == Relationship::internal && !from.reflector_client;
  return is_confined ? masks_.internal & ~masks_.reflector_clients : 0;
}

// RFC 4271 §5.1.3. Routers on one host may share the sender's address.
SlotMask Recipients::at_next_hop(const Table& table, Offer offer) const {
  const Source& from = table.sources[offer.source()];
  const Address hop = from.next_hop_of(offer).address.unmapped();
  if (hop == from.address) return 0;
  const auto found = by_address_.find(hop);
  return found == by_address_.end() ? 0 : found->second;
}

SlotMask Recipients::at_reflected_next_hop(const Table& table, Offer offer) const {
  const bool is_reflected = offer.source() != local_slot &&
                            table.sources[offer.source()].relationship == Relationship::internal;
  return is_reflected ? at_next_hop(table, offer) & masks_.keeping_reflected_next_hops : 0;
}

SlotMask Recipients::on_path(Offer offer) const { return in_any_as(offer.attributes().path()); }

[[gnu::flatten]] SlotMask Recipients::in_any_as(std::span<const std::uint32_t> asns) const {
  SlotMask mask = 0;
  for (const std::uint32_t asn : asns) mask |= in_as(Asn{asn});
  return mask;
}

SlotMask Recipients::on_tail(Label label) const {
  SlotMask mask = 0;
  for (const std::uint32_t asn : words_in(parts_of(label).tail)) mask |= in_as(Asn{asn});
  return mask;
}

SlotMask Recipients::in_as(Asn asn) const {
  if (!masks_.asn_hashes[short_hash(std::to_underlying(asn))]) return 0;
  const auto found = external_by_asn_.find(std::to_underlying(asn));
  return found == external_by_asn_.end() ? 0 : found->second;
}

}  // namespace kestrel
