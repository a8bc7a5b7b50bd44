#pragma once

#include "shell/config_file/section.hpp"

namespace kestrel::config {

// A neighbor's TCP MD5 key, from `password` or `password_file`. Empty if it has none.
std::string read_password(const Section& neighbor);

}  // namespace kestrel::config
