#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <vector>

#include "core/table/ids.hpp"
#include "core/wire/group_messages.hpp"

namespace kestrel {

// Which of our prefixes the places of one neighbor's groups stand for.
//
// We take a new group over as a page, place for place, so a group is mostly one *segment*. Each
// prefix that we knew before, from another origin, adds one.
class Definitions {
 public:
  // How the neighbor's label compares with the one in our table.
  enum class Labelling : std::uint8_t { empty, same, different };

  // Places that lie in one page of ours, all at the same distance from their own numbers.
  struct Segment {
    PrefixMask places = 0;
    PageId page : 19 = 0;
    unsigned rotation : 6 = 0;
    Labelling labelling : 2 = Labelling::empty;
    Family family : 1 = Family::ipv4;
    std::uint32_t next = 0;  // in `others_`, from 1

    [[nodiscard]] PrefixGroup ours(PrefixMask of) const { return {page, std::rotl(of, rotation)}; }
  };

  explicit Definitions(std::uint32_t limit) : limit_{limit} {}

  [[nodiscard]] std::uint32_t limit() const { return limit_; }
  [[nodiscard]] bool has_room_for(PrefixMask places) const {
    return count_ + count_bits(places) <= limit_;
  }
  // The group's largest segment, which has no places if nothing is defined.
  [[nodiscard]] Segment main_segment(std::uint32_t group) const {
    const Segment* first = first_of(group);
    return first == nullptr ? Segment{} : *first;
  }
  void prefetch(std::uint32_t group) const {
    if (const Segment* first = first_of(group)) prefetch_line(first);
  }

  void prefetch_others(std::uint32_t group) const {
    const Segment* first = first_of(group);
    if (first != nullptr && first->next != 0) prefetch_line(after(*first));
  }

  // Calls `visit(segment, places)` for the defined ones of the places, and returns the others.
  template <typename Visit>
  PrefixMask for_each(Reference reference, const Visit& visit) const {
    PrefixMask rest = reference.places;
    for (const Segment* segment = first_of(reference.group); segment != nullptr && rest != 0;
         segment = after(*segment)) {
      if (const PrefixMask places = segment->places & rest; places != 0) visit(*segment, places);
      rest &= ~segment->places;
    }
    return rest;
  }
  // For a place whose labelling is `different`.
  [[nodiscard]] Label label_of(std::uint32_t group, unsigned place) const {
    return labels_.at(prefix_id(group, place));
  }

  // The places must be undefined.
  void add(std::uint32_t group, Segment segment, Label label);
  // They must be defined.
  void remove(Reference reference);
  // Adds our prefixes that have a place to `in_use`, which is by page.
  void mark(std::vector<PrefixMask>& in_use) const;

 private:
  static constexpr std::size_t chunk_size = 256;
  using Chunk = std::array<Segment, chunk_size>;

  [[nodiscard]] Segment* first_of(std::uint32_t group) const {
    const std::size_t chunk = group / chunk_size;
    if (chunk >= firsts_.size() || !firsts_[chunk]) return nullptr;
    return &(*firsts_[chunk])[group % chunk_size];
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
  std::vector<std::unique_ptr<Chunk>> firsts_;  // by group
  std::vector<std::unique_ptr<Chunk>> others_;
  std::uint32_t others_used_ = 0;
  std::uint32_t first_free_ = 0;
  boost::unordered_flat_map<std::uint32_t, std::vector<std::uint8_t>> labels_;
};

}  // namespace kestrel
