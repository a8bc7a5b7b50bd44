#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "core/base/attributes.hpp"
#include "core/base/time.hpp"

namespace kestrel {

struct LiveRoute {
  Attributes attributes;
  std::string cause;  // for the operator
  Instant lease_ends = never;
};

using LiveRouteMap = std::map<Prefix, LiveRoute>;
// Prefixes that are announced together share one.
using SharedLiveRoute = std::shared_ptr<const LiveRoute>;
using Announcements = std::map<Prefix, SharedLiveRoute>;

// Our own routes that come and go without a reload: those that follow the host, and those that an
// operator has announced, which take their place.
class LiveRoutes {
 public:
  void set_host_routes(LiveRouteMap routes);
  static SharedLiveRoute make_announcement(Attributes attributes, Instant lease_ends);
  // These return whether more than a lease has changed.
  bool announce(const Prefix& prefix, SharedLiveRoute route);
  bool announce(const Prefix& prefix, Attributes attributes, Instant lease_ends) {
    return announce(prefix, make_announcement(std::move(attributes), lease_ends));
  }
  bool withdraw(const Prefix& prefix);
  // Withdraws a slice of the announcements whose lease has ended, and returns them.
  std::vector<Prefix> expire(Instant now);
  [[nodiscard]] Instant next_expiry() const {
    return leases_.empty() ? never : leases_.begin()->first;
  }

  [[nodiscard]] const LiveRoute* find(const Prefix& prefix) const;
  [[nodiscard]] bool empty() const { return from_host_.empty() && announced_.empty(); }
  [[nodiscard]] const LiveRouteMap& from_host() const { return from_host_; }
  [[nodiscard]] const Announcements& announced() const { return announced_; }
  [[nodiscard]] std::uint64_t leases_begun() const { return leases_begun_; }  // renewals aside

  // The prefixes for which the table has yet to be brought up to date.
  [[nodiscard]] bool has_changes() const { return !changed_.empty(); }
  void note_change(const Prefix& prefix) { changed_.insert(prefix); }
  Prefix take_change() { return changed_.extract(changed_.begin()).value(); }

 private:
  LiveRouteMap from_host_;
  Announcements announced_;
  std::set<std::pair<Instant, Prefix>> leases_;
  std::uint64_t leases_begun_ = 0;
  std::set<Prefix> changed_;
};

}  // namespace kestrel
