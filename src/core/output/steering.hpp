#pragma once

#include <array>

#include "core/policy/control_communities.hpp"
#include "core/table/table.hpp"

namespace kestrel {

class Recipients;

// What a route's control communities ask, for the clients of one bank.
class Steering {
 public:
  Steering(const Recipients& bank, Offer route);

  // By name.
  [[nodiscard]] SlotMask barred() const { return named(Control::not_to); }
  [[nodiscard]] SlotMask allowed() const {
    return ~barred() & (is_private_ ? named(Control::to) : ~SlotMask{0});
  }
  // Those who get the first AS so many times more, from 0.
  [[nodiscard]] SlotMask with_prepends(unsigned count) const;
  [[nodiscard]] unsigned prepends_for(unsigned position) const;

 private:
  [[nodiscard]] SlotMask named(Control control) const {
    return named_.at(std::to_underlying(control));
  }

  std::array<SlotMask, std::to_underlying(Control::prepend_thrice) + 1> named_{};
  bool is_private_ = false;
  unsigned prepends_for_others_ = 0;
};

}  // namespace kestrel
