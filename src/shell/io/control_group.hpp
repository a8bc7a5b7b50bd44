#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace kestrel {

// The folders of our control groups and of those above them, of version 2 and 1. A limit in any of
// them holds. Empty if descriptors have run out.
std::vector<std::filesystem::path> control_group_folders(const std::string& controller);

// How many threads may run at once. A group with more than its quota allows is stopped as a whole
// for the rest of each period, and BFD's thread with it.
int usable_processors();

}  // namespace kestrel
