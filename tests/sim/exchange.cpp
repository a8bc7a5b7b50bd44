#include "sim/exchange.hpp"

#include "sim/world/heartbeats.hpp"
#include "sim/world/narration.hpp"

namespace kestrel::sim {
namespace {

using enum Relationship;

Relationship reverse(Relationship relationship) {
  if (relationship == customer) return provider;
  if (relationship == route_server_client) return route_server;
  return relationship == provider ? customer : relationship;
}

Prefix parsed(std::string_view prefix) { return Prefix::parse(prefix).value(); }

}  // namespace

SimulatedExchange::SimulatedExchange(Seed seed, Defaults settings)
    : defaults{settings}, world_{seed} {
  patrol();
}

RouterIndex SimulatedExchange::add_router(Asn asn) {
  constexpr std::uint32_t first = 0x0a000001;
  const RouterIndex index = size();
  const Address address = Address::ipv4(first + index / defaults.routers_at_an_address);
  nodes_.emplace_back(witness_, Identity{index, asn, RouterId{first + index}, address}).temper =
      defaults.temper;
  paused_until_.emplace_back();
  return index;
}

void SimulatedExchange::connect(RouterIndex router, RouterIndex neighbor,
                                Relationship neighbor_is) {
  const auto introduce = [&](RouterIndex to, RouterIndex other, Relationship relationship) {
    const Identity& who = node(other).blueprint().self;
    Blueprint& blueprint = node(to).edit();
    blueprint.neighbors[other] = {who, relationship, defaults.hold_time};
    witness_.relationships[{blueprint.self.asn, who.asn}] = relationship;
  };
  narrate(world_, "r{} has r{} as {}", router, neighbor, to_string(neighbor_is));
  if (neighbor_is == route_server_client)
    witness_.clients.insert(node(neighbor).blueprint().self.asn);
  introduce(router, neighbor, neighbor_is);
  introduce(neighbor, router, reverse(neighbor_is));
  network_.lay_cable(router, neighbor, defaults.cable);
}

void SimulatedExchange::originate(RouterIndex router, std::string_view prefix,
                                  Communities communities) {
  node(router).edit().originated[parsed(prefix)] = std::move(communities);
}

void SimulatedExchange::withdraw(RouterIndex router, std::string_view prefix) {
  node(router).edit().originated.erase(parsed(prefix));
}

void SimulatedExchange::set_configured(RouterIndex router, RouterIndex neighbor,
                                       bool is_configured) {
  narrate(world_, "r{} {} r{}", router, is_configured ? "adds" : "removes", neighbor);
  if (!is_configured) expect_reset(router, neighbor);
  edit(router, neighbor).is_configured = is_configured;
}

void SimulatedExchange::give_second_number(Asn member, Asn second) {
  witness_.second_numbers[second] = member;
  for (Node& each : nodes_) {
    if (each.blueprint().self.asn == member) each.edit().second_number = second;
  }
}

void SimulatedExchange::set_local_as(RouterIndex router, RouterIndex neighbor,
                                     std::optional<Asn> local_as) {
  const Asn shown = local_as.value_or(node(router).blueprint().self.asn);
  narrate(world_, "r{} is AS {} to r{}", router, std::to_underlying(shown), neighbor);
  edit(router, neighbor).local_as = local_as;
  edit(neighbor, router).who.asn = shown;
  if (started_ == 0) return;
  expect_reset(router, neighbor);
  expect_reset(neighbor, router);
}

void SimulatedExchange::expect_reset(RouterIndex router, RouterIndex neighbor, Duration span) {
  excuse(router, neighbor, std::max(paused_until_[router], world_.now()) - world_.now() + span);
}

void SimulatedExchange::reset_session(RouterIndex router, RouterIndex neighbor) {
  narrate(world_, "r{} resets r{}", router, neighbor);
  excuse(router, neighbor);
  node(router).operate(neighbor, [&](Neighbor& it) {
    it.session().reset({ErrorCode::administrative_reset}, world_.now());
  });
}

void SimulatedExchange::request_refresh(RouterIndex router, RouterIndex neighbor) {
  narrate(world_, "r{} asks r{} for a refresh", router, neighbor);
  node(router).operate(neighbor, [&](Neighbor& it) { it.session().request_refresh(world_.now()); });
}

void SimulatedExchange::set_draining(RouterIndex router, RouterIndex neighbor, bool is_draining) {
  narrate(world_, "r{} {} r{}", router, is_draining ? "drains" : "stops draining", neighbor);
  node(router).operate(neighbor, [&](Neighbor& it) { it.set_draining(is_draining); });
}

void SimulatedExchange::cut_link(RouterIndex one, RouterIndex other) {
  cut_one_way(one, other);
  cut_one_way(other, one);
}

void SimulatedExchange::cut_one_way(RouterIndex from, RouterIndex to) {
  narrate(world_, "cut from r{} to r{}", from, to);
  network_.cut(network_.cable(from, to));
  update_bfd(from);
  excuse(from, to);
}

void SimulatedExchange::restore_link(RouterIndex one, RouterIndex other) {
  for (Cable* cable : {&network_.cable(one, other), &network_.cable(other, one)}) {
    if (!cable->is_cut) continue;
    narrate(world_, "mended from r{} to r{}", cable->from, cable->to);
    excuse(one, other);
    network_.mend(*cable);
  }
  update_bfd(one);
}

void SimulatedExchange::filter_bfd(RouterIndex one, RouterIndex other, bool is_filtered) {
  narrate(world_, "BFD between r{} and r{} {}", one, other, is_filtered ? "is lost" : "passes");
  network_.cable(one, other).bfd->is_filtered = is_filtered;
  update_bfd(one);
}

void SimulatedExchange::find_fault(RouterIndex one, RouterIndex other, LinkFault fault) {
  narrate(world_, "r{} and r{} find their link {}", one, other, code_of(fault));
  network_.cable(one, other).bfd->found_fault_at = world_.now();
  LinkReading reading;
  reading.found.add(fault);
  const auto tell = [&](Neighbor& it) { it.take_reading(reading, world_.now()); };
  node(one).operate(other, tell);
  node(other).operate(one, tell);
}

void SimulatedExchange::update_bfd(RouterIndex router) {
  for (const auto& [neighbor, plan] : node(router).blueprint().neighbors) {
    Cable& cable = network_.cable(router, neighbor);
    const bool passes = cable.traits.has_bfd && !cable.bfd->is_filtered && !cable.is_cut &&
                        !cable.back->is_cut && node(router).has_run_for({}) &&
                        node(neighbor).has_run_for({});
    set_bfd_passing(world_, cable, passes, [this, &cable] {
      node(cable.from).poke();
      node(cable.to).poke();
    });
  }
}

void SimulatedExchange::reset_link(RouterIndex one, RouterIndex other) {
  narrate(world_, "TCP reset between r{} and r{}", one, other);
  excuse(one, other);
  network_.reset(network_.cable(one, other));
  network_.reset(network_.cable(other, one));
}

void SimulatedExchange::set_read_rate(RouterIndex reader, RouterIndex writer,
                                      std::size_t bytes_a_second) {
  narrate(world_, "r{} reads r{} at {} bytes a second", reader, writer, bytes_a_second);
  const std::size_t was = std::exchange(network_.cable(writer, reader).read_rate, bytes_a_second);
  if (was == 0 || bytes_a_second == 0) excuse(reader, writer);
  node(reader).poke();
}

void SimulatedExchange::crash(RouterIndex router, bool with_fin) {
  if (!node(router).is_alive()) return;
  narrate(world_, "r{} {}", router, with_fin ? "is killed" : "loses power");
  for (const auto& [neighbor, plan] : node(router).blueprint().neighbors) excuse(router, neighbor);
  node(router).crash(with_fin);
  update_bfd(router);
}

void SimulatedExchange::restart(RouterIndex router) {
  if (node(router).is_alive()) return;
  narrate(world_, "r{} starts", router);
  node(router).start();
  update_bfd(router);
}

void SimulatedExchange::pause(RouterIndex router, Duration span) {
  if (!node(router).is_alive() || world_.now() < paused_until_[router] + Seconds{1}) return;
  narrate(world_, "r{} pauses for {} ms", router, span / Milliseconds{1});
  for (const auto& [neighbor, plan] : node(router).blueprint().neighbors) {
    // Two short pauses in a row, one at each end, can add up to a long one.
    const bool is_alone = paused_until_[neighbor] + plan.hold_time < world_.now();
    if (2 * span >= plan.hold_time || !is_alone) excuse(router, neighbor, span);
  }
  paused_until_[router] = world_.now() + span;
  node(router).pause();
  update_bfd(router);
  world_.after(span, [this, router] {
    if (paused_until_[router] == world_.now()) node(router).resume();
    update_bfd(router);
  });
}

void SimulatedExchange::excuse(RouterIndex one, RouterIndex other, Duration span) {
  const Duration hold_time = node(one).blueprint().neighbors.at(other).hold_time;
  Cable& cable = network_.cable(one, other);
  cable.excused_until = cable.back->excused_until =
      std::max(cable.excused_until, world_.now() + span + hold_time + Seconds{2});
}

void SimulatedExchange::patrol() {
  for (const Node& each : nodes_) each.patrol();
  for (const auto& [ends, cable] : network_.cables()) {
    if (cable.is_cut || cable.read_rate == 0) excuse(cable.from, cable.to);
  }
  world_.after(Seconds{1}, [this] { patrol(); });
}

void SimulatedExchange::advance(Duration span) {
  for (; started_ < size(); ++started_) restart(started_);
  world_.advance(span);
}

void SimulatedExchange::settle() {
  witness_.end_of_whims = world_.now() + Seconds{30};
  advance(Seconds{60});
  witness_.end_of_whims = never;
  check_converged();
}

void SimulatedExchange::check_converged() {
  for (RouterIndex router = 0; router < size(); ++router) {
    if (!node(router).is_alive()) continue;
    check_sessions(router);
    Monitor& monitor = node(router).monitor();
    monitor.check_converged();
    for (const Prefix& prefix : monitor.known_prefixes()) check_forwarding(router, prefix);
  }
  advance({});
}

void SimulatedExchange::check_sessions(RouterIndex router) {
  bool are_all_up = true;
  for (const auto& [neighbor, plan] : node(router).blueprint().neighbors) {
    const Cable& cable = network_.cable(router, neighbor);
    const bool can_be_up = !cable.is_cut && !cable.back->is_cut && node(neighbor).is_alive() &&
                           plan.is_configured &&
                           node(neighbor).blueprint().neighbors.at(router).is_configured;
    are_all_up = are_all_up && can_be_up;
    if (is_established(router, neighbor) != can_be_up) {
      world_.fail(fmt::format("promise 3: r{}'s session with r{} is {}", router, neighbor,
                              can_be_up ? "still down" : "up"));
    }
  }
  if (are_all_up && node(router).socket_count() != node(router).blueprint().neighbors.size()) {
    world_.fail(fmt::format("r{} has more connections than neighbors", router));
  }
}

void SimulatedExchange::check_forwarding(RouterIndex router, const Prefix& prefix) {
  RouterIndex at = router;
  for (RouterIndex hops = 0; hops <= size(); ++hops) {
    const auto route = node(at).is_alive() ? node(at).monitor().installed(prefix) : std::nullopt;
    if (!route && hops > 0) break;
    if (!route || route->from == nullptr) return;
    at = route->from->who.index;
    if (route->from->relationship != route_server) continue;
    const auto is_next_hop = [&](const Node& other) {
      return other.blueprint().self.next_hop(prefix.family()) == route->attributes.next_hop;
    };
    at = std::ranges::find_if(nodes_, is_next_hop)->blueprint().self.index;
  }
  world_.fail(fmt::format("promise 3: r{}'s route to {} loops or ends at r{}", router,
                          to_string(prefix), at));
}

void SimulatedExchange::check_nothing_leaked() {
  // A catalog is forgotten within two minutes of its last offer, one hop at a time.
  std::uint64_t forgotten = 0;
  do {
    forgotten = total().forgotten;
    advance(Seconds{130});
  } while (forgotten < total().forgotten);
  for (const Node& each : nodes_) {
    if (each.is_alive()) each.monitor().check_empty();
  }
  advance({});
}

std::optional<Route> SimulatedExchange::route(RouterIndex router, std::string_view prefix) const {
  return nodes_[router].monitor().installed(parsed(prefix));
}

std::vector<Asn> SimulatedExchange::path(RouterIndex router, std::string_view prefix) const {
  return route(router, prefix).value_or(Route{}).attributes.path;
}

Tally SimulatedExchange::total() const {
  Tally sum;
  for (const Node& each : nodes_) sum += each.tally();
  return sum;
}

bool SimulatedExchange::is_established(RouterIndex router, RouterIndex neighbor) const {
  return nodes_[router].monitor().session_with(neighbor) != nullptr;
}

}  // namespace kestrel::sim
