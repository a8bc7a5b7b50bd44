#pragma once

#include <functional>
#include <span>

#include "core/base/address.hpp"

namespace kestrel::lab {

// Installed routes that differ only in their prefixes, as a router reports them.
struct AlikeRoutes {
  Family family = Family::ipv4;
  RouterId neighbor{};  // 0 for the router's own, and for its feeder's
  std::span<const Asn> path;
  Bytes prefixes;  // in BGP's NLRI form
};

using RouteSink = std::function<void(const AlikeRoutes&)>;

}  // namespace kestrel::lab
