#pragma once

#include "lab/routers/make.hpp"

namespace kestrel::lab {

// With `is_first_version` it uses only the keys that 0.1.0 knows.
std::string kestrel_config(const Setup& setup, RouterIndex router, const std::string& originations,
                           bool is_first_version);

}  // namespace kestrel::lab
