#pragma once

#include "core/order/order.hpp"

namespace kestrel {

// Whether a wave takes every change along, whatever its cause. It does on a host that is both
// packed and overloaded. A row that left the wave there would cost each later router a turn and a
// hold, and a few such rows start another wave (journal/leaks-from-a-wave.md).
constexpr bool sweeps(const Order::Sizes& sizes) {
  constexpr Order::Sizes packed = Order::Sizes::on_a_packed_host().under_overload();
  return sizes.large == packed.large && sizes.stretch == packed.stretch;
}

}  // namespace kestrel
