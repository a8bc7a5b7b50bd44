#pragma once

#include <filesystem>
#include <string>

namespace kestrel::lab {

// Runs iproute2's `ip` or `tc` on a batch of commands, which it leaves in `folder`. `network` is
// the descriptor of a network namespace, or -1 for the lab's own.
void run_iproute(const std::string& program, const std::string& commands,
                 const std::filesystem::path& folder, int network = -1);

}  // namespace kestrel::lab
