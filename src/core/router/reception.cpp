#include "core/router/reception.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace kestrel {
namespace {

constexpr Duration caller_wait = Seconds{10};
constexpr std::size_t most_unidentified_callers = 256;

std::string why_unknown(const Link& link, const Roster& roster) {
  const bool is_on_unnumbered_link = std::ranges::any_of(roster.all(), [&](const auto& neighbor) {
    return neighbor->config().is_unnumbered && link.is_on(neighbor->config().session.interface);
  });
  std::string reason = "no neighbor is configured at that address";
  if (!is_on_unnumbered_link || link.remote.address.family() != Family::ipv4) return reason;
  return fmt::format(
      "{}, and the one on {} must use its link-local address. FRR needs `neighbor NAME interface "
      "v6only` on a link that also has a /30 or /31",
      reason, link.interface);
}

}  // namespace

void Reception::accepted(ConnectionId id, const Link& link, Instant now) {
  const auto admitted = roster_.admit(link, now);
  const std::vector<Neighbor*> candidates = neighbors_behind(link);
  if (!admitted) {
    refuse(id, link, admitted.error(), now);
  } else if (candidates.empty()) {
    refuse(id, link, why_unknown(link, roster_), now);
  } else if (candidates.size() == 1) {
    if (!candidates[0]->session().accept(id, link, now)) host_.close(id);
  } else {
    if (callers_.size() >= most_unidentified_callers + roster_.all().size()) {
      refuse_oldest("too many connections have sent no OPEN", now);
    }
    const SessionConfig& terms = candidates[0]->config().session;
    callers_.push_back({id, link, now + caller_wait, terms.password, terms.keys});
  }
}

void Reception::received(ConnectionId id, Bytes bytes, Instant now) {
  const auto waiting = std::ranges::find(callers_, id, &Caller::id);
  if (waiting == callers_.end()) return;
  waiting->input.append(bytes);
  const auto framed = frame_message(waiting->input.bytes());
  const std::optional<Message> message = framed.value_or(std::nullopt);
  if (framed && !message) return;

  const Caller caller = std::move(*waiting);
  callers_.erase(waiting);
  const bool is_open = message && message->type == MessageType::open;
  const Open open = is_open ? decode_open(message->body).value_or(Open{}) : Open{};
  std::vector<Neighbor*> candidates = neighbors_behind(caller.link);
  std::erase_if(candidates, [&](const Neighbor* neighbor) {
    const SessionConfig& session = neighbor->config().session;
    return !session.admits(open.asn) || session.id.value_or(open.id) != open.id;
  });
  if (candidates.size() != 1) {
    refuse(id, caller.link, "its OPEN does not single out one of the neighbors at that address",
           now);
  } else if (candidates[0]->config().session.password != caller.password) {
    refuse(id, caller.link, "the password has changed since it called", now);
  } else if (candidates[0]->config().session.keys != caller.keys) {
    refuse(id, caller.link, "the keys have changed since it called", now);
  } else if (candidates[0]->session().accept(id, caller.link, now)) {
    candidates[0]->receive(id, caller.input.bytes(), now);
  } else {
    host_.close(id);
  }
}

void Reception::closed(ConnectionId id) {
  if (std::erase_if(callers_, [&](const Caller& caller) { return caller.id == id; }) > 0) {
    host_.close(id);
  }
}

Instant Reception::run_timers(Instant now) {
  while (!callers_.empty() && callers_.front().deadline <= now) {
    refuse_oldest("it sent no OPEN", now);
  }
  return callers_.empty() ? never : callers_.front().deadline;
}

void Reception::close_all() {
  for (const Caller& caller : std::exchange(callers_, {})) host_.close(caller.id);
}

std::vector<Neighbor*> Reception::neighbors_behind(const Link& link) const {
  std::vector<Neighbor*> found;
  for (Neighbor* neighbor : roster_.at(link.remote.address)) {
    const SessionConfig& session = neighbor->config().session;
    if (session.local_address.value_or(link.local.address) == link.local.address &&
        (!session.address.is_link_local() || link.is_on(session.interface))) {
      found.push_back(neighbor);
    }
  }
  const auto is_elsewhere = [&](const Neighbor* neighbor) {
    const std::string& interface = neighbor->config().session.interface;
    return !interface.empty() && !link.is_on(interface);
  };
  if (!std::ranges::all_of(found, is_elsewhere)) std::erase_if(found, is_elsewhere);
  return found;
}

void Reception::refuse(ConnectionId id, const Link& link, std::string_view reason, Instant now) {
  if (refusals_.allow(now)) {
    host_.log(fmt::format("refused a connection from {}: {}", to_string(link.remote), reason));
  }
  host_.close(id);
}

void Reception::refuse_oldest(std::string_view reason, Instant now) {
  refuse(callers_.front().id, callers_.front().link, reason, now);
  callers_.pop_front();
}

}  // namespace kestrel
