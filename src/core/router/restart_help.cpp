#include "core/router/restart_help.hpp"

namespace kestrel {
namespace {

// Promise 2 allows five seconds beyond the hold time. The other three are for the withdrawals.
constexpr Duration time_beyond_hold_time = Seconds{2};
// A restarted router sends no table until all its neighbors are back. By default, BIRD waits 240 s
// for them and FRR 360 s, and then the table has to be sent.
constexpr Seconds time_for_end_of_rib{420};

bool may_be_a_restart(const Connection& ended, GracefulRestart setting) {
  const Connection::Ending& ending = ended.ending;
  if (!ending.notification) return !ending.is_path_dead;
  return ended.agreement.restarts_on_notification() && !ending.notification->is_cease() &&
         (!ending.is_ours || setting == GracefulRestart::on);
}

}  // namespace

std::optional<RestartHelp> RestartHelp::after(const Connection& ended, GracefulRestart setting,
                                              Instant last_heard, Instant now) {
  const std::optional<RestartCapability>& asked = ended.agreement.theirs.restart;
  if (setting == GracefulRestart::off || !asked || !may_be_a_restart(ended, setting)) return {};
  RestartHelp help{ended.link, ended.agreement, asked->families, last_heard};
  if (setting != GracefulRestart::on)
    help.deadline = last_heard + ended.agreement.hold_time + time_beyond_hold_time;
  help.until = std::min(help.deadline, now + Seconds{asked->time});
  if (!asked->lists_a_family() || help.until <= now) return {};
  return help;
}

void RestartHelp::note_return(const Connection& connection, Instant now) {
  const Open& theirs = connection.agreement.theirs;
  const RestartCapability asked = theirs.restart.value_or(RestartCapability{});
  for (const Family family : all_families) {
    families[family] &= asked.forwarding[family] && connection.agreement.families[family];
  }
  until = std::min(deadline, now + std::max(time_for_end_of_rib, Seconds{asked.time}));
  until_if_lost_again = std::min(deadline, now + Seconds{asked.time});
  link = connection.link;
  agreement = connection.agreement;
}

}  // namespace kestrel
