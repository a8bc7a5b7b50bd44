#include "core/router/profiles.hpp"

#include <tuple>

#include "core/policy/roa_table.hpp"

namespace kestrel {
namespace {

std::shared_ptr<const RoaTable> roas_for(const RouterSettings& router, const Filter* filter) {
  return filter != nullptr && filter->uses_rpki() ? router.roas : nullptr;
}

std::shared_ptr<const Filter> bind_filter(const std::shared_ptr<const Filter>& filter,
                                          const RouterSettings& router,
                                          const NeighborConfig& neighbor, Asn asn) {
  if (!filter) return nullptr;
  FilterSession session{asn, neighbor.session.relationship, neighbor.next_hops, AspaTable::none()};
  session.addresses.push_back(neighbor.session.address);
  if (router.roas) session.aspas = router.roas->is_awaited() ? nullptr : router.roas->aspas();
  const auto bound = filter->bound_to(session);
  return bound ? bound : filter;
}

// On an exchange's LAN a peer could send our traffic to any member. Its other routers there count
// as its own, as at a route server.
std::vector<Address> only_next_hops(const Config& router, const NeighborConfig& peer,
                                    const Link& link) {
  const SessionConfig& session = peer.session;
  if (!peer.has_internet_baseline || session.relationship != Relationship::peer ||
      link.direct_link == 0 || session.address.is_link_local()) {
    return {};
  }
  std::vector<Address> hops = peer.next_hops;
  hops.push_back(session.address);
  if (session.learns_asn()) return hops;  // it could name any AS
  for (const NeighborConfig& other : router.neighbors) {
    if (other.session.asn == session.asn && !other.range) hops.push_back(other.session.address);
  }
  return hops;
}

std::shared_ptr<const ServerPolicy> server_for(const Config& router,
                                               const NeighborConfig& neighbor) {
  return neighbor.session.relationship == Relationship::route_server_client ? router.server
                                                                            : nullptr;
}

bool takes_blackholes_from(const Config& router, const NeighborConfig& neighbor) {
  const Relationship relationship = neighbor.session.relationship;
  if (relationship == Relationship::internal) return router.blackholes;
  return neighbor.may_ask_to_discard();
}

std::optional<Address> other_family_address(const Link& link) {
  if (link.is_within_host || link.remote.address == link.local.address) return {};
  return link.local.address.family() == Family::ipv4 ? link.ipv6 : link.ipv4;
}

bool faces_internet(const NeighborConfig& neighbor) {
  const Relationship relationship = neighbor.session.relationship;
  return neighbor.has_internet_baseline && relationship != Relationship::internal &&
         relationship != Relationship::sibling;
}

// RFC 8950.
bool has_extended_next_hop(const Agreement& agreement) {
  return agreement.ours.extended_next_hop && agreement.theirs.extended_next_hop;
}

PerFamily<std::optional<NextHop>> own_next_hops(const Link& link, const Agreement& agreement,
                                                bool forwards) {
  if (forwards && !link.ipv6 && link.local.address.family() == Family::ipv4)
    return {NextHop{link.local.address}, std::nullopt};
  // RFC 2545 §3: the link-local address goes second, and only to a neighbor on that link.
  const NextHop ipv6{link.ipv6.value_or(link.local.address.mapped_to_ipv6()), link.link_local};
  if (link.ipv4 && !(link.ipv4_is_doubtful && has_extended_next_hop(agreement)))
    return {NextHop{*link.ipv4}, ipv6};
  return {has_extended_next_hop(agreement) ? std::optional{ipv6} : std::nullopt, ipv6};
}

// RFC 4271 §5.1.3.
std::optional<Address> forbidden_next_hop(const NeighborConfig& neighbor, const Link& link) {
  const Address& address = link.remote.address;
  const bool may_give = neighbor.export_filter && neighbor.export_filter->gives_next_hop(address);
  return may_give ? std::optional{address} : std::nullopt;
}

}  // namespace

ImportProfile make_import_profile(const RouterSettings& router, const NeighborConfig& neighbor,
                                  Slot slot, const Link& link, const Agreement& agreement,
                                  bool draining, Linger linger) {
  const auto server = server_for(*router.config, neighbor);
  const Asn asn = neighbor.session.learns_asn() ? agreement.theirs.asn : neighbor.session.asn;
  const auto filter = bind_filter(neighbor.import_filter, router, neighbor, asn);
  const bool is_foreign_router = neighbor.session.relationship == Relationship::internal &&
                                 agreement.theirs.cannot_be_from_kestrel(agreement.ours);
  return {.source = slot,
          .own_asn = router.config->asn,
          .other_asns = router.config->other_asns,
          .session_asn = neighbor.session.local_as.value_or(router.config->asn),
          .own_id = router.config->id,
          .cluster_id = router.cluster_id(),
          .neighbor_asn = asn,
          .neighbor_address = neighbor.session.address,
          .local_address = link.local.address,
          .other_local_address = other_family_address(link),
          .relationship = neighbor.session.relationship,
          .draining = draining,
          .linger = draining ? linger : Linger::no,
          .takes_blackholes = takes_blackholes_from(*router.config, neighbor),
          .may_send_default_route = neighbor.may_send_default_route(),
          .filter = filter,
          .may_pass_foreign_tags = (filter && filter->defines_ours()) || is_foreign_router,
          .roas = roas_for(router, filter.get()),
          .server = server,
          .next_hops = neighbor.next_hops,
          .only_next_hops = only_next_hops(*router.config, neighbor, link),
          .faces_internet = faces_internet(neighbor),
          .resolves_next_hop = server ? nullptr : router.resolves_next_hop,
          .discards_next_hop = router.discards_next_hop,
          .guarded = router.guarded_prefixes ? router.guarded_prefixes(slot) : nullptr};
}

ExportProfile make_export_profile(const RouterSettings& router, const NeighborConfig& neighbor,
                                  const Link& link, const Agreement& agreement, bool draining) {
  const Asn asn = neighbor.session.learns_asn() ? agreement.theirs.asn : neighbor.session.asn;
  auto filter = bind_filter(neighbor.export_filter, router, neighbor, asn);
  if (neighbor.reflector_client)
    filter = router.default_exits.rules_for(link.remote.address, filter);
  const PerFamily<bool> path_ids = agreement.sent_with_path_ids();
  const bool hears_of_ecmp = router.config->fib && path_ids != PerFamily<bool>{};
  return {
      .own_asn = router.config->asn,
      .local_as = neighbor.session.local_as,
      .cluster_id = router.cluster_id(),
      .neighbor_asn = asn,
      .relationship = neighbor.session.relationship,
      .reflector_client = neighbor.reflector_client,
      .takes_default_route = neighbor.default_route != DefaultRoute::no,
      .default_needs_provider = neighbor.default_route == DefaultRoute::while_provider,
      .takes_blackholes = neighbor.blackhole && !neighbor.may_ask_to_discard(),
      .remove_private_as = neighbor.remove_private_as,
      .faces_internet = faces_internet(neighbor),
      .takes_own_as = neighbor.shared_as || neighbor.replace_as,
      .replaced_as = neighbor.replace_as ? std::optional{asn} : std::nullopt,
      .neighbor_id = agreement.theirs.id,
      .removes_meds =
          neighbor.session.relationship == Relationship::internal && router.meds.removes,
      .draining = draining,
      .four_byte_as = agreement.dialect.four_byte_as,
      .extended_next_hop = has_extended_next_hop(agreement),
      .message_limit = agreement.ours.extended_messages && agreement.theirs.extended_messages
                           ? extended_message_limit
                           : classic_message_limit,
      .families = agreement.families,
      .next_hop = own_next_hops(link, agreement, router.config->fib.has_value()),
      .forwards = router.forwards,
      .filter = filter,
      .roas = roas_for(router, filter.get()),
      .server = server_for(*router.config, neighbor),
      .neighbor_address = link.remote.address,
      .forbidden_next_hop = forbidden_next_hop(neighbor, link),
      .path_ids = path_ids,
      .takes_backup = neighbor.send_backup,
      .multipath = static_cast<std::uint8_t>(hears_of_ecmp ? router.config->fib->multipath : 1)};
}

// No UPDATE says so, but routers that are sent backups mostly send them too.
bool may_offer_spares(const NeighborConfig& neighbor, const Agreement& agreement) {
  return neighbor.session.relationship == Relationship::internal &&
         (neighbor.send_backup || agreement.dialect.path_ids != PerFamily<bool>{});
}

bool judge_alike(const ImportProfile& one, const ImportProfile& other) {
  const auto key = [](const ImportProfile& of) {
    return std::tuple{of.own_asn,
                      of.cluster_id,
                      of.other_local_address,
                      of.draining,
                      of.linger,
                      of.is_quarantined,
                      of.faces_internet,
                      of.is_poor,
                      of.takes_blackholes,
                      of.may_pass_foreign_tags,
                      of.may_send_default_route,
                      of.roas.get(),
                      bool{of.resolves_next_hop},
                      of.filter ? std::optional{of.filter->fingerprint()} : std::nullopt};
  };
  return key(one) == key(other) && one.other_asns == other.other_asns &&
         one.next_hops == other.next_hops && one.only_next_hops == other.only_next_hops &&
         are_equal(one.server, other.server);
}

std::optional<AffectedRoutes> differences(const ImportProfile& before, const ImportProfile& after) {
  ImportProfile revised = before;
  revised.filter = after.filter;
  revised.roas = after.roas;
  if (!before.filter || !after.filter || !judge_alike(revised, after)) return {};
  std::optional<AffectedRoutes> affected = AffectedRoutes{};
  if (before.filter->fingerprint() != after.filter->fingerprint())
    affected = after.filter->differences_from(*before.filter);
  if (!affected || before.roas == after.roas) return affected;
  const auto changes =
      before.roas && after.roas ? after.roas->changes_since(*before.roas) : nullptr;
  if (!changes) return {};
  affected->by_prefix = [changes, by_rules = affected->by_prefix](const Prefix& prefix) {
    return changes->contains(prefix) || (by_rules && by_rules(prefix));
  };
  return affected;
}

}  // namespace kestrel
