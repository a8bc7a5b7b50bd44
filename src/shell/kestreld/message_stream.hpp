#pragma once

#include <vector>

#include "core/base/bytes.hpp"

namespace kestrel {

// Where the BGP messages that one thread writes to a socket have got to, so that another can go on
// from there without spoiling them.
class MessageStream {
 public:
  // The socket has taken the first `taken` of `bytes`, which end with a whole message or are one
  // probe (Connection::probe()).
  void note_write(Bytes bytes, std::size_t taken);

  // What a neighbor would take for a sign of life: the rest of the present message, or a KEEPALIVE.
  [[nodiscard]] Bytes sign_of_life() const;
  // False if the stream is spoilt, as only a part of a KEEPALIVE was taken.
  [[nodiscard]] bool note_sign_of_life(std::size_t taken);
  // How many bytes of the writer's next write have already gone that way.
  std::size_t take_lead();

 private:
  std::vector<std::uint8_t> rest_of_message_;
  std::size_t marker_sent_ = 0;  // as probes
  std::size_t lead_ = 0;
};

}  // namespace kestrel
