#pragma once

#include <algorithm>
#include <array>
#include <boost/container/deque.hpp>
#include <boost/container/static_vector.hpp>
#include <memory>
#include <utility>
#include <variant>
#include <vector>

#include "core/base/bits.hpp"
#include "core/base/prefetch.hpp"

namespace kestrel {

// An endless array, blank at first, in which elements that lie together are mostly equal.
//
// An edit *opens* a tile of 64 elements. If more are open than the owner allows, the one that was
// opened first is *folded*: each of its values is then stored once, with a mask of its places.
template <typename T>
class FoldedArray {
 public:
  [[nodiscard, gnu::always_inline]] T operator[](std::size_t index) const {
    if (const Flat* flat = if_open(index / width)) [[likely]]
      return (*flat)[index % width];
    return look_up(index / width, index % width);
  }
  // The reference lasts until another element is edited.
  [[gnu::always_inline]] T& edit(std::size_t index) {
    Flat* const flat = if_open(index / width);
    return (flat != nullptr ? *flat : open(index / width))[index % width];
  }
  void set(std::size_t index, T value) {
    if ((*this)[index] != value) edit(index) = value;
  }
  void prefetch(std::size_t index) const {
    if (const Flat* flat = if_open(index / width)) prefetch_line(&(*flat)[index % width]);
  }
  // Replaces every element by `change(element)`, which must leave blank ones as they are.
  template <typename Change>
  void transform(const Change& change) {
    for (std::size_t tile = 0; tile < open_.size(); ++tile) {
      const T* const only = open_[tile] ? nullptr : if_uniform(tile);
      if (only != nullptr && change(*only) == *only) continue;
      for (T& value : open_[tile] ? *open_[tile] : open(tile)) value = change(value);
    }
  }

  // Folds what is open beyond that, now and later.
  void keep_open(std::size_t bytes) {
    most_open_ = std::max<std::size_t>(1, bytes / sizeof(Flat));
    while (opened_.size() > most_open_) fold_oldest();
  }
  void fold_all() {
    while (!opened_.empty()) fold_oldest();
  }
  // Without the open tiles.
  [[nodiscard]] std::size_t folded_bytes() const {
    return folded_.size() * sizeof(Folded) + bytes_beside_;
  }

 private:
  static constexpr std::size_t width = 64;
  static constexpr T blank{};
  using Flat = std::array<T, width>;
  struct Part {
    T value;
    std::uint64_t places = 0;
  };
  using Parts = std::unique_ptr<Part[]>;  // as many as cover all places
  using Folded = std::variant<T, Parts, std::unique_ptr<Flat>>;
  // NOLINTNEXTLINE(bugprone-sizeof-expression): more parts would outgrow the flat tile
  static constexpr std::size_t most_parts = sizeof(Flat) / sizeof(Part);

  [[nodiscard, gnu::always_inline]] Flat* if_open(std::size_t tile) const {
    return tile < open_.size() ? open_[tile].get() : nullptr;
  }
  [[nodiscard]] const T* if_uniform(std::size_t tile) const {
    return tile < folded_.size() ? std::get_if<T>(&folded_[tile]) : &blank;
  }

  [[nodiscard, gnu::noinline]] T look_up(std::size_t tile, std::size_t place) const {
    if (tile >= folded_.size()) return {};
    const Folded& folded = folded_[tile];
    if (const T* only = std::get_if<T>(&folded)) return *only;
    if (const auto* flat = std::get_if<std::unique_ptr<Flat>>(&folded)) return (**flat)[place];
    const Part* part = std::get_if<Parts>(&folded)->get();
    while ((part->places & bit(place)) == 0) ++part;
    return part->value;
  }

  [[gnu::noinline]] Flat& open(std::size_t tile) {
    if (opened_.size() == most_open_) fold_oldest();
    if (tile >= open_.capacity()) open_.reserve(tile + tile / 4 + 1);
    if (tile >= open_.size()) open_.resize(tile + 1);
    open_[tile] = unfold(tile < folded_.size() ? std::exchange(folded_[tile], T{}) : T{});
    opened_.push_back(static_cast<std::uint32_t>(tile));
    return *open_[tile];
  }

  std::unique_ptr<Flat> unfold(Folded folded) {
    if (auto* flat = std::get_if<std::unique_ptr<Flat>>(&folded)) {
      bytes_beside_ -= sizeof(Flat);
      return std::move(*flat);
    }
    auto flat = std::make_unique<Flat>();
    if (const T* only = std::get_if<T>(&folded)) {
      flat->fill(*only);
      return flat;
    }
    const Part* part = std::get_if<Parts>(&folded)->get();
    for (std::uint64_t done = 0; ~done != 0; done |= part++->places) {
      for (const unsigned place : SetBits{part->places}) (*flat)[place] = part->value;
      bytes_beside_ -= sizeof(Part);
    }
    return flat;
  }

  void fold_oldest() {
    const std::size_t tile = opened_.front();
    opened_.pop_front();
    while (folded_.size() <= tile) folded_.emplace_back(T{});
    folded_[tile] = fold(std::move(open_[tile]));
  }

  Folded fold(std::unique_ptr<Flat> flat) {
    boost::container::static_vector<Part, most_parts> parts;
    for (unsigned place = 0; place < width; ++place) {
      const auto known = std::ranges::find(parts, (*flat)[place], &Part::value);
      if (known != parts.end()) {
        known->places |= bit(place);
      } else if (parts.size() < most_parts) {
        parts.push_back({(*flat)[place], bit(place)});
      } else {
        bytes_beside_ += sizeof(Flat);
        return flat;
      }
    }
    if (parts.size() == 1) return parts.front().value;
    Parts kept = std::make_unique<Part[]>(parts.size());
    std::ranges::copy(parts, kept.get());
    bytes_beside_ += parts.size() * sizeof(Part);
    return kept;
  }

  std::vector<std::unique_ptr<Flat>> open_;        // by tile
  boost::container::deque<Folded> folded_;         // by tile
  boost::container::deque<std::uint32_t> opened_;  // the open tiles, the oldest first
  std::size_t most_open_ = SIZE_MAX;
  std::size_t bytes_beside_ = 0;  // that folded tiles point to
};

}  // namespace kestrel
