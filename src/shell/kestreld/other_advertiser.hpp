#pragma once

#include <array>
#include <optional>

#include "core/base/bytes.hpp"
#include "core/base/file_descriptor.hpp"
#include "core/base/time.hpp"
#include "shell/io/event_loop.hpp"

namespace kestrel {

// What other programs on this host, such as radvd, advertise on one link. Their advertisements have
// the same source as ours, so ours replace theirs (RFC 4861 §6.3.4), and must say the same.
//
// They need not loop theirs back, so this taps the link, which costs every packet on it some time.
class OtherAdvertiser {
 public:
  using Header = std::array<std::uint8_t, 16>;  // an advertisement before its options

  // These two throw std::system_error.
  static FileDescriptor open_tap();
  OtherAdvertiser(EventLoop& loop, unsigned interface);

  [[nodiscard]] unsigned interface() const { return interface_; }
  // For an advertisement that came to us by another way than the link.
  void note(const Header& header);
  // The header for an advertisement of ours that is sent now: their last with what is left of its
  // lifetime, or else one that says nothing.
  Header next_header();
  FileDescriptor release_tap();

 private:
  void read_tap();

  unsigned interface_;
  FileDescriptor tap_;
  std::optional<EventLoop::Watch> watch_;
  Header ours_{};
  Header theirs_{};
  Instant their_expiry_;
};

}  // namespace kestrel
