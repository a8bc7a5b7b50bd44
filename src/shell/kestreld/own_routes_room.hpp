#pragma once

#include "core/router/router.hpp"

namespace kestrel {

// By an estimate, since a file's own routes enter the table only after its reload is answered.
[[nodiscard]] bool has_room_for_own_routes(const Router& router, const Config& config);

}  // namespace kestrel
