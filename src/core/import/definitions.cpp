#include "core/import/definitions.hpp"

namespace kestrel {

void Definitions::add(Reference reference, Home home, Label label) {
  const auto [group, places] = reference;
  count_ += count_bits(places);
  if (home.labelling == Labelling::different) {
    for (const unsigned place : SetBits{places}) {
      labels_[prefix_id(group, place)].assign(label.begin(), label.end());
    }
  }
  const std::size_t chunk = group / chunk_size;
  if (chunk >= groups_.size()) groups_.resize(chunk + 1);
  if (!groups_[chunk]) groups_[chunk] = std::make_unique<std::array<Group, chunk_size>>();

  auto& [first, strays] = *find(group);
  Segment* segment = &first;
  while (segment != nullptr && segment->places != 0 && segment->home != home) {
    segment = after(*segment);
  }
  if (segment == nullptr && std::has_single_bit(places)) {
    strays.add(lowest_bit(places), home);
    return;
  }
  if (segment == nullptr && std::has_single_bit(first.places)) {
    strays.add(lowest_bit(std::exchange(first.places, 0)), first.home);
    segment = &first;
  } else if (segment == nullptr) {
    const std::uint32_t number = allocate();
    segment = &other(number);
    *segment = {.next = std::exchange(first.next, number)};
  }
  segment->places |= places;
  segment->home = home;
  if (count_bits(segment->places) > count_bits(first.places)) {
    std::swap(first.places, segment->places);
    std::swap(first.home, segment->home);
  }
}

void Definitions::remove(Reference reference) {
  count_ -= count_bits(reference.places);
  if (!labels_.empty()) {
    for (const unsigned place : SetBits{reference.places}) {
      labels_.erase(prefix_id(reference.group, place));
    }
  }
  Group& known = *find(reference.group);
  known.strays.remove(reference.places);
  Segment* last_kept = &known.first;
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
  const auto mark = [&](Home home, PrefixMask places) {
    in_use[home.page] |= home.ours(places).prefixes;
  };
  for (std::uint32_t group = 0; group < groups_.size() * chunk_size; ++group) {
    for_each({group, ~PrefixMask{0}}, mark);
  }
}

std::uint32_t Definitions::allocate() {
  if (first_free_ != 0) return std::exchange(first_free_, other(first_free_).next);
  if (others_used_ % chunk_size == 0) {
    others_.push_back(std::make_unique<std::array<Segment, chunk_size>>());
  }
  return ++others_used_;
}

}  // namespace kestrel
