#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <span>

#include "core/table/offer_id.hpp"

namespace kestrel {

// Some prefixes that have the same offers and the same installed route. They lie in one page, or
// else they are a *class* of one catalog's entries.
//
// It has one offer for each source that makes any, in the order of their slots. Up to six lie in
// the row itself, which is half a cache line. All zeros is a vacant row.
class Row {
 public:
  Row() = default;
  Row(const Row&) = delete;
  Row& operator=(const Row&) = delete;
  Row(Row&&) = delete;
  Row& operator=(Row&&) = delete;
  ~Row() { clear(); }

  [[nodiscard]] bool is_class() const { return (extent_ & class_flag) != 0; }
  // Never for id 0, which a vacant row seems to have.
  [[nodiscard]] bool is_only(PrefixId id) const { return extent_ == id << size_bits && id != 0; }
  // For a row of one page.
  [[nodiscard]] PrefixId first() const { return extent_ >> size_bits; }
  [[nodiscard]] unsigned size_in_page() const { return (extent_ & (page_size - 1)) + 1; }
  void set_members(PrefixGroup group) {
    extent_ = first_of(group) << size_bits | (count_bits(group.prefixes) - 1);
  }
  // For a class.
  [[nodiscard]] std::uint32_t class_index() const { return extent_ & ~class_flag; }
  void set_class(std::uint32_t index) { extent_ = class_flag | index; }

  [[nodiscard]] std::span<const OfferId> offers() const {
    if (is_wide()) [[unlikely]]
      return {wide().offers, wide().count};
    std::size_t count = 0;
    for (const OfferId offer : near_) count += offer != OfferId::none ? 1 : 0;
    return {near_.data(), count};
  }
  // How many of its offers pass the test, which must take `none` too. It hardly branches.
  template <typename Test>
  [[nodiscard]] std::size_t count_if(const Test& test) const {
    if (is_wide()) [[unlikely]]
      return std::ranges::count_if(offers(), test);
    std::size_t count = 0;
#pragma GCC unroll 6
    for (const OfferId offer : near_)
      count += unsigned{offer != OfferId::none} & unsigned{test(offer)};
    return count;
  }
  // `none` just past the last.
  [[nodiscard]] OfferId offer_at(std::size_t at) const {
    if (is_wide()) [[unlikely]]
      return at < wide().count ? wide().offers[at] : OfferId::none;
    return at < near_.size() ? near_[at] : OfferId::none;
  }
  void prefetch_offers() const {
    if (is_wide()) prefetch_bytes(wide().offers, wide().count * sizeof(OfferId));
  }
  // The bytes that it takes besides its own.
  [[nodiscard]] std::size_t heap_bytes() const {
    return is_wide() ? wide().room * sizeof(OfferId) : 0;
  }

  void replace(std::size_t at, OfferId offer) { data()[at] = offer; }
  void insert(std::size_t at, OfferId offer) {
    if (!is_wide() && near_.back() == OfferId::none) [[likely]] {
#pragma GCC unroll 6
      for (std::size_t next = near_.size() - 1; next > 0; --next)
        near_[next] = near_[next - std::size_t{next > at}];
      near_[at] = offer;
      return;
    }
    const std::size_t count = offers().size();
    if (count == (is_wide() ? wide().room : near_.size())) move_to(count + 4 + count / 8);
    std::copy_backward(data() + at, data() + count, data() + count + 1);
    data()[at] = offer;
    set_count(count + 1);
  }
  void erase(std::size_t at) {
    if (!is_wide()) [[likely]] {
#pragma GCC unroll 6
      for (std::size_t next = 0; next < near_.size() - 1; ++next)
        near_[next] = near_[next + std::size_t{next >= at}];
      near_.back() = OfferId::none;
      return;
    }
    const std::size_t count = offers().size() - 1;
    *std::copy(data() + at + 1, data() + count + 1, data() + at) = OfferId::none;
    set_count(count);
  }
  // This row must have none.
  void copy_routes_of(const Row& other) {
    installed = other.installed;
    set_offers(other.offers(), 1);
  }
  // They must be no fewer than it has. If it must grow, it takes room for `spare` more.
  void set_offers(std::span<const OfferId> all, std::size_t spare = 0) {
    if (all.size() > (is_wide() ? wide().room : near_.size())) move_to(all.size() + spare);
    std::ranges::copy(all, data());
    set_count(all.size());
  }
  void clear() {
    if (is_wide()) delete[] wide().offers;
    installed = OfferId::none;
    extent_ = 0;
    near_ = {};
  }

  OfferId installed = OfferId::none;

 private:
  static constexpr std::uint32_t class_flag = 1U << 31;
  static constexpr unsigned size_bits = 6;
  static constexpr OfferId wide_mark{1};  // no offer has it, since its number is zero

  // What `near_` holds instead of offers, if they are too many.
  struct Wide {
    OfferId mark = wide_mark;
    std::uint32_t count = 0;
    OfferId* offers = nullptr;
    std::size_t room = 0;
  };

  [[nodiscard]] bool is_wide() const { return near_[0] == wide_mark; }
  [[nodiscard]] Wide wide() const { return std::bit_cast<Wide>(near_); }
  OfferId* data() { return is_wide() ? wide().offers : near_.data(); }
  void set_count(std::size_t count) {
    if (is_wide()) near_[1] = OfferId{static_cast<std::uint32_t>(count)};
  }
  [[gnu::noinline]] void move_to(std::size_t least) {
    const std::size_t room = (least + 1) / 4 * 4 + 2;  // as much as malloc gives anyway
    const Wide moved{wide_mark, static_cast<std::uint32_t>(offers().size()), new OfferId[room],
                     room};
    std::ranges::copy(offers(), moved.offers);
    if (is_wide()) delete[] wide().offers;
    near_ = std::bit_cast<decltype(near_)>(moved);
  }

  std::uint32_t extent_ = 0;
  std::array<OfferId, 6> near_{};
};

}  // namespace kestrel
