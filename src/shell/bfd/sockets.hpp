#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "core/base/file_descriptor.hpp"
#include "shell/bfd/speaker.hpp"

namespace kestrel::bfd {

// The UDP sockets that a set of peers needs. A copy shares them.
//
// We never take a port from another daemon. And where only optional peers need one, a daemon that
// starts later may bind it too, whereupon has_rival() tells us to leave. A peer that must stay
// then gets connected sockets, to which Linux gives that neighbor's packets and no others.
class Sockets {
 public:
  using Deliver = std::function<void(const Envelope&, Bytes, Instant arrival)>;

  Sockets() = default;
  // Takes over from `earlier` those that it still needs. `own_port` is 0 for the standard ports.
  Sockets(const std::vector<Peer>& peers, std::uint16_t own_port, const Sockets& earlier);

  // Why a peer has no sockets, by its name.
  [[nodiscard]] const std::map<std::string, std::string>& refusals() const { return refusals_; }
  [[nodiscard]] bool has_rival() const;
  [[nodiscard]] bool stays_beside_rival(std::string_view name) const {
    return stayers_.contains(name);
  }
  [[nodiscard]] std::vector<int> receiving_descriptors() const;
  // Returns how many packets there were. None can have arrived before `last_drain`.
  [[nodiscard]] std::size_t drain(const Deliver& deliver, Instant last_drain) const;
  void send(const Peer& peer, std::uint16_t port, const Packet& packet) const;

 private:
  struct Socket {
    std::shared_ptr<FileDescriptor> descriptor;
    bool can_yield = false;
  };
  struct Key {
    Endpoint local;  // port 0 stands for a sending socket on a port of our choice
    unsigned scope = 0;
    std::optional<Address> neighbor;  // to which it is connected

    auto operator<=>(const Key&) const = default;
  };

  // These three throw std::system_error, naming the address.
  void provide_for(const Peer& peer, const Sockets& earlier);
  [[nodiscard]] Socket take_or_open(const Key& key, const Sockets& earlier) const;
  [[nodiscard]] FileDescriptor open(const Key& key, const Sockets& earlier) const;

  std::map<Key, Socket> sockets_;
  std::map<std::string, std::string> refusals_;
  std::set<std::string, std::less<>> stayers_;
  std::uint16_t own_port_ = 0;
};

}  // namespace kestrel::bfd
