#include "shell/kestreld/message_stream.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "core/wire/message.hpp"

namespace kestrel {
namespace {

// From any place in its marker: the rest of a KEEPALIVE, and then the bytes before that place.
constexpr auto keepalive_and_marker = [] {
  std::array<std::uint8_t, header_size + marker_size> bytes{};
  bytes.fill(0xff);
  bytes[marker_size] = 0;
  bytes[marker_size + 1] = header_size;
  bytes[marker_size + 2] = std::to_underlying(MessageType::keepalive);
  return bytes;
}();

}  // namespace

void MessageStream::note_write(Bytes bytes, std::size_t taken) {
  if (bytes.size() == 1 && rest_of_message_.empty()) {
    marker_sent_ += taken;
    return;
  }
  std::size_t end = taken == bytes.size() ? taken : rest_of_message_.size();
  if (const std::size_t probed = std::exchange(marker_sent_, 0); probed > 0 && end == 0) {
    end = load_big_u16(&bytes[marker_size - probed]) - probed;
  }
  while (end < taken) end += load_big_u16(&bytes[end + marker_size]);
  const Bytes rest = bytes.subspan(taken, end - taken);
  rest_of_message_ = std::vector(rest.begin(), rest.end());
}

Bytes MessageStream::sign_of_life() const {
  if (!rest_of_message_.empty()) return rest_of_message_;
  return Bytes{keepalive_and_marker}.subspan(marker_sent_, header_size);
}

bool MessageStream::note_sign_of_life(std::size_t taken) {
  if (rest_of_message_.empty()) return taken == header_size;
  rest_of_message_.erase(rest_of_message_.begin(),
                         rest_of_message_.begin() + static_cast<std::ptrdiff_t>(taken));
  lead_ += taken;
  return true;
}

std::size_t MessageStream::take_lead() { return std::exchange(lead_, 0); }

}  // namespace kestrel
