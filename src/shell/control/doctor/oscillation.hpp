#pragma once

#include "core/router/router.hpp"
#include "shell/control/doctor/doctor.hpp"

namespace kestrel::control {

// Reports the busiest few of the prefixes whose routes keep changing while their sessions stay up.
void check_oscillation(const Router& router, Look& look);

}  // namespace kestrel::control
