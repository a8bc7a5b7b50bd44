#pragma once

#include "core/base/attributes.hpp"
#include "core/base/buffer.hpp"
#include "core/base/label.hpp"
#include "core/base/padding.hpp"
#include "core/wire/attribute_types.hpp"
#include "core/wire/nlri.hpp"

namespace kestrel {

// A view of all that an UPDATE needs besides its prefixes.
struct EncodedRoute {
  Bytes mp_reach_lead;
  Bytes attributes;

  // As UpdateTemplate::write(), given the bytes that the largest message leaves for prefixes.
  std::size_t write(Bytes prefixes, std::size_t room, Buffer& out) const;
};

// An UPDATE that lacks only its prefixes. It reuses its memory from one set() to the next.
class UpdateTemplate {
 public:
  void set(const Attributes& attributes, Family family, bool four_byte_as);

  // The most by which a label makes a message longer.
  static constexpr std::size_t room_for_a_label = 4 + largest_label;

  // The size of a message without prefixes or a label.
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] EncodedRoute encoded() const {
    return {mp_reach_lead_.bytes(), attributes_.bytes()};
  }
  // Where the next hop is in each message.
  [[nodiscard]] std::size_t next_hop_offset() const { return next_hop_offset_; }

  // Appends messages for all the prefixes, and returns how many. Each prefix must fit within
  // `message_limit`. The label goes before the route's own communities.
  std::size_t write(Bytes prefixes, std::size_t message_limit, Buffer& out, Label label = {}) const;
  // The same, but quicker. The prefixes and the label must be padded.
  std::size_t write_padded(Bytes prefixes, std::size_t message_limit, Buffer& out,
                           Label label) const;

  bool operator==(const UpdateTemplate& other) const;

 private:
  // Where COMMUNITIES is or would be in `attributes_`.
  struct Gap {
    std::size_t start = 0;
    std::size_t value = 0;
    std::size_t end = 0;
    std::uint8_t flags = attribute_flag::optional_transitive;
  };

  [[nodiscard]] const Gap& gap() const { return gap_ ? *gap_ : find_gap(); }
  const Gap& find_gap() const;
  [[nodiscard]] std::size_t attributes_size(Label label) const;
  template <auto copy>
  std::uint8_t* write_attributes(Label label, std::uint8_t* out) const;

  Buffer attributes_;
  mutable std::optional<Gap> gap_;  // found when a label first needs it
  Buffer mp_reach_lead_;  // the attribute's value up to its prefixes; empty in the classic form
  std::size_t size_ = 0;
  std::size_t next_hop_offset_ = 0;
};

// The bytes of prefixes that go in one message, which has this size without them.
std::size_t room_for_prefixes(std::size_t size, std::size_t message_limit);
std::size_t room_for_withdrawals();

// Appends messages that withdraw all the prefixes, and returns how many.
std::size_t encode_withdrawals(Nlri nlri, Buffer& out);
void encode_end_of_rib(Family family, Buffer& out);

}  // namespace kestrel
