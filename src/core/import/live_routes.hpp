#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "core/base/attributes.hpp"
#include "core/base/time.hpp"

namespace kestrel {

struct Lease {
  Instant ends = never;
  std::uint64_t number = 0;  // sets apart those whose end was left open at first

  auto operator<=>(const Lease&) const = default;
};

struct LiveRoute {
  Attributes attributes;
  std::string cause;  // for the operator
  bool hides_specifics = false;
};

using LiveRouteMap = std::map<Prefix, LiveRoute>;
// Prefixes that are announced together share one.
using SharedLiveRoute = std::shared_ptr<const LiveRoute>;

struct OwnAnnouncement {
  SharedLiveRoute route;
  std::shared_ptr<Lease> lease;  // apart from the route, so that a renewal copies nothing

  [[nodiscard]] Instant lease_ends() const { return lease ? lease->ends : never; }
};
using Announcements = std::map<Prefix, OwnAnnouncement>;

// Our own routes that come and go without a reload: those that follow the host, and those that an
// operator has announced, which take their place.
class LiveRoutes {
 public:
  void set_host_routes(LiveRouteMap routes);
  static SharedLiveRoute make_route(Attributes attributes);
  static OwnAnnouncement make_announcement(Attributes attributes, Instant lease_ends);
  // It is called before an announcement ends, or gets other attributes.
  void before_a_change(std::function<void(const Prefix&)> call) { observer_ = std::move(call); }
  // For routes that take long to enter. It does not run out until it is given its end.
  std::shared_ptr<Lease> open_lease() { return std::make_shared<Lease>(never, ++leases_opened_); }
  void set_end(Lease& opened, Instant end);
  // After a time in which nobody could renew them.
  void extend_leases(Duration pause);
  // These return whether more than a lease has changed.
  bool announce(const Prefix& prefix, OwnAnnouncement announcement);
  bool announce(const Prefix& prefix, Attributes attributes, Instant lease_ends) {
    return announce(prefix, make_announcement(std::move(attributes), lease_ends));
  }
  bool withdraw(const Prefix& prefix);
  // Withdraws a slice of the announcements whose lease has ended, and returns them.
  std::vector<Prefix> expire(Instant now);
  [[nodiscard]] Instant next_expiry() const {
    return leases_.empty() ? never : leases_.begin()->first.ends;
  }

  [[nodiscard]] const LiveRoute* find(const Prefix& prefix) const;
  [[nodiscard]] Instant lease_ends(const Prefix& prefix) const;
  [[nodiscard]] bool is_leased(const Prefix& prefix) const;
  [[nodiscard]] bool empty() const { return from_host_.empty() && announced_.empty(); }
  [[nodiscard]] const LiveRouteMap& from_host() const { return from_host_; }
  [[nodiscard]] const Announcements& announced() const { return announced_; }
  [[nodiscard]] std::uint64_t leases_begun() const { return leases_begun_; }  // renewals aside

  // The prefixes for which the table has yet to be brought up to date.
  [[nodiscard]] bool has_changes() const { return !changed_.empty(); }
  void note_change(const Prefix& prefix) { changed_.insert(prefix); }
  Prefix take_change();
  // How often the table has taken the last of them.
  [[nodiscard]] std::uint64_t times_caught_up() const { return times_caught_up_; }

 private:
  void release(const Prefix& prefix, const Lease& lease);

  std::function<void(const Prefix&)> observer_;
  LiveRouteMap from_host_;
  Announcements announced_;
  std::map<Lease, std::set<Prefix>> leases_;
  std::uint64_t leases_opened_ = 0;
  std::uint64_t leases_begun_ = 0;
  std::set<Prefix> changed_;
  std::uint64_t times_caught_up_ = 0;
};

}  // namespace kestrel
