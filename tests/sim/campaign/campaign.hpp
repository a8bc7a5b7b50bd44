#pragma once

#include "sim/model/monitor.hpp"

namespace kestrel::sim {

enum class Weather : std::uint8_t { ordinary, stormy, reloading, overlapping };
// Which routers offer catalogs. A seed's exchange and faults are the same in all three.
enum class CatalogUse : std::uint8_t { mixed, all, none };

struct CampaignSettings {
  Weather weather = Weather::ordinary;
  CatalogUse catalogs = CatalogUse::mixed;
  bool has_features = false;  // see features.hpp
  bool has_route_server = false;
  bool has_liars = false;  // see world/liar.hpp
  bool sweeps = false;     // see Order::Sizes
  bool has_reflected_meds = false;
  bool has_upgrades = false;
  bool has_aggregates = false;
  bool has_rests = false;  // of BFD
  bool has_quick_bfd = false;
  bool is_narrated = false;
  bool records_tables = false;
};

struct Outcome {
  Tally total;
  std::vector<std::string> routes;  // every router's, each time that the mesh has settled
};

std::optional<std::string> first_difference(const Outcome& one, const Outcome& other);

// Builds a random exchange, and hits it with random faults and churn. Then it checks convergence
// three times: with some faults left, with all mended, and with every prefix withdrawn. Throws
// BrokenPromise.
Outcome run_campaign(Seed seed, const CampaignSettings& settings = {});

}  // namespace kestrel::sim
