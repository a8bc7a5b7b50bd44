#pragma once

#include "core/config/config.hpp"
#include "core/policy/rule.hpp"
#include "shell/config_file/section.hpp"

namespace kestrel::config {

// The rule for `allow_origins` and `allow_origins_file`, if the neighbor has either. `sizes` gains
// those of the files, and `config` warnings of empty ones.
Rules read_allowed_origins(const Section& neighbor, Config& config, PrefixListSizes& sizes);

}  // namespace kestrel::config
