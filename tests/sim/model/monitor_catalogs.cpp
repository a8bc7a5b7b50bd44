// The monitor's judgment of the messages about catalogs.

#include "sim/model/catalog_body.hpp"
#include "sim/model/monitor.hpp"
#include "sim/world/narration.hpp"

namespace kestrel::sim {
namespace {

// Whether the export filter would pass each entry, label and all, if it came with this head.
bool passes_every_entry(Side side, const catalogs::Catalog& catalog, const std::vector<Asn>& head) {
  const Asn shown = side.neighbor.local_as.value_or(side.router.self.asn);
  for (std::size_t entry = 0; entry < catalog.entries.size(); ++entry) {
    const auto [prefix, label, tail] = listing_of(catalog, entry);
    Attributes sent{.path = head, .communities = label};
    sent.path.insert(sent.path.end(), tail.begin(), tail.end());
    if (!passes(side.router, side.neighbor.exports, prefix, shown, sent) ||
        !std::ranges::all_of(label, [&](Community one) { return sent.has(one); })) {
      return false;
    }
  }
  return true;
}

// Two routers may cut the same catalog, whose body then crosses no wire. So it is taken from the
// router that names it, which the digest keeps from cheating.
const catalogs::Catalog& catalog_named(const catalogs::Record& record, const Router& router,
                                       Slot neighbor, catalogs::Library& library) {
  if (const auto known = library.find(record.name)) return *known;
  const Buffer body = catalog_body(router, neighbor, record);
  catalogs::require(catalogs::name_of(body.bytes()) == record.name,
                    "a body does not match its name");
  return library.add(body.bytes());
}

}  // namespace

void Monitor::note_catalog_message(const LiveSession& session, Bytes message) try {
  using enum catalogs::Kind;
  Transcript& transcript = session.socket->out.transcript;
  catalogs::require(transcript.offers_catalogs && session.socket->in().transcript.offers_catalogs,
                    "catalogs were not agreed");
  if (!transcript.catalogs) transcript.catalogs = std::make_unique<CatalogBook>();
  CatalogMeaning meaning = transcript.catalogs->read(
      message, {session.plan->families, {.internal = true}}, witness_.library);
  catalogs::require(!meaning.has_faulty_specimen, "a specimen is faulty");
  Transcript::Statement statement{.end = transcript.parsed};
  const std::uint8_t stage_before = transcript.stage;
  const bool is_done = note_markers(session, meaning.records, statement);
  for (const catalogs::Record& record : meaning.records) {
    catalogs::require(
        catalogs::is_allowed(record.kind,
                             transcript.features & session.socket->in().transcript.features),
        "a record's feature was not agreed");
    if (record.kind == name) note_name(session, record);
    if (record.kind == forget) {
      transcript.awaited.end(record.number, witness_.world.now());
      ++tally_.forgotten;
    }
    if (record.kind == body || record.kind == forget) transcript.wanted.erase(record.number);
    if (record.kind == loss) note_loss(session, record.loss);
    if (record.kind == refuse) ++tally_.refusals;
    note_question_or_reply(session, record, statement);
    if (record.is_reply()) statement.replies.push_back(record);
  }
  tally_.bodies += std::ranges::count(meaning.records, body, &catalogs::Record::kind);
  statement.only_forgets = std::ranges::all_of(
      meaning.records, [](const catalogs::Record& record) { return record.kind == forget; });
  transcript.under_way.push_back(std::move(statement));
  if (!meaning.routes.empty()) ++tally_.messages;
  for (auto& [prefixes, attributes] : meaning.routes) {
    if (attributes) tally_.announced_by_name += prefixes.size();
    note_routes(session, std::move(prefixes), attributes, transcript.has_said_busy || is_done);
  }
  if (is_done || transcript.stage > stage_before) check_done(session, transcript.stage);
} catch (const catalogs::Breach& breach) {
  fail(fmt::format("broke a rule of catalogs towards r{}: {}", session.plan->who.index,
                   breach.what()));
}

void Monitor::note_loss(const LiveSession& session, const catalogs::Loss& loss) {
  ++tally_.losses;
  session.socket->out.transcript.losses.send(
      loss, std::chrono::floor<Milliseconds>(witness_.world.now().time_since_epoch()),
      std::chrono::ceil<Milliseconds>(worst_lag_) + Milliseconds{1});
}

void Monitor::note_name(const LiveSession& session, const catalogs::Record& record) {
  const catalogs::Catalog& catalog =
      catalog_named(record, router_, session.neighbor->slot(), witness_.library);
  check_privacy(session, catalog);
  std::vector<Prefix> prefixes;
  prefixes.reserve(catalog.entries.size());
  for (std::size_t entry = 0; entry < catalog.entries.size(); ++entry) {
    prefixes.push_back(listing_of(catalog, entry).prefix);
  }
  session.socket->out.transcript.awaited.add(record.number, std::move(prefixes));
}

// A name lets the neighbor ask for the body, which must show nothing that policy keeps from it.
void Monitor::check_privacy(const LiveSession& session, const catalogs::Catalog& catalog) const {
  const Side side = side_of(session);
  std::optional<std::vector<Asn>> tried;
  for (std::size_t entry = 0; entry < catalog.entries.size(); ++entry) {
    const auto [prefix, label, tail] = listing_of(catalog, entry);
    const std::optional<Route> route = installed(prefix);
    if (!route || !exported(side, prefix, *route)) continue;
    std::vector<Asn> head = route->attributes.path;
    head.resize(head.size() - std::min(head.size(), tail.size()));
    if (std::exchange(tried, head) == head) continue;
    if (passes_every_entry(side, catalog, head)) return;
  }
  fail(fmt::format("showed r{} a catalog of {} from {}, {}", session.plan->who.index,
                   catalog.entries.size(), to_string(listing_of(catalog, 0).prefix),
                   tried ? "which its filter does not pass whole" : "with no route for it"));
}

// Routes are excused while the neighbor has yet to reply, but not while it waits for us.
void Monitor::check_bodies() const {
  constexpr Duration longest_wait = Seconds{2};
  const Instant now = witness_.world.now();
  for (const auto& [index, session] : sessions_) {
    const Stream& stream = session.socket->out;
    if (stream.is_blocked) continue;
    for (const auto& [number, since] : stream.transcript.wanted) {
      if (now - std::max(since, stream.blocked_at) >= longest_wait)
        fail(fmt::format("keeps r{} waiting for the body of catalog {}", index, number));
    }
  }
}

void Monitor::hear_replies(Socket& socket, const Transcript::Statement& statement) const try {
  Transcript& transcript = socket.out.transcript;
  for (const catalogs::Record& reply : statement.replies) {
    catalogs::require(transcript.catalogs != nullptr, "nothing was named");
    catalogs::Turns& turns = transcript.catalogs->turns;
    const bool was_owed = turns.is_wanted(reply.number);
    turns.hear(reply);
    if (!turns.is_wanted(reply.number)) {
      transcript.wanted.erase(reply.number);
    } else if (!was_owed) {
      transcript.wanted[reply.number] = witness_.world.now();
    }
    if (turns.may_use(reply.number) || !turns.is_bound(reply.number)) {
      transcript.awaited.end(reply.number, witness_.world.now());
    }
  }
} catch (const catalogs::Breach& breach) {
  fail(fmt::format("got a wrong reply from r{}: {}", socket.cable->to, breach.what()));
}

}  // namespace kestrel::sim
