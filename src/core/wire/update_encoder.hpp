#pragma once

#include "core/base/attributes.hpp"
#include "core/base/buffer.hpp"
#include "core/wire/nlri.hpp"

namespace kestrel {

// An UPDATE that lacks only its prefixes. It reuses its memory from one set() to the next.
class UpdateTemplate {
 public:
  void set(const Attributes& attributes, Family family, bool four_byte_as);

  // The size of a message without prefixes.
  [[nodiscard]] std::size_t size() const { return size_; }
  // Where the next hop is in each message.
  [[nodiscard]] std::size_t next_hop_offset() const { return next_hop_offset_; }

  // Appends messages for all the prefixes, and returns how many. Each prefix must fit within
  // `message_limit`.
  std::size_t write(Bytes prefixes, std::size_t message_limit, Buffer& out) const;

  bool operator==(const UpdateTemplate& other) const;

 private:
  Buffer attributes_;
  Buffer mp_reach_lead_;  // the attribute's value up to its prefixes; empty in the classic form
  std::size_t size_ = 0;
  std::size_t next_hop_offset_ = 0;
};

// Appends messages that withdraw all the prefixes, and returns how many.
std::size_t encode_withdrawals(Nlri nlri, Buffer& out);
void encode_end_of_rib(Family family, Buffer& out);

}  // namespace kestrel
