#pragma once

#include <map>
#include <set>
#include <vector>

#include "core/fib/network_view.hpp"

namespace kestrel {

// What the host reaches directly, and which routes must stay out of the kernel for its sake.
class OwnLinks {
 public:
  enum class Overlap : std::uint8_t {
    none,
    covered,  // the link itself delivers this prefix, so the route may still be announced
    hijack,   // it would take a neighbor's traffic off the link
  };

  OwnLinks() = default;
  OwnLinks(const NetworkView& view, const std::vector<Address>& neighbors);

  // A quick test. Other prefixes have no overlap.
  [[nodiscard]] bool contain(const Prefix& prefix) const;
  // For a prefix that they contain. Our own have no next hop.
  [[nodiscard]] Overlap overlap(const Prefix& prefix, const std::optional<Address>& next_hop) const;

  // False if contain() answers as it did, so that no prefix of our own can have another overlap.
  [[nodiscard]] bool differ_in_extent(const OwnLinks& before) const {
    return outermost_ != before.outermost_;
  }
  // The only prefixes whose overlap can have changed, if they are learned.
  [[nodiscard]] std::set<Prefix> changes_since(const OwnLinks& before) const;

 private:
  std::set<Prefix> subnets_;
  std::map<Address, unsigned> neighbors_;  // with the length of the route that reaches each
  std::vector<Prefix> outermost_;          // of both, sorted
};

}  // namespace kestrel
