// The monitor's reading of the messages that a router sends and receives.

#include "sim/model/monitor.hpp"
#include "sim/model/open_tampering.hpp"
#include "sim/world/narration.hpp"

namespace kestrel::sim {
namespace {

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
  // The bytes of a marker may go ahead of their message, as probes.
  while (transcript.parsed + marker_size < stream.encoded()) {
    const auto message = frame_message(stream.from(transcript.parsed)).value_or(std::nullopt);
    if (!message || (is_antique && message->size() > classic_message_limit)) {
      fail("encoded a message that its neighbor cannot frame");
      return;
    }
    const std::size_t start = transcript.parsed - stream.discarded;
    transcript.parsed += message->size();
    if (message->type == MessageType::open) {
      const auto open = std::span{stream.bytes}.subspan(start, message->size());
      if (is_antique) hide_modern_capabilities(open);
      transcript.offers_catalogs = !is_antique && offers_catalogs(open);
      transcript.features = features_of(open);
      ++fruitless_opens_[socket.cable->to];
      transcript.reflects = says_it_reflects(open);
      transcript.is_true_about_reflecting = is_true_about_reflecting(socket);
    } else if (message->type == MessageType::route_refresh) {
      transcript.under_way.push_back({.end = transcript.parsed,
                                      .refresh = decode_route_refresh(message->body),
                                      .reflects = decode_reflector_notice(message->body)});
    } else if (message->type != MessageType::update && message->type != catalog_message_type) {
      continue;
    } else if (session_with(socket.cable->to) != &socket) {
      fail("sent routes outside an established session");
    } else if (message->type == MessageType::update) {
      note_update(sessions_.at(socket.cable->to), message->body);
    } else {
      note_catalog_message(sessions_.at(socket.cable->to), message->body);
    }
  }
}

void Monitor::note_update(const LiveSession& session, Bytes body) {
  Socket& socket = *session.socket;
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
    transcript.last_end_of_rib = transcript.parsed;
    return;
  }
  ++tally_.messages;
  for (const Nlri nlri : update.withdrawn) {
    if (!nlri.bytes.empty())
      note_routes(session, prefixes_of(nlri), nullptr, transcript.has_said_busy);
  }
  for (const Announcement& announcement : update.announced) {
    if (announcement.nlri.bytes.empty()) continue;
    auto attributes = std::make_shared<Attributes>(update.attributes);
    attributes->next_hop = announcement.next_hop;
    note_routes(session, prefixes_of(announcement.nlri), attributes, transcript.has_said_busy);
  }
}

void Monitor::note_routes(const LiveSession& session, std::vector<Prefix> prefixes,
                          const Transcript::SharedAttributes& attributes, bool is_in_a_wave) {
  if (attributes) check_valley_free(session, *attributes);
  for (const Prefix& prefix : prefixes) {
    attributes ? note_announcement(session, prefix, attributes) : note_withdrawal(session, prefix);
  }
  Transcript& transcript = session.socket->out.transcript;
  if (session.plan->relationship != Relationship::internal && !is_in_a_wave)
    tally_.unordered += prefixes.size();
  transcript.under_way.push_back({transcript.parsed, std::move(prefixes), attributes});
}

// A read that ends the session is no sign of life.
void Monitor::after_reading(Socket& socket) {
  socket.in().transcript.just_ended.clear();
  if (session_with(socket.cable->to) == &socket)
    last_heard_[socket.cable->to] = witness_.world.now();
}

void Monitor::before_reading(Socket& socket, std::size_t count) {
  Transcript& transcript = socket.in().transcript;
  for (auto& pending = transcript.under_way;
       !pending.empty() && pending.front().end <= socket.in().read + count; pending.pop_front()) {
    const Transcript::Statement& statement = pending.front();
    for (const Prefix& prefix : statement.prefixes) {
      if (const auto old = transcript.heard.find(prefix);
          old != transcript.heard.end() &&
          (!statement.attributes || *old->second != *statement.attributes)) {
        transcript.just_ended.push_back(prefix);
        note_end_during_outage(socket, prefix);
      }
      touched_[prefix] = true;
      changed_at_.try_emplace(prefix);
      if (statement.attributes) {
        transcript.heard[prefix] = statement.attributes;
      } else {
        transcript.heard.erase(prefix);
      }
    }
    hear_replies(socket, statement);
    hear_questions(socket, statement);
    hear_marker(socket, statement);
    if (statement.reflects) {
      transcript.reflects = statement.reflects;
      review_meds();
    }
    if (!statement.refresh) continue;
    for (auto& [prefix, told] : socket.out.transcript.told) {
      if (prefix.family() == statement.refresh) told.is_owed_again = true;
    }
  }
}

}  // namespace kestrel::sim
