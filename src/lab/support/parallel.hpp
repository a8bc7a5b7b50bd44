#pragma once

#include <cstddef>
#include <functional>

namespace kestrel::lab {

unsigned usable_cores();

// Calls `task` with each index below `count`, on several threads. Rethrows the first exception.
void parallel_for(std::size_t count, const std::function<void(std::size_t)>& task,
                  unsigned threads = usable_cores());

}  // namespace kestrel::lab
