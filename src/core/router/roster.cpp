#include "core/router/roster.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "core/config/succession.hpp"

namespace kestrel {
namespace {

// Longer than any back-off, so that a caller cannot shed one, and a flapping one keeps its counts.
constexpr Duration longest_absence = Seconds{120};
constexpr Duration expiry_interval = Seconds{10};
// Each client of an AS takes up all its addresses, so a large one gathers its changes.
constexpr Duration pooling_interval_per_client = Milliseconds{1};

// The narrowest that covers the address, unless a neighbor is configured at that very address.
const NeighborConfig* range_for(const Config& config, const Address& address) {
  const NeighborConfig* found = nullptr;
  for (const NeighborConfig& entry : config.neighbors) {
    if (!entry.range && entry.session.address == address) return nullptr;
    if (!entry.range || !entry.range->contains(Prefix::host(address))) continue;
    if (found == nullptr || entry.range->length() > found->range->length()) found = &entry;
  }
  return address.is_link_local() ? nullptr : found;
}

NeighborConfig member_of(NeighborConfig range, const Address& address) {
  range.name = to_string(address);
  range.session.address = address;
  return range;
}

// One that may name any AS shares no next hops, or it could send traffic to whomever it named.
bool is_client(const NeighborConfig& neighbor) {
  return neighbor.session.relationship == Relationship::route_server_client &&
         !neighbor.session.learns_asn();
}

// A caller counts once it has had a session, which shows that it is in the range's AS.
bool is_client_from_range(const Neighbor& neighbor) {
  return neighbor.config().range && is_client(neighbor.config()) && neighbor.history().last_up;
}

// RFC 7948 §4.8: what the configuration allows the clients in that AS, and those that have called.
std::vector<Address> next_hops_in(Asn asn, const Config& config, std::vector<Address> callers) {
  std::ranges::sort(callers);
  const auto entry = std::ranges::find_if(config.neighbors, [&](const NeighborConfig& one) {
    return is_client(one) && one.session.asn == asn;
  });
  if (entry != config.neighbors.end())
    callers.insert(callers.end(), entry->next_hops.begin(), entry->next_hops.end());
  return callers;
}

// With a long hold time, promise 3 cannot wait for the session to end.
bool has_left(const Neighbor& neighbor, Instant now) {
  constexpr Duration longest_silence = Seconds{15};
  return neighbor.is_suspect() && !neighbor.judge().is_on_probation() &&
         now - neighbor.history().last_suspect.value_or(now) >= longest_silence;
}

// By a command or by a limit. That would be forgotten with the neighbor.
bool is_held_back(const Neighbor& neighbor) {
  return neighbor.config().enabled && (!neighbor.session().is_enabled() || neighbor.is_draining());
}

bool may_be_forgotten(const Neighbor& neighbor) {
  return neighbor.config().range && !neighbor.is_established() && !neighbor.is_restarting() &&
         !is_held_back(neighbor);
}

bool keeps_its_as(const Neighbor& neighbor, const SessionConfig& next) {
  const SessionConfig& old = neighbor.config().session;
  return old.asn == next.asn ||
         (neighbor.asn() == Asn{} ? old.admits(next.asn) : next.admits(neighbor.asn()));
}

// Under a lower `max_neighbors`, the last go first.
enum class Claim : std::uint8_t {
  held_back,
  has_session,
  is_restarting,
  held_back_outside,
  has_called,
  none
};

Claim claim_to_a_range(const Neighbor& neighbor) {
  if (is_held_back(neighbor))
    return neighbor.config().range ? Claim::held_back : Claim::held_back_outside;
  // Once we have accepted its OPEN, the other end may already be established.
  if (neighbor.session().state(never) >= SessionState::open_confirm) return Claim::has_session;
  if (neighbor.is_restarting()) return Claim::is_restarting;
  return neighbor.config().range ? Claim::has_called : Claim::none;
}

}  // namespace

void Roster::reconfigure(Instant now) {
  take_med_stance();
  if (!awaited_range()) {
    awaited_ranges_.clear();
    cut_off_.clear();
  }
  const std::vector<NeighborConfig> wanted = wanted_under(*parts_.settings.config);
  const std::vector<Neighbor*> kept = predecessors(wanted);
  Neighbors old = std::exchange(neighbors_, Neighbors(wanted.size()));
  std::vector<std::size_t> places(by_slot_.size());
  for (std::size_t i = 0; i < old.size(); ++i) places[old[i]->slot()] = i;
  for (std::size_t i = 0; i < wanted.size(); ++i) {
    if (kept[i] != nullptr) neighbors_[i] = std::move(old[places[kept[i]->slot()]]);
  }
  await_ranges(old);
  for (const std::unique_ptr<Neighbor>& removed : old) {
    if (removed) dismiss(*removed, now);
  }
  for (std::size_t i = 0; i < wanted.size(); ++i) {
    if (!neighbors_[i]) neighbors_[i] = make(wanted[i], now);
  }
  for (std::size_t i = 0; i < wanted.size(); ++i) {
    const bool was_established = neighbors_[i]->is_established();
    neighbors_[i]->reconfigure(wanted[i], now);
    if (!wanted[i].range) continue;
    next_expiry_ = now + expiry_interval;
    if (!was_established || neighbors_[i]->is_established()) continue;
    awaited_ranges_.insert(*wanted[i].range);
    cut_off_.insert(wanted[i].session.address);
  }
  for (const auto& neighbor : neighbors_) {
    const std::optional<Prefix>& range = neighbor->config().range;
    if (range && neighbor->is_established()) awaited_ranges_.erase(*range);
  }
  index_addresses();
  note_change();
}

// A mistyped range has no neighbors that are down, or soon forgets them, and so would look as if
// all were well.
void Roster::await_ranges(const Neighbors& removed) {
  const Config& config = *parts_.settings.config;
  std::set<Prefix> awaited = std::exchange(awaited_ranges_, {});
  for (const NeighborConfig& entry : config.neighbors) {
    if (entry.range && awaited.erase(*entry.range) != 0 && entry.enabled)
      awaited_ranges_.insert(*entry.range);
  }
  std::vector<Address> lost;
  for (const std::unique_ptr<Neighbor>& caller : removed) {
    if (!caller || !caller->config().range || !caller->is_established()) continue;
    const Address& address = lost.emplace_back(caller->config().session.address);
    const NeighborConfig* range = range_for(config, address);
    if (range == nullptr || !range->enabled) continue;
    awaited_ranges_.insert(*range->range);
    cut_off_.insert(address);
  }
  const bool has_lost_any = !lost.empty() || !awaited.empty();
  const std::set<Prefix> before = std::exchange(ranges_, {});
  for (const NeighborConfig& entry : config.neighbors) {
    if (!entry.range) continue;
    ranges_.insert(*entry.range);
    if (!has_lost_any || !entry.enabled || before.contains(*entry.range)) continue;
    awaited_ranges_.insert(*entry.range);
    cut_off_.insert(lost.begin(), lost.end());
    lost.clear();
  }
}

std::optional<Prefix> Roster::awaited_range() const {
  const auto is_seen_to = [this](const Address& address) {
    return std::ranges::any_of(at(address), [](const Neighbor* neighbor) {
      return !neighbor->config().range || !neighbor->session().is_enabled();
    });
  };
  if (awaited_ranges_.empty() || std::ranges::all_of(cut_off_, is_seen_to)) return std::nullopt;
  return *awaited_ranges_.begin();
}

void Roster::index_addresses() {
  by_address_.clear();
  for (const auto& one : neighbors_) by_address_.emplace(one->config().session.address, one.get());
}

std::vector<Neighbor*> Roster::at(const Address& address) const {
  std::vector<Neighbor*> found;
  for (auto [next, end] = by_address_.equal_range(address); next != end; ++next)
    found.push_back(next->second);
  return found;
}

std::vector<NeighborConfig> Roster::wanted_under(const Config& config) const {
  std::vector<NeighborConfig> wanted;
  for (const NeighborConfig& entry : config.neighbors) {
    if (entry.range) continue;
    SessionConfig& session = wanted.emplace_back(entry).session;
    if (!entry.is_unnumbered) continue;
    for (const auto& neighbor : neighbors_) {
      const SessionConfig& known = neighbor->config().session;
      if (known.interface == session.interface && known.address.is_link_local()) {
        session.address = known.address;
      }
    }
  }
  if (wanted.size() < config.neighbors.size()) add_callers(config, wanted);
  return wanted;
}

void Roster::add_callers(const Config& config, std::vector<NeighborConfig>& wanted) const {
  std::map<Prefix, std::size_t> counts;
  std::set<Address> taken;
  std::map<Asn, std::vector<Address>> hops;
  for (const Claim claim : {Claim::held_back, Claim::has_session, Claim::is_restarting,
                            Claim::held_back_outside, Claim::has_called}) {
    for (const auto& neighbor : neighbors_) {
      if (claim_to_a_range(*neighbor) != claim) continue;
      const Address& address = neighbor->config().session.address;
      const NeighborConfig* range = range_for(config, address);
      if (range == nullptr || !range->enabled) continue;
      if (!keeps_its_as(*neighbor, range->session) || !taken.insert(address).second) continue;
      if (++counts[*range->range] > range->most_in_range) continue;
      wanted.push_back(member_of(*range, address));
      if (is_client(*range) && neighbor->history().last_up)
        hops[range->session.asn].push_back(address);
    }
  }
  for (auto& [asn, callers] : hops) callers = next_hops_in(asn, config, std::move(callers));
  for (NeighborConfig& client : wanted | std::views::filter(is_client)) {
    if (const auto pool = hops.find(client.session.asn); pool != hops.end())
      client.next_hops = pool->second;
  }
}

std::vector<Neighbor*> Roster::predecessors(const std::vector<NeighborConfig>& wanted) const {
  std::vector<const NeighborConfig*> old(neighbors_.size());
  std::ranges::transform(neighbors_, old.begin(), [](const auto& one) { return &one->config(); });
  std::vector<const NeighborConfig*> next(wanted.size());
  std::ranges::transform(wanted, next.begin(), [](const auto& one) { return &one; });
  std::vector<Neighbor*> found(wanted.size());
  std::ranges::transform(predecessors_among(old, next), found.begin(), [&](const auto& place) {
    return place ? neighbors_[*place].get() : nullptr;
  });
  return found;
}

std::expected<void, std::string> Roster::admit(const Link& caller, Instant now) {
  const Address& address = caller.remote.address;
  if (is_shut_) return {};
  sighted(caller.interface, address, now);
  for (const std::string& name : caller.other_interface_names) sighted(name, address, now);
  const std::vector<Neighbor*> known = at(address);
  if (!known.empty() && !known.front()->config().range) return {};
  const NeighborConfig* range = range_for(*parts_.settings.config, address);
  if (range == nullptr ||
      range->session.local_address.value_or(caller.local.address) != caller.local.address) {
    return {};
  }
  if (!range->enabled) return std::unexpected(fmt::format("{} is disabled", range->name));
  if (!known.empty()) {
    last_calls_[known.front()->slot()] = now;
    return {};
  }
  const auto kept = penalties_.find(address);
  if (kept != penalties_.end() && now < kept->second.back_off.end(range->max_prefixes_restart))
    return std::unexpected("it has just passed a limit");
  if (!make_room(*range, now)) {
    return std::unexpected(
        fmt::format("{} has its max_neighbors of {}", range->name, range->most_in_range));
  }
  add_caller(*range, address, now);
  return {};
}

Neighbor& Roster::add_caller(const NeighborConfig& range, const Address& address, Instant now) {
  Neighbor& caller = *neighbors_.emplace_back(make(member_of(range, address), now));
  last_calls_[caller.slot()] = now;
  by_address_.emplace(address, &caller);
  next_expiry_ = std::min(next_expiry_, now + expiry_interval);
  note_change();
  return caller;
}

Neighbor* Roster::recall(const Address& address, Asn asn, Instant now) {
  const NeighborConfig* range = range_for(*parts_.settings.config, address);
  if (is_shut_ || range == nullptr || !range->enabled || range->session.asn != asn ||
      by_address_.contains(address) || !make_room(*range, now))
    return nullptr;
  return &add_caller(*range, address, now);
}

void Roster::call_back_listed(Instant now) {
  for (const auto& neighbor : neighbors_) {
    const SessionConfig& session = neighbor->config().session;
    if (session.graceful_restart == GracefulRestart::on)
      neighbor->session().note_stale_routes_left(session.hold_time, now);
  }
}

// The ranges are still empty, so counting will do. make_room() would walk the roster each time.
void Roster::call_back(const std::vector<Address>& callers, Instant now) {
  std::map<Prefix, std::size_t> counts;
  for (const Address& caller : callers) {
    const NeighborConfig* range = range_for(*parts_.settings.config, caller);
    if (range == nullptr || !range->enabled || by_address_.contains(caller)) continue;
    if (++counts[*range->range] > range->most_in_range) continue;
    add_caller(*range, caller, now).session().note_stale_routes_left(range->session.hold_time, now);
  }
}

std::vector<Address> Roster::callers_that_hold_our_routes(Instant now) const {
  std::vector<Address> found;
  for (const auto& one : neighbors_) {
    if (one->config().range &&
        (one->is_established() ? one->helps_us_restart() : one->session().is_awaited(now)))
      found.push_back(one->config().session.address);
  }
  return found;
}

bool Roster::end_wait(const Address& address) {
  const auto kept = penalties_.find(address);
  if (kept == penalties_.end() || by_address_.contains(address)) return false;
  kept->second.back_off = {};
  kept->second.offence.reset();
  return true;
}

bool Roster::sighted(const std::string& interface, const Address& address, Instant now) {
  if (!address.is_link_local()) return false;
  const auto found = std::ranges::find_if(neighbors_, [&](const auto& neighbor) {
    return neighbor->config().is_unnumbered && neighbor->config().session.interface == interface;
  });
  if (found == neighbors_.end()) return false;
  NeighborConfig config = (*found)->config();
  // A second router on the link does not displace one whose OPEN we have accepted, while it
  // answers, nor one that is restarting.
  if (config.session.address == address ||
      ((*found)->is_restarting() && !(*found)->is_established()) ||
      ((*found)->session().state(now) >= SessionState::open_confirm && !has_left(**found, now))) {
    return false;
  }
  const bool is_move = !std::exchange(config.session.address, address).is_unspecified();
  if (!is_move || sighting_lines_.allow(now)) {
    parts_.host.log(fmt::format("neighbor {}: found at {}", config.name, to_string(address)));
  }
  (*found)->reconfigure(std::move(config), now);
  index_addresses();
  note_change();
  return true;
}

Instant Roster::run_timers(Instant now) {
  const auto is_gone = [this](Slot slot) {
    const Neighbor* reflector = at(slot);
    return reflector == nullptr || (!reflector->is_established() && !reflector->is_restarting());
  };
  if (std::erase_if(reflectors_, is_gone) != 0) review_meds(nullptr);
  if (now >= next_expiry_) forget_absent(now);
  if (now >= next_pooling_) {
    for (const Asn asn : std::exchange(unpooled_, {})) pool_next_hops(asn, now);
  }
  return std::min(next_expiry_, unpooled_.empty() ? never : next_pooling_);
}

void Roster::neighbor_up(const Neighbor& neighbor) {
  if (const auto& range = neighbor.config().range) awaited_ranges_.erase(*range);
  cut_off_.erase(neighbor.config().session.address);
  if (is_client_from_range(neighbor) && neighbor.history().established_count == 1)
    unpooled_.insert(neighbor.config().session.asn);
  reflecting_changed(neighbor);
}

void Roster::reflecting_changed(const Neighbor& neighbor) {
  if (neighbor.session().established()->neighbor_reflects) {
    reflectors_.insert(neighbor.slot());
  } else if (reflectors_.erase(neighbor.slot()) == 0) {
    return;
  }
  review_meds(nullptr);
}

void Roster::neighbor_down(const Neighbor& neighbor) {
  // A reflector's stale routes have no MEDs, and must not come to beat our own eBGP routes by that.
  if (!neighbor.is_restarting() && reflectors_.erase(neighbor.slot()) != 0) review_meds(&neighbor);
}

// Returns whether the decision has changed.
bool Roster::take_med_stance() {
  const MedStance next{*parts_.settings.config, !reflectors_.empty()};
  const MedStance before = std::exchange(parts_.settings.meds, next);
  if (before.compares_all == next.compares_all && before.removes == next.removes) return false;
  parts_.rib.set_med_rule(next.compares_all, next.removes);
  return true;
}

void Roster::review_meds(const Neighbor* leaving) {
  if (is_shut_ || !take_med_stance()) return;
  for (Neighbor* neighbor : by_slot_) {
    if (neighbor != nullptr && neighbor != leaving &&
        neighbor->config().session.relationship == Relationship::internal) {
      neighbor->update_profiles();
    }
  }
}

void Roster::pool_next_hops(Asn asn, Instant now) {
  auto clients = neighbors_ | std::views::filter([&](const auto& neighbor) {
                   return is_client(neighbor->config()) && neighbor->config().session.asn == asn;
                 });
  std::vector<Address> hops;
  for (const auto& client : clients) {
    if (is_client_from_range(*client)) hops.push_back(client->config().session.address);
  }
  hops = next_hops_in(asn, *parts_.settings.config, std::move(hops));
  for (const auto& client : clients) {
    next_pooling_ = std::max(next_pooling_, now) + pooling_interval_per_client;
    if (client->config().next_hops == hops) continue;
    NeighborConfig pooled = client->config();
    pooled.next_hops = hops;
    client->reconfigure(std::move(pooled), now);
  }
}

void Roster::forget_absent(Instant now) {
  next_expiry_ = never;
  for (std::size_t i = neighbors_.size(); i-- > 0;) {
    Neighbor& neighbor = *neighbors_[i];
    if (may_be_forgotten(neighbor) && now >= last_seen(neighbor) + longest_absence &&
        !neighbor.session().restart_in(now) && !neighbor.session().is_awaited(now)) {
      remove(neighbor, now);
    } else if (neighbor.config().range) {
      next_expiry_ = now + expiry_interval;
    }
  }
}

void Roster::shut_down(const Notification& reason, Instant now) {
  is_shut_ = true;
  for (const auto& neighbor : neighbors_) {
    if (neighbor->config().session.graceful_restart == GracefulRestart::on &&
        !parts_.forgoes_restart) {
      neighbor->session().disable_for_restart(now);
    } else {
      neighbor->session().disable(reason, now);
    }
  }
}

Instant Roster::last_seen(const Neighbor& caller) const {
  const auto call = last_calls_.find(caller.slot());
  return std::max(call == last_calls_.end() ? Instant{} : call->second,
                  caller.history().last_down.value_or(Instant{}));
}

// In a full range, the neighbor that has been away longest gives way.
bool Roster::make_room(const NeighborConfig& range, Instant now) {
  std::size_t count = 0;
  Neighbor* stalest = nullptr;
  for (const auto& neighbor : neighbors_) {
    if (neighbor->config().range != range.range) continue;
    ++count;
    if (!may_be_forgotten(*neighbor) ||
        neighbor->session().state(now) == SessionState::open_confirm) {
      continue;
    }
    if (stalest == nullptr || last_seen(*neighbor) < last_seen(*stalest)) stalest = neighbor.get();
  }
  if (count < range.most_in_range) return true;
  if (stalest == nullptr) return false;
  remove(*stalest, now);
  return true;
}

void Roster::keep_penalty(const Neighbor& caller) {
  Penalty penalty = caller.penalty();
  if (penalty.back_off.length == Duration{} && !penalty.is_quarantined) return;
  penalty.is_down = false;  // only a reload removes such a caller, and that ends all orders
  if (penalties_.size() == max_neighbors) {
    penalties_.erase(std::ranges::min_element(
        penalties_, {}, [](const auto& entry) { return entry.second.back_off.end(Seconds{}); }));
  }
  penalties_[caller.config().session.address] = penalty;
}

std::unique_ptr<Neighbor> Roster::make(const NeighborConfig& config, Instant now) {
  const auto slot = std::find(by_slot_.begin() + 1, by_slot_.end(), nullptr) - by_slot_.begin();
  by_slot_.resize(std::max<std::size_t>(by_slot_.size(), slot + 1));
  seed_ = seed_ * 6364136223846793005 + 1442695040888963407;  // Knuth's MMIX generator
  auto neighbor =
      std::make_unique<Neighbor>(parts_, static_cast<Slot>(slot), config, seed_ >> 32, now);
  by_slot_[slot] = neighbor.get();
  if (const auto kept = penalties_.extract(config.session.address)) {
    Penalty& penalty = kept.mapped();
    if (now >= penalty.back_off.end(config.max_prefixes_restart) + longest_absence)
      penalty.back_off = {};
    neighbor->resume(penalty, now);
  }
  return neighbor;
}

// However many are lent, every neighbor that the configuration may add still finds one.
std::optional<Slot> Roster::lend_slot(Neighbor& neighbor) {
  const std::size_t taken = by_slot_.size() - std::ranges::count(by_slot_, nullptr);
  if (1 + taken - neighbors_.size() + max_neighbors >= most_slots) return std::nullopt;
  Slot slot = local_slot + 1;
  while (at(slot) != nullptr || !parts_.rib.is_vacant(slot)) ++slot;
  by_slot_.resize(std::max<std::size_t>(by_slot_.size(), slot + 1));
  by_slot_[slot] = &neighbor;
  return slot;
}

void Roster::dismiss(Neighbor& neighbor, Instant now) {
  if (neighbor.config().range ||
      range_for(*parts_.settings.config, neighbor.config().session.address) != nullptr)
    keep_penalty(neighbor);
  neighbor.session().disable({ErrorCode::neighbor_removed}, now);
  for (const Slot slot : neighbor.slots()) by_slot_[slot] = nullptr;
  last_calls_.erase(neighbor.slot());
  parts_.agenda.set(neighbor.slot(), never);
}

void Roster::remove(Neighbor& neighbor, Instant now) {
  if (is_client_from_range(neighbor)) unpooled_.insert(neighbor.config().session.asn);
  dismiss(neighbor, now);
  by_address_.erase(neighbor.config().session.address);  // a caller shares it with no other
  neighbors_.erase(std::ranges::find(neighbors_, &neighbor, &std::unique_ptr<Neighbor>::get));
  note_change();
}

void Roster::note_change() {
  ++revision_;
  for (NeighborObserver* observer : parts_.observers) observer->neighbors_changed();
}

}  // namespace kestrel
