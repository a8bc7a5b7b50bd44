#pragma once

#include "config/config.hpp"
#include "config/section.hpp"

namespace kestrel::config {

class FilterReader {
 public:
  FilterReader(const Section& /*file*/, const Section& /*router*/, const Config& /*config*/) {}
  void read(const Section& section, NeighborConfig& neighbor);
};

}  // namespace kestrel::config
