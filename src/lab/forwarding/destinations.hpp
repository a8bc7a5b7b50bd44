#pragma once

#include <map>
#include <set>

#include "lab/check/oracle.hpp"

namespace kestrel::lab {

// A packet from one router to an address in one of the scenario's prefixes.
struct Flow {
  RouterIndex source = 0;
  PrefixIndex prefix = 0;
};

// Where packets must end up, worked out from the oracle by longest match at every hop.
class Destinations {
 public:
  static constexpr RouterIndex nowhere = Oracle::no_route;

  explicit Destinations(const Scenario& scenario);

  [[nodiscard]] const Address& address_in(PrefixIndex prefix) const { return addresses_[prefix]; }
  // No packet can be sent to a multicast or loopback address, wherever it is routed.
  [[nodiscard]] bool can_probe(PrefixIndex prefix) const;
  [[nodiscard]] RouterIndex end_of(const Oracle& oracle, Flow flow) const;
  // The prefix is the router's own, and the nearest wider route is a `local` one of its host.
  [[nodiscard]] bool is_delivered_by_a_wider(const Oracle& oracle, RouterIndex router,
                                             PrefixIndex prefix) const;
  // The prefix is the router's own, and the nearest wider route leads to a customer of its member.
  [[nodiscard]] bool is_in_a_customers_route(const Oracle& oracle, RouterIndex router,
                                             PrefixIndex prefix) const;
  [[nodiscard]] std::optional<PrefixIndex> find(const Prefix& prefix) const;

 private:
  const Scenario& scenario_;
  std::map<Prefix, PrefixIndex> indexes_;
  std::vector<Address> addresses_;
  std::vector<std::vector<PrefixIndex>> matches_;  // of each address, the longest first
  std::set<std::pair<MemberIndex, PrefixIndex>> owned_;
};

}  // namespace kestrel::lab
