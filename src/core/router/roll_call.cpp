#include "core/router/roll_call.hpp"

#include <algorithm>
#include <ranges>

namespace kestrel {
namespace {

// Most alarms are false, and the client itself ends them sooner than this.
constexpr Duration wait_before_calling = Milliseconds{50};
constexpr Duration time_between_collections = Milliseconds{10};
// An answer after this does not count: our own port may have failed and come back meanwhile.
constexpr Duration time_to_answer = Milliseconds{400};

}  // namespace

Culprit RollCall::culprit(Instant alarm, Instant now) {
  if (now - alarm < wait_before_calling) return Culprit::unknown;
  if (now - collected_at_ >= time_between_collections) {
    collected_at_ = now;
    collect_answers();
    if (called_at_ < alarm) call(now);
  }
  const auto has_answered = [&](const Client& client) { return client.answered_call >= alarm; };
  const std::size_t answers = std::ranges::count_if(clients_ | std::views::values, has_answered);
  if (2 * answers >= clients_.size()) return Culprit::link;
  const bool is_over = called_at_ >= alarm && now - called_at_ >= time_to_answer;
  return is_over ? Culprit::elsewhere : Culprit::unknown;
}

void RollCall::call(Instant now) {
  called_at_ = now;
  for (Client& client : clients_ | std::views::values) {
    Connection& connection = *client.session->established();
    client.delivered = host_.health(connection.id).delivered;
    client.owes_answer = true;
    connection.probe();
  }
}

void RollCall::collect_answers() {
  for (Client& client : clients_ | std::views::values) {
    if (!client.owes_answer) continue;
    const ConnectionHealth health = host_.health(client.session->established()->id);
    if (health.is_awaiting_ack && health.delivered == client.delivered) continue;
    client.owes_answer = false;
    client.answered_call = called_at_;
  }
}

}  // namespace kestrel
