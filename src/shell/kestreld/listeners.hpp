#pragma once

#include <functional>
#include <map>
#include <memory>

#include "core/config/config.hpp"
#include "shell/io/acceptor.hpp"

namespace kestrel {

// The sockets on which neighbors reach us.
class Listeners {
 public:
  Listeners(EventLoop& loop, Acceptor::Handler on_accepted)
      : loop_{loop}, on_accepted_{std::move(on_accepted)} {}

  // If it throws std::system_error, the earlier configuration is still in force.
  void configure(const Config& config);
  // After a refused reload. It only logs a failure.
  void restore(const Config& config);
  void close() { listeners_.clear(); }

 private:
  using Passwords = std::map<Prefix, std::string>;

  void listen_on(const std::vector<Endpoint>& endpoints);
  void change_keys(const Passwords& before, const Passwords& after);

  EventLoop& loop_;
  Acceptor::Handler on_accepted_;
  std::map<Endpoint, std::unique_ptr<Acceptor>> listeners_;
  std::vector<Endpoint> endpoints_;
  Passwords passwords_;
};

}  // namespace kestrel
