#pragma once

#include <system_error>
#include <thread>

namespace kestrel {

// Runs `work` on a thread of its own. If the system has none to give, it runs here: a late answer
// is better than none. Assign `{}` to the result to wait for it.
template <typename Work>
std::jthread run_in_background(const Work& work) {
  try {
    return std::jthread{work};
  } catch (const std::system_error&) {
    work();
    return {};
  }
}

}  // namespace kestrel
