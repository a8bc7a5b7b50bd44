#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/router/host_routes.hpp"
#include "core/selection/selection.hpp"

namespace kestrel {

// Which prefixes bear on `while_learned`, `unless_learned` and `hide_specifics`. It reads the table
// once, and from then on only the prefixes that change.
class LearnedConditions final : public TableObserver {
 public:
  // The routes of the neighbor in the slot `without` do not count.
  LearnedConditions(Selection selection, std::shared_ptr<const Config> config,
                    std::optional<Slot> without = {});

  static bool are_needed(const Config& config);
  // False if the configuration asks for other conditions, which need another object.
  bool go_on_with(std::shared_ptr<const Config> config);

  [[nodiscard]] bool has_news() const { return !changed_pages_.empty(); }
  // Call when all is decided. True if any answer below may have changed.
  bool catch_up();

  // These take a table's index in the configuration. A witness is a learned prefix in its ranges.
  [[nodiscard]] std::optional<Prefix> witness_for(std::size_t table) const;
  [[nodiscard]] std::optional<Prefix> witness_against(std::size_t table) const;
  [[nodiscard]] bool holds(std::size_t table) const;
  // Leaves a prefix that is among `routes` already as it is.
  void add_routes(std::size_t table, LiveRouteMap& routes) const;
  // Whether any route is installed inside a prefix that hides its specifics.
  [[nodiscard]] bool has_specifics(const Prefix& aggregate) const;

  void routes_changed(const RouteChange& change, std::span<const PrefixGroup> groups) override;
  [[nodiscard]] bool follows_offers() const override { return true; }
  void offer_changed(const OfferChange& change) override { note(change.group); }
  [[nodiscard]] PrefixMask ids_in_use(PageId page) const override {
    return page < changed_.size() ? changed_[page] : 0;
  }

 private:
  using Marks = std::vector<LargeCommunity>;
  using Pages = boost::unordered_flat_map<PageId, PrefixMask>;  // without empty masks

  struct Watch {
    enum class Kind : std::uint8_t { in_favor, against, specifics };

    Kind kind = Kind::specifics;
    std::vector<Prefix> own;  // its table's, sorted
    Pages plain;
    Pages marked;  // those with only conditional routes
  };
  struct Target {
    Prefix prefix;
    unsigned shortest = 0;
    unsigned longest = 0;
    std::size_t watch = 0;
  };

  void add_watch(Watch::Kind kind, std::span<const PrefixRange> ranges,
                 std::span<const ConditionalPrefix> own);
  void note(PrefixGroup group);
  bool read(PrefixGroup group);
  bool read(Watch& watch, PrefixGroup group, PrefixMask own) const;
  [[nodiscard]] std::optional<Marks> fewest_marks(const Choice& choice, bool breaks_ties) const;
  [[nodiscard]] std::optional<Prefix> example_of(const Watch& watch) const;
  [[nodiscard]] Marks inherited_marks(const Watch& watch) const;
  [[nodiscard]] LargeCommunity own_mark(std::uint32_t kind) const;

  Selection selection_;
  std::shared_ptr<const Config> config_;
  std::optional<Slot> without_;
  std::vector<Watch> watches_;  // two for each table, and then the aggregates'
  std::map<Prefix, std::size_t> aggregates_;
  std::vector<Target> targets_;               // sorted
  PerFamily<std::vector<unsigned>> lengths_;  // of their prefixes
  std::vector<PrefixMask> changed_;           // by page
  std::vector<PageId> changed_pages_;
};

// What the configuration's tables would announce, given the host and the table as they are.
LiveRouteMap routes_in_prospect(Selection selection, const std::shared_ptr<const Config>& config,
                                const HostFindings& host, std::optional<Slot> without = {});

}  // namespace kestrel
