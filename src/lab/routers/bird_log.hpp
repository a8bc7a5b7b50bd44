#pragma once

#include "lab/routers/make.hpp"

namespace kestrel::lab {

// The sessions of the latest process that wrote the log, by their protocols' names. A start that a
// collision undid as the session opened is not counted.
std::map<std::string, SessionStatus> read_bird_log(std::string_view log);

}  // namespace kestrel::lab
