#pragma once

#include <span>

#include "core/config/config.hpp"

// Which neighbor of a new configuration is which of the old. A reload, `plan` and the guard against
// emptied lists all ask here.

namespace kestrel {
namespace succession {

inline bool share_address_and_as(const NeighborConfig& one, const NeighborConfig& other) {
  if (one.session.asn != other.session.asn && !one.session.admits(other.session.asn) &&
      !other.session.admits(one.session.asn))
    return false;
  const bool share_a_link = one.session.interface == other.session.interface;
  if (one.is_unnumbered || other.is_unnumbered) return share_a_link;
  return one.session.address == other.session.address &&
         (share_a_link || !one.session.address.is_link_local());
}

inline bool share_ends(const SessionConfig& one, const SessionConfig& other) {
  return one.port == other.port && one.local_address == other.local_address &&
         one.interface == other.interface;
}

// A default name says where the neighbor is, and not who it is.
inline bool has_default_name(const NeighborConfig& neighbor) {
  const SessionConfig& session = neighbor.session;
  if (neighbor.is_unnumbered) return neighbor.name == session.interface;
  const std::string address = to_string(session.address);
  return neighbor.name == address || neighbor.name == address + '%' + session.interface ||
         neighbor.name == to_string(Endpoint{session.address, session.port});
}

}  // namespace succession

using NeighborConfigs = std::span<const NeighborConfig* const>;

// For each of `next`, its place in `old`, if it has one. Both are single neighbors, not ranges.
inline std::vector<std::optional<std::size_t>> predecessors_among(NeighborConfigs old,
                                                                  NeighborConfigs next) {
  using namespace succession;
  std::vector<std::optional<std::size_t>> found(next.size());
  std::vector<bool> is_taken(old.size());
  const auto match_by = [&](auto are_alike) {
    for (std::size_t i = 0, first_free = 0; i < next.size(); ++i) {
      while (first_free < old.size() && is_taken[first_free]) ++first_free;
      for (std::size_t place = first_free; place < old.size() && !found[i]; ++place) {
        if (is_taken[place] || !are_alike(*old[place], *next[i])) continue;
        is_taken[place] = true;
        found[i] = place;
      }
    }
  };
  // From the surest sign to the weakest, as names can be swapped, and addresses shared.
  match_by([](const auto& one, const auto& other) { return one.session == other.session; });
  match_by([](const auto& one, const auto& other) {
    return share_ends(one.session, other.session) && share_address_and_as(one, other);
  });
  match_by([](const auto& one, const auto& other) {
    return one.name == other.name && share_address_and_as(one, other);
  });
  match_by(share_address_and_as);
  match_by([](const auto& one, const auto& other) {
    return one.name == other.name && !has_default_name(one) && !has_default_name(other);
  });
  return found;
}

}  // namespace kestrel
