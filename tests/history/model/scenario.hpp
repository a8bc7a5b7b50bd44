#pragma once

#include <array>
#include <filesystem>

#include "model/prefixes.hpp"

namespace history {

using Asn = std::uint32_t;
using RouterId = std::uint32_t;   // an index into Scenario::routers
using MemberId = std::uint32_t;   // into Scenario::members
using SessionId = std::uint32_t;  // into Scenario::sessions
using Side = std::uint8_t;        // 0 or 1: an end of a session

constexpr std::array<Side, 2> both_sides{0, 1};
constexpr Side other(Side side) { return side == 0 ? 1 : 0; }

// What a neighbor is to a router. Routes from the first three are preferred in this order.
enum class Relation : std::uint8_t { customer, peer, provider, colleague };
const char* name_of(Relation relation);

// A session as one of its routers sees it.
struct Link {
  SessionId session;
  Side side;
  RouterId neighbor;
  Relation relation;
};

struct Router {
  std::string name;
  Asn asn;
  MemberId member;
  std::vector<Link> links;  // in the order that breaks ties: external first, then by identifier
};

struct Origination {
  PrefixId prefix;
  std::vector<std::string> communities;
};

struct Member {
  Asn asn;
  std::vector<RouterId> routers;
  std::vector<Origination> originations;
};

struct Session {
  std::array<RouterId, 2> routers;
  bool internal;
};

// The routers, sessions and prefixes of a scenario folder. Its events are not used.
struct Scenario {
  explicit Scenario(const std::filesystem::path& folder);
  [[nodiscard]] std::string session_name(SessionId session) const;
  [[nodiscard]] RouterId router_named(const std::string& name) const;

  std::vector<Router> routers;
  std::vector<Member> members;
  std::vector<Session> sessions;
  Prefixes prefixes;
  PrefixId bait = 0;  // nobody originates it; it is only ever offered with a loop in its path
};

inline constexpr std::array scenario_files{"routers", "sessions", "prefixes"};

constexpr std::uint32_t bgp_identifier(RouterId router) { return 0x01000001 + router; }
// Each session has a /30 of 10.0.0.0/8.
constexpr std::uint32_t address_of(SessionId session, Side side) {
  return 0x0a000001 + (4 * session) + side;
}
std::string dotted(std::uint32_t address);

}  // namespace history
