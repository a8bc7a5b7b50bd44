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

  // Some of a definition's places.
  struct Part {
    Track track;
    PrefixMask places = 0;
    PrefixMask new_places = 0;  // those whose prefixes we did not know
  };

  explicit GroupPlacer(PrefixIndex& index) : index_{index} {}

  // Starts loading the pages in which these will probably be found.
  void prefetch(std::span<const Definition> definitions);
  // `expected` is where the rest of the group lies, if that is known. False if the index is full.
  bool place(const Definition& definition, Track expected);
  // Afterwards.
  [[nodiscard]] std::span<const Part> parts() const { return parts_; }

 private:
  void hash_the_rest(PrefixMask places, const std::uint8_t* encoded);
  PrefixId find_or_insert(PrefixMask places, const std::uint8_t* encoded);
  PrefixMask insert_run(PrefixMask places, Nlri& rest);
  void note(Track track, PrefixMask places, bool are_new);

  PrefixIndex& index_;
  Buffer nlri_;
  Family family_ = Family::ipv4;
  Track main_;
  bool has_hashes_ = false;
  std::array<std::uint32_t, page_size + PrefixIndex::hashes_read_ahead> hashes_{};  // by place
  std::vector<Part> parts_;
  std::vector<std::uint32_t> guesses_;  // hashes, and then ids
};

}  // namespace kestrel
