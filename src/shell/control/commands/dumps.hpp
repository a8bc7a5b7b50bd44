#pragma once

#include "shell/control/commands/arguments.hpp"

namespace kestrel::control {

Answer dump_mrt(const Router& router, Request& request);
// Records, little-endian: u8 IP version, u8 0, u16 path length, u32 identifier of the neighbor that
// the route came from (0: our own), u32 size of the prefixes, the path, the prefixes as NLRI.
Answer dump_table(const Router& router, Request& request);

}  // namespace kestrel::control
