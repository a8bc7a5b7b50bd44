#pragma once

#include <array>
#include <span>
#include <vector>

#include "lab/scenario/conditions.hpp"

namespace kestrel::lab {

// A member that originates a prefix, and how.
struct Source {
  MemberIndex member = 0;
  bool exported = true;
  bool is_fed = false;
  Marks marks = 0;
  bool is_own_default = false;  // which goes to no provider or peer

  auto operator<=>(const Source&) const = default;
};

// A prefix with any has one source.
inline Marks marks_of(std::span<const Source> sources) {
  return sources.empty() ? 0 : sources.front().marks;
}

// Finds the routes to one set of sources at a time.
class Solver {
 public:
  // Routes from peers and providers are passed only to the routers in `scope`, which must include
  // its routers' providers and internal neighbors. Those routers' routes are then exact, as is
  // every route along their paths.
  Solver(const Conditions& conditions, const std::vector<bool>& scope);

  // Returns the routers that have a route. All answers hold until the next call.
  std::span<const RouterIndex> solve(std::span<const Source> sources);
  // The neighbor that the route comes from, or `router` itself.
  [[nodiscard]] RouterIndex next_hop(RouterIndex router) const { return nodes_[router].best.from; }
  // Whether the router's route crosses that link, if it is usable.
  [[nodiscard]] bool advertises(RouterIndex router, const Link& link) const {
    return nodes_[router].passes_on && may_send(router, link);
  }
  // How many sessions carry the route, each direction counted apart.
  [[nodiscard]] std::size_t count_advertisements() const;

 private:
  enum class Preference : std::uint8_t { own, customer, peer, provider, none };

  // The fields are in the order of the decision, and the least offer wins.
  struct Offer {
    Preference preference = Preference::none;
    std::uint32_t distance = 0;  // twice the path's length, and one more if it is internal
    RouterIndex from = 0;

    [[nodiscard]] bool is_internal() const { return distance % 2 != 0; }
    auto operator<=>(const Offer&) const = default;
  };
  struct Node {
    MemberIndex member = 0;
    Offer best;  // so far
    bool is_final = false;
    bool passes_on = false;
  };

  [[nodiscard]] std::span<const Link> links_of(RouterIndex router) const;
  void originate(const Source& source);
  void take(RouterIndex router, bool passes_on);
  void pass_on(RouterIndex router);
  [[nodiscard]] bool may_send(RouterIndex router, const Link& link) const;
  [[nodiscard]] bool crosses(RouterIndex router, MemberIndex member) const;

  const Conditions& conditions_;
  const Scenario& scenario_;
  std::vector<Link> links_;               // those that matter, router after router
  std::vector<std::size_t> first_links_;  // by router
  std::vector<Node> nodes_;
  std::vector<RouterIndex> routed_;
  // The receivers of offers, by preference and distance.
  std::array<std::vector<std::vector<RouterIndex>>, std::to_underlying(Preference::none)> offered_;
  Marks marks_ = 0;
  bool is_own_default_ = false;
};

}  // namespace kestrel::lab
