#pragma once

#include <netinet/in.h>

#include "model/system.hpp"
#include "namespaces.hpp"

namespace history {

namespace namespaces = kestrel::namespaces;

Descriptor present_network();      // the calling thread's namespace
Descriptor open_socket(int type);  // IPv4, and non-blocking
void set_option(const Descriptor& socket, int level, int name, int value);
sockaddr_in endpoint(std::uint32_t address, std::uint16_t port);
void bind_to(const Descriptor& socket, std::uint32_t address, std::uint16_t port);
// Returns false if the connection was refused at once.
bool connect_to(const Descriptor& socket, std::uint32_t address, std::uint16_t port);
// Drops the TCP segments that bring data, so that their sender gets no acknowledgement.
void drop_incoming_data(const Descriptor& socket);
void admit_incoming_data(const Descriptor& socket);

}  // namespace history
