#pragma once

#include "lab/routers/make.hpp"

namespace kestrel::lab {

// It uses only keys that version 0.1.0 knows, unless `turns_groups_off`.
std::string kestrel_config(const Setup& setup, RouterIndex router, const std::string& originations,
                           bool turns_groups_off);

}  // namespace kestrel::lab
