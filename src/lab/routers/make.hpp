#pragma once

#include <cmath>
#include <map>
#include <memory>
#include <optional>

#include "lab/check/alike_routes.hpp"
#include "lab/network/network.hpp"
#include "lab/routers/query.hpp"

namespace kestrel::lab {

// Spreads a make evenly through a list, so that members mix the makes.
inline bool is_in_share(std::size_t position, double share) {
  const auto before = static_cast<double>(position);
  return std::floor((before + 1) * share) > std::floor(before * share);
}

// What the configurations of all routers are made from.
struct Setup {
  const Scenario& scenario;
  const Network& network;
  std::filesystem::path folder;
  unsigned hold_seconds = 9;
  bool bfd = false;
  bool plain = false;
  double bird_share = 0;
  std::vector<Prefix> churning;  // left out of the tracked changes
  std::map<RouterIndex, Endpoint> feeders;

  [[nodiscard]] bool runs_bird(RouterIndex router) const { return is_in_share(router, bird_share); }
  [[nodiscard]] std::filesystem::path file(RouterIndex router, std::string_view ending) const {
    return folder / (scenario.routers[router].name + std::string{ending});
  }
};

struct Status {
  std::optional<std::uint64_t> routes;
  std::uint64_t changes = 0;
  std::uint64_t updates_sent = 0;
  std::uint64_t prefixes_sent = 0;
  std::size_t established = 0;
  std::size_t suspect = 0;  // of those
  std::size_t poor = 0;     // likewise
  std::uint64_t last_resort_withdrawals = 0;
  bool settled = true;
  double latest_keepalive_ms = 0;
  UnixTime last_change = 0;
  UnixTime last_tracked_change = 0;
  // Given in place of those two times by a make that does not keep them.
  std::optional<std::uint64_t> tracked_changes;
};

struct SessionStatus {
  bool established = false;
  bool suspect = false;
  bool lacks_bfd = false;  // it is wanted, but not up
  std::uint64_t established_count = 0;
  std::uint64_t suspicions = 0;
  UnixTime last_up = 0;
  UnixTime last_down = 0;
  UnixTime last_suspect = 0;
  std::string last_error;
  std::string suspect_reason;
};

// When both ends dial at once, BIRD may establish the connection that then loses. It ends the other
// one too, with a Cease that gives no reason.
inline bool may_be_birds_collision(std::string_view error) {
  return error.contains("ollision") || error.ends_with("Received: Cease") ||
         error.contains("(6/0)");
}

// The times without a route of the prefixes that had one at both ends of a span of time.
struct Gaps {
  double prefix_seconds = 0;
  double longest = 0;
};

// The last time that a route from `neighbor` left a table, of those whose path starts so.
struct Departure {
  RouterId neighbor{};
  std::vector<Asn> path;  // its first two different ASNs
  UnixTime at = 0;
};

// How to configure, start and question one make of daemon.
class Make {
 public:
  Make() = default;
  Make(const Make&) = delete;
  Make& operator=(const Make&) = delete;
  Make(Make&&) = delete;
  Make& operator=(Make&&) = delete;
  virtual ~Make() = default;

  [[nodiscard]] virtual std::string name() const = 0;
  // The least memory that one daemon can be expected to need.
  [[nodiscard]] virtual std::uint64_t least_memory() const = 0;
  // What it takes in a generated mesh, with a realistic table.
  [[nodiscard]] virtual std::uint64_t usual_memory() const = 0;
  [[nodiscard]] virtual bool runs_bfd_unasked() const { return false; }

  // `originations` is the name of a file in the same folder, which the member's routers share.
  [[nodiscard]] virtual std::string config(RouterIndex router,
                                           const std::string& originations) const = 0;
  [[nodiscard]] virtual std::string origination_line(const Origination& origination) const = 0;
  // What comes before and after a family's lines.
  [[nodiscard]] virtual std::pair<std::string, std::string> around_originations(
      Family /*family*/) const {
    return {};
  }
  [[nodiscard]] virtual std::vector<std::string> command(RouterIndex router) const = 0;

  // What a started daemon must be told, to track all but the churning prefixes.
  [[nodiscard]] virtual std::optional<Query> tracking_query() const = 0;
  // Makes the daemon read its files again. Without one, SIGHUP does.
  [[nodiscard]] virtual std::optional<Query> reload_query() const { return std::nullopt; }
  [[nodiscard]] virtual std::optional<Query> upgrade_query() const { return std::nullopt; }
  [[nodiscard]] virtual Query status_query(Status& status) const = 0;

  // These wait for the answer, and may run on any thread.
  // One status for each of the router's links, in order.
  [[nodiscard]] virtual std::vector<SessionStatus> read_sessions(RouterIndex router) const = 0;
  virtual void read_table(RouterIndex router, const RouteSink& sink) const = 0;

  // Whether it can answer the next two, which also wait.
  [[nodiscard]] virtual bool keeps_history() const { return false; }
  // For each of the spans into which `borders` cut the time since the last call.
  [[nodiscard]] virtual std::vector<Gaps> take_gaps(
      RouterIndex /*router*/, const std::vector<UnixTime>& /*borders*/) const {
    return {};
  }
  [[nodiscard]] virtual std::vector<Departure> read_departures(RouterIndex /*router*/,
                                                               UnixTime /*since*/) const {
    return {};
  }
};

std::unique_ptr<Make> make_kestrel(const Setup& setup, std::filesystem::path program,
                                   std::string name);
std::unique_ptr<Make> make_bird(const Setup& setup, std::filesystem::path program);

}  // namespace kestrel::lab
