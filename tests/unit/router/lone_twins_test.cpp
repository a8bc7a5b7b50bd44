// A prefix may be a lone twin in one catalog, and lie in a run of twins in another.

#include "unit/router/catalog_stage.hpp"

namespace kestrel::sim::lone_twins_test {
namespace {

using namespace std::chrono_literals;
using catalogs::Form;
using catalogs::Kind;

Body list_of(std::initializer_list<std::uint32_t> numbers) {
  std::vector<Listing> listings;
  for (const std::uint32_t number : numbers) listings.push_back({numbered(number)});
  return catalog_of(listings);
}

struct LoneTwinInARun : testing::Test, CatalogStage {
  void SetUp() override {
    ASSERT_TRUE(first.supply(1, run_of(0, 20)));
    ASSERT_TRUE(first.supply(2, list_of({5, 100, 101})));
    ASSERT_TRUE(first.supply(3, list_of({3, 4, 5, 6, 7, 8, 9, 200, 201, 202})));
    first.say(announcement(route_from(1), 1));
    advance(1s);
    ASSERT_EQ(third.told.routes().size(), 20);
  }
};

TEST_F(LoneTwinInARun, IsWithdrawnRightAfterTheRestOfItsFirstCatalog) {
  first.say(catalogs::joined(set_record(Kind::withdraw, 1, {Form::all_but, {5}}),
                             set_record(Kind::withdraw, 3, these({2}))));
  advance(1s);
  EXPECT_EQ(first.difference(), std::nullopt);
  EXPECT_TRUE(third.told.routes().empty());
}

}  // namespace
}  // namespace kestrel::sim::lone_twins_test
