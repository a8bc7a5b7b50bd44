#include "shell/kestreld/key_rollovers.hpp"

#include <system_error>

#include "shell/io/tcp_ao.hpp"

namespace kestrel {

void KeyRollovers::begin(ConnectionId id, int socket, const KeyChain& earlier,
                         const SessionConfig& neighbor) {
  // One that is under way knows better what the socket holds.
  Rollover& rollover = rollovers_.try_emplace(id, socket, neighbor.address, earlier).first->second;
  rollover.wanted = neighbor.keys;
  try {
    rollover.add_what_fits();
    if (rollover.is_done()) forget(id);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): its turn reports it
  }
  take_turn_soon();
}

void KeyRollovers::Rollover::add_what_fits() {
  for (const TcpKey& key : wanted) {
    if (!has_room_for(held, key)) continue;
    tcp_ao::add_key(socket, Prefix::host(neighbor), key);
    held.push_back(key);
  }
  const auto best = std::ranges::find_first_of(wanted, held);
  if (best != wanted.end()) tcp_ao::ask_for(socket, *best);
}

// The oldest goes first, so the newest is there to take over if no wanted key fits yet.
void KeyRollovers::Rollover::remove_one() {
  const auto stale = std::ranges::find_if(
      held, [&](const TcpKey& key) { return std::ranges::count(wanted, key) == 0; });
  if (stale == held.end()) return;
  const auto best = std::ranges::find_first_of(wanted, held);
  tcp_ao::remove_from_connection(socket, *stale, best != wanted.end() ? *best : held.back());
  held.erase(stale);
}

void KeyRollovers::take_turn_soon() {
  if (is_busy() && !std::exchange(is_turn_posted_, true)) loop_.post([this] { take_turn(); });
}

void KeyRollovers::take_turn() {
  is_turn_posted_ = false;
  if (!is_busy()) return;
  const ConnectionId id = rollovers_.begin()->first;
  Rollover& rollover = rollovers_.begin()->second;
  try {
    rollover.remove_one();
    rollover.add_what_fits();
    if (rollover.is_done()) forget(id);
  } catch (const std::system_error& error) {
    forget(id);
    on_failure_(id, error.what());
  }
  take_turn_soon();
}

}  // namespace kestrel
