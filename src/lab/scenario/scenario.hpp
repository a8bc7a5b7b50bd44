#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/base/address.hpp"
#include "core/base/attributes.hpp"
#include "core/base/identity.hpp"
#include "core/base/time.hpp"
#include "lab/scenario/prefix_hash.hpp"

// A scenario folder, read and cross-referenced. Everything is named by its position in a vector.

namespace kestrel::lab {

using RouterIndex = std::uint32_t;
using MemberIndex = std::uint32_t;
using SessionIndex = std::uint32_t;
// One direction of a session. Way 2N carries what session N's `a` sends, and 2N + 1 the answers.
using WayIndex = std::uint32_t;
using PrefixIndex = std::uint32_t;
using OriginationIndex = std::uint32_t;
using HostIndex = std::uint32_t;
using TailIndex = std::uint32_t;
// A bit for each community that some policy reads.
using Marks = std::uint64_t;

inline constexpr std::size_t max_routers = 20'000;
inline constexpr double longest_delay_ms = 1000;
inline constexpr Asn as_trans{23456};  // RFC 6793

// A prefix with a path of its own is announced to its member's first router by a customer, the
// feeder. Its routes' paths end in a tail: the feeder's ASN and then that path.
inline constexpr Asn feeder_asn{4'199'999'999};
inline constexpr RouterId feeder_id{0x09000001};
inline constexpr std::size_t longest_tail = 100;
inline constexpr std::size_t most_fed_communities = 200;

// Concerns the routes with a community.
struct Rule {
  Community community{};
  Marks mark = 0;
  unsigned count = 0;  // of copies to prepend
};

// A session as one of its routers sees it.
struct Link {
  SessionIndex session = 0;
  RouterIndex neighbor = 0;
  Relationship relationship = Relationship::internal;  // what the neighbor is to this router
};

struct Router {
  std::string name;
  Asn asn{};
  MemberIndex member = 0;
  bool is_plain = false;  // it speaks only standard BGP
  std::vector<Link> links;
  // The policies on its sessions with other members.
  std::vector<Community> tags;
  std::vector<Rule> rejections;
  std::vector<Rule> prependings;

  [[nodiscard]] bool has_import_rules() const { return !tags.empty() || !rejections.empty(); }
  [[nodiscard]] bool rejects(Marks marks) const;
  [[nodiscard]] unsigned prepends(Marks marks) const;
};

struct Member {
  Asn asn{};
  std::vector<RouterIndex> routers;
  std::vector<OriginationIndex> originations;  // in file order
};

struct Session {
  RouterIndex a = 0;
  RouterIndex b = 0;
};

constexpr SessionIndex session_of(WayIndex way) { return way / 2; }
constexpr WayIndex opposite(WayIndex way) { return way ^ 1U; }

// One line of `prefixes`.
struct Origination {
  PrefixIndex prefix = 0;
  MemberIndex member = 0;
  std::string communities;  // "100:7 1:2:3"
  bool exported = true;     // false with NO_EXPORT and its relatives
  Marks marks = 0;
};

enum class Verb : std::uint8_t {
  cut_member,
  restore_member,
  reset_member,
  cut_link,
  restore_link,
  mute,
  unmute,
  partition,
  heal,
  kill,
  start,
  pause,
  resume,
  upgrade,
  slow,
  lossy,
  withdraw,
  announce,
  check,
  check_routes,
  // Faults that something else inflicts on whole hosts. The lab only expects their effects.
  lose_hosts,
  regain_hosts,
  split_hosts,
  join_hosts,
};

struct Event {
  double at = 0;
  Verb verb = Verb::check;
  std::string text;  // as written, without the time
  MemberIndex member = 0;
  RouterIndex router = 0;  // for `slow` and `mute`, the sender
  SessionIndex session = 0;
  std::vector<std::uint32_t> group;  // members of a partition, or hosts
  std::uint32_t first = 0;
  std::uint32_t count = 0;
  std::uint64_t bytes_per_second = 0;
  double loss = 0;  // the share of packets

  [[nodiscard]] bool changes_originations() const {
    return verb == Verb::withdraw || verb == Verb::announce;
  }
  // Or ends a silence.
  [[nodiscard]] bool only_silences() const {
    return verb <= Verb::heal && verb != Verb::reset_member;
  }
  [[nodiscard]] bool is_check() const { return verb == Verb::check || verb == Verb::check_routes; }
  [[nodiscard]] bool concerns_hosts() const { return verb >= Verb::lose_hosts; }
};

struct Scenario {
  std::vector<Router> routers;
  std::vector<Member> members;
  std::vector<Session> sessions;
  std::vector<Duration> delays;   // by session, each way
  std::vector<bool> is_impaired;  // by session: it has a delay, or an event makes it lossy
  std::vector<Prefix> prefixes;   // distinct
  boost::unordered_flat_map<Prefix, PrefixIndex, PrefixHash> prefix_indexes;
  std::vector<Origination> originations;
  std::vector<std::vector<Asn>> tails{{}};  // distinct; the first is empty
  std::vector<TailIndex> tail_of;           // by prefix
  std::vector<Community> marked;            // by bit
  std::vector<Event> events;                // in order of time; the last, if any, is a check
  std::uint64_t digest = 0;  // of the files, to tell whether two hosts ran the same scenario

  [[nodiscard]] const Link* link_between(RouterIndex router, RouterIndex neighbor) const;
  [[nodiscard]] Marks mark_of(Community community) const;
  [[nodiscard]] bool is_fed(const Origination& origination) const {
    return tail_of[origination.prefix] != 0;
  }
  [[nodiscard]] std::size_t ways() const { return 2 * sessions.size(); }
  [[nodiscard]] WayIndex way_of(SessionIndex session, RouterIndex sender) const {
    return 2 * session + (sessions[session].a == sender ? 0 : 1);
  }
  [[nodiscard]] RouterIndex sender_of(WayIndex way) const {
    return way % 2 == 0 ? sessions[session_of(way)].a : sessions[session_of(way)].b;
  }
  [[nodiscard]] RouterIndex receiver_of(WayIndex way) const { return sender_of(opposite(way)); }
  [[nodiscard]] bool has_impaired_links() const;
  [[nodiscard]] std::string session_name(SessionIndex session) const;
  [[nodiscard]] std::span<const OriginationIndex> originations_of(const Event& event) const {
    return std::span{members[event.member].originations}.subspan(event.first, event.count);
  }
};

// Identifiers rise with the router's line in `routers`, so the earlier router wins a tie.
inline constexpr std::uint32_t first_router_id = 0x0a000001;
constexpr RouterId router_id(RouterIndex router) { return RouterId{first_router_id + router}; }

// "100:7"
std::string community_text(Community community);
// The part of a path that lies inside the exchange.
std::span<const Asn> without_tail(std::span<const Asn> path);

// The contents of a scenario folder.
struct ScenarioText {
  std::string routers;
  std::string sessions;
  std::string prefixes;
  std::string events;
  std::string policies;  // the file may be missing

  static ScenarioText read(const std::filesystem::path& folder);
  void write(const std::filesystem::path& folder) const;
};

// Throws a Refusal that names the file and line of the first fault. The delay is for the
// sessions that state none.
Scenario parse_scenario(const ScenarioText& text, double delay_ms = 0);

}  // namespace kestrel::lab
