#pragma once

#include <fmt/format.h>

#include "sim/world/world.hpp"

namespace kestrel::sim {

// Prints one line of the story, if the world is narrated.
template <typename... Args>
void narrate(const World& world, fmt::format_string<Args...> format, Args&&... args) {
  if (!world.is_narrated) return;
  fmt::print("{:11.6f} {}\n", world.seconds(), fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace kestrel::sim
