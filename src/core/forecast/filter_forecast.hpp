#pragma once

#include "core/forecast/forecast.hpp"
#include "core/router/flow_router.hpp"

namespace kestrel {

// Which FlowSpec rules would come into use or go out of it. Most rules are valid only beside
// certain routes, so it follows a Forecast through the whole table before it judges any.
class FilterForecast {
 public:
  // A match whose rule would come from elsewhere. A missing source is a missing rule.
  using OnMove =
      std::function<void(const flow::Match&, std::optional<Slot> from, std::optional<Slot> to)>;

  FilterForecast(const FlowRouter& flows, Selection selection, Forecast& forecast, OnMove on_move);
  FilterForecast(const FilterForecast&) = delete;
  FilterForecast& operator=(const FilterForecast&) = delete;
  FilterForecast(FilterForecast&&) = delete;
  FilterForecast& operator=(FilterForecast&&) = delete;
  ~FilterForecast() = default;

  // Call once the forecast has had every prefix. False if no match was left.
  bool judge_next();
  [[nodiscard]] const Tally& rules() const { return rules_; }

 private:
  // The routes around one destination.
  struct Surroundings {
    std::optional<flow::Cover> cover;
    std::optional<Asn> inside;  // the first AS of some more specific route
    bool has_others_inside = false;

    void add_cover(const std::optional<flow::Cover>& route);
    void add_inside(const std::optional<flow::Cover>& route);
    [[nodiscard]] bool allow(const flow::Claim& claim) const;
  };
  // Both are read at the same moment, so a route that changes meanwhile is not blamed on the plan.
  struct Views {
    Surroundings before;
    Surroundings after;
  };
  struct Sender {
    PerFamily<bool> families;
    std::optional<flow::Match> first_over_limit;
    bool has_room = false;  // for all that are counted now
  };

  void note(const Prefix& prefix, std::optional<Forecast::Giver> before,
            std::optional<Forecast::Giver> after);
  void find_senders();
  [[nodiscard]] std::optional<flow::RuleOffer> future_of(const flow::Match& match,
                                                         flow::RuleOffer offer) const;
  [[nodiscard]] std::optional<Slot> best_of(std::span<const flow::RuleOffer> offers,
                                            Surroundings Views::* view) const;

  const FlowRouter& flows_;
  Selection selection_;
  const Forecast& forecast_;
  OnMove on_move_;
  std::map<Prefix, Views> destinations_;
  PerFamily<std::set<unsigned>> lengths_;  // of those
  std::map<Slot, Sender> senders_;         // whose sessions would still carry rules
  std::optional<flow::Match> last_;
  Tally rules_;
};

}  // namespace kestrel
