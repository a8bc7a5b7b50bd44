#pragma once

namespace kestrel {

class Router;

// For a driver that knows whether its host is packed with daemons. A wave in progress goes on.
void choose_wave_sizes(Router& router, bool is_host_packed);

}  // namespace kestrel
