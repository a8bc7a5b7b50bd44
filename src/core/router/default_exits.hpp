#pragma once

#include <memory>
#include <vector>

#include "core/base/address.hpp"
#include "core/policy/filter.hpp"

namespace kestrel {

class NetworkView;
class Selection;

// A reflector that originates a default route reflects no other. A client on its way to the exit
// would therefore send the packets back, so that client gets the exit as the route's next hop.
class DefaultExits {
 public:
  DefaultExits() = default;
  // `multipath` is the most routes that share our traffic.
  DefaultExits(const Selection& selection, const NetworkView& host, unsigned multipath);

  [[nodiscard]] bool empty() const { return exits_.empty(); }
  // The client's export rules, with a first rule for each family in which it may be on the way.
  [[nodiscard]] std::shared_ptr<const Filter> rules_for(const Address& client,
                                                        std::shared_ptr<const Filter> rules) const;

  bool operator==(const DefaultExits& other) const { return exits_ == other.exits_; }

 private:
  struct Exit {
    Family family{};  // of the default route
    Address next_hop;
    Address sender;

    bool operator==(const Exit&) const = default;
  };

  [[nodiscard]] bool is_on_the_way(const Address& client, const Exit& exit) const;

  const NetworkView* host_ = nullptr;
  std::vector<Exit> exits_;
};

}  // namespace kestrel
