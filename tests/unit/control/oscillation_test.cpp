#include "shell/control/doctor/oscillation.hpp"

#include <gmock/gmock.h>

#include "sim/scripted_router.hpp"
#include "unit/router/customers.hpp"

namespace kestrel::sim::oscillation_test {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

// The first of 20 neighbors is a provider, and the others are customers.
class Oscillation : public testing::Test {
 protected:
  static constexpr std::uint32_t provider = 0;
  static constexpr std::uint32_t customer = 1;
  static constexpr std::uint32_t neighbor_count = 20;

  Oscillation() {
    for (std::uint32_t index = 0; index < neighbor_count; ++index)
      lines_.push_back(rig_.establish(index));
  }

  static Prefix prefix(std::uint32_t number) { return {Address::ipv4((1000 + number) << 8U), 24}; }

  // Each call changes the neighbor's route.
  void announce(std::uint32_t neighbor, std::uint32_t number, std::size_t path_length = 1) {
    rig_.announce(lines_[neighbor], prefix(number),
                  {.path = std::vector(path_length, Asn{neighbor + 1}),
                   .next_hop = Address::ipv4(neighbor + 1),
                   .med = ++version_});
  }
  void wait(Duration time) { rig_.advance(time); }

  std::vector<Prefix> named() const {
    control::Look look{rig_.now};
    control::check_oscillation(rig_.router, look);
    std::vector<Prefix> prefixes;
    prefixes.reserve(look.findings.size());
    for (const control::Finding& found : look.findings) prefixes.push_back(*found.prefix);
    return prefixes;
  }

 private:
  static Config config() {
    Config config = customers(neighbor_count);
    config.neighbors[provider].session.relationship = Relationship::provider;
    for (NeighborConfig& neighbor : config.neighbors) neighbor.session.hold_time = 0s;
    config.history_bytes = 8 << 20;
    return config;
  }

  ScriptedRouter rig_{config()};
  std::vector<ConnectionId> lines_;
  std::uint32_t version_ = 0;
};

TEST_F(Oscillation, IsNamedFromTheEighthChangeUntilItHasStopped) {
  for (unsigned change = 0; change < 8; ++change) {
    EXPECT_THAT(named(), IsEmpty());
    announce(provider, 0);
    wait(4s);
  }
  EXPECT_THAT(named(), ElementsAre(prefix(0)));
  wait(17s);
  EXPECT_THAT(named(), IsEmpty());
}

TEST_F(Oscillation, IsNotASeriesOfEverBetterRoutes) {
  for (std::uint32_t neighbor = customer; neighbor < neighbor_count; ++neighbor) {
    announce(neighbor, 0, 30 - neighbor);
    wait(1s);
  }
  EXPECT_THAT(named(), IsEmpty());
}

TEST_F(Oscillation, OfACustomersPrefixIsNamedAmidTheInternetsOwnWhichIsNot) {
  for (unsigned second = 0; second < 40; ++second) {
    if (second % 4 == 0) announce(customer, 99);
    for (std::uint32_t number = 0; number < 20; ++number) {
      announce(provider, number);
      wait(50ms);
    }
  }
  EXPECT_THAT(named(), ElementsAre(prefix(99)));
}

TEST_F(Oscillation, OfADistantPrefixIsNotNamedThoughItCausesMostOfAFeedsChanges) {
  for (std::uint32_t second = 1; second <= 40; ++second) {
    for (const std::uint32_t number : {0U, 0U, 0U, second, second}) {
      announce(provider, number);
      wait(200ms);
    }
  }
  EXPECT_THAT(named(), IsEmpty());
}

TEST_F(Oscillation, OfManyDistantPrefixesIsNamedIfNothingElseChanges) {
  for (unsigned change = 0; change < 10; ++change) {
    for (std::uint32_t number = 0; number < 20; ++number) announce(provider, number);
    wait(4s);
  }
  EXPECT_THAT(named(), testing::SizeIs(3));
}

}  // namespace
}  // namespace kestrel::sim::oscillation_test
