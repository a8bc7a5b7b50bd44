#pragma once

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "catalogs/losses.hpp"
#include "core/base/time.hpp"
#include "sim/model/catalog_book.hpp"

namespace kestrel::sim {

struct PrefixHash {
  std::size_t operator()(const Prefix& prefix) const {
    const Bytes bytes = prefix.address().bytes();
    return std::hash<std::string_view>{}(
               {reinterpret_cast<const char*>(bytes.data()), bytes.size()}) +
           prefix.length();
  }
};

template <typename Value>
using ByPrefix = boost::unordered_flat_map<Prefix, Value, PrefixHash>;

// The prefixes whose routes wait for the neighbor's reply to a name.
class AwaitedNames {
 public:
  void add(std::uint16_t number, std::vector<Prefix> prefixes) {
    by_number_[number] = std::move(prefixes);
    for_each(number, [](Wait& wait) { ++wait.names; });
  }
  void end(std::uint16_t number, Instant now) {
    if (!by_number_.contains(number)) return;
    for_each(number, [&](Wait& wait) { wait = {wait.names - 1, now}; });
    by_number_.erase(number);
  }
  // For how long its route has been free to go.
  [[nodiscard]] Duration free_for(const Prefix& prefix, Instant now) const {
    const auto found = waits_.find(prefix);
    if (found == waits_.end()) return Duration::max();
    return found->second.names > 0 ? Duration{} : now - found->second.ended;
  }

 private:
  struct Wait {
    unsigned names = 0;
    Instant ended;
  };

  void for_each(std::uint16_t number, const auto& change) {
    for (const Prefix& prefix : by_number_.at(number)) change(waits_[prefix]);
  }

  std::map<std::uint16_t, std::vector<Prefix>> by_number_;
  ByPrefix<Wait> waits_;
};

// What one direction of a connection has said, as read off its bytes.
struct Transcript {
  using SharedAttributes = std::shared_ptr<const Attributes>;

  // A path's number, or this plus the serial of an ASK_ROUTE.
  using Question = std::uint32_t;
  static constexpr Question about_a_route = 100'000;

  struct Statement {
    std::size_t end = 0;  // in the stream
    std::vector<Prefix> prefixes;
    SharedAttributes attributes;  // null withdraws them
    std::optional<Family> refresh;
    std::optional<bool> reflects;
    std::vector<catalogs::Record> replies;
    std::vector<Question> questions;
    bool replies_to_questions = false;
    std::optional<bool> is_busy;  // by its last marker
    bool is_outside = false;      // likewise
    bool begins_wave = false;     // some marker says that a wave's routes follow
    bool leaves_wave = false;     // some marker says that other routes follow
    bool only_forgets = false;    // catalogs that have long been unused, which may be at any time
  };
  // A source of the route that a neighbor holds, and the times that `Told` had for it.
  struct Claim {
    const NeighborPlan* from = nullptr;
    Instant must_go_by = never;
    Instant due_by = never;
  };
  struct Told {
    SharedAttributes attributes;
    const NeighborPlan* from = nullptr;
    Instant must_go_by = never;      // once it is withdrawn, or its session has ended
    bool is_owed_again = false;      // after a refresh request
    Instant stale_since = never;     // when it was first seen not to be the installed route
    Instant unwanted_since = never;  // and to have no replacement for this neighbor
    // Promise 2's, from when the offer behind it ended. The router may also count from the end of
    // an earlier offer that read the same, so `deadline` is the earliest, and `due_by` the latest.
    Instant deadline = never;
    Instant due_by = never;
    // Earlier sources of the very same route. Until the router has had time to send, it may still
    // count the route as theirs.
    std::vector<Claim> earlier;

    [[nodiscard]] bool came_from(const NeighborPlan* source) const {
      return from == source || std::ranges::count(earlier, source, &Claim::from) > 0;
    }
    // The latest that any of its sources allows.
    [[nodiscard]] Claim weakest_claim() const {
      Claim weakest{from, must_go_by, due_by};
      for (const Claim& claim : earlier) {
        // A replaced offer counts too, but only until its own deadline.
        const Instant its_end = std::min(claim.must_go_by, claim.due_by);
        weakest.must_go_by = std::max(weakest.must_go_by, its_end);
        weakest.due_by = std::max(weakest.due_by, its_end);
      }
      return weakest;
    }
    void limit_earlier(const Claim& limit) {
      for (Claim& claim : earlier) {
        if (claim.from != limit.from) continue;
        claim.must_go_by = std::min(claim.must_go_by, limit.must_go_by);
        claim.due_by = std::min(claim.due_by, limit.due_by);
      }
    }
    void credit_to(const NeighborPlan* source) {
      if (source != from) {
        std::erase_if(earlier, [&](const Claim& claim) { return claim.from == source; });
        earlier.push_back({from, must_go_by, due_by});
      }
      from = source;
      must_go_by = due_by = never;
    }
  };

  std::size_t parsed = 0;
  ByPrefix<Told> told;  // as of the last message encoded
  std::list<Statement> under_way;
  ByPrefix<SharedAttributes> heard;  // as of the last message read
  std::vector<Prefix> just_ended;    // withdrawn or replaced by the present read
  PerFamily<unsigned> ends_of_rib;
  std::uint64_t last_end_of_rib = 0;  // where it ends in the stream
  bool offers_catalogs = false;
  std::uint16_t features = 0;
  std::optional<bool> reflects;  // if its OPEN says, or a later notice
  bool is_true_about_reflecting = true;
  std::unique_ptr<CatalogBook> catalogs;  // from the first such message
  AwaitedNames awaited;
  std::map<std::uint16_t, Instant> wanted;  // the bodies that are owed, by when the WANT was read
  std::set<std::uint16_t> paths;            // that have ever been defined
  std::map<Question, Instant> unanswered;   // by when the first ASK was read
  Instant spoke_at;                         // when the last ANSWER or WAIT was read
  Instant said_wait_at;
  bool has_said_busy = false;                 // in the last marker encoded
  std::uint8_t stage = catalogs::last_stage;  // likewise
  // When the reader last came to know of each.
  Instant heard_busy_at = Instant::min();
  Instant heard_done_at = Instant::min();
  Instant excused_until = Instant::min();  // by what the reader's other neighbors have delivered
  bool heard_outside = false;              // in the last marker read
  std::size_t end_of_wave = 0;             // of the last message read that may hold a wave's routes
  std::size_t end_of_mixture = 0;          // of the last that may hold others beside those
  catalogs::LossRate losses;
  std::set<Question> asked_about;  // by the other end, for a Liar to answer
};

}  // namespace kestrel::sim
