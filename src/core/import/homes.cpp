#include "core/import/homes.hpp"

#include <algorithm>

namespace kestrel {

void Strays::add(unsigned place, Home home) {
  std::array<Home, page_size> all;
  const unsigned count = count_bits(places_);
  const unsigned rank = rank_of(place);
  std::copy_n(homes(), rank, all.begin());
  all.at(rank) = home;
  std::copy_n(homes() + rank, count - rank, all.begin() + rank + 1);
  store(places_ | bit(place), std::span{all}.first(count + 1));
}

void Strays::remove(PrefixMask places) {
  if ((places & places_) == 0) return;
  std::array<Home, page_size> kept;
  std::size_t count = 0;
  for (const unsigned place : SetBits{places_ & ~places}) kept.at(count++) = home_of(place);
  store(places_ & ~places, std::span{kept}.first(count));
}

void Strays::store(PrefixMask places, std::span<const Home> homes) {
  const auto room_for = [](std::size_t count) { return std::bit_ceil(count + 2) - 2; };
  const std::size_t room = room_for(count_bits(places_));
  if (room != room_for(homes.size())) {
    if (!has_few()) delete[] many_;
    few_ = {};
    if (homes.size() > few_.size()) many_ = new Home[room_for(homes.size())];
  }
  places_ = places;
  std::ranges::copy(homes, has_few() ? few_.data() : many_);
}

}  // namespace kestrel
