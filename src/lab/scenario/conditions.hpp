#pragma once

#include <map>
#include <set>
#include <vector>

#include "lab/scenario/scenario.hpp"

namespace kestrel::lab {

// What the events so far have done to the exchange.
class Conditions {
 public:
  explicit Conditions(const Scenario& scenario, std::size_t hosts = 1);

  void apply(const Event& event);

  [[nodiscard]] const Scenario& scenario() const { return *scenario_; }
  [[nodiscard]] HostIndex host_of(RouterIndex router) const { return host_of_[router]; }
  [[nodiscard]] bool is_killed(RouterIndex router) const { return killed_[router]; }
  [[nodiscard]] bool is_paused(RouterIndex router) const { return paused_[router]; }
  [[nodiscard]] bool is_lost(HostIndex host) const { return lost_hosts_.contains(host); }
  [[nodiscard]] bool is_present(RouterIndex router) const {
    return !killed_[router] && !paused_[router] && !is_lost(host_of_[router]);
  }
  // Whether the lab drops all packets that go that way.
  [[nodiscard]] bool is_silenced(WayIndex way) const;
  // Whether the session should be established, or may be if it is lossy.
  [[nodiscard]] bool is_usable(SessionIndex session) const;
  // Whether it is usable, but loses some packets. Its routers may then use it or avoid it.
  [[nodiscard]] bool is_lossy(SessionIndex session) const {
    return losses_[session] > 0 && is_usable(session);
  }
  [[nodiscard]] bool has_lossy_links() const;
  // The same conditions, with the lossy links cut.
  [[nodiscard]] Conditions without_lossy_links() const;
  [[nodiscard]] bool is_withdrawn(OriginationIndex origination) const {
    return withdrawn_[origination];
  }
  // Bytes a second, by session and sender.
  [[nodiscard]] const auto& rate_limits() const { return rate_limits_; }

 private:
  using Sides = std::vector<std::set<std::uint32_t>>;

  const Scenario* scenario_;
  std::vector<HostIndex> host_of_;
  std::vector<bool> killed_;
  std::vector<bool> paused_;
  std::vector<bool> cut_members_;
  std::vector<bool> cut_links_;
  std::vector<bool> muted_;     // by way
  std::vector<double> losses_;  // by session
  std::vector<bool> withdrawn_;
  Sides partitions_;
  Sides host_splits_;
  std::set<HostIndex> lost_hosts_;
  std::map<std::pair<SessionIndex, RouterIndex>, std::uint64_t> rate_limits_;
};

}  // namespace kestrel::lab
