#pragma once

#include <expected>
#include <span>

#include "core/base/label.hpp"
#include "core/wire/message.hpp"
#include "core/wire/nlri.hpp"

// The messages of docs/route-groups.md.

namespace kestrel {

enum class GroupMessage : std::uint8_t { define = 1, announce, withdraw, forget };

inline constexpr std::uint32_t group_count = 1U << 19;

// Some places of a group.
struct Reference {
  std::uint32_t group = 0;
  std::uint64_t places = 0;

  [[nodiscard]] bool is_valid() const { return group < group_count && places != 0; }
};
inline constexpr std::size_t reference_size = 12;
// A message is acted on in one go. And a hold timer restarts only on a whole one, so on a slow link
// small ones are safer.
inline constexpr std::size_t references_in_a_message = 320;

// From `reference_size` bytes. It may not be valid.
inline Reference decode_reference(const std::uint8_t* bytes) {
  return {load_big_u32(bytes), load_big_u64(bytes + 4)};
}

// All of it is well-formed, and points into the message.
struct Definition {
  Reference reference;
  Nlri nlri;  // one prefix for each place
  std::uint64_t starts = 0;
  Bytes labels;  // for each start, a count and the communities

  // Calls `visit(places, label)` for each label, and for the places that are below all starts.
  template <typename Visit>
  void for_each_label(const Visit& visit) const {
    Reader reader{labels};
    Label label;
    std::uint64_t rest = reference.places;
    for (std::uint64_t later = starts;; later &= later - 1) {
      const std::uint64_t part = rest & ((later & -later) - 1);
      if (part != 0) visit(part, label);
      if (later == 0) return;
      rest &= ~part;
      label = reader.take(reader.u8() * community_size);
    }
  }
};

// The receiver may have to copy a specimen for each place, so a few bytes could cost it gigabytes.
inline constexpr std::size_t largest_specimen = 1024;

// What precedes the references in an ANNOUNCE.
struct Specimen {
  Bytes update;
  bool is_labelled = false;
};

std::unexpected<Notification> malformed_groups(std::string_view why);

std::expected<Reference, Notification> read_reference(Reader& reader);
std::expected<Definition, Notification> read_definition(Reader& reader);
std::expected<Specimen, Notification> read_specimen(Reader& reader);

// Takes the first message off `input`, and gives its references, unchecked, if it is a whole
// ANNOUNCE or WITHDRAW.
Bytes peek_at_references(Bytes& input);

// Returns the offset that finish_message() needs.
std::size_t begin_message(GroupMessage kind, Buffer& out);
void encode(const Definition& definition, Buffer& out);
// These append as many messages as the references need, and return how many.
std::size_t encode_references(GroupMessage kind, std::span<const Reference> references,
                              Buffer& out);
std::size_t encode_announcements(Specimen specimen, std::span<const Reference> references,
                                 Buffer& out);

}  // namespace kestrel
