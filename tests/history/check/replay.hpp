#pragma once

#include <deque>

#include "check/announcements.hpp"
#include "check/findings.hpp"
#include "check/offers.hpp"
#include "check/timeline.hpp"
#include "model/catalogs.hpp"

namespace history {

// Replays all that one router heard and said, and judges each thing it said or showed against
// what it had been offered by then. replay.cpp follows the input, exports.cpp says what a neighbor
// may have, advertisements.cpp judges the output, gaps.cpp what is missing from it, tables.cpp and
// kernel.cpp the tables, and commands.cpp the leases.
class RouterReplay {
 public:
  RouterReplay(const Record& record, const Timeline& timeline, RouterId router);
  Findings run();

 private:
  // One connection, in both directions.
  struct Feed {
    std::size_t link = 0;
    const Connection* connection = nullptr;
    const ConnectionEnd* end = nullptr;  // this router's
    Millis surely_up_until = forever;
    Periods doubts;     // when its offers may be out of use
    Periods penalties;  // when they may be prepended, or have lost preference
    std::deque<std::pair<std::int64_t, ByteView>> in_transit;
    std::optional<RouteDecoder> heard, said;  // dropped after their last use, to save memory
  };
  struct Step {
    Nanos time;
    const Event* event;  // none: the feed is lost, or its connection ends
    std::uint32_t feed = 0;
    bool is_loss = false;
    const Announcement* announcement = nullptr;  // with neither: it begins, or is lost
  };
  // What a neighbor holds from this router.
  struct Advertisement {
    RouteId route = 0;
    Millis orphaned = forever;  // when the last offer behind it ended
    Millis lapsed = forever;    // since when it was out of date, before an offer returned
    bool by_loss = false;
    Source source{};          // as an internal neighbor was told
    bool is_doubted = false;  // likewise
    bool is_demoted = false;  // likewise
    Trail trail{};            // likewise
    std::uint16_t next_hop_digest = 0;
    Millis withdrawn = forever;  // if it holds nothing, since when
  };
  // The router made up its mind by `until`. It had read all that was delivered before `since`, and
  // knew the state that its links had at `links_since` or later. It has left any route that became
  // worse than another before `stays_since`.
  struct Window {
    Millis since, links_since, until;
    Millis stays_since = links_since;
  };
  // The offers that could explain a route that the router sent or showed.
  struct Backing {
    bool offered = false;
    const Offer* best = nullptr;
    const Offer* latest = nullptr;
    const Offer* better = nullptr;  // one that the router has long had to prefer
  };

  // What a route server makes of a route for one client.
  struct Served {
    RouteId route = 0;
    bool is_allowed = false;
  };
  using Exits = std::vector<std::uint32_t>;  // as in a kernel table

  // replay.cpp
  std::vector<Step> gather_steps();
  void gather_link(std::size_t index, std::vector<Step>& steps);
  void take(const Step& step);
  void take(const Event& event);
  void start();
  void originate(std::uint32_t index, bool wanted);
  void begin_own_offer(PrefixId prefix, std::vector<Community> communities);
  void deliver(std::uint32_t feed, std::int64_t offset);
  void receive(std::uint32_t feed, const Update& update);
  void begin_offer(PrefixId prefix, const Offer& offer);
  void end_offer(PrefixId prefix, std::uint32_t feed, bool by_loss);
  void move_horizon();
  std::vector<Update> decode(std::optional<RouteDecoder>& decoder, ByteView message);
  RouteId route_of(const Path& path, std::vector<Community> communities,
                   std::optional<std::uint32_t> next_hop);
  [[nodiscard]] bool is_looped(const Path& path) const;
  [[nodiscard]] Backing find_backing(PrefixId prefix, Window window, const auto& matches,
                                     const auto& allowed, const auto& competes) const;
  [[nodiscard]] bool may_stay(PrefixId prefix, const Offer& offer, const Offer& better,
                              Window window) const;
  [[nodiscard]] Window window_of(std::uint32_t feed, Millis sent) const;  // which ends now
  [[nodiscard]] bool predates_crash(PrefixId prefix, PathId path) const;
  [[nodiscard]] std::string describe(const Offer* offer) const;
  [[nodiscard]] std::string neighbor_name(std::size_t link) const;

  // exports.cpp
  RouteId admit(const Link& from, const Update& update);
  [[nodiscard]] bool backs(const Offer& offer, const Advertisement& sent, std::size_t link) const;
  [[nodiscard]] bool is_request(const Offer& offer) const;
  [[nodiscard]] bool may_send(const Offer& offer, std::size_t link) const;  // but for its path
  [[nodiscard]] bool is_for(const Offer& offer, std::size_t link) const;
  // A better offer keeps a neighbor from getting a worse one, unless the router is a route server.
  [[nodiscard]] bool competes(const Offer& offer, std::size_t link) const {
    return !self_.is_route_server || is_for(offer, link);
  }
  [[nodiscard]] const Offer* owed_to(PrefixId prefix, std::size_t link) const;
  [[nodiscard]] const Served& served(const Offer& offer, std::size_t link) const {
    return served_[(offer.route * self_.links.size()) + link];
  }

