#pragma once

#include <array>
#include <bit>
#include <span>

#include "core/base/address.hpp"
#include "core/table/ids.hpp"

namespace kestrel {

// How a neighbor's label compares with the one in our table.
enum class Labelling : std::uint8_t { empty, same, different };

// Where some places of a neighbor's group lie: in one page of ours, all at the same distance from
// their own numbers.
struct Home {
  PageId page : 19;
  unsigned rotation : 6;
  Labelling labelling : 2;
  Family family : 1;

  [[nodiscard]] PrefixGroup ours(PrefixMask places) const {
    return {page, std::rotl(places, rotation)};
  }
  bool operator==(const Home&) const = default;
};

// The places of a group that each have a home to themselves. A page of prefixes with second origins
// has 64 of them, and each is then named in a message of its own, so finding one takes no search.
class Strays {
 public:
  Strays() = default;
  Strays(const Strays&) = delete;
  Strays& operator=(const Strays&) = delete;
  Strays(Strays&&) = delete;
  Strays& operator=(Strays&&) = delete;
  ~Strays() { remove(places_); }

  [[nodiscard]] PrefixMask places() const { return places_; }
  [[nodiscard]] const Home& home_of(unsigned place) const { return homes()[rank_of(place)]; }

  void add(unsigned place, Home home);
  void remove(PrefixMask places);

 private:
  [[nodiscard]] bool has_few() const {
    const PrefixMask but_one = places_ & (places_ - 1);
    return (but_one & (but_one - 1)) == 0;
  }
  [[nodiscard]] const Home* homes() const { return has_few() ? few_.data() : many_; }
  [[nodiscard]] unsigned rank_of(unsigned place) const {
    return count_bits(places_ & (bit(place) - 1));
  }
  void store(PrefixMask places, std::span<const Home> homes);

  PrefixMask places_ = 0;
  // In the order of their places. Most groups have one or two, which need no load of their own.
  union {
    std::array<Home, 2> few_{};
    Home* many_;
  };
};

}  // namespace kestrel
