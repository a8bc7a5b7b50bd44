#pragma once

#include <span>

#include "lab/scenario/scenario.hpp"

namespace kestrel::lab {

// Events that are played together, or one check.
struct Step {
  enum class Kind : std::uint8_t {
    check,
    fault,   // changes sessions or routers, and is timed
    change,  // changes originations, and is timed since no fault comes between the same two checks
    background,
  };

  std::size_t number = 0;  // from 1; 0 is the cold start
  Kind kind = Kind::background;
  std::span<const Event> events;

  [[nodiscard]] double at() const { return events.front().at; }
  [[nodiscard]] std::string label() const;
};

std::vector<Step> plan_steps(const Scenario& scenario);

// The prefixes that come and go while a fault is being timed.
std::vector<Prefix> churning_prefixes(const Scenario& scenario, const std::vector<Step>& steps);

}  // namespace kestrel::lab
