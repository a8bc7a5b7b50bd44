#pragma once

#include <string_view>

namespace kestrel {

// Writes one timestamped line to stderr, with control characters escaped. Any thread may call it.
void log_line(std::string_view text);

}  // namespace kestrel
