#pragma once

#include <array>

#include "core/table/prefix_index.hpp"
#include "core/wire/group_messages.hpp"

namespace kestrel {

// Finds or makes ids for the prefixes of a definition.
//
// New prefixes get a page of their own and keep their places in it, so an origin's pages are the
// same throughout a mesh. Known ones are then expected beside each other, and are not hashed.
class GroupPlacer {
 public:
  // A page of ours, and how far its places are from the group's.
  struct Track {
    PageId page = page_of(PrefixIndex::absent);
    unsigned rotation = 0;

    [[nodiscard]] PrefixId id_for(unsigned place) const {
      return prefix_id(page, (place + rotation) % page_size);
    }
    bool operator==(const Track&) const = default;
  };

  explicit GroupPlacer(PrefixIndex& index) : index_{index} {}

  // `expected` is where the rest of the group lies, if that is known. False if the index is full.
  bool place(const Definition& definition, Track expected);
  // Afterwards: narrows `places` to those on the track of the lowest, and returns it.
  Track narrow(PrefixMask& places) const;

 private:
  struct Part {
    Track track;
    PrefixMask places = 0;
  };

  void hash_the_rest(PrefixMask places, const std::uint8_t* encoded);
  PrefixId find_or_insert(PrefixMask places, const std::uint8_t* encoded);
  void note(Track track, PrefixMask places);

  PrefixIndex& index_;
  Buffer nlri_;
  Family family_ = Family::ipv4;
  Track main_;
  bool has_hashes_ = false;
  std::array<std::uint32_t, page_size> hashes_{};
  std::vector<Part> parts_;
};

}  // namespace kestrel
