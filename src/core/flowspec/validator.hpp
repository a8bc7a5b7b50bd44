#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "core/flowspec/match.hpp"
#include "core/selection/selection.hpp"

namespace kestrel::flow {

// That an AS may filter a destination.
struct Claim {
  Prefix destination;
  Asn asn{};
  // A route server may name any AS, so it must have sent the route too (RFC 8955 §6, step b).
  std::optional<Slot> server{};

  auto operator<=>(const Claim&) const = default;
};

// The best route that covers a destination.
struct Cover {
  Prefix prefix;
  Asn asn{};  // zero for our own
  Slot neighbor = local_slot;

  [[nodiscard]] bool allows(const Claim& claim) const {
    return asn == claim.asn && claim.server.value_or(neighbor) == neighbor;
  }
};

// Judges claims by the unicast table (RFC 8955 §6, RFC 9117 §4). It looks inside a destination
// once, and from then on only at the prefixes that change.
class Validator final : public TableObserver {
 public:
  enum class Finding : std::uint8_t { pending, valid, no_route, other_as, foreign_specific };

  explicit Validator(Selection selection) : selection_{selection} {}

  void add(const Claim& claim, const Match& match);
  void remove(const Claim& claim, const Match& match);
  [[nodiscard]] Finding finding(const Claim& claim) const { return watches_.at(claim).finding; }
  // For the operator, unless it is valid.
  [[nodiscard]] std::string objection(const Claim& claim) const;

  [[nodiscard]] bool is_busy() const {
    return !changed_.empty() || !outdated_.empty() || !walking_.empty() || !next_walk_.empty();
  }
  // Does a slice of work, for which all must be decided. Adds the matches whose finding is new.
  void advance(std::set<Match>& revised);

  void routes_changed(const RouteChange& change, std::span<const PrefixGroup> groups) override;
  [[nodiscard]] PrefixMask ids_in_use(PageId page) const override {
    const auto found = changed_.find(page);
    return found == changed_.end() ? 0 : found->second;
  }

 private:
  struct Watch {
    enum class Inside : std::uint8_t { unread, being_read, read };

    std::multiset<Match> matches;
    Finding finding = Finding::pending;
    Inside inside = Inside::unread;
    // The more specific prefixes that come from another AS, without empty masks.
    boost::unordered_flat_map<PageId, PrefixMask> foreign;
  };

  [[nodiscard]] std::optional<Asn> first_as(PrefixId id) const;
  [[nodiscard]] std::optional<Cover> cover_of(const Prefix& destination) const;
  void read_for_watches_around(PrefixId id);
  bool read(PrefixId id, const Claim& claim, Watch& watch) const;
  void start_reading(const Claim& claim, Watch& watch);
  Finding judge(const Claim& claim, Watch& watch);
  void walk();

  Selection selection_;
  std::map<Claim, Watch> watches_;
  // How many destinations of each length have their inside watched.
  PerFamily<std::map<unsigned, std::size_t>> lengths_;
  std::map<PageId, PrefixMask> changed_;
  std::set<Claim> outdated_;
  // One walk of the table serves all wide destinations that were new when it began.
  std::set<Claim> walking_;
  std::set<Claim> next_walk_;
  PageId next_page_ = 0;
  std::size_t lookups_ = 0;  // inside narrow destinations, since it was last idle
  PageId last_changed_ = 0;
  Claim last_judged_;
};

}  // namespace kestrel::flow
