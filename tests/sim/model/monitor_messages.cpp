// The monitor's reading of the messages that a router sends and receives.

#include "sim/model/monitor.hpp"
#include "sim/world/narration.hpp"

namespace kestrel::sim {
namespace {

// Gives those capabilities an unassigned code, which keeps the message's length.
void hide_modern_capabilities(std::span<std::uint8_t> open) {
  constexpr std::size_t first_capability = header_size + 12;
  for (std::size_t at = first_capability; at < open.size(); at += 2 + open[at + 1]) {
    if (open[at] == 65 || open[at] == 6) open[at] = 200;
  }
}

std::vector<Prefix> prefixes_of(Nlri nlri) {
  std::vector<Prefix> prefixes;
  for_each_prefix(nlri, [&](const Prefix& prefix) { prefixes.push_back(prefix); });
  return prefixes;
}

}  // namespace

void Monitor::after_encoding(Socket& socket) {
  Stream& stream = socket.out;
  Transcript& transcript = stream.transcript;
  const bool is_antique = socket.cable->traits.is_antique;
  while (transcript.parsed < stream.encoded()) {
    const auto message = frame_message(stream.from(transcript.parsed)).value_or(std::nullopt);
    if (!message || (is_antique && message->size() > classic_message_limit)) {
      fail("encoded a message that its neighbor cannot frame");
      return;
    }
    const std::size_t start = transcript.parsed - stream.discarded;
    transcript.parsed += message->size();
    transcript.unread_ends.push_back(transcript.parsed);
    if (message->type == MessageType::update) {
      note_update(socket, message->body);
    } else if (message->type == MessageType::open && is_antique) {
      hide_modern_capabilities(std::span{stream.bytes}.subspan(start, message->size()));
    } else if (message->type == MessageType::route_refresh) {
      transcript.under_way.push_back(
          {.end = transcript.parsed, .refresh = decode_route_refresh(message->body)});
    }
  }
}

void Monitor::note_update(Socket& socket, Bytes body) {
  if (session_with(socket.cable->to) != &socket) {
    fail("sent an UPDATE outside an established session");
    return;
  }
  const LiveSession& session = sessions_.at(socket.cable->to);
  const auto decoded =
      decoder_.decode(body, {.four_byte_as = !socket.cable->traits.is_antique, .internal = true});
  if (!decoded || !(*decoded)->fault.empty()) {
    fail("sent a malformed UPDATE");
    return;
  }
  const Update& update = **decoded;
  Transcript& transcript = socket.out.transcript;
  if (update.end_of_rib) {
    ++transcript.ends_of_rib[*update.end_of_rib];
    return;
  }
  ++tally_.messages;
  for (const Nlri nlri : update.withdrawn) {
    if (nlri.bytes.empty()) continue;
    transcript.under_way.push_back({transcript.parsed, prefixes_of(nlri)});
    for (const Prefix& prefix : transcript.under_way.back().prefixes) {
      note_withdrawal(session, prefix);
    }
  }
  for (const Announcement& announcement : update.announced) {
    if (announcement.nlri.bytes.empty()) continue;
    auto attributes = std::make_shared<Attributes>(update.attributes);
    attributes->next_hop = announcement.next_hop;
    check_valley_free(session, *attributes);
    transcript.under_way.push_back({transcript.parsed, prefixes_of(announcement.nlri), attributes});
    for (const Prefix& prefix : transcript.under_way.back().prefixes) {
      note_announcement(session, prefix, transcript.under_way.back().attributes);
    }
  }
}

void Monitor::note_withdrawal(const LiveSession& session, const Prefix& prefix) {
  ++tally_.withdrawn;
  --tally_.held;
  unreviewed_[prefix] = true;
  if (session.socket->out.transcript.told.erase(prefix) == 0) {
    fail(fmt::format("withdrew {} from r{}, which did not have it", to_string(prefix),
                     session.plan->who.index));
  }
}

void Monitor::note_announcement(const LiveSession& session, const Prefix& prefix,
                                const Transcript::SharedAttributes& attributes) {
  ++tally_.announced;
  const std::optional<Route> route = installed(prefix);
  const bool is_dead =
      route && route->from != nullptr && !sessions_.contains(route->from->who.index);
  if (!route || is_dead || exported(side_of(session), prefix, *route) != *attributes) {
    fail(fmt::format("promise 4: announced {} {} to r{}, having installed {}", to_string(prefix),
                     describe(attributes.get()), session.plan->who.index, describe(route)));
    return;
  }
  Transcript::Told& told = session.socket->out.transcript.told[prefix];
  if (told.attributes && !told.is_owed_again && *told.attributes == *attributes) {
    ++tally_.repeated;
    const Instant since = witness_.repeats_forbidden_since;
    if (since != never && changed_at_[prefix] < since) {
      fail(fmt::format("repeated {} to r{}", to_string(prefix), session.plan->who.index));
    }
  }
  if (!told.attributes) ++tally_.held;
  told = {attributes};
}

// From the contracts between the members alone: once a route has gone to a peer or a customer, it
// only goes to customers.
void Monitor::check_valley_free(const LiveSession& session, const Attributes& attributes) const {
  Asn receiver = session.plan->who.asn;
  bool must_have_climbed = false;
  for (const Asn sender : attributes.path) {
    if (sender == receiver) continue;
    const auto contract = witness_.relationships.find({sender, receiver});
    if (contract == witness_.relationships.end() ||
        (must_have_climbed && contract->second != Relationship::provider)) {
      fail(fmt::format("promise 4: leaked {} to r{}", describe(&attributes),
                       session.plan->who.index));
      return;
    }
    must_have_climbed = contract->second != Relationship::customer;
    receiver = sender;
  }
}

void Monitor::before_reading(Socket& socket, std::size_t count) {
  Transcript& transcript = socket.in().transcript;
  for (auto& ends = transcript.unread_ends;
       !ends.empty() && ends.front() <= socket.in().read + count; ends.pop_front()) {
    transcript.last_message_read = witness_.world.now();
  }
  for (auto& pending = transcript.under_way;
       !pending.empty() && pending.front().end <= socket.in().read + count; pending.pop_front()) {
    const Transcript::Statement& statement = pending.front();
    for (const Prefix& prefix : statement.prefixes) {
      touched_[prefix] = true;
      changed_at_.try_emplace(prefix);
      if (statement.attributes) {
        transcript.heard[prefix] = statement.attributes;
      } else {
        transcript.heard.erase(prefix);
      }
    }
    if (!statement.refresh) continue;
    for (auto& [prefix, told] : socket.out.transcript.told) {
      if (prefix.family() == statement.refresh) told.is_owed_again = true;
    }
  }
}

}  // namespace kestrel::sim
