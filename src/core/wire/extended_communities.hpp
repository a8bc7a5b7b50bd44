#pragma once

#include "core/base/attributes.hpp"

namespace kestrel {

// Removes the extended communities that must not cross into another AS (RFC 4360 §6).
void drop_non_transitive_communities(Attributes& attributes);

}  // namespace kestrel
