#pragma once

#include "control/request.hpp"

namespace kestrel::control {

Answer show_route(const Router& router, Request& request);

}  // namespace kestrel::control
