#include "lab/run/steps.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace kestrel::lab {
namespace {

bool is_fault(const Event& event) {
  return !event.changes_originations() && event.verb != Verb::slow && !event.is_check();
}

Step::Kind kind_of(std::span<const Event> events, bool among_faults) {
  if (std::ranges::any_of(events, is_fault)) return Step::Kind::fault;
  return !among_faults && std::ranges::any_of(events, &Event::changes_originations)
             ? Step::Kind::change
             : Step::Kind::background;
}

}  // namespace

std::string Step::label() const {
  constexpr std::size_t longest = 40;
  const auto faults = std::ranges::count_if(events, is_fault);
  std::string text = faults > 0 ? std::ranges::find_if(events, is_fault)->text : events[0].text;
  if (text.size() > longest) text = text.substr(0, longest - 3) + "...";
  return faults > 1 ? fmt::format("{} and {} more", text, faults - 1) : text;
}

std::vector<Step> plan_steps(const Scenario& scenario) {
  std::vector<Step> steps;
  for (std::span rest{scenario.events}; !rest.empty();) {
    std::span phase{rest.begin(), std::ranges::find_if(rest, &Event::is_check)};
    rest = rest.subspan(phase.size());
    const bool has_faults = std::ranges::any_of(phase, is_fault);
    while (!phase.empty()) {
      const std::span events{phase.begin(),
                             std::ranges::upper_bound(phase, phase[0].at, {}, &Event::at)};
      steps.push_back({steps.size() + 1, kind_of(events, has_faults), events});
      phase = phase.subspan(events.size());
    }
    steps.push_back({steps.size() + 1, Step::Kind::check, rest.first(1)});
    rest = rest.subspan(1);
  }
  return steps;
}

std::vector<Prefix> churning_prefixes(const Scenario& scenario, const std::vector<Step>& steps) {
  std::set<Prefix> churning;
  for (const Step& step : steps) {
    if (step.kind == Step::Kind::change) continue;
    for (const Event& event : step.events) {
      if (!event.changes_originations()) continue;
      for (const OriginationIndex index : scenario.originations_of(event)) {
        churning.insert(scenario.prefixes[scenario.originations[index].prefix]);
      }
    }
  }
  return {churning.begin(), churning.end()};
}

}  // namespace kestrel::lab
