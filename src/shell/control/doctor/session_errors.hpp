#pragma once

#include "core/router/neighbor.hpp"

// What a session's last error means for an operator.

namespace kestrel::control {

// One end has closed the session on purpose, as a reset or a reload does.
bool was_closed_on_purpose(const Neighbor& neighbor);
// The neighbor has said that it heard nothing from us for its hold time.
bool has_missed_our_messages(const Neighbor& neighbor);
std::string advice_on_last_error(const Neighbor& neighbor);

}  // namespace kestrel::control
