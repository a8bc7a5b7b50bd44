#pragma once

#include <map>
#include <optional>
#include <ostream>

#include "held_routes.hpp"

namespace kestrel::bench::large {

// All that decides which routes are right. configs.py gives the router the same rules.
class Expectation {
 public:
  Expectation(const Model& model, const Setup& setup)
      : is_present(setup.feeds), model_{model}, setup_{setup} {}

  // For each of the receivers, by prefix: the best route, or with ADD-PATH up to 16 equals and at
  // least two routes.
  [[nodiscard]] std::vector<std::vector<Digest>> tables(
      std::span<const std::uint32_t> receivers) const;
  // Real UPDATEs for each feed, which are then expected too. They keep their paths, communities and
  // grouping. Each lap adds a community, so its attribute sets are new.
  std::vector<Buffer> replay(const std::string& file, std::uint32_t laps);
  void write_roas(std::ostream& out) const;

  std::string rules = "none";
  std::uint32_t edition = 0;              // of the rules
  std::uint32_t invalid_in_thousand = 0;  // bases
  std::optional<std::uint32_t> demoted;   // a feed
  std::vector<bool> is_present;           // by feed

 private:
  struct Offer {
    std::uint64_t rank = 0;
    std::uint32_t feed = 0;
    std::uint64_t set = 0;
    std::optional<Route> route{};  // made when it is needed
  };

  [[nodiscard]] bool is_invalid(std::uint32_t base) const;
  [[nodiscard]] std::vector<Offer> offers_for(std::uint32_t base, std::uint32_t prefix) const;
  [[nodiscard]] bool refuses(std::uint32_t receiver, const Route& route, Key key) const;
  Digest choose(std::uint32_t receiver, std::span<Offer> offers, std::uint32_t base, Key key) const;

  const Model& model_;
  const Setup& setup_;
  std::uint32_t laps_ = 0;
  // By prefix and feed.
  boost::unordered_flat_map<std::uint32_t, std::map<std::uint32_t, std::optional<Route>>> replayed_;
};

}  // namespace kestrel::bench::large
