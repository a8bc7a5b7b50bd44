#include "shell/kestreld/listeners.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "shell/io/log.hpp"
#include "shell/io/system_error.hpp"
#include "shell/io/tcp.hpp"
#include "shell/kestreld/link_lookup.hpp"
#include "shell/kestreld/tcp_options.hpp"

namespace kestrel {
namespace {

using Passwords = std::map<Prefix, std::string>;

void set_keys(int socket, Family family, const Passwords& before, const Passwords& after) {
  for (const auto& [callers, password] : before) {
    if (callers.family() == family && !after.contains(callers)) set_password(socket, callers, {});
  }
  for (const auto& [callers, password] : after) {
    if (callers.family() == family) set_password(socket, callers, password);
  }
}

void share_port(int socket) { set_option(socket, SOL_SOCKET, SO_REUSEPORT, 1); }

FileDescriptor open_listener(const Endpoint& endpoint, unsigned link, const Passwords& passwords) {
  FileDescriptor socket = open_bgp_socket(endpoint.address.family());
  if (link != 0) {
    share_port(socket.get());
    if (!set_option(socket.get(), SOL_SOCKET, SO_BINDTOIFINDEX, link))
      throw_errno("SO_BINDTOIFINDEX");
  }
  // Before listening, so that no unsigned connection can slip in.
  set_keys(socket.get(), endpoint.address.family(), {}, passwords);
  if (!begin_listen(socket, endpoint)) {
    const int error = errno;
    const char* hint = error == EACCES ? " (a port below 1024 needs CAP_NET_BIND_SERVICE)" : "";
    throw std::system_error{error, std::generic_category(),
                            fmt::format("cannot listen on {}{}", to_string(endpoint), hint)};
  }
  return socket;
}

}  // namespace

void Listeners::configure(const Config& config) {
  Passwords passwords;
  for (const NeighborConfig& neighbor : config.neighbors) {
    const SessionConfig& session = neighbor.session;
    if (session.password.empty()) continue;
    passwords[neighbor.range.value_or(Prefix::host(session.address))] = session.password;
  }
  try {
    listen_on(config.listen);
    change_keys(passwords_, passwords);
  } catch (const std::system_error&) {
    change_keys(passwords, passwords_);
    listen_on(endpoints_);
    follow_links();
    throw;
  }
  endpoints_ = config.listen;
  passwords_ = std::move(passwords);
  namesakes_.clear();
  for (const NeighborConfig& neighbor : config.neighbors) {
    const Address& address = neighbor.session.address;
    const bool is_scoped = address.family() == Family::ipv6 && !address.is_routable();
    if (!is_scoped && has_namesake_elsewhere(neighbor.session, config))
      namesakes_.push_back(neighbor.session);
  }
  follow_links();
}

// Each with the configured endpoint that it is a part of.
std::map<Listeners::Place, Endpoint> Listeners::places_on_links() const {
  std::map<Place, Endpoint> places;
  for (const SessionConfig& neighbor : namesakes_) {
    const unsigned link = view_.index_of(neighbor.interface);
    for (const LinkAddress& own : view_.addresses()) {
      if (own.interface != link || own.local.family() != neighbor.address.family() ||
          !own.subnet.contains(Prefix::host(neighbor.address)))
        continue;
      for (const Endpoint& endpoint : endpoints_) {
        if (endpoint.address == own.local || endpoint.address == Address{own.local.family(), {}})
          places[{{own.local, endpoint.port}, link}] = endpoint;
      }
    }
  }
  return places;
}

void Listeners::follow_links() {
  const std::map<Place, Endpoint> wanted = places_on_links();
  std::erase_if(listeners_, [&](const auto& entry) {
    return entry.first.link != 0 && !wanted.contains(entry.first);
  });
  for (const auto& [place, endpoint] : wanted) {
    const auto whole = listeners_.find({endpoint});
    if (whole == listeners_.end() || listeners_.contains(place)) continue;
    // Only now, so that a second daemon still finds the port taken.
    share_port(whole->second->descriptor());
    try {
      open(place);
    } catch (const std::system_error& error) {
      log_line(error.what());
    }
  }
}

void Listeners::open(const Place& place) {
  listeners_.emplace(
      place, std::make_unique<Acceptor>(
                 loop_, open_listener(place.endpoint, place.link, passwords_), on_accepted_));
}

void Listeners::restore(const Config& config) {
  try {
    configure(config);
  } catch (const std::system_error& error) {
    log_line(error.what());
  }
}

void Listeners::change_keys(const Passwords& before, const Passwords& after) {
  if (before == after) return;
  for (const auto& [place, listener] : listeners_) {
    set_keys(listener->descriptor(), place.endpoint.address.family(), before, after);
    // Connections in the queue have the old keys. This resets them, and keeps the port.
    shutdown(listener->descriptor(), SHUT_RD);
    checked(listen(listener->descriptor(), SOMAXCONN), "listen");
  }
}

// Old ones close first, since a wildcard and a single address cannot share a port.
void Listeners::listen_on(const std::vector<Endpoint>& endpoints) {
  if (endpoints != endpoints_)
    std::erase_if(listeners_, [](const auto& entry) { return entry.first.link != 0; });
  std::erase_if(listeners_, [&](const auto& entry) {
    return entry.first.link == 0 && std::ranges::count(endpoints, entry.first.endpoint) == 0;
  });
  for (const Endpoint& endpoint : endpoints) {
    if (listeners_.contains({endpoint})) continue;
    try {
      open({endpoint});
    } catch (const std::system_error& error) {
      // "Every address" is just IPv4 on a kernel without IPv6.
      if (error.code() != std::errc::address_family_not_supported ||
          !endpoint.address.is_unspecified())
        throw;
    }
  }
}

}  // namespace kestrel
