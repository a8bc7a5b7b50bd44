#pragma once

#include "sim/campaign/campaign.hpp"
#include "sim/exchange.hpp"

namespace kestrel::sim {

// The first halves of the communities in use.
inline constexpr std::uint32_t tag_of_a_rule = 1;
inline constexpr std::uint32_t tag_of_a_set = 2;
inline constexpr std::uint32_t padding = 3;
inline constexpr std::uint32_t late_tag_of_a_rule = 4;

// Small members whose prefixes a storm takes away.
struct Site {
  std::vector<RouterIndex> routers;  // consecutive
  std::uint32_t prefixes_of_each = 0;
  std::uint32_t stride = 0;  // between their first prefixes; if it is less, some have two origins
};

// A random exchange, and the limits that keep its faults and policies fair.
struct Layout {
  std::vector<std::pair<RouterIndex, RouterIndex>> links;
  std::vector<Asn> members;
  std::uint32_t prefixes = 0;                 // in use at one time
  std::uint32_t group_size = 0;               // prefixes that share their attributes
  std::optional<std::uint32_t> max_prefixes;  // everywhere, and no more prefixes exist
  bool has_turnover = false;  // so many prefixes come and go that their ids are used again
  bool has_kernels = false;
  bool has_policy = false;
  bool has_reflectors = false;  // then only eBGP sessions set MEDs, and only if asked to
  Duration worst_lag{};
  std::optional<RouterIndex> route_server;
  Site site;
  // For reloads: the last router, whose provider takes just as many prefixes as it has.
  RouterIndex stub = 0;
  std::uint32_t prefixes_of_the_stub = 0;
};

Layout lay_out(SimulatedExchange& net, const CampaignSettings& settings);

// Both families and every size of key, interleaved so that a range splits any group.
Prefix numbered_prefix(std::uint32_t number);
Prefix prefix_in(const Layout& layout, std::uint32_t number);
// One of the eight that hold them all.
Prefix any_range(Dice& dice);

// Policies that keep customers above the rest, so that a stable state exists.
Policy random_policy(Dice& dice, const Layout& layout, Relationship neighbor_is, bool is_import);

}  // namespace kestrel::sim
