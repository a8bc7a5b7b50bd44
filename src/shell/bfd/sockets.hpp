#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "core/base/file_descriptor.hpp"
#include "shell/bfd/speaker.hpp"

namespace kestrel::bfd {

// The UDP sockets that a set of peers needs. A copy shares them.
class Sockets {
 public:
  using Deliver = std::function<void(const Envelope&, Bytes)>;

  Sockets() = default;
  // Takes over from `earlier` those that it still needs. `own_port` is 0 for the standard ports.
  // Throws std::system_error, naming the address, if one cannot be had.
  Sockets(const std::vector<Peer>& peers, std::uint16_t own_port, const Sockets& earlier);

  [[nodiscard]] std::vector<int> receiving_descriptors() const;
  void drain(const Deliver& deliver) const;
  void send(const Peer& peer, std::uint16_t port, const Packet& packet) const;

 private:
  using Socket = std::shared_ptr<FileDescriptor>;
  // Port 0 stands for a sending socket on a port of our choice.
  using Key = std::pair<Endpoint, unsigned>;

  void open(const Key& key, const Sockets& earlier);

  std::map<Key, Socket> sockets_;
  std::uint16_t own_port_ = 0;
};

}  // namespace kestrel::bfd
