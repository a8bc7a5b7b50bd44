#include "core/router/flow_router.hpp"

#include <fmt/format.h>

#include "core/flowspec/border.hpp"
#include "core/flowspec/messages.hpp"
#include "core/flowspec/words.hpp"
#include "core/policy/business_rules.hpp"
#include "core/wire/attribute_encoder.hpp"

namespace kestrel {
namespace {

constexpr std::size_t rules_in_a_round = 256;
constexpr std::size_t most_waiting_rules = 1000;

// Without its attributes. The table, the validator, the sessions and the kernel's writer have
// copies.
std::size_t bytes_of_rule(const flow::Match& match) { return 2048 + 8 * match.size(); }

std::size_t bytes_of_rule_attributes(const Attributes& attributes) {
  return attributes.opaque.size() +
         4 * (attributes.path.size() + attributes.communities.size() +
              attributes.cluster_list.size() + 3 * attributes.large_communities.size());
}

// The rules of one UPDATE share their attributes.
std::size_t bytes_freed_with(const flow::RuleOffer& offer) {
  return offer.attributes.use_count() == 1 ? bytes_of_rule_attributes(*offer.attributes) : 0;
}

std::uint64_t digest_of_rule(Bytes attributes) {
  const std::string_view text{reinterpret_cast<const char*>(attributes.data()), attributes.size()};
  return std::hash<std::string_view>{}(text) | 1;
}

}  // namespace

FlowRouter::FlowRouter(RouterParts& parts, const Roster& roster)
    : parts_{parts}, roster_{roster}, table_{Selection{parts.rib.table()}} {
  parts.observers.push_back(this);
  parts.rib.add_observer(table_.validator());
}

bool FlowRouter::is_needed(const Config& config) {
  return config.installs_filters || std::ranges::any_of(config.neighbors, [](const auto& neighbor) {
           return neighbor.session.flowspec;
         });
}

void FlowRouter::reconfigure() {
  for (auto& [slot, exchange] : exchanges_) {
    apply_limit(slot, exchange);
    for (const flow::Match& match : exchange.counted) store(match, *table_.find(match, slot));
    owe_all(slot, exchange);
  }
}

void FlowRouter::neighbor_up(const Neighbor& neighbor) {
  const Agreement& agreement = neighbor.session().established()->agreement;
  const PerFamily<bool> families{agreement.has_flowspec(Family::ipv4),
                                 agreement.has_flowspec(Family::ipv6)};
  if (families == PerFamily<bool>{}) return;
  Exchange& exchange = exchanges_[neighbor.slot()];
  exchange.families = exchange.heeded = families;
  owe_all(neighbor.slot(), exchange);
}

void FlowRouter::neighbor_down(const Neighbor& neighbor) {
  const auto gone = exchanges_.extract(neighbor.slot());
  if (!gone) return;
  for (const auto* matches : {&gone.mapped().counted, &gone.mapped().waiting}) {
    for (const flow::Match& match : *matches) table_.erase(match, neighbor.slot());
  }
}

std::expected<void, Notification> FlowRouter::receive(const Neighbor& neighbor,
                                                      const Update& update, Instant now) {
  const Slot slot = neighbor.slot();
  const auto found = exchanges_.find(slot);
  if (found == exchanges_.end()) return {};
  Exchange& exchange = found->second;
  for (const flow::Match& match : read(neighbor, update.other_unreach, false))
    forget(match, slot, exchange);
  const auto attributes = std::make_shared<const Attributes>(update.attributes);
  std::size_t bytes = bytes_of_rule_attributes(*attributes);
  Budget& budget = parts_.rib.budget();
  for (const flow::Match& match : read(neighbor, update.other_reach, true)) {
    if (update.treat_as_withdraw) {
      forget(match, slot, exchange);
      continue;
    }
    if (const flow::RuleOffer* earlier = table_.find(match, slot)) {
      budget.give_back(slot, bytes_freed_with(*earlier));
      if (!budget.take(slot, std::exchange(bytes, 0))) return table_is_full();
    } else {
      const bool fits = exchange.counted.size() < neighbor.config().max_filters;
      if (!fits && exchange.complaints.allow(now)) {
        parts_.host.log(fmt::format("neighbor {}: FlowSpec rules beyond max_filters are not used",
                                    neighbor.config().name));
      }
      if (!fits && exchange.waiting.size() >= most_waiting_rules) continue;
      if (!budget.take(slot, bytes_of_rule(match) + std::exchange(bytes, 0)))
        return table_is_full();
      (fits ? exchange.counted : exchange.waiting).insert(match);
    }
    store(match, {slot, attributes, update.path_fault, exchange.waiting.contains(match)});
  }
  apply_limit(slot, exchange);
  return {};
}

// A malformed rule costs the session that family, but not its routes (RFC 8955 §10, RFC 4760 §7).
std::vector<flow::Match> FlowRouter::read(const Neighbor& neighbor, Bytes listing, bool is_reach) {
  Exchange& exchange = exchanges_.at(neighbor.slot());
  auto [family, matches, fault] = flow::read_listing(listing, is_reach, exchange.heeded);
  if (fault == nullptr) return std::move(matches);
  parts_.host.log(fmt::format(
      "neighbor {}: a FlowSpec rule is malformed: {}; none of its {} rules is used until the "
      "session is reset",
      neighbor.config().name, fault, to_string(family)));
  exchange.heeded[family] = false;
  for (const std::set<flow::Match>& earlier : {exchange.counted, exchange.waiting}) {
    for (const flow::Match& match : earlier) {
      if (match.family() == family) forget(match, neighbor.slot(), exchange);
    }
  }
  return {};
}

void FlowRouter::store(const flow::Match& match, flow::RuleOffer offer) {
  if (offer.source != local_slot) {
    flow::assess(match, parts_.rib.import_profile(offer.source), offer);
  } else {
    offer.preference = own_route_preference;
    offer.reach = Reach::everyone;
    if (offer.lease_ends != never) leases_.emplace(offer.lease_ends, match);
  }
  table_.put(match, std::move(offer));
}

void FlowRouter::forget(const flow::Match& match, Slot slot, Exchange& exchange) {
  if (exchange.counted.erase(match) + exchange.waiting.erase(match) == 0) return;
  parts_.rib.budget().give_back(slot,
                                bytes_of_rule(match) + bytes_freed_with(*table_.find(match, slot)));
  table_.erase(match, slot);
}

void FlowRouter::apply_limit(Slot slot, Exchange& exchange) {
  const auto move = [&](auto node, std::set<flow::Match>& to) {
    flow::RuleOffer offer = *table_.find(node.value(), slot);
    offer.is_over_limit = &to == &exchange.waiting;
    store(node.value(), std::move(offer));
    to.insert(std::move(node));
  };
  const std::size_t limit = roster_.at(slot)->config().max_filters;
  std::set<flow::Match>& counted = exchange.counted;
  while (counted.size() > limit) move(counted.extract(std::prev(counted.end())), exchange.waiting);
  while (counted.size() < limit && !exchange.waiting.empty())
    move(exchange.waiting.extract(exchange.waiting.begin()), counted);
}

void FlowRouter::resend(Slot slot, Family family) {
  const auto found = exchanges_.find(slot);
  if (found == exchanges_.end()) return;
  for (auto& [match, digest] : found->second.held) {
    if (match.family() == family && std::exchange(digest, 0) != 0) found->second.owed.insert(match);
  }
}

bool FlowRouter::originate(const flow::Match& match, Attributes attributes, Instant lease_ends) {
  const flow::RuleOffer* earlier = table_.find(match, local_slot);
  const bool is_new = earlier == nullptr || *earlier->attributes != attributes;
  withdraw(match);
  store(match, {.attributes = std::make_shared<const Attributes>(std::move(attributes)),
                .lease_ends = lease_ends});
  return is_new;
}

bool FlowRouter::withdraw(const flow::Match& match) {
  const flow::RuleOffer* offer = table_.find(match, local_slot);
  if (offer == nullptr) return false;
  leases_.erase({offer->lease_ends, match});
  table_.erase(match, local_slot);
  return true;
}

void FlowRouter::extend_leases(Duration by) {
  for (const auto& [end, match] : std::exchange(leases_, {})) {
    flow::RuleOffer offer = *table_.find(match, local_slot);
    offer.lease_ends = end + by;
    store(match, std::move(offer));
  }
}

void FlowRouter::expire_leases(Instant now) {
  while (!leases_.empty() && leases_.begin()->first <= now) {
    const flow::Match match = leases_.begin()->second;
    withdraw(match);
    parts_.host.log(fmt::format("filter {}: removed, as its lease ran out", to_string(match)));
  }
}

void FlowRouter::run(Instant now) {
  expire_leases(now);
  if (table_.validator().is_busy()) {
    parts_.rib.decide();
    table_.validate();
  }
  decide();
  for (auto& [slot, exchange] : exchanges_) {
    if (can_send(slot, exchange)) send(slot, exchange, now);
  }
}

Instant FlowRouter::next_run(Instant now) const {
  if (table_.is_busy() || std::ranges::any_of(exchanges_, [&](const auto& one) {
        return can_send(one.first, one.second);
      }))
    return now;
  return leases_.empty() ? never : leases_.begin()->first;
}

bool FlowRouter::is_settled() const {
  return !table_.is_busy() && std::ranges::all_of(exchanges_, [&](const auto& one) {
    return one.second.owed.empty() || roster_.at(one.first)->is_suspect();
  });
}

void FlowRouter::decide() {
  for (const flow::Match& match : table_.decide()) {
    for (auto& [slot, exchange] : exchanges_) owe(match, slot, exchange);
    if (follower_) follower_(match);
  }
}

const flow::RuleOffer* FlowRouter::best_for(const flow::Match& match, Slot slot) const {
  const auto found = table_.entries().find(match);
  const flow::RuleOffer* best = found == table_.entries().end() ? nullptr : found->second.best();
  return best != nullptr && best->source != slot ? best : nullptr;
}

// A match that has come and gone is owed no longer, so a slow neighbor's debts stay bounded.
void FlowRouter::owe(const flow::Match& match, Slot slot, Exchange& exchange) const {
  if (!exchange.families[match.family()]) return;
  if (best_for(match, slot) != nullptr || exchange.held.contains(match)) {
    exchange.owed.insert(match);
  } else {
    exchange.owed.erase(match);
  }
}

void FlowRouter::owe_all(Slot slot, Exchange& exchange) const {
  for (const auto& [match, entry] : table_.entries()) owe(match, slot, exchange);
  for (const auto& [match, digest] : exchange.held) exchange.owed.insert(match);
}

bool FlowRouter::can_send(Slot slot, const Exchange& exchange) const {
  return (!exchange.owed.empty() || exchange.owes_end_of_rib) &&
         roster_.at(slot)->session().established()->has_room();
}

// It goes on from where it was, so that busy rules cannot starve the others.
void FlowRouter::send(Slot slot, Exchange& exchange, Instant now) {
  Connection& connection = *roster_.at(slot)->session().established();
  Buffer& out = connection.output();
  std::set<flow::Match>& owed = exchange.owed;
  for (std::size_t count = 0;
       count < rules_in_a_round && !owed.empty() && out.size() < extended_message_limit; ++count) {
    const auto next = owed.upper_bound(exchange.last_sent);
    exchange.last_sent = owed.extract(next == owed.end() ? owed.begin() : next).value();
    write(exchange.last_sent, slot, exchange, out);
  }
  if (owed.empty() && std::exchange(exchange.owes_end_of_rib, false)) {
    for (const Family family : all_families) {
      if (exchange.families[family]) flow::encode_end_of_rib(family, out);
    }
  }
  connection.flush(now);
}

void FlowRouter::write(const flow::Match& match, Slot slot, Exchange& exchange, Buffer& out) const {
  const ExportProfile& profile = *parts_.rib.exporter().profile(slot);
  const flow::RuleOffer* best = best_for(match, slot);
  const auto held = exchange.held.find(match);
  if (const auto attributes =
          best != nullptr ? flow::exported(*best, parts_.rib.table().sources[best->source], profile)
                          : std::nullopt) {
    Buffer encoded;
    encode_attributes(*attributes, profile.four_byte_as, false, encoded);
    const std::uint64_t digest = digest_of_rule(encoded.bytes());
    if (held != exchange.held.end() && held->second == digest) return;
    if (flow::encode_announcement(match, encoded.bytes(), profile.message_limit, out)) {
      exchange.held[match] = digest;
      return;
    }
  }
  if (held == exchange.held.end()) return;
  flow::encode_withdrawal(match, out);
  exchange.held.erase(held);
}

void FlowRouter::take_over(const flow::Match& match, std::uint64_t id, flow::RuleOffer offer) {
  if (offer.source != local_slot) {
    Exchange& exchange = exchanges_.at(offer.source);
    (offer.is_over_limit ? exchange.waiting : exchange.counted).insert(match);
  }
  store(match, std::move(offer));
  table_.set_id(match, id);
}

void FlowRouter::finish_validating() {
  parts_.rib.decide();
  while (table_.validator().is_busy()) table_.validate();
  decide();
  for (auto& [slot, exchange] : exchanges_) owe_all(slot, exchange);
}

}  // namespace kestrel
