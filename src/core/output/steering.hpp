#pragma once

#include <array>

#include "core/base/effort.hpp"
#include "core/policy/control_communities.hpp"
#include "core/table/table.hpp"

namespace kestrel {

class Recipients;

// The bank must have a client.
const ControlCommunities& controls_of(const Recipients& bank);

// Calls `visit(order)` for each of the route's control communities.
template <typename Visit>
void for_each_order(const Recipients& bank, Offer route, const Visit& visit) {
  if (!route.assessment().is_steered()) return;
  const PackedAttributes attributes = route.attributes();
  effort::spend(1 + attributes.words().size() / 2);
  const ControlCommunities& controls = controls_of(bank);
  for (const std::uint32_t community : attributes.communities()) {
    if (const auto order = controls.read(Community{community})) visit(*order);
  }
  for (auto rest = attributes.large_communities(); !rest.empty(); rest = rest.subspan(3)) {
    if (const auto order = controls.read(LargeCommunity{rest[0], rest[1], rest[2]})) visit(*order);
  }
  if (!controls.has_extended()) return;
  for (const ExtendedCommunity community : extended_communities_in(attributes.opaque())) {
    if (const auto order = controls.read(community)) visit(*order);
  }
}

// What a route's control communities ask, for the clients of one bank.
class Steering {
 public:
  Steering() = default;
  Steering(const Recipients& bank, Offer route);

  // By name.
  [[nodiscard]] SlotMask barred() const { return named(Control::not_to); }
  [[nodiscard]] SlotMask allowed() const {
    return ~barred() & (is_private_ ? named(Control::to) : ~SlotMask{0});
  }
  [[nodiscard]] bool has_prepends() const { return has_prepends_; }
  // Those who get the first AS so many times more, from 0.
  [[nodiscard]] SlotMask with_prepends(unsigned count) const;
  [[nodiscard]] unsigned prepends_for(unsigned position) const;

 private:
  [[nodiscard]] SlotMask named(Control control) const {
    return named_.at(std::to_underlying(control));
  }

  std::array<SlotMask, std::to_underlying(Control::prepend_thrice) + 1> named_{};
  bool is_private_ = false;
  bool has_prepends_ = false;
  unsigned prepends_for_others_ = 0;
};

}  // namespace kestrel
