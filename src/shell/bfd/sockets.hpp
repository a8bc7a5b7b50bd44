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
//
// Each neighbor is sent to through a socket of its own. Packets that wait for ARP count against
// their socket's buffer, so absent neighbors would silence all who shared it.
class Sockets {
 public:
  using Deliver = std::function<void(const Envelope&, Bytes, Instant arrival)>;
  struct Key {
    Endpoint local;  // port 0 stands for one of our choice
    unsigned scope = 0;
    std::optional<Address> neighbor;  // the only one that it serves
    bool only_sends = false;

    auto operator<=>(const Key&) const = default;
  };
  // One that an upgrade hands over.
  struct Saved {
    Key key;
    int descriptor = -1;
    bool can_yield = false;

    void carry(auto& archive) {
      archive("local", key.local);
      archive("scope", key.scope);
      archive("neighbor", key.neighbor);
      archive("only sends", key.only_sends);
      archive("descriptor", descriptor);
      archive("can yield", can_yield);
    }
  };

  Sockets() = default;
  // Of copies of those. It serves only as `earlier`.
  explicit Sockets(std::span<const Saved> saved);
  // Takes over from `earlier` those that it still needs.
  Sockets(const std::vector<Peer>& peers, const Sockets& earlier);

  // Whether Linux may have dropped a packet, because those that wait fill a socket.
  [[nodiscard]] bool may_have_overflowed() const;
  // Why a peer has no sockets, by its name.
  [[nodiscard]] const std::map<std::string, std::string>& refusals() const { return refusals_; }
  // Whether a refusal was for lack of descriptors or memory, and not for a port that is taken.
  [[nodiscard]] bool lacks_resources() const { return lacks_resources_; }
  [[nodiscard]] bool has_rival() const;
  [[nodiscard]] bool stays_beside_rival(std::string_view name) const {
    return stayers_.contains(name);
  }
  [[nodiscard]] std::vector<int> receiving_descriptors() const;
  [[nodiscard]] std::vector<Saved> save() const;
  // Returns how many packets there were. None can have arrived before `last_drain`.
  [[nodiscard]] std::size_t drain(const Deliver& deliver, Instant last_drain) const;
  void send(const Peer& peer, std::uint16_t port, const Packet& packet) const;

 private:
  struct Socket {
    std::shared_ptr<FileDescriptor> descriptor;
    bool can_yield = false;
  };

  [[nodiscard]] static Key sender_for(const Peer& peer);
  [[nodiscard]] bool has_rival(const Key& key, const Sockets& earlier) const;
  // These four throw std::system_error, naming the address.
  void provide_for(const Peer& peer, const Sockets& earlier);
  // Returns the key of the socket that will serve, which is another beside a rival.
  Key add(const Key& key, const Peer& peer, const Sockets& earlier);
  [[nodiscard]] Socket take_or_open(const Key& key, const Peer& peer, const Sockets& earlier) const;
  [[nodiscard]] FileDescriptor open(const Key& key, const Sockets& earlier) const;

  std::map<Key, Socket> sockets_;
  std::map<std::string, std::string> refusals_;
  std::set<std::string, std::less<>> stayers_;
  bool lacks_resources_ = false;
};

}  // namespace kestrel::bfd
