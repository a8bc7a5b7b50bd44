#include "core/import/definitions.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace kestrel {
namespace {

// By the number of pages that a group's places are spread over.
class DefinitionsTest : public testing::TestWithParam<PageId> {
 protected:
  void define(PrefixMask places, Home home) {
    definitions_.add({group, places}, home, {});
    for (const unsigned place : SetBits{places}) model_[place] = home.ours(bit(place));
    defined_ |= places;
  }
  void forget(PrefixMask places) {
    definitions_.remove({group, places});
    for (const unsigned place : SetBits{places}) model_.erase(place);
    defined_ &= ~places;
  }

  void expect_the_model(PrefixMask asked) const {
    PrefixMask seen = 0;
    const auto check = [&](Home home, PrefixMask places) {
      EXPECT_EQ(seen & places, 0);
      seen |= places;
      for (const unsigned place : SetBits{places}) {
        EXPECT_EQ(home.page, model_.at(place).page);
        EXPECT_EQ(home.ours(bit(place)).prefixes, model_.at(place).prefixes);
      }
    };
    EXPECT_EQ(definitions_.for_each({group, asked}, check), asked & ~defined_);
    EXPECT_EQ(seen, asked & defined_);

    std::vector<PrefixMask> marked(GetParam());
    std::vector<PrefixMask> expected(GetParam());
    definitions_.mark(marked);
    for (const auto& [place, ours] : model_) expected[ours.page] |= ours.prefixes;
    EXPECT_EQ(marked, expected);
  }

  static constexpr std::uint32_t group = 300;
  Definitions definitions_{page_size};
  std::map<unsigned, PrefixGroup> model_;
  PrefixMask defined_ = 0;
};

TEST_P(DefinitionsTest, FindsEachPlaceWhereItWasPut) {
  std::mt19937_64 random{GetParam()};
  for (int step = 0; step < 4000 && !HasFailure(); ++step) {
    const PrefixMask free = ~defined_;
    const PrefixMask half = random();
    const PrefixMask sparse = half & random();
    const Home home{static_cast<PageId>(random() % GetParam()), static_cast<unsigned>(random() % 2),
                    Labelling::empty, Family::ipv4};
    // Long runs of single places fill the group with strays.
    if (step % 200 < 100 && free != 0) {
      define(free & -free, home);
    } else if (step % 2 == 0 && (sparse & free) != 0) {
      define(sparse & free, home);
    } else if (const PrefixMask some = step % 200 == 199 ? defined_ : sparse & defined_) {
      forget(some);
    }
    expect_the_model(random());
  }
}

INSTANTIATE_TEST_SUITE_P(Pages, DefinitionsTest, testing::Values(1, 3, 1000));

}  // namespace
}  // namespace kestrel
