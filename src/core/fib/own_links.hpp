#pragma once

#include <map>
#include <set>
#include <vector>

#include "core/config/config.hpp"
#include "core/fib/network_view.hpp"

namespace kestrel {

class Exits;

// Where our routes meet the host's: which must stay out of the kernel for the sake of a link or a
// neighbor, and which Linux would pass over.
class OwnLinks {
 public:
  enum class Overlap : std::uint8_t {
    none,
    covered,   // the host itself delivers this prefix, so the route may still be announced
    hijack,    // it would take a neighbor's traffic off its way
    reserved,  // its addresses never leave the host or its links
    shadowed,  // Linux prefers a route without carrier, but not to the prefix's two halves
    hidden,    // Linux prefers a route without carrier to whatever we write
  };

  // Where the host's routes for exactly one prefix lead.
  enum class Lead : std::uint8_t {
    none,
    inward,        // to the host itself, or further into our own network
    inward_first,  // and Linux prefers that to a learned route for the same prefix
    outward,       // perhaps
  };

  struct Neighbors {
    struct One {
      Address address;
      Relationship relationship = Relationship::customer;
      std::string interface{};  // if the configuration names it
    };

    // The longest that the host has had to a provider or peer since its session last came up.
    struct UsualWay {
      unsigned length = 0;
      Gateway gateway;
      bool had_session = false;

      void carry(auto& archive) {
        archive("length", length);
        archive("gateway", gateway.address);
        archive("link", gateway.interface);
        archive("encapsulation", gateway.encapsulation);
        archive("had session", had_session);
      }
    };

    std::vector<One> known;
    std::vector<Prefix> ranges;          // from which more may call
    std::multiset<Address> established;  // of the providers and peers
    std::map<Address, UsualWay> usual_ways;

    void set_known(const std::vector<NeighborConfig>& neighbors);
    void note_ways(const NetworkView& view);  // and forgets those of former neighbors
    void note_way(const NetworkView& view, const Address& address);
  };

  using Exemptions = std::map<Prefix, Exemption>;

  // To a neighbor that is in no subnet of ours, or to a later table.
  struct DistantWay {
    unsigned length = 0;  // of the host's route
    Exemption exemption;
    bool outranks_learned = false;  // routes too, and not only own prefixes
  };

  OwnLinks() = default;
  OwnLinks(const NetworkView& view, const Neighbors& neighbors, const FibConfig& fib);

  // Whether the host reaches it directly.
  [[nodiscard]] bool contain(const Prefix& prefix) const;
  // Whether any wider route of the host leads inward, though a nearer one may lead out.
  [[nodiscard]] bool lead_inward(const Prefix& prefix) const;
  // Whether any wider route of the host may lead out, defaults aside.
  [[nodiscard]] bool may_lead_out(const Prefix& prefix) const;
  // Known only within the routes that lead inward.
  [[nodiscard]] Lead lead_of(const Prefix& prefix) const;
  // A quick test. Other prefixes have no overlap.
  [[nodiscard]] bool concern(const Prefix& prefix) const;
  // Our own have no next hop, and one that discards has the unspecified address.
  [[nodiscard]] Overlap overlap(const Prefix& prefix, const std::optional<Address>& next_hop) const;
  // For the neighbors and parts of ranges that the host reaches by a table after
  // ours, where any route of ours would take them, however short.
  [[nodiscard]] const Exemptions& exemptions() const { return exemptions_; }
  // These need one only while a longer route of ours would take them.
  [[nodiscard]] const std::map<Prefix, DistantWay>& distant() const { return distant_; }

  // False if contain() and lead_of() answer as they did, but for what changes_since() names.
  [[nodiscard]] bool differ_in_extent(const OwnLinks& before) const;
  // If so, any prefix may have another overlap.
  [[nodiscard]] bool hide_others_than(const OwnLinks& before) const {
    return hiding_ != before.hiding_;
  }
  // The only other prefixes whose overlap can have changed.
  [[nodiscard]] std::set<Prefix> changes_since(const OwnLinks& before) const;
  // Those whose routes may have to be written differently.
  [[nodiscard]] std::set<Prefix> rewrites_since(const OwnLinks& before) const;

 private:
  // The host's own way to a neighbor.
  struct Way {
    unsigned length = 0;  // of its route, or 0 without more than a default
    Address gateway;
    bool is_adjacent = false;
    bool has_options = false;  // such as an MTU, which a route of ours would lack

    auto operator<=>(const Way&) const = default;
  };

  // Returns the route that leads straight to it, if that may count as a link of ours.
  std::optional<NetworkView::Match> add_neighbor(const NetworkView& view,
                                                 const Neighbors::One& neighbor,
                                                 const Exits& exits);
  void find_inward_routes(const NetworkView& view, const Exits& exits, const FibConfig& fib);
  void find_dead_routes(const NetworkView& view, const FibConfig& fib);
  [[nodiscard]] Overlap overlap_with_neighbors(const Prefix& prefix,
                                               const std::optional<Address>& next_hop) const;

  std::set<Prefix> subnets_;
  std::map<Address, Way> neighbors_;
  std::vector<Prefix> outermost_;  // of the subnets and the routes straight to neighbors, sorted
  std::vector<Prefix> inward_;     // the outermost of the routes that lead inward
  std::map<Prefix, Lead> leads_;   // of the routes within those
  std::vector<Prefix> outward_;    // the outermost of those that may lead out
  std::map<Prefix, Overlap> shadowing_;  // routes without carrier in our table, ahead of ours
  std::vector<Prefix> hiding_;           // and the outermost of those in earlier tables
  Exemptions exemptions_;
  std::map<Prefix, DistantWay> distant_;
};

}  // namespace kestrel
