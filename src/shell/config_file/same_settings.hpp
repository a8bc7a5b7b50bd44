#pragma once

#include "core/config/config.hpp"

namespace kestrel {

// Whether the two differ only in how they were written, such as in comments and line numbers.
// `loaded` is as it was afterwards. Copying it could take more memory than is left.
bool have_same_settings(const Config& running, Config& loaded);

}  // namespace kestrel
