#pragma once

#include <ranges>

#include "check/suspicion.hpp"
#include "planted/campaigns.hpp"
#include "planted/forgery.hpp"

namespace history {

constexpr Asn stranger = 4'199'999'999;

class PlantedBug : public testing::Test {
 protected:
  using Table = std::vector<TableGroup>;

  explicit PlantedBug(const char* campaign = "plain") : forgery{Campaigns::folder / campaign} {}

  const Event* last_table(RouterId router, TableKind kind = TableKind::final) const {
    const Event* last = nullptr;
    for (const Event* event : record.by_router[router]) {
      if (event->kind == Kind::table && TableKind{event->side} == kind) last = event;
    }
    return last;
  }

  // Connections as they stood just before each router's last table.
  std::vector<Forgery::Spot> settled_spots(Relation relation) const {
    std::vector<Forgery::Spot> found;
    for (RouterId router = 0; router < scenario.routers.size(); ++router) {
      if (last_table(router)->value < last_checkpoint().value) continue;
      for (const auto& spot : forgery.spots(router, last_table(router)->millis() - 1)) {
        if (spot.link.relation == relation) found.push_back(spot);
      }
    }
    return found;
  }

  // Those of them that had been up and above suspicion for that long.
  std::vector<Forgery::Spot> calm_spots(Relation relation, Millis length) const {
    auto found = settled_spots(relation);
    std::erase_if(found, [&](const Forgery::Spot& spot) { return !is_calm(spot, length); });
    if (found.empty()) throw std::runtime_error("no such session was calm for long enough");
    return found;
  }

  bool is_calm(const Forgery::Spot& spot, Millis length) const {
    const SessionLife& life = forgery.timeline().sessions[spot.link.session];
    const Millis since = spot.time - length;
    const Connection& connection = life.connections.at(spot.connection);
    return connection.established() < since &&
           !trace_doubts(life, spot.link, connection).overlaps(since, spot.time) &&
           !trace_penalties(life, spot.link)
                .overlaps(since - record.settings.deadline(), spot.time);
  }

  const Event& last_checkpoint() const {
    return **std::ranges::find(record.general | std::views::reverse, Kind::checkpoint,
                               &Event::kind);
  }

  Table table_of(RouterId router) const {
    return decode_table(last_table(router)->payload(), scenario.prefixes);
  }

  void alter_table(RouterId router, TableKind kind, const std::function<void(Table&)>& alter) {
    const Event* original = last_table(router, kind);
    Table table = decode_table(original->payload(), scenario.prefixes);
    alter(table);
    forgery.remove(
        [&](const Event& e) { return e.kind == Kind::table && e.time == original->time; });
    forgery.add(*original, original->millis() + 1, encode_table(table, scenario.prefixes));
  }

  // A router that is offered the bait, is killed and returns: a connection from each life.
  std::pair<Forgery::Spot, Forgery::Spot> offer_bait_before_a_crash() {
    for (const auto& after : settled_spots(Relation::provider)) {
      const auto& down = forgery.timeline().routers[after.router].down.all();
      if (down.size() < 2) continue;
      for (const auto& before : forgery.spots(after.router, down.back().from - 100)) {
        forgery.hear(before, {.announced = {scenario.bait}, .path = {stranger}});
        return {before, after};
      }
    }
    throw std::runtime_error("no router was restarted");
  }

  // Routers advertise a worse route to the bait than their customers have long offered.
  void pass_over_customers_offers() {
    const Path worse{stranger, stranger};
    for (const auto& spot : settled_spots(Relation::customer)) {
      auto earlier = spot;
      earlier.time -= record.settings.deadline() + 300;
      forgery.hear(earlier, {.announced = {scenario.bait}, .path = {asn_of(spot.link.neighbor)}});
      for (const auto& second : forgery.spots(spot.router, spot.time)) {
        if (second.link.relation == Relation::customer) continue;
        forgery.hear(second, {.announced = {scenario.bait}, .path = worse});
        forgery.say(spot, {.announced = {scenario.bait},
                           .path = {asn_of(spot.router), worse[0], worse[1]}});
      }
    }
  }

  void pause_providers_until_the_end() {
    for (const auto& spot : settled_spots(Relation::customer)) {
      forgery.add({.kind = Kind::paused, .subject = spot.router}, spot.time + 1);
    }
  }

  // A connection that the router gave up for this one, and whose close the relay has yet to read.
  Forgery::Spot predecessor_of(const Forgery::Spot& spot) {
    const auto& connections = forgery.timeline().sessions[spot.link.session].connections;
    const Millis replaced = connections.at(spot.connection).ends.at(spot.link.side).first_update;
    forgery.say({spot.router, spot.link, 999, replaced - 1}, {});
    return {spot.router, spot.link, 999, spot.time};
  }

  static Forgery::Spot before(Forgery::Spot spot, Millis by) {
    spot.time -= by;
    return spot;
  }

  Asn asn_of(RouterId router) const { return scenario.routers[router].asn; }

  void expect_caught(std::initializer_list<Rule> rules) const {
    const Findings findings = forgery.check();
    for (const Rule rule : rules) EXPECT_TRUE(findings.was_broken(rule)) << findings.report();
  }

  void expect_held(std::initializer_list<Rule> rules) const {
    const Findings findings = forgery.check();
    for (const Rule rule : rules) EXPECT_FALSE(findings.was_broken(rule)) << findings.report();
  }

  Forgery forgery;
  const Record& record = forgery.record();
  const Scenario& scenario = record.scenario;
  Forgery::Spot to_customer = settled_spots(Relation::customer).at(0);
  RouterId culprit = to_customer.router;
};

}  // namespace history
