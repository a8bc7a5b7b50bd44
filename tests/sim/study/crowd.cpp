#include "sim/study/crowd.hpp"

#include "sim/world/heartbeats.hpp"

namespace kestrel::sim {
namespace {

// Fitted to real daemons on a crowded host (journal/ordered-repair.md).
constexpr Duration cost_of_a_turn = std::chrono::microseconds{100};
constexpr Duration cost_of_a_write = std::chrono::microseconds{15};  // beyond its steps
constexpr Duration cost_of_a_step = std::chrono::nanoseconds{10};
constexpr Duration cost_of_a_byte = std::chrono::nanoseconds{10};
constexpr Duration cost_of_a_change = std::chrono::nanoseconds{5};
constexpr std::size_t largest_read = 65536;

}  // namespace

Crowd::Seat::Seat(Crowd& all, Blueprint plan, Core& own)
    : crowd{all}, blueprint{std::move(plan)}, core{own}, machine{all.network_.add_machine()} {
  machine.wake = [this] { wake(crowd.world_.now()); };
}

void Crowd::add(const Blueprint& blueprint, Duration start) {
  if (machines_.cores == 0 || cores_.size() < machines_.cores) cores_.emplace_back();
  Seat& seat = seats_.emplace_back(*this, blueprint, cores_[seats_.size() % cores_.size()]);
  world_.after(start, [this, &seat] {
    seat.machine.listening_since = world_.now();
    seat.router = std::make_unique<Router>(make_config(seat.blueprint), seat, world_.timing.bits(),
                                           world_.now());
    seat.blueprint.originated.clear();
    seat.wake(world_.now());
  });
}

void Crowd::lay_cable(RouterIndex one, RouterIndex other, Duration delay) {
  network_.lay_cable(one, other, {.delay = delay, .buffer = 128 << 10});
  update_bfd(network_.cable(one, other));
}

void Crowd::set_cut(RouterIndex one, RouterIndex other, bool is_cut) {
  Cable& cable = network_.cable(one, other);
  if (cable.is_cut == is_cut) return;
  for (Cable* way : {&cable, cable.back}) is_cut ? network_.cut(*way) : network_.mend(*way);
  update_bfd(cable);
}

void Crowd::update_bfd(Cable& cable) {
  set_bfd_passing(world_, cable, !cable.is_cut, [this, &cable] {
    wake(cable.from);
    wake(cable.to);
  });
}

void Crowd::run_next(Core& core) {
  core.is_busy = !core.queue.empty();
  if (!core.is_busy) return;
  Seat& seat = *core.queue.front();
  core.queue.pop_front();
  seat.is_queued = false;
  const auto took = std::chrono::duration_cast<Duration>(seat.take_turn() * machines_.slowness);
  ++work_.turns;
  work_.busy += took;
  if (after_turn) after_turn(seat.blueprint.self.index);
  world_.after(took, [this, &core] { run_next(core); });
}

void Crowd::Seat::wake(Instant due) {
  if (!router || is_queued || due >= wakes_at) return;
  crowd.world_.at(wakes_at = due, [this, due] {
    if (wakes_at != due) return;
    wakes_at = never;
    is_queued = true;
    core.queue.push_back(this);
    if (!core.is_busy) crowd.run_next(core);
  });
}

Duration Crowd::Seat::take_turn() {
  const Instant now = crowd.world_.now();
  const effort::Meter meter;
  const std::uint64_t writes = crowd.work_.writes;
  const std::uint64_t changes = router->change_count();
  std::size_t bytes = 0;
  for (Socket* socket : std::vector{machine.sockets}) bytes += serve(*socket);
  for (const auto& neighbor : router->neighbors()) {
    if (const Connection* connection = neighbor->session().established())
      neighbor->set_heartbeat(crowd.network_.socket(connection->id).cable->bfd->heartbeat, now);
  }
  wake(std::max(now, router->run(now)));
  for (const Socket* socket : machine.sockets) {
    if (socket->peer != nullptr && socket->in().read < socket->in().arrived) wake(now);
  }
  const auto times = [](std::uint64_t count) { return static_cast<Duration::rep>(count); };
  return cost_of_a_turn + cost_of_a_write * times(crowd.work_.writes - writes) +
         cost_of_a_step * times(meter.steps()) + cost_of_a_byte * times(bytes) +
         cost_of_a_change * times(router->change_count() - changes);
}

std::size_t Crowd::Seat::serve(Socket& socket) {
  using enum Socket::State;
  const Instant now = crowd.world_.now();
  if (socket.is_gone() || socket.state == dialling) {
    if (socket.state == dialling && socket.is_reset) router->closed(socket.id, "refused", now);
    return 0;
  }
  const Link link = blueprint.link_to(socket.cable->to);
  const Socket::State was = std::exchange(socket.state, open);
  if (was == connected) router->connected(socket.id, link, now);
  if (was == incoming) router->accepted(socket.id, link, now);
  if (std::exchange(socket.is_writable, false) && !socket.is_gone())
    router->writable(socket.id, now);
  const Stream& in = socket.in();
  const std::size_t count = std::min(in.arrived - in.read, largest_read);
  if (count > 0 && !socket.is_reset && !socket.is_gone()) {
    const Bytes bytes = in.from(in.read).first(count);
    const std::vector copy(bytes.begin(), bytes.end());
    crowd.network_.note_read(socket, count);
    router->received(socket.id, copy, now);
  }
  if (!socket.is_gone() && (socket.is_reset || (in.has_ended && in.read == in.written)))
    router->closed(socket.id, "closed by the neighbor", now);
  return count;
}

ConnectionId Crowd::Seat::dial(const SessionConfig& neighbor) {
  return crowd.network_.dial(blueprint.self.index, index_of(neighbor.port)).id;
}

std::size_t Crowd::Seat::write(ConnectionId id, Bytes bytes) {
  Socket& socket = crowd.network_.socket(id);
  Stream& out = socket.out;
  if (out.bytes.empty()) out.bytes.shrink_to_fit();
  const Bytes fresh = bytes.subspan(out.encoded() - out.written);
  out.bytes.insert(out.bytes.end(), fresh.begin(), fresh.end());
  out.transcript.parsed = out.encoded();
  ++crowd.work_.writes;
  return crowd.network_.write(socket, bytes.size());
}

ConnectionHealth Crowd::Seat::health(ConnectionId id) {
  return crowd.network_.socket(id).health(crowd.world_.now());
}

}  // namespace kestrel::sim
