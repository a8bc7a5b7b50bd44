#pragma once

#include <optional>
#include <string_view>

namespace kestrel::config {

// What to do in Kestrel about a setting that other BGP daemons have under this name.
std::optional<std::string_view> advice_on_foreign_key(std::string_view key);

}  // namespace kestrel::config
