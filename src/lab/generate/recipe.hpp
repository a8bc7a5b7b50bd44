#pragma once

#include <cstdint>
#include <vector>

#include "lab/scenario/scenario.hpp"

namespace kestrel::lab {

enum class Shape : std::uint8_t { tiered, dense, chain };

// What an event of the generated scenario hits.
enum class Victim : std::uint8_t {
  small,            // a member with up to 1% of the table
  carrier,          // the member with the most prefixes among its customers
  large,            // a member with 10% of the table
  prefix,           // one prefix at the edge, which is withdrawn
  withdrawal,       // all prefixes of the member with 10%, which are withdrawn
  partition,        // 3 members in 13
  brief_partition,  // the same, but healed while their hold timers expire
};

struct Recipe {
  std::uint64_t seed = 1;
  std::uint32_t routers = 100;
  std::uint32_t members = 0;  // 0: a quarter of the routers
  Shape shape = Shape::tiered;
  std::filesystem::path as_graph;  // a file of AS relationships, in place of those three
  std::uint32_t largest = 0;       // of its ASes; 0: all

  std::uint32_t prefixes = 10'000;
  double set_size = 40;  // prefixes that share their attributes, on average
  bool heavy_tail = false;
  double ipv6_share = 0;
  double multi_origin_share = 0;
  std::filesystem::path real_table;  // an MRT file, in place of those five
  bool from_provider = false;

  std::vector<Victim> cuts{Victim::small};
  std::uint32_t rounds = 1;
  bool reset = false;
  bool brief = false;
  double heal_after = 8.5;  // of a hold time of 9 s, after which some sessions have ended
  std::uint32_t random_faults = 0;
  double churn_rate = 0;
  double churn_seconds = 12;
  std::uint32_t burst = 1000;
};

// The same recipe gives the same files on every machine.
ScenarioText generate(const Recipe& recipe);

}  // namespace kestrel::lab
