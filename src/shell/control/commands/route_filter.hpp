#pragma once

#include "core/policy/patterns.hpp"
#include "shell/control/commands/arguments.hpp"

namespace kestrel::control {

// All of them, if there is no `outer`.
PrefixMask prefixes_within(const std::optional<Prefix>& outer, const PrefixIndex& prefixes,
                           PrefixGroup group);

// Which routes an operator wants to see. Every condition given must hold.
class RouteFilter {
 public:
  // Takes its options out of the request.
  RouteFilter(const Router& router, Request& request);

  // Throws CommandError if the neighbor has gone, since another may have its slot.
  [[nodiscard]] PrefixMask select(Selection selection, PrefixGroup group) const;
  [[nodiscard]] bool matches(Route route, const Attributes& attributes) const;
  // Whether matches() holds for any route.
  [[nodiscard]] bool tests_only_prefixes() const {
    return !source_ && !origin_as_ && !via_as_ && !communities_;
  }

 private:
  std::optional<Prefix> within_;
  std::optional<Family> family_;
  std::optional<NeighborRef> source_;
  std::optional<NumberRange> origin_as_;
  std::optional<NumberRange> via_as_;
  std::optional<CommunitySet> communities_;
  Asn own_asn_;
};

}  // namespace kestrel::control
