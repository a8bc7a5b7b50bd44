#pragma once

#include "core/config/config.hpp"
#include "shell/config_file/section.hpp"

namespace kestrel::config {

// The one line of the file that the value names.
std::string read_secret_file(const Value& value);
// What signs a neighbor's segments: `password`, `password_file`, `keys`, or nothing.
void read_signing(const Section& neighbor, const Named<KeyChain>& chains, SessionConfig& session);

}  // namespace kestrel::config
