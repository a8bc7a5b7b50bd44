#pragma once

#include "control/request.hpp"
#include "control/route_printer.hpp"

namespace kestrel::control {

Answer show_routes(const Router& router, Request& request);
Answer show_received(const Router& router, Request& request);
Answer show_advertised(const Router& router, Request& request);
// Records, little-endian: u8 IP version, u8 0, u16 path length, u32 identifier of the neighbor that
// the route came from (0: our own), u32 size of the prefixes, the path, the prefixes as NLRI.
Answer dump_table(const Router& router, Request& request);

// `attributes` are the offer's, before or after import.
ShownRoute shown_offer(const Table& table, OfferId offer, const Attributes& attributes);

}  // namespace kestrel::control
