#include "core/config/succession.hpp"

#include <gtest/gtest.h>

#include <random>

namespace kestrel::succession_test {
namespace {

using namespace succession;
using Places = std::vector<std::optional<std::size_t>>;

Places matched_pair_by_pair(NeighborConfigs old, NeighborConfigs next) {
  const auto signs = [](const NeighborConfig& one, const NeighborConfig& other) {
    const bool is_there = share_address_and_as(one, other);
    return std::array{one.session == other.session,
                      is_there && share_ends(one.session, other.session),
                      is_there && one.name == other.name, is_there,
                      one.name == other.name && !has_default_name(one) && !has_default_name(other)};
  };
  Places found(next.size());
  for (std::size_t sign = 0; sign < 5; ++sign) {
    for (std::size_t i = 0; i < next.size(); ++i) {
      for (std::size_t place = 0; place < old.size() && !found[i]; ++place) {
        if (signs(*old[place], *next[i])[sign] && std::ranges::count(found, place) == 0)
          found[i] = place;
      }
    }
  }
  return found;
}

// From so few values that most neighbors resemble several others.
NeighborConfig any_neighbor(std::mt19937& dice) {
  const auto one_of = [&](auto... values) {
    return std::array{values...}[dice() % sizeof...(values)];
  };
  NeighborConfig neighbor;
  SessionConfig& session = neighbor.session;
  session.address =
      Address::parse(one_of("10.0.0.1", "fd00::1", "fe80::1", "fe80::2", "::")).value_or(Address{});
  neighbor.is_unnumbered = session.address.is_unspecified() || dice() % 8 == 0;
  session.interface = one_of("", "eth0", "eth1");
  session.port = one_of(179, 1790);
  session.asn = Asn{one_of(0U, 1U, 2U)};
  if (session.learns_asn()) session.asn_spans = {{1, 1}};
  session.hold_time = Seconds{one_of(9, 90)};
  neighbor.name = one_of("north", "south", "eth0", "10.0.0.1");
  return neighbor;
}

TEST(Succession, TheKeysHideNoPredecessor) {
  for (unsigned seed = 0; seed < 5'000; ++seed) {
    std::mt19937 dice{seed};
    std::array<NeighborConfig, 16> neighbors;
    std::ranges::generate(neighbors, [&] { return any_neighbor(dice); });
    std::array<const NeighborConfig*, 16> all{};
    std::ranges::transform(neighbors, all.begin(), [](const auto& one) { return &one; });
    const NeighborConfigs old = std::span{all}.first(dice() % all.size());
    const NeighborConfigs next = std::span{all}.subspan(old.size());
    ASSERT_EQ(predecessors_among(old, next), matched_pair_by_pair(old, next)) << "seed " << seed;
  }
}

}  // namespace
}  // namespace kestrel::succession_test
