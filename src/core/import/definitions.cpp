#include "core/import/definitions.hpp"

namespace kestrel {

void Definitions::add(std::uint32_t group, Segment segment, Label label) {
  count_ += count_bits(segment.places);
  if (segment.labelling == Labelling::different) {
    for (const unsigned place : SetBits{segment.places}) {
      labels_[prefix_id(group, place)].assign(label.begin(), label.end());
    }
  }
  const std::size_t chunk = group / chunk_size;
  if (chunk >= firsts_.size()) firsts_.resize(chunk + 1);
  if (!firsts_[chunk]) firsts_[chunk] = std::make_unique<Chunk>();

  Segment& first = *first_of(group);
  const auto is_alike = [&](const Segment& one) {
    return one.page == segment.page && one.rotation == segment.rotation &&
           one.labelling == segment.labelling;
  };
  Segment* home = &first;
  while (home != nullptr && home->places != 0 && !is_alike(*home)) home = after(*home);
  if (home == nullptr) {
    const std::uint32_t number = allocate();
    home = &other(number);
    *home = Segment{};
    home->next = std::exchange(first.next, number);
  }
  segment.places |= home->places;
  segment.next = home->next;
  *home = segment;
  if (home != &first && count_bits(home->places) > count_bits(first.places)) {
    std::swap(first, *home);
    std::swap(first.next, home->next);
  }
}

void Definitions::remove(Reference reference) {
  count_ -= count_bits(reference.places);
  if (!labels_.empty()) {
    for (const unsigned place : SetBits{reference.places}) {
      labels_.erase(prefix_id(reference.group, place));
    }
  }
  Segment* last_kept = first_of(reference.group);
  last_kept->places &= ~reference.places;
  while (Segment* segment = after(*last_kept)) {
    segment->places &= ~reference.places;
    if (segment->places != 0) {
      last_kept = segment;
      continue;
    }
    const std::uint32_t number = std::exchange(last_kept->next, segment->next);
    segment->next = std::exchange(first_free_, number);
  }
}

void Definitions::mark(std::vector<PrefixMask>& in_use) const {
  for (const auto* chunks : {&firsts_, &others_}) {
    for (const std::unique_ptr<Chunk>& chunk : *chunks) {
      if (!chunk) continue;
      for (const Segment& segment : *chunk) {
        if (segment.places != 0) in_use[segment.page] |= segment.ours(segment.places).prefixes;
      }
    }
  }
}

std::uint32_t Definitions::allocate() {
  if (first_free_ != 0) return std::exchange(first_free_, other(first_free_).next);
  if (others_used_ % chunk_size == 0) others_.push_back(std::make_unique<Chunk>());
  return ++others_used_;
}

}  // namespace kestrel
