#include "core/router/unclaimed_routes.hpp"

#include <fmt/format.h>

namespace kestrel {

bool UnclaimedRoutes::note(const Attributes& route) {
  if (!example_.empty()) return false;
  example_ = route.path.empty() ? "with an empty path"
                                : fmt::format("from AS {}", std::to_underlying(route.path.front()));
  return true;
}

std::optional<std::string> UnclaimedRoutes::take_line(const Config& router) {
  const auto misses_them = [](const NeighborConfig& neighbor) {
    return is_provider_or_peer(neighbor.session.relationship);
  };
  if (is_logged_ || example_.empty() || std::ranges::none_of(router.neighbors, misses_them))
    return std::nullopt;
  is_logged_ = true;
  return fmt::format(
      "some of its routes, such as one {}, go to no provider or peer: `ours` does not match them, "
      "and no Kestrel has given them the community {}:1:1",
      example_, std::to_underlying(router.asn));
}

}  // namespace kestrel
