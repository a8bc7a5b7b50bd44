#pragma once

#include "shell/config_file/load.hpp"
#include "shell/config_file/toml.hpp"

namespace kestrel::config {

// Adds to `root` what the files named by router.include define. Each value still knows its own file
// and line. `room` is how many bytes they may have in all. Returns how many definitions each
// file has. Throws Error.
PrefixListSizes take_in_includes(toml::table& root, std::size_t room,
                                 const std::optional<Draft>& draft);

}  // namespace kestrel::config
