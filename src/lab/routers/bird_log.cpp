#include "lab/routers/bird_log.hpp"

#include "core/base/number.hpp"
#include "lab/support/text.hpp"

namespace kestrel::lab {
namespace {

// A collision is settled within a round trip, but on a crowded host each end may wait its turn.
constexpr double opening_seconds = 2;

class SessionLog {
 public:
  void read(UnixTime time, std::string_view message) {
    if (message.ends_with(": Connected")) dialed_ = time;
    if (message.contains("Incoming connection")) called_ = time;
    if (message.ends_with("BGP session established")) {
      status_.established = true;
      status_.last_up = time;
      ++status_.established_count;
      is_undone_ = false;
    } else if (message.ends_with("BGP session closed")) {
      status_.established = false;
      status_.last_down = time;
      had_two_connections_ = is_at_opening(dialed_) && is_at_opening(called_);
    } else if (message.contains("Error: ") || message.contains("Received: ") ||
               message.contains("giving up")) {
      status_.last_error = message;
      (may_be_birds_collision(message) ? last_collision_ : last_other_error_) = time;
    }
    if (status_.established_count > 0 && !is_undone_ && ended_in_collision()) {
      is_undone_ = true;
      --status_.established_count;
    }
  }

  [[nodiscard]] const SessionStatus& status() const { return status_; }

 private:
  [[nodiscard]] bool is_at_opening(UnixTime event) const {
    return std::abs(event - status_.last_up) < opening_seconds;
  }
  // The Cease may be logged before the end or after it, or be lost with the connection.
  [[nodiscard]] bool ended_in_collision() const {
    return !status_.established && is_at_opening(status_.last_down) &&
           last_other_error_ < status_.last_up &&
           (is_at_opening(last_collision_) || had_two_connections_);
  }

  SessionStatus status_;
  UnixTime dialed_ = 0;
  UnixTime called_ = 0;
  UnixTime last_collision_ = 0;
  UnixTime last_other_error_ = 0;
  bool had_two_connections_ = false;  // as the last session to end opened
  bool is_undone_ = false;            // the last start
};

}  // namespace

std::map<std::string, SessionStatus> read_bird_log(std::string_view log) {
  std::map<std::string_view, SessionLog> sessions;
  for (const auto line : split(log, "\n")) {
    if (line.ends_with("<INFO> Started")) sessions.clear();
    const auto name_at = line.find("> ");
    if (name_at == std::string_view::npos) continue;
    const auto message = line.substr(name_at + 2);
    sessions[message.substr(0, message.find(':'))].read(
        parse_number<double>(line.substr(0, line.find(' '))).value_or(0), message);
  }
  std::map<std::string, SessionStatus> statuses;
  for (const auto& [name, session] : sessions) statuses.emplace(name, session.status());
  return statuses;
}

}  // namespace kestrel::lab
