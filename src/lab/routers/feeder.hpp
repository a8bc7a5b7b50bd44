#pragma once

#include <optional>

#include "core/base/buffer.hpp"
#include "lab/scenario/conditions.hpp"
#include "lab/support/bgp.hpp"
#include "shell/io/acceptor.hpp"

namespace kestrel::lab {

// The customer behind a member, which announces those of its prefixes that have a path. Any make
// of daemon can learn them so. It speaks just enough BGP: it waits to be dialled, has no hold
// timer, and ignores what it is sent.
class Feeder {
 public:
  Feeder(EventLoop& loop, const Conditions& conditions, MemberIndex member);

  [[nodiscard]] Endpoint endpoint() const;
  // Tells the router what has been withdrawn or announced since the last call.
  void update();

 private:
  using Originations = std::span<const OriginationIndex>;

  void start(FileDescriptor connection);
  void write_updates(Originations originations, Bytes attributes);
  [[nodiscard]] bgp::Stream attributes_of(const Origination& origination) const;
  void transfer();

  EventLoop& loop_;
  const Conditions& conditions_;
  std::vector<std::vector<OriginationIndex>> sets_;  // with the same attributes
  std::vector<bool> is_announced_;                   // in that order
  Acceptor acceptor_;
  FileDescriptor connection_;
  std::optional<EventLoop::Watch> watch_;
  Buffer output_;
};

}  // namespace kestrel::lab
