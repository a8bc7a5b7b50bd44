#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace kestrel::lab {

struct Demand {
  std::size_t daemons = 0;
  std::uint64_t memory = 0;  // bytes that they usually take together
};

// One sentence for each way in which a host with so many cores and bytes is too small.
std::vector<std::string> overload_warnings(Demand demand, unsigned cores, std::uint64_t memory);

}  // namespace kestrel::lab
