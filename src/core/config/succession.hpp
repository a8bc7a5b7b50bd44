#pragma once

#include <boost/container_hash/hash.hpp>
#include <span>

#include "core/config/config.hpp"

// Which neighbor of a new configuration is which of the old. A reload, `plan` and the guard against
// emptied lists all ask here.

namespace kestrel {

using NeighborConfigs = std::span<const NeighborConfig* const>;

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

// Neighbors are compared only if they share a key, since one reload can change thousands.
using Keys = std::array<std::size_t, 2>;

inline std::size_t key_of(const auto&... parts) { return boost::hash_value(std::tie(parts...)); }

// An old and a new neighbor share one if they have the same address, or if they are on one link and
// either is unnumbered. So each link has a key for "the old one is", and one for "the new one is".
inline Keys keys_of_place(const NeighborConfig& neighbor, bool is_old, std::uint16_t port) {
  const SessionConfig& session = neighbor.session;
  const std::string_view link = session.interface;
  const std::size_t at_address =
      key_of(to_string(session.address), session.address.is_link_local() ? link : "", port);
  return {neighbor.is_unnumbered ? key_of(link, is_old, port) : at_address,
          key_of(link, !is_old, port)};
}

inline Keys by_place(const NeighborConfig& one, bool is_old) {
  return keys_of_place(one, is_old, 0);
}

inline Keys by_place_and_port(const NeighborConfig& one, bool is_old) {
  return keys_of_place(one, is_old, one.session.port);
}

inline Keys by_name(const NeighborConfig& one, bool /*is_old*/) {
  return {key_of(one.name), key_of(one.name)};
}

// The places of the old neighbors that are free, by their keys.
class Index {
 public:
  Index(NeighborConfigs old, const std::vector<bool>& is_taken, auto keys_of) {
    entries_.reserve(Keys{}.size() * std::ranges::count(is_taken, false));
    for (std::size_t place = 0; place < old.size(); ++place) {
      if (is_taken[place]) continue;
      for (const std::size_t key : keys_of(*old[place], true)) entries_.emplace_back(key, place);
    }
    std::ranges::sort(entries_);
  }

  // The lowest place that has one of the keys, and fits.
  [[nodiscard]] std::optional<std::size_t> first(Keys keys, auto fits) const {
    std::optional<std::size_t> found;
    for (const std::size_t key : keys) {
      for (auto at = std::ranges::lower_bound(entries_, Entry{key, 0});
           at != entries_.end() && *at < Entry{key, found.value_or(SIZE_MAX)}; ++at) {
        if (fits(at->second)) found = at->second;
      }
    }
    return found;
  }

 private:
  using Entry = std::pair<std::size_t, std::size_t>;  // a key and a place
  std::vector<Entry> entries_;
};

}  // namespace succession

// For each of `next`, its place in `old`, if it has one. Both are single neighbors, not ranges.
inline std::vector<std::optional<std::size_t>> predecessors_among(NeighborConfigs old,
                                                                  NeighborConfigs next) {
  using namespace succession;
  std::vector<std::optional<std::size_t>> found(next.size());
  std::vector<bool> is_taken(old.size());
  const auto match_by = [&](auto keys_of, auto are_alike) {
    const Index index{old, is_taken, keys_of};
    for (std::size_t i = 0; i < next.size(); ++i) {
      if (found[i]) continue;
      found[i] = index.first(keys_of(*next[i], false), [&](std::size_t place) {
        return !is_taken[place] && are_alike(*old[place], *next[i]);
      });
      if (const auto place = found[i]) is_taken[*place] = true;
    }
  };
  // From the surest sign to the weakest, as names can be swapped, and addresses shared.
  match_by(by_place_and_port,
           [](const auto& one, const auto& other) { return one.session == other.session; });
  match_by(by_place_and_port, [](const auto& one, const auto& other) {
    return share_ends(one.session, other.session) && share_address_and_as(one, other);
  });
  match_by(by_name, [](const auto& one, const auto& other) {
    return one.name == other.name && share_address_and_as(one, other);
  });
  match_by(by_place, share_address_and_as);
  match_by(by_name, [](const auto& one, const auto& other) {
    return one.name == other.name && !has_default_name(one) && !has_default_name(other);
  });
  return found;
}

}  // namespace kestrel
