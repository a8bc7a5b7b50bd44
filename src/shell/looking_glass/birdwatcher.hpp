#pragma once

#include "shell/looking_glass/daemon_view.hpp"

namespace kestrel::glass {

// The part of birdwatcher's API that Alice-LG calls on a route server with a single table.
void answer_as_birdwatcher(DaemonView& daemon, std::string_view path, const Write& write);

}  // namespace kestrel::glass
