#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "lab/check/alike_routes.hpp"
#include "lab/check/findings.hpp"
#include "lab/scenario/conditions.hpp"

namespace kestrel::lab {

// Judges a route by its path alone, without asking whether it is the best.
class PathRules {
 public:
  explicit PathRules(const Conditions& conditions);

  // The most telling name for a route that `router` should not have.
  [[nodiscard]] Flaw diagnose(RouterIndex router, const AlikeRoutes& routes) const;
  [[nodiscard]] bool are_connected(Asn a, Asn b) const;

 private:
  // What the sessions between two members allow, seen from the one that receives a route.
  struct Adjacency {
    bool from_customer = false;
    bool from_provider = false;
    bool usable = false;
  };

  [[nodiscard]] Adjacency adjacency(Asn receiver, Asn sender) const;
  [[nodiscard]] bool is_leak(Asn holder, std::span<const Asn> path) const;
  [[nodiscard]] bool is_dead(RouterIndex router, const AlikeRoutes& routes) const;

  const Conditions& conditions_;
  boost::unordered_flat_map<std::pair<Asn, Asn>, Adjacency> adjacencies_;
};

// "64501 64502 from NAME"
std::string describe_route(const Scenario& scenario, RouterId neighbor, std::span<const Asn> path);

}  // namespace kestrel::lab
