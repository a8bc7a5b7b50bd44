#pragma once

#include "session/host.hpp"

namespace kestrel {

// A connected socket's ends, and the other addresses of the interface that it uses. Throws
// std::system_error.
Link link_of(int socket);

}  // namespace kestrel
