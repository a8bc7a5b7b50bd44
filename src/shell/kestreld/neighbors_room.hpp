#pragma once

#include "core/router/router.hpp"

namespace kestrel {

// For the neighbors themselves, before they have sessions.
[[nodiscard]] bool has_room_for_new_neighbors(const Router& router, const Config& config);
[[nodiscard]] std::size_t bytes_freed_by_removed_neighbors(const Router& router,
                                                           const Config& config);

// Both are estimates, since the routes meet the new settings only after the reload is answered.
[[nodiscard]] bool has_room_for_neighbors(const Router& router, const Config& config,
                                          const std::shared_ptr<const RoaTable>& new_roas);
[[nodiscard]] std::size_t bytes_freed_by_import_rules(const Router& router, const Config& config);

}  // namespace kestrel
