#include "shell/monitor/bmp_feed.hpp"

#include <ranges>
#include <set>

#include "core/wire/path_ids.hpp"
#include "shell/io/unix_time.hpp"

namespace kestrel::monitor::bmp {
namespace {

constexpr std::size_t bytes_in_a_slice = 64 << 10;
constexpr unsigned pages_in_a_slice = 1024;
constexpr Duration timestamp_tolerance = Seconds{1};
// Not every router sends an End-of-RIB, so either of these has to stand for one.
constexpr Duration pause_after_a_table = Seconds{5};
constexpr Duration longest_table = Seconds{120};
constexpr Duration look_interval = Milliseconds{250};

}  // namespace

Feed::Feed(Router& router, bool after_policy, std::function<void()> on_news)
    : Subscriber{router, std::move(on_news)},
      router_{router},
      selection_{router.selection()},
      after_policy_{after_policy} {
  for (const auto& neighbor : router.neighbors()) {
    if (neighbor->is_established()) Feed::neighbor_up(*neighbor);
  }
}

void Feed::neighbor_up(const Neighbor& neighbor) {
  const Connection& connection = *neighbor.session().established();
  const Source& source = selection_.sources()[neighbor.slot()];
  std::set<std::uint32_t> taken;
  for (const auto& [slot, other] : peers_) {
    if (other.header.address == source.address) taken.insert(other.header.distinguisher);
  }
  std::uint32_t distinguisher = 0;
  while (taken.contains(distinguisher)) ++distinguisher;
  Peer& peer = peers_[neighbor.slot()];
  peer.header = {source.address,
                 source.asn,
                 source.id,
                 after_policy_,
                 connection.agreement.dialect.four_byte_as,
                 unix_time(*neighbor.history().last_up)};
  peer.families = connection.agreement.families;
  peer.path_ids = connection.agreement.dialect.path_ids;
  peer.header.distinguisher = distinguisher;
  const Agreement& agreement = connection.agreement;
  peer.message_limit = agreement.ours.extended_messages && agreement.theirs.extended_messages
                           ? extended_message_limit
                           : classic_message_limit;
  peer.last_change = *neighbor.history().last_up;
  encode_peer_up(peer.header, connection, peer.greeting);
  have_news();
}

void Feed::neighbor_down(const Neighbor& neighbor) {
  Peer& peer = peers_.at(neighbor.slot());
  peer.header.unix_time = unix_time(*neighbor.history().last_down);
  if (peer.greeting.empty()) {
    encode_peer_down(peer.header, *neighbor.session().established(), farewells_);
  }
  peers_.erase(neighbor.slot());
  have_news();
}

void Feed::offer_changed(const OfferChange& change) {
  const Slot source = selection_.sources()[change.source].neighbor_slot(change.source);
  const PrefixGroup group = change.group;
  const auto found = peers_.find(source);
  if (found == peers_.end()) return;
  Peer& peer = found->second;
  peer.last_change = router_.time();
  if (!peer.next_page || group.page < *peer.next_page) {
    if (peer.changed_pages() == 0) peer.behind_since = Clock::now();
    const std::span<const Slot> slots = router_.neighbor_at(source)->slots();
    const auto slot = std::ranges::find(slots, change.source);
    if (slot == slots.end()) return;  // that of a neighbor which has been removed
    peer.changed.resize(slots.size());
    mark(peer.changed[slot - slots.begin()], group);
  }
  have_news();
}

std::size_t Feed::Peer::changed_pages() const {
  std::size_t count = 0;
  for (const ChangedPrefixes& prefixes : changed) count += prefixes.size();
  return count;
}

PrefixMask Feed::unreported(PageId page) const {
  PrefixMask prefixes = 0;
  for (const auto& [slot, peer] : peers_) {
    for (const ChangedPrefixes& changed : peer.changed) prefixes |= changed.in_page(page);
  }
  return prefixes;
}

// Peers take turns, so that a busy one does not hide the others.
bool Feed::fill(Instant now, Buffer& out) {
  catch_up_with_input();
  out.append(farewells_.bytes());
  farewells_.clear();
  unsigned pages = 0;
  for (std::size_t turns = 0; turns < peers_.size(); ++turns) {
    auto turn = peers_.lower_bound(next_turn_);
    auto& [slot, peer] = turn == peers_.end() ? *peers_.begin() : *turn;
    next_turn_ = slot + 1;
    out.append(std::exchange(peer.greeting, {}).bytes());
    while (advance(slot, peer, now)) {
      encode_route_monitoring(peer.header, updates_.bytes(), out);
      if (++pages == pages_in_a_slice || out.size() >= bytes_in_a_slice) return true;
    }
  }
  caught_up();
  return false;
}

// Puts one page's UPDATEs in `updates_`, unless the peer has nothing to report.
bool Feed::advance(Slot slot, Peer& peer, Instant now) {
  updates_.clear();
  peer.header.unix_time = {};  // routes have no age
  if (peer.next_page && *peer.next_page < selection_.page_count()) {
    const PrefixGroup page{(*peer.next_page)++, ~PrefixMask{0}};
    for (std::size_t at = 0; at < router_.neighbor_at(slot)->slots().size(); ++at)
      report(slot, at, page, false);
    return true;
  }
  peer.next_page.reset();
  look_for_end(slot, peer, now);
  if (peer.pages_before_end == 0) {
    peer.pages_before_end.reset();
    for (const Family family : all_families) {
      if (peer.families[family]) encode_end_of_rib(family, updates_);
    }
    return true;
  }
  if (peer.changed_pages() == 0) return false;
  if (peer.pages_before_end) --*peer.pages_before_end;
  // RFC 7854 §5: the time of arrival, or zero if that is not known.
  const bool is_recent = now - peer.behind_since < timestamp_tolerance;
  peer.header.unix_time = is_recent ? unix_time(now) : Duration{};
  do {
    peer.next_position = (peer.next_position + 1) % peer.changed.size();
  } while (peer.changed[peer.next_position].empty());
  report(slot, peer.next_position, peer.changed[peer.next_position].take(), true);
  return true;
}

// RFC 7854 §3.3. A neighbor's own End-of-RIB is passed on even if one has been presumed.
void Feed::look_for_end(Slot slot, Peer& peer, Instant now) const {
  if (peer.end == Peer::End::real) return;
  const Neighbor& neighbor = *router_.neighbor_at(slot);
  if (neighbor.stale() > 0) return;  // those are no part of this session's table
  if (neighbor.has_sent_its_table()) {
    peer.end = Peer::End::real;
  } else if (peer.end == Peer::End::none &&
             now >= std::min(peer.last_change + pause_after_a_table,
                             *neighbor.history().last_up + longest_table)) {
    peer.end = Peer::End::presumed;
  } else {
    return;
  }
  peer.pages_before_end = peer.changed_pages();
}

Instant Feed::next_look(Instant now) const {
  const auto awaits_end = [&](const Peer& peer) {
    return peer.end == Peer::End::none ||
           (peer.end == Peer::End::presumed && now < peer.last_change + pause_after_a_table);
  };
  return std::ranges::any_of(peers_ | std::views::values, awaits_end) ? now + look_interval : never;
}

// The identifier of a withdrawn path is no longer known, so a collector gets the path's position.
void Feed::report(Slot slot, std::size_t position, PrefixGroup group, bool with_withdrawals) {
  const Peer& peer = peers_.at(slot);
  const Slot source = router_.neighbor_at(slot)->slots()[position];
  const Family family = selection_.prefixes().family(group.page);
  const auto id =
      peer.path_ids[family] ? std::optional<PathIdentifier>{position + 1} : std::nullopt;
  // A further path is then an earlier session's, and the collector would take it for the first.
  if (!id && position > 0) return;
  PrefixMask absent = group.prefixes;
  const auto announce = [&](const UniformChoice& choice) {
    const auto offer = choice.offered_by(source);
    if (offer && try_announce(choice, *offer, peer, id)) absent &= ~choice.group().prefixes;
  };
  if (selection_.may_offer_in(group.page, source)) selection_.for_each_uniform(group, announce);
  if (!with_withdrawals || absent == 0) return;
  const Nlri nlri{family, nlri_of({group.page, absent}, id)};
  id ? withdraw_paths(nlri, updates_) : encode_withdrawals(nlri, updates_);
}

Bytes Feed::nlri_of(PrefixGroup group, std::optional<PathIdentifier> id) {
  nlri_.clear();
  selection_.prefixes().append_nlri(group, nlri_);
  if (!id) return nlri_.bytes();
  paths_.clear();
  add_path_id(*id, nlri_.bytes(), paths_);
  return paths_.bytes();
}

bool Feed::try_announce(const UniformChoice& choice, Route offer, const Peer& peer,
                        std::optional<PathIdentifier> id) {
  if (after_policy_) {
    if (!offer.is_accepted()) return false;
    choice.unpack(offer, attributes_);
    attributes_.local_pref = offer.assessment().preference;
  } else {
    choice.unpack_received(offer, attributes_);
  }
  const PrefixGroup group = choice.group();
  template_.set(attributes_, selection_.prefixes().family(group.page), peer.header.four_byte_as);
  const std::size_t head = template_.size() + (id ? sizeof(PathIdentifier) : 0);
  if (head + largest_encoded_prefix > extended_message_limit) return false;
  // A route that policy has made too large for the session's messages is still reported.
  std::size_t least_limit = 0;
  for (const unsigned place : SetBits{group.prefixes}) {
    const std::size_t size = selection_.prefixes().encoded_size_of(prefix_id(group.page, place));
    least_limit = std::max(least_limit, head + size);
  }
  const std::size_t limit = std::max(peer.message_limit, least_limit);
  const Bytes nlri = nlri_of(group, id);
  id ? announce_paths(template_.encoded(), template_.size(), nlri, limit, updates_)
     : template_.write(nlri, limit, updates_);
  return true;
}

}  // namespace kestrel::monitor::bmp
