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
  route_server_client,
  sibling,    // each gives the other transit
  collector,  // it only listens
  feed        // we only listen
};

// Its routes are marked only-to-customer, and it gets none that are (RFC 9234 §5).
constexpr bool is_provider_or_peer(Relationship relationship) {
  return relationship == Relationship::provider || relationship == Relationship::peer ||
         relationship == Relationship::route_server;
}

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
    case Relationship::sibling:
      return "sibling";
    case Relationship::collector:
      return "collector";
    case Relationship::feed:
      return "feed";
    case Relationship::internal:
      break;
  }
  return "internal";
}

}  // namespace kestrel
