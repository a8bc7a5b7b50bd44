#include "core/router/first_tables.hpp"

#include "core/policy/roa_table.hpp"
#include "core/router/router.hpp"

namespace kestrel {
namespace {

// Not every router sends an End-of-RIB, so a pause has to stand for one.
constexpr Duration pause_after_a_table = Seconds{2};
// For any longer we were paused, and could neither read nor answer a call.
constexpr Duration longest_turn = Milliseconds{500};

}  // namespace

void FirstTables::look(Instant now) {
  waited_ += std::min(now - std::exchange(last_look_, now), longest_turn);
}

bool FirstTables::is_sending(const Neighbor& neighbor) {
  Progress& progress = progress_[neighbor.slot()];
  // Once it has paused, its churn is no reason to wait again.
  if (neighbor.has_sent_its_table() || progress.has_paused) return false;
  const NeighborHistory& history = neighbor.history();
  const std::uint64_t messages = history.established_count + history.updates_received;
  if (messages != progress.messages) progress = {messages, waited_ + pause_after_a_table};
  progress.has_paused =
      waited_ >= progress.patience_ends && !neighbor.session().established()->has_unread();
  return !progress.has_paused;
}

// Routes that wait for RPKI records are not installed until they have been judged again, which
// begins with the router's next turn.
bool FirstTables::is_table_incomplete() {
  const auto is_validated = [](const auto& neighbor) {
    const auto& filter = neighbor->config().import_filter;
    return neighbor->is_established() && filter && filter->uses_rpki();
  };
  const bool lacks_records = router_.settings().roas && router_.settings().roas->is_awaited() &&
                             std::ranges::any_of(router_.neighbors(), is_validated);
  return std::exchange(lacked_records_, lacks_records) || lacks_records ||
         router_.rib().is_revising() || router_.originator().is_busy() ||
         router_.rib().has_waiting_input();
}

bool FirstTables::are_awaited() {
  const bool may_connect = waited_ < time_to_connect;
  bool waits = is_table_incomplete() || (may_connect && has_open_range());
  for (const auto& neighbor : router_.neighbors()) {
    if (!neighbor->session().is_enabled()) continue;
    waits |= neighbor->is_established() ? is_sending(*neighbor) : may_connect;
  }
  return waits;
}

bool FirstTables::has_open_range() const {
  return std::ranges::any_of(router_.config().neighbors, [](const NeighborConfig& entry) {
    return entry.range && entry.enabled;
  });
}

}  // namespace kestrel
