#pragma once

namespace kestrel::sim {

// Prints how soon each case comes to rest, and for how long a bystander has no route.
// Returns whether the monitors found no fault.
bool study_corners(unsigned trials);

}  // namespace kestrel::sim
