#pragma once

#include <cstddef>
#include <functional>
#include <vector>

namespace kestrel::lab {

// Of the cores that the lab may use.
std::vector<unsigned> core_numbers();
unsigned usable_cores();

// Calls `task` with each index below `count`, on several threads. Rethrows the first exception.
void parallel_for(std::size_t count, const std::function<void(std::size_t)>& task,
                  unsigned threads = usable_cores());

}  // namespace kestrel::lab
