#pragma once

#include <functional>
#include <map>

#include "core/config/config.hpp"
#include "core/fib/network_view.hpp"
#include "shell/kestreld/listener.hpp"

namespace kestrel {

// The sockets on which neighbors reach us.
class Listeners {
 public:
  Listeners(EventLoop& loop, const NetworkView& view, Acceptor::Handler on_accepted)
      : loop_{loop}, view_{view}, on_accepted_{std::move(on_accepted)} {}

  // If it throws std::system_error, the earlier configuration is still in force.
  void configure(const Config& config);
  // After a refused reload. It only logs a failure.
  void restore(const Config& config);
  // Linux answers a call by its routes, which cannot tell neighbors at one address apart. So our
  // addresses on their links have listeners that are bound to the link. Call it when those change.
  void follow_links();
  void close() { listeners_.clear(); }

 private:
  struct Place {
    Endpoint endpoint;
    unsigned link = 0;  // if it is bound to one

    auto operator<=>(const Place&) const = default;
  };

  [[nodiscard]] std::map<Place, Endpoint> places_on_links() const;
  void open(const Place& place);
  void listen_on(const std::vector<Endpoint>& endpoints);

  EventLoop& loop_;
  const NetworkView& view_;
  Acceptor::Handler on_accepted_;
  std::map<Place, Listener> listeners_;
  std::vector<Endpoint> endpoints_;
  PerFamily<ListenerLayout> layouts_;
  std::vector<SessionConfig> namesakes_;
};

}  // namespace kestrel
