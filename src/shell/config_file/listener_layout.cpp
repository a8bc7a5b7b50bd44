#include "shell/config_file/listener_layout.hpp"

#include <algorithm>
#include <ranges>
#include <set>

namespace kestrel {
namespace {

// They fit the smallest default of net.core.optmem_max, which is 20 KiB.
constexpr std::size_t passwords_for_a_socket = 128;

struct Terms {
  int segment_size = 0;
  ListenerLayout::Secret secret;
};
using Callers = std::map<Prefix, Terms>;

Callers callers_in(const std::vector<NeighborConfig>& neighbors, Family family) {
  const Prefix link_local{Family::ipv6, 0xfe80ULL << 48U, 0, 10};
  Callers callers;
  for (const NeighborConfig& neighbor : neighbors) {
    const SessionConfig& session = neighbor.session;
    if (session.address.family() != family) continue;
    const Prefix place = neighbor.is_unnumbered
                             ? link_local
                             : neighbor.range.value_or(Prefix::host(session.address));
    const int size = session.segment_size();
    Terms& terms = callers[place];
    if (terms.segment_size == 0 || (size != 0 && size < terms.segment_size))
      terms.segment_size = size;
    if (session.is_signed()) terms.secret = {session.password, session.keys};
  }
  return callers;
}

// It wraps round after the last one.
Address address_after(const Prefix& prefix) {
  std::array<std::uint8_t, 16> bytes{};
  std::ranges::copy(prefix.address().bytes(), bytes.begin());
  for (unsigned bit = prefix.length(); bit-- > 0;) {
    const unsigned mask = 0x80U >> (bit % 8);
    bytes.at(bit / 8) ^= mask;
    if ((bytes.at(bit / 8) & mask) != 0) break;
  }
  return {prefix.family(), bytes};
}

// In passwords. A TCP-AO key takes the room of two.
std::size_t room_for(const ListenerLayout::Secret& secret) {
  return secret.password.empty() ? 2 * secret.keys.size() : 1;
}

// Of overlapping prefixes, Linux takes the narrowest one's password, but the TCP-AO keys of all.
bool can_join(const ListenerLayout::Secrets& held, const Prefix& callers,
              const ListenerLayout::Secret& secret) {
  std::size_t room = room_for(secret);
  if (room == 0 || held.contains(callers)) return true;
  for (const auto& [others, theirs] : held) {
    const bool is_overlap = others.contains(callers) || callers.contains(others);
    if (is_overlap && !(secret.keys.empty() && theirs.keys.empty())) return false;
    room += room_for(theirs);
  }
  return room <= passwords_for_a_socket;
}

std::size_t place_on_a_socket(const Prefix& callers, const Terms& terms,
                              std::vector<ListenerLayout::Socket>& sockets) {
  auto socket = std::find_if(sockets.rbegin(), sockets.rend(), [&](const auto& candidate) {
    return candidate.segment_size == terms.segment_size &&
           can_join(candidate.secrets, callers, terms.secret);
  });
  if (socket == sockets.rend()) {
    sockets.push_back({.segment_size = terms.segment_size});
    socket = sockets.rbegin();
  }
  if (room_for(terms.secret) > 0) socket->secrets[callers] = terms.secret;
  return sockets.rend() - socket - 1;
}

}  // namespace

// Sockets are filled in the order of addresses, so that neighbors with the same terms share a span.
ListenerLayout ListenerLayout::of(const std::vector<NeighborConfig>& neighbors, Family family) {
  const Callers callers = callers_in(neighbors, family);
  std::set<Address> boundaries;
  std::vector<Prefix> ranges;  // a narrower one after those around it
  for (const Prefix& place : callers | std::views::keys) {
    boundaries.insert({place.address(), address_after(place)});
    if (place.length() < address_bits(family)) ranges.push_back(place);
  }
  ListenerLayout layout;
  for (const Address& first : boundaries) {
    const Prefix host = Prefix::host(first);
    auto owner = callers.find(host);
    for (auto range = ranges.rbegin(); owner == callers.end() && range != ranges.rend(); ++range) {
      if (range->contains(host)) owner = callers.find(*range);
    }
    if (owner == callers.end()) continue;  // any socket may turn a stranger away
    const std::size_t socket = place_on_a_socket(owner->first, owner->second, layout.sockets);
    if (socket != layout.socket_for(first)) layout.spans.push_back({first, socket});
  }
  if (layout.sockets.empty())
    layout.sockets.push_back({.segment_size = SessionConfig{}.segment_size()});
  return layout;
}

std::size_t ListenerLayout::socket_for(const Address& caller) const {
  const auto next = std::ranges::upper_bound(spans, caller, {}, &Span::first);
  return next == spans.begin() ? 0 : std::prev(next)->socket;
}

}  // namespace kestrel
