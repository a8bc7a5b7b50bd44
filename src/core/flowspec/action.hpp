#pragma once

#include <string>

#include "core/base/attributes.hpp"

namespace kestrel::flow {

// What a rule's extended communities ask for (RFC 8955 §7). With none, packets pass.
struct Action {
  // Each is for a second, and zero discards.
  std::optional<std::uint64_t> bytes;
  std::optional<std::uint64_t> packets;
  bool goes_on = false;  // later rules apply to what it lets pass
  std::string others;    // the names of those that we cannot enforce

  [[nodiscard]] bool discards() const { return bytes == 0U || packets == 0U; }
  bool operator==(const Action&) const = default;
};

Action action_in(const Attributes& attributes);
// For a rule of our own.
Attributes attributes_for(std::optional<std::uint64_t> bytes_a_second);
std::string to_string(const Action& action);

}  // namespace kestrel::flow
