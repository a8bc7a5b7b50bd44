#pragma once

#include <cstdint>

namespace kestrel {

enum class Asn : std::uint32_t {};
enum class RouterId : std::uint32_t {};  // host order, so that identifiers compare as numbers

// What a neighbor is to us.
enum class Relationship : std::uint8_t {
  internal,
  customer,
  peer,
  provider,
  route_server,
  route_server_client
};

constexpr const char* to_string(Relationship relationship) {
  switch (relationship) {
    case Relationship::customer:
      return "customer";
    case Relationship::peer:
      return "peer";
    case Relationship::provider:
      return "provider";
    case Relationship::route_server:
      return "route-server";
    case Relationship::route_server_client:
      return "route-server-client";
    case Relationship::internal:
      break;
  }
  return "internal";
}

}  // namespace kestrel
