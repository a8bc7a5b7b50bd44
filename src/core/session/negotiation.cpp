#include "core/session/negotiation.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace kestrel {
namespace {

struct Roles {
  Role ours;
  Role theirs;
};

std::optional<Roles> roles_for(Relationship relationship) {
  switch (relationship) {
    case Relationship::customer:
      return Roles{Role::provider, Role::customer};
    case Relationship::peer:
      return Roles{Role::peer, Role::peer};
    case Relationship::provider:
      return Roles{Role::customer, Role::provider};
    case Relationship::route_server:
      return Roles{Role::route_server_client, Role::route_server};
    case Relationship::route_server_client:
      return Roles{Role::route_server, Role::route_server_client};
    case Relationship::internal:
    case Relationship::sibling:
    case Relationship::collector:
    case Relationship::feed:
      break;
  }
  return std::nullopt;
}

std::string name_of(Role role) {
  constexpr std::array names{"provider", "route-server", "route-server-client", "customer", "peer"};
  const std::size_t code = std::to_underlying(role);
  return code < names.size() ? names.at(code) : fmt::format("{} (unassigned)", code);
}

std::unexpected<Notification> refuse(ErrorCode code, std::string detail) {
  return std::unexpected(Notification{code, std::move(detail)});
}

std::optional<RestartCapability> restart_capability(const SessionConfig& neighbor,
                                                    bool has_restarted) {
  if (neighbor.graceful_restart == GracefulRestart::off) return std::nullopt;
  // We defer our table on every session, so each neighbor must know not to wait for it.
  if (neighbor.graceful_restart == GracefulRestart::by_default)
    return RestartCapability{.has_restarted = has_restarted, .covers_notifications = true};
  return RestartCapability{.has_restarted = has_restarted,
                           .covers_notifications = true,
                           .time = own_restart_time.count(),
                           .families = neighbor.families,
                           .forwarding = has_restarted ? neighbor.families : PerFamily<bool>{}};
}

// RFC 7911 §5: each direction and family is settled alone.
PerFamily<bool> with_path_ids(const Open& sender, const Open& receiver) {
  PerFamily<bool> found;
  for (const Family family : all_families) {
    found[family] = sender.families[family] && receiver.families[family] &&
                    sends(sender.add_path[family]) && receives(receiver.add_path[family]);
  }
  return found;
}

bool takes_catalogs(const Open& open) {
  return open.catalogs && open.four_byte_as && open.extended_messages;
}

}  // namespace

PerFamily<bool> Agreement::sent_with_path_ids() const { return with_path_ids(ours, theirs); }

Open make_open(Speaker self, const SessionConfig& neighbor, bool offers_catalogs, bool reflects,
               bool has_restarted) {
  Open open{.asn = self.asn,
            .hold_time = static_cast<std::uint16_t>(neighbor.hold_time.count()),
            .id = self.id,
            .four_byte_as = true,
            .route_refresh = true,
            .extended_messages = true};
  // Also one for which the link has no address yet, since only a reset could add it later.
  open.families = neighbor.families;
  if (neighbor.flowspec) open.flowspec = neighbor.families;
  open.extended_next_hop = open.families.ipv4 && neighbor.address.family() == Family::ipv6;
  if (const auto roles = roles_for(neighbor.relationship)) open.role = roles->ours;
  if (neighbor.negotiates_meds) open.reflects = reflects;
  open.catalogs = neighbor.route_groups && offers_catalogs;
  if (open.catalogs) open.features = our_features;
  open.restart = restart_capability(neighbor, has_restarted);
  for (const Family family : all_families)
    open.add_path[family] = open.families[family] ? neighbor.add_path : AddPath::off;
  return open;
}

// RFC 4271's suggestion, and then the longest default of other makes.
std::optional<Seconds> next_longer_hold_time(Seconds refused) {
  for (const Seconds offer : {Seconds{90}, Seconds{240}}) {
    if (offer > refused) return offer;
  }
  return std::nullopt;
}

std::expected<Agreement, Notification> negotiate(const Open& ours, const Open& theirs,
                                                 const SessionConfig& neighbor) {
  const bool internal = neighbor.relationship == Relationship::internal;
  if (neighbor.learns_asn() && !neighbor.admits(theirs.asn)) {
    return refuse(ErrorCode::bad_peer_as,
                  fmt::format("it says AS {}, which its `asn` does not allow",
                              std::to_underlying(theirs.asn)));
  }
  if (!neighbor.admits(theirs.asn)) {
    return refuse(ErrorCode::bad_peer_as,
                  fmt::format("it says AS {}, and is configured as AS {}",
                              std::to_underlying(theirs.asn), std::to_underlying(neighbor.asn)));
  }
  if (theirs.id == RouterId{0} || (internal && theirs.id == ours.id) ||
      theirs.id != neighbor.id.value_or(theirs.id)) {
    return refuse(ErrorCode::bad_identifier, to_string(theirs.id));
  }
  // Without a hold timer a silent cut is never noticed, so zero has to be configured.
  if (theirs.hold_time < 3 && (theirs.hold_time != 0 || ours.hold_time != 0)) {
    return refuse(ErrorCode::unacceptable_hold_time, fmt::format("{} s", theirs.hold_time));
  }
  const auto roles = roles_for(neighbor.relationship);
  if (roles && theirs.role && theirs.role != roles->theirs) {
    return refuse(
        ErrorCode::role_mismatch,
        fmt::format("its role is {}, but ours is {}, as it is configured as our {}",
                    name_of(*theirs.role), name_of(roles->ours), to_string(neighbor.relationship)));
  }
  const PerFamily<bool> families{ours.families.ipv4 && theirs.families.ipv4,
                                 ours.families.ipv6 && theirs.families.ipv6};
  const bool has_flowspec = std::ranges::any_of(all_families, [&](Family family) {
    return ours.flowspec[family] && theirs.flowspec[family];
  });
  if (!families.ipv4 && !families.ipv6 && !has_flowspec) {
    const Buffer wanted = encode_capabilities({.families = ours.families});  // RFC 5492 §5
    return std::unexpected(Notification{ErrorCode::unsupported_capability,
                                        "no address family in common",
                                        {wanted.bytes().begin(), wanted.bytes().end()}});
  }
  // A catalog's entry has one path.
  const bool has_path_ids = with_path_ids(ours, theirs) != PerFamily<bool>{} ||
                            with_path_ids(theirs, ours) != PerFamily<bool>{};
  return Agreement{ours,
                   theirs,
                   Seconds{std::min(ours.hold_time, theirs.hold_time)},
                   families,
                   UpdateDialect{theirs.four_byte_as, internal, ours.extended_next_hop,
                                 neighbor.relationship == Relationship::route_server_client,
                                 with_path_ids(theirs, ours)},
                   takes_catalogs(ours) && takes_catalogs(theirs) && !has_path_ids};
}

}  // namespace kestrel
