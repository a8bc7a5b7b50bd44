#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <optional>
#include <vector>

#include "core/import/homes.hpp"
#include "core/wire/group_messages.hpp"

namespace kestrel {

// Which of our prefixes the places of one neighbor's groups stand for.
//
// We take a new group over as a page, place for place, so a group is mostly one *segment*: places
// with one home. A prefix that we knew before, from another origin, is a stray.
class Definitions {
 public:
  explicit Definitions(std::uint32_t limit) : limit_{limit} {}

  [[nodiscard]] std::uint32_t limit() const { return limit_; }
  [[nodiscard]] bool has_room_for(PrefixMask places) const {
    return count_ + count_bits(places) <= limit_;
  }
  // That of the group's largest segment.
  [[nodiscard]] std::optional<Home> main_home(std::uint32_t group) const {
    const Group* known = find(group);
    if (known == nullptr || known->first.places == 0) return std::nullopt;
    return known->first.home;
  }
  void prefetch(std::uint32_t group) const {
    if (const Group* known = find(group)) prefetch_line(known);
  }
  // After that: where the rest of these places are.
  void prefetch_others(Reference reference) const {
    const Group* known = find(reference.group);
    if (known == nullptr || (reference.places & ~known->first.places) == 0) return;
    if (const PrefixMask strays = reference.places & known->strays.places(); strays != 0) {
      prefetch_line(&known->strays.home_of(lowest_bit(strays)));
    }
    if (known->first.next != 0) prefetch_line(after(known->first));
  }

  // Calls `visit(home, places)` for the defined ones of the places, and returns the others.
  template <typename Visit>
  [[gnu::always_inline]] PrefixMask for_each(Reference reference, const Visit& visit) const {
    const Group* known = find(reference.group);
    if (known == nullptr) return reference.places;
    PrefixMask rest = reference.places & ~known->strays.places();
    for (const Segment* segment = &known->first; segment != nullptr && rest != 0;
         segment = after(*segment)) {
      if (const PrefixMask places = segment->places & rest; places != 0) {
        visit(segment->home, places);
      }
      rest &= ~segment->places;
    }
    for (const unsigned place : SetBits{reference.places & known->strays.places()}) {
      visit(known->strays.home_of(place), bit(place));
    }
    return rest;
  }
  // For a place whose labelling is `different`.
  [[nodiscard]] Label label_of(std::uint32_t group, unsigned place) const {
    return labels_.at(prefix_id(group, place));
  }

  // The places must be undefined.
  void add(Reference reference, Home home, Label label);
  // They must be defined.
  void remove(Reference reference);
  // Adds our prefixes that have a place to `in_use`, which is by page.
  void mark(std::vector<PrefixMask>& in_use) const;

 private:
  struct Segment {
    PrefixMask places = 0;
    Home home{};
    std::uint32_t next = 0;  // in `others_`, from 1
  };
  struct alignas(32) Group {
    Segment first;
    Strays strays;
  };
  // Small, since a peer's few groups lie all over its numbers.
  static constexpr std::size_t chunk_size = 32;

  [[nodiscard]] Group* find(std::uint32_t group) const {
    const std::size_t chunk = group / chunk_size;
    if (chunk >= groups_.size() || !groups_[chunk]) return nullptr;
    return &(*groups_[chunk])[group % chunk_size];
  }
  [[nodiscard]] Segment& other(std::uint32_t number) const {
    return (*others_[(number - 1) / chunk_size])[(number - 1) % chunk_size];
  }
  [[nodiscard]] Segment* after(const Segment& segment) const {
    return segment.next == 0 ? nullptr : &other(segment.next);
  }
  std::uint32_t allocate();

  std::uint32_t limit_;
  std::size_t count_ = 0;
  std::vector<std::unique_ptr<std::array<Group, chunk_size>>> groups_;
  std::vector<std::unique_ptr<std::array<Segment, chunk_size>>> others_;
  std::uint32_t others_used_ = 0;
  std::uint32_t first_free_ = 0;
  boost::unordered_flat_map<std::uint32_t, std::vector<std::uint8_t>> labels_;
};

}  // namespace kestrel
