#pragma once

#include "core/router/router.hpp"

namespace kestrel::sim {

// Numbered from 1, in address and AS alike.
inline Config customers(std::uint32_t count) {
  Config config{.asn = Asn{64500}, .id = RouterId{100}};
  for (std::uint32_t number = 1; number <= count; ++number) {
    const SessionConfig session{.address = Address::ipv4(number),
                                .asn = Asn{number},
                                .relationship = Relationship::customer};
    config.neighbors.push_back(
        {.name = std::to_string(number), .session = session, .passive = true});
  }
  return config;
}

}  // namespace kestrel::sim
