#pragma once

#include "core/flowspec/match.hpp"

// A match as `kestrelctl` spells it: "destination 192.0.2.7/32 protocol udp source-port 123".

namespace kestrel::flow {

// The same packets give the same match, in whatever order the components and numbers come.
std::expected<Match, std::string> parse_match(std::span<const std::string_view> words);
std::string to_string(const Match& match);

}  // namespace kestrel::flow
