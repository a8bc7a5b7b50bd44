#include <gtest/gtest.h>

#include "core/fib/nexthop_pool.hpp"

namespace kestrel {
namespace {

// Prefixes share two next hops. The second has a bandwidth of 255, and the first a lower one.
class Weighings : public testing::Test {
 protected:
  static constexpr std::size_t full_table = 1'000'000;
  static constexpr std::size_t allowed = 16;  // beside that

  Weighings() {
    view_.set_link({1, "eth0", true, true});
    view_.add_route({.prefix = *Prefix::parse("10.0.0.0/24"), .gateway = {.interface = 1}});
    for (const Slot slot : {1, 2}) {
      const Address address = Address::ipv4(0x0a00'0000 + slot);
      resolver_.add_source(slot, {.address = address});
      hops_.push_back({slot, address});
    }
    pool_.take_ids_from(NexthopRange{7});
  }

  PathId add_routes(float bandwidth, std::size_t count = 1) {
    const PathId path = pool_.path_for(hops_, std::nullopt, Branch::none, PathId::none,
                                       std::array{bandwidth, 255.0F});
    for (; count > 0; --count) pool_.retain(path);
    return path;
  }
  // One route for each of the bandwidths 5, 10, ... 250.
  std::set<PathId> add_many_kinds() {
    std::set<PathId> paths;
    for (int step = 1; step <= 50; ++step)
      paths.insert(add_routes(5.0F * static_cast<float>(step)));
    return paths;
  }

  NetworkView view_;
  Resolver resolver_{view_};
  NexthopPool pool_{resolver_};
  OfferedHops hops_;
};

TEST_F(Weighings, BesideAFullTableFurtherOnesTakeTheNearest) {
  add_routes(5, full_table - 100);
  pool_.collect();

  EXPECT_EQ(add_many_kinds().size(), allowed);
  EXPECT_EQ(add_routes(41), add_routes(40));
  EXPECT_NE(add_routes(45), add_routes(40));
}

TEST_F(Weighings, RoutesThatWereDeniedTheirsAreRetriedOnceThereIsRoom) {
  add_routes(5, full_table - 100);
  const PathId passing = add_routes(1);
  pool_.collect();
  const std::set<PathId> known = add_many_kinds();
  EXPECT_FALSE(pool_.collect());

  pool_.release(passing);

  EXPECT_TRUE(pool_.collect());
  EXPECT_FALSE(known.contains(add_routes(250)));
}

TEST_F(Weighings, ThoseWithFewRoutesGoWhenTheTableGrows) {
  EXPECT_EQ(add_many_kinds().size(), 50);
  EXPECT_FALSE(pool_.collect());

  const PathId busiest = add_routes(250, full_table - 100);

  EXPECT_TRUE(pool_.collect());
  const std::set<PathId> left = add_many_kinds();
  EXPECT_EQ(left.size(), allowed);
  EXPECT_TRUE(left.contains(busiest));
}

}  // namespace
}  // namespace kestrel
