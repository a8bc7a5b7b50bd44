#pragma once

#include <limits>
#include <map>
#include <set>

#include "catalogs/reader.hpp"

namespace history {

// A member's routers cut the same catalogs, and may use one whose body never crosses a wire. The
// checker could not read those routes. So the relay asks for such a body itself, and keeps the
// HAVE back until it has come. The router that said HAVE ignores the body.
//
// This follows the names of one end of a connection.
class BodyWatch {
 public:
  using Seen = std::set<catalogs::Name>;

  void note(const catalogs::Record& record, Seen& seen) {
    if (record.kind == catalogs::Kind::name) unsent_[record.number] = {record.name, record.serial};
    if (record.kind != catalogs::Kind::body && record.kind != catalogs::Kind::forget) return;
    const auto entry = unsent_.extract(record.number);
    if (entry && record.kind == catalogs::Kind::body) seen.insert(entry.mapped().first);
    holds_.erase(record.number);
  }

  [[nodiscard]] bool would_hide_body(const catalogs::Record& reply, const Seen& seen) const {
    const auto found = unsent_.find(reply.number);
    return reply.kind == catalogs::Kind::have && found != unsent_.end() &&
           found->second.second == reply.serial && !seen.contains(found->second.first);
  }

  // These are places in the stream towards that end.
  void hold(std::uint16_t number, std::int64_t from) { holds_[number] = from; }
  [[nodiscard]] bool is_holding() const { return !holds_.empty(); }
  [[nodiscard]] std::int64_t held_from() const {
    std::int64_t first = std::numeric_limits<std::int64_t>::max();
    for (const auto& [number, from] : holds_) first = std::min(first, from);
    return first;
  }

 private:
  std::map<std::uint16_t, std::pair<catalogs::Name, std::uint16_t>> unsent_;  // with the serial
  std::map<std::uint16_t, std::int64_t> holds_;
};

}  // namespace history
