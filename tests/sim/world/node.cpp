#include "sim/world/node.hpp"

#include "sim/world/narration.hpp"

namespace kestrel::sim {
namespace {

using enum Socket::State;

constexpr Duration shortest_turn = std::chrono::microseconds{20};
constexpr std::size_t bytes_in_a_read = 65536;
constexpr unsigned slow_reads_a_second = 20;
constexpr unsigned most_turns_without_rest = 2000;
// Most checks wait for an idle router, and then allow it 2 s. This makes up promise 2's 5 s.
constexpr Duration longest_work = Seconds{3};
// A kernel takes only a few batches a turn. The monitor's patrol then stands in for those checks.
constexpr Duration longest_work_with_a_kernel = Seconds{30};

}  // namespace

Node::Node(Witness& witness, const Identity& identity)
    : witness_{witness},
      world_{witness.world},
      machine_{witness.network.add_machine()},
      edited_{.self = identity} {
  machine_.wake = [this] { wake(world_.now()); };
}

Blueprint& Node::edit() {
  is_edited_ = true;
  wake(world_.now());
  return edited_;
}

void Node::set_roas(std::set<Roa> roas) {
  const std::vector records(roas.begin(), roas.end());
  std::vector<Roa> changed;
  std::ranges::set_symmetric_difference(edited_.roas, roas, std::back_inserter(changed));
  roas_ = std::make_shared<const RoaTable>(records, roas_, changed);
  loaded_.roas = edited_.roas = std::move(roas);
  if (!is_alive()) return;
  router_->set_time(world_.now());
  router_->set_roas(roas_);
  monitor_->after_reconfiguring();
  wake(world_.now());
}

void Node::start() {
  loaded_ = edited_;
  narrate_filters();
  is_edited_ = false;
  witness_.network.restore_power(loaded_.self.index);
  machine_.listening_since = world_.now();
  host_.set(loaded_.host);
  Host& host = *this;
  router_ = std::make_unique<Router>(config(), host, world_.timing.bits(), world_.now());
  if (temper.kernel_time) kernel_ = std::make_unique<SlowKernel>(world_);
  set_up_router();
  monitor_ = std::make_unique<Monitor>(witness_, loaded_, *router_, kernel_.get(), tally_);
  resume();
}

void Node::set_up_router() {
  if (temper.sizes) router_->rib().exporter().order().set_sizes(*temper.sizes);
  router_->set_roas(roas_);
  if (kernel_) {
    kernel_table_ = &router_->use_kernel_table(host_.view(), fib_of(loaded_));
    kernel_table_->follow_source_addresses();
  }
  router_->follow_host(host_.view());
}

void Node::crash(bool with_fin) {
  pause();
  router_.reset();
  monitor_.reset();
  kernel_.reset();
  tally_.held = 0;
  machine_.listening_since = never;
  if (!with_fin) witness_.network.cut_power(edited_.self.index);
  while (!machine_.sockets.empty()) witness_.network.close(*machine_.sockets.back());
}

void Node::resume() {
  if (!is_alive()) return;
  running_since_ = std::min(running_since_, world_.now());
  monitor_->set_running_since(running_since_);
  wake(world_.now());
}

void Node::stall_kernel(Duration span) {
  if (kernel_) kernel_->stall(span);
}

void Node::operate(RouterIndex neighbor, const std::function<void(Neighbor&)>& action) {
  if (!has_run_for({}) || monitor_->session_with(neighbor) == nullptr) return;
  router_->set_time(world_.now());
  const NeighborPlan& plan = loaded_.neighbors.at(neighbor);
  action(*router_->find_neighbor(plan.range ? to_string(plan.who.address)
                                            : fmt::format("r{}", neighbor)));
  monitor_->after_reconfiguring();
  wake(world_.now());
}

void Node::announce(const Prefix& prefix, const Communities& communities, Duration lease) {
  if (!has_run_for({})) return;
  const Instant ends = lease == Duration{} ? never : world_.now() + lease;
  loaded_.announced[prefix] = {communities, ends};
  router_->live_routes().announce(prefix, {.communities = communities}, ends);
  monitor_->after_reconfiguring();
  wake(world_.now());
}

void Node::withdraw(const Prefix& prefix) {
  if (!has_run_for({})) return;
  loaded_.announced.erase(prefix);
  router_->live_routes().withdraw(prefix);
  monitor_->after_reconfiguring();
  wake(world_.now());
}

void Node::end_leases() {
  const std::size_t ended = std::erase_if(loaded_.announced, [&](const auto& entry) {
    return entry.second.lease_ends <= world_.now();
  });
  tally_.leases_ended += ended;
  if (ended > 0) monitor_->after_reconfiguring();
}

// A turn that is already on its way is not hastened by more input.
void Node::wake(Instant due) {
  if (due == never || turn_at_ <= due + shortest_turn + temper.lag) return;
  worst_lag_ = std::max(worst_lag_, temper.lag);
  turn_at_ = due + shortest_turn + world_.timing.up_to(temper.lag);
  world_.at(turn_at_, [this] {
    if (turn_at_ != world_.now()) return;
    turn_at_ = never;
    if (has_run_for({})) take_turn();
  });
}

void Node::take_turn() {
  report_heartbeats();  // the daemon's loop takes that news ahead of any read
  if (std::exchange(is_edited_, false)) reload();
  std::vector<Socket*> sockets = machine_.sockets;
  if (!sockets.empty()) {
    std::ranges::rotate(sockets, sockets.begin() + world_.timing.below(sockets.size()));
  }
  // But a listener gives one neighbor's calls in the order in which they came.
  const auto is_call = [](const Socket* socket) { return socket->state == incoming; };
  auto calls = sockets | std::views::filter(is_call);
  for (auto call = calls.begin(); call != calls.end(); ++call) {
    for (Socket*& later : std::ranges::subrange{call, calls.end()}) {
      if (later->cable == (*call)->cable && later->id < (*call)->id) std::swap(later, *call);
    }
  }
  bool had_input = false;
  for (Socket* socket : sockets) had_input = serve(*socket) || had_input;
  finish_turn(had_input);
}

void Node::finish_turn(bool had_input) {
  const Instant now = world_.now();
  report_heartbeats();  // for the sessions that have just come up
  if (kernel_) {
    had_input = had_input || kernel_->next_outcome() <= now;
    kernel_->finish_batches(*kernel_table_);
  }
  end_leases();
  Instant due = router_->run(now);
  for (const auto& [prefix, announced] : loaded_.announced) {
    if (announced.lease_ends < due)
      world_.fail(fmt::format("r{} sleeps past a lease", loaded_.self.index));
  }
  if (kernel_) kernel_->take_batches(*kernel_table_, temper.kernel_time.value_or(Duration{}));
  turns_without_rest_ = had_input || due > now ? 0 : turns_without_rest_ + 1;
  if (turns_without_rest_ > most_turns_without_rest) {
    world_.fail(fmt::format("r{} spins", loaded_.self.index));
  }
  busy_since_ = due > now ? never : std::min(busy_since_, now);
  if (busy_since_ < now - (kernel_ ? longest_work_with_a_kernel : longest_work)) {
    world_.fail(fmt::format("promise 2: r{} does not catch up", loaded_.self.index));
  }
  monitor_->set_worst_lag(worst_lag_);
  due > now ? monitor_->when_idle() : monitor_->when_busy();
  if (temper.conduct == Conduct::lying || temper.conduct == Conduct::stalling) tell_lies();
  for (const Socket* socket : machine_.sockets) {
    if (socket->in().read < socket->in().arrived && socket->cable->back->read_rate > 0) {
      due = std::min(due, std::max(now, socket->next_read));
    }
  }
  wake(kernel_ ? std::min(due, kernel_->next_outcome()) : due);
}

void Node::report_heartbeats() {
  for (const auto& neighbor : router_->neighbors()) {
    const Connection* connection = neighbor->session().established();
    if (connection == nullptr) continue;
    const Bfd& bfd = *own_socket(connection->id).cable->bfd;
    if (bfd.rests) {
      neighbor->set_bfd_state(bfd.heartbeat == Heartbeat::absent ? "down" : "up");
      neighbor->set_bfd_times({.alarm = Seconds{1}, .expiry = Seconds{3}});
    } else if (bfd.is_quick) {
      neighbor->set_bfd_times({.alarm = quick_bfd_alarm});
    }
    // The daemon's BFD reports each failure, even of a spell that the router was too late to see.
    if (bfd.heartbeat == Heartbeat::absent && bfd.heard_from != never &&
        bfd.heard_from > heartbeats_reported_at_)
      neighbor->set_heartbeat(Heartbeat::missed, world_.now());
    neighbor->set_heartbeat(bfd.heartbeat, world_.now());
  }
  heartbeats_reported_at_ = world_.now();
}

// Only between two of the router's own messages, and where the socket takes them whole.
void Node::tell_lies() {
  for (Socket* socket : machine_.sockets) {
    Stream& out = socket->out;
    if (monitor_->session_with(socket->cable->to) != socket || out.written != out.encoded() ||
        out.written != out.transcript.parsed) {
      continue;
    }
    const Buffer lie = liar_.invent(temper.conduct, *socket);
    if (lie.empty() || lie.size() > socket->room()) continue;
    out.bytes.insert(out.bytes.end(), lie.bytes().begin(), lie.bytes().end());
    monitor_->after_encoding(*socket);
    witness_.network.write(*socket, lie.size());
  }
}

void Node::patrol() const {
  if (has_run_for(Seconds{1})) monitor_->check_links(running_since_, worst_lag_);
  if (has_run_for(Seconds{4})) monitor_->check_lost_routes();
}

// The monitor points at the neighbors' plans, so they are replaced in place.
void Node::reload() {
  loaded_.originated = edited_.originated;
  loaded_.conditional = edited_.conditional;
  loaded_.host_policy = edited_.host_policy;
  loaded_.multipath = edited_.multipath;
  loaded_.has_source = edited_.has_source;
  loaded_.passes_no_export = edited_.passes_no_export;
  for (const auto& [index, plan] : edited_.neighbors) loaded_.neighbors[index] = plan;
  narrate_filters();
  router_->reconfigure(config(), world_.now());
  if (kernel_) kernel_table_->reconfigure(fib_of(loaded_));
  if (loaded_.host != edited_.host) {
    host_.set(loaded_.host = edited_.host);
    if (kernel_) kernel_table_->network_changed();
    router_->follow_host(host_.view());
  }
  monitor_->after_reconfiguring();
}

std::shared_ptr<const Config> Node::config() const {
  if (!planted.in_settings) return make_config(loaded_);
  Blueprint misread = loaded_;
  planted.in_settings(misread);
  return make_config(misread);
}

void Node::narrate_filters() const {
  if (!world_.is_narrated) return;
  for (const auto& [index, plan] : loaded_.neighbors) {
    std::string rules = filters_as_toml(plan);
    std::ranges::replace(rules, '\n', ' ');
    if (!rules.empty()) narrate(world_, "r{} has for r{}: {}", loaded_.self.index, index, rules);
  }
}

bool Node::serve(Socket& socket) {
  const Instant now = world_.now();
  if (socket.is_gone() || socket.state == dialling) {
    if (socket.state == dialling && socket.is_reset) router_->closed(socket.id, "refused", now);
    return false;
  }
  const Socket::State was = std::exchange(socket.state, open);
  if (was == connected) router_->connected(socket.id, edited_.link_to(socket.cable->to), now);
  if (was == incoming) router_->accepted(socket.id, edited_.link_to(socket.cable->to), now);
  const bool has_room = std::exchange(socket.is_writable, false) && !socket.is_gone();
  if (has_room) router_->writable(socket.id, now);
  const bool has_read = !socket.is_reset && read(socket);
  const Stream& in = socket.in();
  if (!socket.is_gone() && (socket.is_reset || (in.has_ended && in.read == in.written))) {
    router_->closed(socket.id, "closed by the neighbor", now);
    if (!socket.is_gone()) world_.fail(fmt::format("r{} leaks a socket", loaded_.self.index));
  }
  return has_room || has_read;
}

bool Node::read(Socket& socket) {
  const Stream& in = socket.in();
  std::size_t left = std::min(in.arrived - in.read, bytes_in_a_read);
  if (left == 0 || world_.now() < socket.next_read) return false;
  if (const std::size_t rate = socket.cable->back->read_rate; rate != unlimited) {
    left = std::min(left, rate / slow_reads_a_second);
    socket.next_read = world_.now() + Duration{Seconds{1}} / slow_reads_a_second;
  }
  while (left > 0 && !socket.is_gone()) {
    const std::size_t count = temper.splits_bytes ? world_.timing.between(1, left) : left;
    left -= count;
    // A copy of the exact size, so that the sanitizers see any read past its end.
    const Bytes bytes = in.from(in.read).first(count);
    std::vector copy(bytes.begin(), bytes.end());
    if (planted.in_reading) planted.in_reading(socket.cable->to, copy);
    monitor_->before_reading(socket, count);
    witness_.network.note_read(socket, count);
    router_->received(socket.id, copy, world_.now());
    monitor_->after_reading(socket);
  }
  return true;
}

Socket& Node::own_socket(ConnectionId id) {
  Socket& socket = witness_.network.socket(id);
  if (socket.is_gone()) world_.fail(fmt::format("r{} uses a closed socket", loaded_.self.index));
  return socket;
}

ConnectionId Node::dial(const SessionConfig& neighbor) {
  return witness_.network.dial(loaded_.self.index, index_of(neighbor.port)).id;
}

std::size_t Node::write(ConnectionId id, Bytes bytes) {
  Socket& socket = own_socket(id);
  if (!planted.in_writing) return write_to(socket, bytes);
  std::vector copy(bytes.begin(), bytes.end());
  planted.in_writing(socket.cable->to, copy);
  if (!copy.empty() && write_to(socket, copy) < copy.size())
    world_.fail("a planted fault needs room in the socket");
  return bytes.size();
}

// What the socket does not take is offered again, so only the tail of `bytes` may be new.
std::size_t Node::write_to(Socket& socket, Bytes bytes) {
  const Bytes fresh = bytes.subspan(socket.out.encoded() - socket.out.written);
  socket.out.bytes.insert(socket.out.bytes.end(), fresh.begin(), fresh.end());
  const std::size_t parsed = socket.out.transcript.parsed;
  monitor_->after_encoding(socket);
  if (temper.conduct != Conduct::honest) liar_.falsify(temper.conduct, socket.out, parsed);
  const bool is_short = temper.splits_bytes && bytes.size() > 1 && world_.timing.one_in(4);
  return witness_.network.write(
      socket, is_short ? world_.timing.between(1, bytes.size() - 1) : bytes.size());
}

void Node::close(ConnectionId id) { witness_.network.close(own_socket(id)); }

ConnectionHealth Node::health(ConnectionId id) { return own_socket(id).health(world_.now()); }

void Node::log(std::string_view line) { narrate(world_, "r{} {}", loaded_.self.index, line); }

}  // namespace kestrel::sim
