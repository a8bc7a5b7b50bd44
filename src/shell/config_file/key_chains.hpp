#pragma once

#include "core/config/key_chain.hpp"
#include "shell/config_file/section.hpp"

namespace kestrel::config {

// The tables [[key.NAME]] of one name.
KeyChain read_key_chain(const Value& tables);

}  // namespace kestrel::config
