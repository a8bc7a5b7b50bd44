#include "sim/world/network.hpp"

namespace kestrel::sim {

using enum Socket::State;

void Network::lay_cable(RouterIndex one, RouterIndex other, CableTraits traits) {
  Cable& there = cables_[{one, other}] = {.from = one, .to = other, .traits = traits};
  Cable& back = cables_[{other, one}] = {.from = other, .to = one, .traits = traits};
  there.back = &back;
  back.back = &there;
  there.bfd = back.bfd = std::make_shared<Bfd>();
}

Socket& Network::dial(RouterIndex from, RouterIndex to) {
  const auto add_socket = [&](Cable& outwards) -> Socket& {
    return sockets_.emplace_back(Socket{.id = ConnectionId{sockets_.size()}, .cable = &outwards});
  };
  Socket& caller = add_socket(cable(from, to));
  caller.peer = &add_socket(*caller.cable->back);
  caller.peer->peer = &caller;
  caller.state = dialling;
  machine_of(caller).sockets.push_back(&caller);
  const Duration delay = caller.cable->traits.delay;
  world_.after(delay + world_.timing.up_to(delay), [this, &caller] { answer(caller); });
  return caller;
}

void Network::answer(Socket& caller) {
  Socket& callee = *caller.peer;
  const Machine& far = machine_of(callee);
  if (caller.cable->is_cut || callee.cable->is_cut || !far.has_power) return;
  callee.answered_at = world_.now();
  if (far.listening_since == never) {
    send_reset(caller);
    return;
  }
  world_.after(caller.cable->traits.delay, [this, &caller] {
    if (caller.state != dialling) return;
    caller.state = connected;
    caller.in().last_arrival = world_.now();
    machine_of(caller).wake();
    transmit(caller);  // the handshake's last segment
  });
}

std::size_t Network::write(Socket& socket, std::size_t wanted) {
  Stream& stream = socket.out;
  const std::size_t room = socket.room();
  const std::size_t taken = std::min(wanted, room);
  stream.written += taken;
  if (stream.is_blocked || taken < wanted) stream.blocked_at = world_.now();
  stream.is_blocked = stream.written < stream.transcript.parsed;
  if (stream.is_blocked && taken < room) report_room(socket, {});
  if (taken > 0) transmit(socket);
  return taken;
}

void Network::transmit(Socket& sender) {
  world_.after(sender.cable->traits.delay,
               [this, &sender, position = sender.out.written, with_fin = sender.state == closed] {
                 deliver(sender, position, with_fin);
               });
}

void Network::retransmit(Socket& sender) {
  world_.after(world_.timing.up_to(Milliseconds{400}), [this, &sender] {
    transmit(sender);
    report_room(sender, {});
  });
}

void Network::deliver(Socket& sender, std::size_t position, bool with_fin) {
  Socket& receiver = *sender.peer;
  Machine& far = machine_of(receiver);
  if (sender.cable->is_cut && with_fin) receiver.missed_the_close = true;
  if (sender.cable->is_cut || !far.has_power) return;
  if (receiver.state == unborn && far.listening_since <= receiver.answered_at) {
    receiver.state = incoming;
    sender.out.last_arrival = world_.now();
    far.sockets.push_back(&receiver);
  }
  if (receiver.state == unborn || receiver.is_gone()) {
    receiver.state = std::max(receiver.state, closed);
    send_reset(sender);
    return;
  }
  sender.out.travelled = std::max(sender.out.travelled, position);
  sender.out.has_ended = sender.out.has_ended || with_fin;
  fill_window(sender);
  far.wake();
}

void Network::fill_window(Socket& sender) {
  Stream& stream = sender.out;
  const std::size_t edge = std::min(stream.travelled, stream.read + sender.cable->traits.buffer);
  if (edge > std::exchange(stream.arrived, edge)) stream.last_arrival = world_.now();
  if (sender.cable->back->is_cut) return;
  world_.after(sender.cable->traits.delay, [&stream, edge, read = stream.read] {
    stream.acknowledged = edge;
    stream.known_read = read;
  });
}

void Network::note_read(Socket& socket, std::size_t count) {
  Socket& sender = *socket.peer;
  Stream& stream = sender.out;
  stream.read += count;
  if (stream.read == stream.encoded() && stream.read == stream.transcript.parsed) {
    stream.bytes.clear();
    stream.discarded = stream.read;
  }
  const bool is_cut = sender.cable->is_cut || socket.cable->is_cut;
  // A FIN waits behind the bytes that the window has not let in, and now it will not open.
  if (is_cut && stream.has_ended && stream.arrived < stream.written) socket.missed_the_close = true;
  if (is_cut || sender.state == vanished) return;
  fill_window(sender);
  if (stream.is_blocked) report_room(sender, socket.cable->traits.delay);
}

void Network::report_room(Socket& writer, Duration delay) {
  world_.after(delay, [this, &writer] {
    if (writer.is_gone() || !writer.out.is_blocked) return;
    writer.is_writable = true;
    machine_of(writer).wake();
  });
}

void Network::close(Socket& socket) {
  if (!socket.peer->is_gone() && !socket.is_reset) {
    socket.ended_without_excuse = socket.peer->ended_without_excuse =
        world_.now() > socket.cable->excused_until;
  }
  std::erase(machine_of(socket).sockets, &socket);
  for (const Socket* rival : machine_of(socket).sockets) {
    if (rival->cable == socket.cable && rival->state == open) socket.closed_in_favor_of = rival;
  }
  if (std::exchange(socket.state, closed) != dialling) transmit(socket);
}

void Network::send_reset(Socket& victim) {
  if (victim.cable->back->is_cut) return;
  world_.after(victim.cable->traits.delay, [this, &victim] {
    if (victim.is_gone()) return;
    victim.is_reset = true;
    machine_of(victim).wake();
  });
}

void Network::cut(Cable& cable) {
  cable.is_cut = true;
  cable.cut_at = std::min(cable.cut_at, world_.now());
}

// Both ends retransmit, including those that have closed meanwhile.
void Network::mend(Cable& cable) {
  cable.is_cut = false;
  cable.cut_at = never;
  cable.mended_at = world_.now();
  for (const RouterIndex end : {cable.from, cable.to}) {
    for (Socket* socket : machines_[end].sockets) {
      if (socket->cable != &cable && socket->cable != cable.back) continue;
      for (Socket* sender : {socket, socket->peer}) {
        if (sender->state < connected || sender->state == vanished) continue;
        retransmit(*sender);
      }
    }
  }
}

void Network::reset(const Cable& cable) {
  for (Socket* socket : machines_[cable.from].sockets) {
    if (socket->cable != &cable) continue;
    socket->is_reset = true;
    machines_[cable.from].wake();
  }
}

void Network::cut_power(RouterIndex router) {
  Machine& machine = machines_[router];
  machine.has_power = false;
  for (Socket* socket : std::exchange(machine.sockets, {})) {
    socket->state = vanished;
    socket->unpowered_since = world_.now();
    machine.vanished.push_back(socket);
  }
}

// What was sent to its old sockets is sent again, and refused.
void Network::restore_power(RouterIndex router) {
  machines_[router].has_power = true;
  for (Socket* socket : std::exchange(machines_[router].vanished, {})) {
    socket->unpowered_since = never;
    const Stream& in = socket->in();
    if (socket->peer->state == open && in.acknowledged < in.written) retransmit(*socket->peer);
  }
}

}  // namespace kestrel::sim
