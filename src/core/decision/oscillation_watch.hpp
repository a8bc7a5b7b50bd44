#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <vector>

#include "core/base/rate_limit.hpp"
#include "core/decision/installer.hpp"

namespace kestrel {

// Ends the oscillations of RFC 3345, one prefix at a time. In each of them some installed route
// keeps *yielding*: it loses on a step after MED, and its absence elsewhere takes the winner away.
// Such a route is *pinned*, and then wins those steps.
//
// A winner that flaps looks the same. So when all is quiet the pin is taken out once, and put back
// only if that starts the cycle again.
class OscillationWatch : public TableObserver {
 public:
  OscillationWatch(Table& table, Installer& installer) : table_{table}, installer_{installer} {}

  void note_reflector_client() { is_reflector_ = true; }

  void route_changed(const RouteChange& change) override {
    routes_changed(change, {&change.group, 1});
  }
  void routes_changed(RouteChange change, std::span<const PrefixGroup> groups) override;
  [[nodiscard]] bool follows_offers() const override { return follows_offers_; }
  void offer_changed(const OfferChange& change) override;
  [[nodiscard]] PrefixMask ids_in_use(PageId page) const override {
    return page < tallies_.size() ? tallies_[page].suspects : 0;
  }

  // Call in each turn, when the table has been decided. Says when to call again.
  Instant run(Instant now);
  // For the log, now and then: a prefix whose route from this source has been pinned for good.
  std::optional<Prefix> take_finding(Slot source);

 private:
  enum class Stage : std::uint8_t {
    counting,
    on_trial,    // pinned until all is quiet
    probing,     // the pin is out
    confirming,  // pinned again, and not yet quiet
    confirmed,
  };
  struct Suspect {
    Stage stage = Stage::counting;
    std::uint8_t yields = 0;
    bool has_yielded = false;  // these two since the last run()
    bool is_stirred = false;
    Slot loser = local_slot;
    Slot winner = local_slot;
    std::size_t offers = 0;  // their digest when it was last confirmed
    Duration cycle{};        // the mean
    std::int64_t cycles = 0;
    Instant pinned_at;
    Instant yielded_at;
    Instant changed_at;

    [[nodiscard]] Duration patience() const;
    [[nodiscard]] Instant due() const;
  };
  // Two bits count each prefix's first yields, since a whole table may yield once or twice.
  struct Tally {
    PrefixMask low = 0;
    PrefixMask high = 0;
    PrefixMask suspects = 0;
  };

  [[nodiscard]] bool is_yield(const RouteChange& change) const;
  void note_yield(PrefixGroup group, Slot loser, Slot winner);
  void note_other_change(PrefixId id, const RouteChange& change);
  void stir(PrefixId id, Suspect& suspect);
  void look_at(PrefixId id, Instant now);
  void count_yield(PrefixId id, Suspect& suspect, Instant now);
  bool end_stage(PrefixId id, Suspect& suspect, Instant now);
  void pin_only(PrefixId id, std::optional<Slot> source);
  [[nodiscard]] std::size_t digest_of_offers(PrefixId id) const;

  Table& table_;
  Installer& installer_;
  std::vector<Tally> tallies_;  // by page
  boost::unordered_flat_map<PrefixId, Suspect> suspects_;
  std::vector<PrefixId> to_look_at_;
  std::vector<std::uint32_t> words_;
  Instant next_scan_ = never;
  Instant next_clearing_;
  std::optional<std::pair<Slot, Prefix>> finding_;
  RateLimit findings_{5, Seconds{10}};
  bool is_reflector_ = false;
  bool follows_offers_ = false;
};

}  // namespace kestrel