  // advertisements.cpp
  void send(std::uint32_t feed, const Event& event);
  void announce(std::uint32_t feed, Update update);
  void judge_announcement(std::uint32_t feed, PrefixId prefix, Advertisement sent, Window window);
  [[nodiscard]] Rule rule_against(PrefixId prefix, RouteId unoffered) const;
  [[nodiscard]] bool was_unrivalled(PrefixId prefix, const Offer& offer, std::size_t link,
                                    Window window) const;
  void orphan_advertisements(PrefixId prefix, const Offer& ended, bool by_loss);
  void adopt_advertisements(PrefixId prefix, const Offer& offer);
  void stop_clock(PrefixId prefix, std::size_t link);
  void withdraw(PrefixId prefix, std::size_t link);
  void retire(PrefixId prefix, std::size_t link);
  void retire_all(std::size_t link);
  Advertisement& advertisement(PrefixId prefix, std::size_t link) {
    return advertisements_[(prefix * self_.links.size()) + link];
  }

  // gaps.cpp
  void judge_withdrawal(PrefixId prefix, std::size_t link);
  // A router counts a link's loss from the last that it heard, which may be a keepalive earlier.
  [[nodiscard]] Millis longest_unheard() const { return record_.settings.hold() / 3; }
  [[nodiscard]] Millis lost_since(const Advertisement& held, Window window) const;
  Millis out_of_date_since(PrefixId prefix, std::size_t link, Window window);
  void judge_gap(PrefixId prefix, std::size_t link);
  [[nodiscard]] bool was_owed_throughout(PrefixId prefix, std::size_t link, Window window) const;
  // With its usual rank.
  [[nodiscard]] bool stood_throughout(const Offer& offer, Window window) const {
    return was_usable_throughout(offer, window) && !may_be_poor(offer, window);
  }
  [[nodiscard]] bool was_usable_throughout(const Offer& offer, Window window) const {
    const Feed& feed = feeds_[offer.feed];
    return offer.from < window.since && offer.until > window.until &&
           feed.surely_up_until > window.until &&
           !feed.doubts.overlaps(window.links_since, window.until);
  }
  [[nodiscard]] bool may_be_poor(const Offer& offer, Window window) const {
    return feeds_[offer.feed].penalties.overlaps(window.since, window.until);
  }

  // tables.cpp
  void judge_sample(const std::vector<TableGroup>& table, Millis began);
  void judge_absences(const std::vector<TableGroup>& table, Window window);
  void judge_suspicion(const std::vector<TableGroup>& table, Millis began);
  void judge_final(const std::vector<TableGroup>& table);
  void judge_final_advertisements(std::size_t link);
  void judge_convergence(const Event& checkpoint);
  [[nodiscard]] std::uint32_t identifier_of(Rank rank) const;

  // kernel.cpp
  void judge_kernel(const std::vector<TableGroup>& table);
  [[nodiscard]] Exits exits_for(PrefixId prefix) const;
  [[nodiscard]] bool follows_a_customers_route(PrefixId own) const;

  // commands.cpp
  void follow(const Announcement& announcement, bool begins);
  void judge_commanded_routes(const std::vector<TableGroup>& table, Millis began);
  void judge_commanded_withdrawal(PrefixId prefix, std::size_t link);

  const Record& record_;
  const Scenario& scenario_;
  const Timeline& timeline_;
  RouterId id_;
  const Router& self_;
  bool is_client_;  // of a route server
  Findings findings_;
  std::vector<Announcement> announcements_;

  Millis now_ = 0;
  Millis started_ = -1;
  Millis last_update_ = 0;
  Millis last_told_to_wait_ = -1;
  Millis last_final_table_ = -1;
  Millis horizon_ = 0;  // an offer that ended earlier can explain nothing any more
  Millis horizon_moved_ = 0;
  Routes routes_;
  std::vector<Served> served_;  // by route and link
  std::vector<Feed> feeds_{1};
  std::vector<std::uint32_t> feed_of_link_;  // the one that its advertisements went out on
  std::vector<bool> withdrawn_originations_;
  std::vector<OfferList> offers_;
  std::vector<OfferList> offers_before_crash_;
  std::vector<Advertisement> advertisements_;
};

RouterReplay::Backing RouterReplay::find_backing(PrefixId prefix, Window window,
                                                 const auto& matches, const auto& allowed,
                                                 const auto& competes) const {
  Backing backing;
  const Offer* best_throughout = nullptr;
  for (const Offer& offer : offers_[prefix]) {
    if (stood_throughout(offer, window) && competes(offer) &&
        (best_throughout == nullptr || offer.rank < best_throughout->rank)) {
      best_throughout = &offer;
    }
    if (offer.until < window.since || !matches(offer)) continue;
    backing.offered = true;
    if (!allowed(offer)) continue;
    if (backing.best == nullptr || offer.rank < backing.best->rank) backing.best = &offer;
    if (backing.latest == nullptr || offer.until > backing.latest->until) backing.latest = &offer;
  }
  if (backing.best != nullptr && best_throughout != nullptr &&
      best_throughout->rank < backing.best->rank &&
      std::ranges::none_of(
          offers_[prefix],
          [&](const Offer& offer) {
            return offer.until >= window.since && matches(offer) && allowed(offer) &&
                   may_stay(prefix, offer, *best_throughout, window);
          })) {
    backing.better = best_throughout;
  }
  return backing;
}

}  // namespace history
