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
    if (message.ends_with("BGP session established")) {
      status_.established = true;
      status_.last_up = time;
      ++status_.established_count;
      is_undone_ = false;
      return;
    }
    if (message.ends_with("BGP session closed")) {
      status_.established = false;
      status_.last_down = time;
    } else if (message.contains("Error: ") || message.contains("Received: ") ||
               message.contains("giving up")) {
      status_.last_error = message;
      if (may_be_birds_collision(message)) last_collision_ = time;
    }
    // The Cease may be logged before the end of the session, or after it.
    const auto is_at_opening = [&](UnixTime event) {
      return std::abs(event - status_.last_up) < opening_seconds;
    };
    if (!status_.established && status_.established_count > 0 && !is_undone_ &&
        is_at_opening(status_.last_down) && is_at_opening(last_collision_)) {
      is_undone_ = true;
      --status_.established_count;
    }
  }

  [[nodiscard]] const SessionStatus& status() const { return status_; }

 private:
  SessionStatus status_;
  UnixTime last_collision_ = 0;
  bool is_undone_ = false;  // the last start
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
