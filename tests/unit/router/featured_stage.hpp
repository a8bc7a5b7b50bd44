#pragma once

#include "unit/router/catalog_stage.hpp"

namespace kestrel::sim {

// As CatalogStage, but the customers offer every feature.
struct FeaturedStage {
  explicit FeaturedStage(Config config = CatalogStage::usual_config()) : stage{std::move(config)} {}

  void advance(Duration span) {
    for (const Instant end = stage.now + span; stage.now < end;) {
      stage.advance(std::min<Duration>(Milliseconds{10}, end - stage.now));
      for (PlayedNeighbor* customer : {&first, &second, &third}) customer->listen();
    }
  }

  ScriptedRouter stage;
  catalogs::Library library;
  PlayedNeighbor first{stage, library, 0, stage.open_with_features(0)};
  PlayedNeighbor second{stage, library, 1, stage.open_with_features(1)};
  PlayedNeighbor third{stage, library, 2, stage.open_with_features(2)};
};

}  // namespace kestrel::sim
