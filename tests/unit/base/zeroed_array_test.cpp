#include "core/base/zeroed_array.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <vector>

namespace kestrel {
namespace {

TEST(ZeroedArray, GivesBackThePagesOfZerosAndKeepsEveryValue) {
  const std::size_t page = getpagesize();
  ZeroedArray<char> array;
  array.grow_to(8 * page + 1);
  std::fill_n(array.data(), array.size(), 0);
  for (const std::size_t at : {page - 1, 3 * page, 4 * page + 9, 8 * page}) array[at] = 1;
  const std::vector<char> before{array.data(), array.data() + array.size()};
  array.release_zeros();

  std::vector<unsigned char> is_resident(9);
  ASSERT_EQ(mincore(array.data(), array.size(), is_resident.data()), 0);
  EXPECT_EQ(is_resident, (std::vector<unsigned char>{1, 0, 0, 1, 1, 0, 0, 0, 1}));
  EXPECT_TRUE(std::equal(before.begin(), before.end(), array.data()));
}

}  // namespace
}  // namespace kestrel
