#pragma once

#include "lab/routers/make.hpp"

namespace kestrel::lab {

std::string kestrel_config(const Setup& setup, RouterIndex router, const std::string& originations);

}  // namespace kestrel::lab
