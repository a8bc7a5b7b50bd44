#pragma once

#include "lab/routers/make.hpp"

namespace kestrel::lab {

// BIRD with Kestrel's default rules. The protocol for a neighbor is "n" and that router's index.
std::string bird_config(const Setup& setup, RouterIndex router, const std::string& originations,
                        bool has_send_hold_timer);

}  // namespace kestrel::lab
