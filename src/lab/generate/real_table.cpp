#include <fmt/format.h>

#include <map>
#include <set>

#include "lab/check/nlri.hpp"
#include "lab/generate/parts.hpp"
#include "lab/support/bgp.hpp"
#include "lab/support/mrt_file.hpp"
#include "lab/support/refusal.hpp"

namespace kestrel::lab {
namespace {

// The communities that ask for prepending, and for rejection, are MARK:0, MARK:1 and so on.
constexpr unsigned prepend_mark = 64998;
constexpr unsigned reject_mark = 64999;
constexpr unsigned prepend_marks = 4;
constexpr unsigned reject_marks = 2;
constexpr unsigned first_tag = 40000;  // for the first member; the others follow

struct Route {
  std::vector<Asn> path;
  std::vector<Community> communities;

  auto operator<=>(const Route&) const = default;
};

// Empty if it cannot be hung behind a member.
std::vector<Asn> read_path(Reader value) {
  std::vector<Asn> path;
  while (!value.empty()) {
    if (value.u8() != bgp::as_sequence) return {};
    for (unsigned count = value.u8(); count > 0; --count) path.push_back(Asn{value.u32()});
  }
  const bool is_reserved =
      std::ranges::any_of(path, [](Asn asn) { return asn == Asn{} || asn == as_trans; });
  return is_reserved || path.size() > longest_tail ? std::vector<Asn>{} : path;
}

Route read_route(Reader attributes) {
  Route route;
  while (!attributes.empty()) {
    const auto [type, bytes] = bgp::take_attribute(attributes);
    Reader value{bytes};
    if (type == bgp::AttributeType::path) route.path = read_path(value);
    while (type == bgp::AttributeType::communities && !value.empty()) {
      const std::uint32_t community = value.u32();
      // Well-known communities, and those of our own policies, would change the routing.
      if (community >> 16U < prepend_mark && route.communities.size() + 1 < most_fed_communities) {
        route.communities.push_back(Community{community});
      }
    }
  }
  return route;
}

// By prefix and path identifier.
using Offers = std::map<std::pair<Prefix, std::uint32_t>, Route>;

// A route without a path withdraws them.
void apply_nlri(Bytes nlri, bool has_path_ids, const Route& route, Offers& offers) {
  for (Reader reader{nlri}; !reader.empty();) {
    const std::uint32_t id = has_path_ids ? reader.u32() : 0;
    const unsigned length = reader.u8();
    const Bytes address = reader.take(bytes_for(length));
    if (!reader.ok() || length > address_bits(Family::ipv4)) {
      refuse("the MRT file has an UPDATE with a malformed prefix");
    }
    const std::pair key{Prefix{Address{Family::ipv4, address}, length}, id};
    offers.erase(key);
    if (!route.path.empty()) offers.emplace(key, route);
  }
}

// The IPv4 routes at the end of the recording. Of a prefix's several paths, the shortest counts.
std::map<Prefix, Route> read_routes(const std::filesystem::path& mrt_file) {
  Offers offers;
  const auto records = gunzip(mrt_file);
  for (Reader file{records}; !file.empty();) {
    const auto [bytes, has_path_ids] = take_logged_message(file);
    Reader message{bytes};
    message.take(bgp::header_size - 1);
    if (bgp::MessageType{message.u8()} != bgp::MessageType::update) continue;
    apply_nlri(message.take(message.u16()), has_path_ids, {}, offers);
    const Route route = read_route(Reader{message.take(message.u16())});
    apply_nlri(message.rest(), has_path_ids, route, offers);
  }
  std::map<Prefix, Route> routes;
  for (auto& [key, route] : offers) {
    Route& best = routes[key.first];
    if (best.path.empty() || route.path.size() < best.path.size()) best = std::move(route);
  }
  if (routes.empty()) {
    refuse("{} has no IPv4 routes in BGP4MP records with four-byte ASNs", mrt_file.string());
  }
  return routes;
}

// What follows a prefix and its member on a line.
std::string describe(const Route& route, const std::set<Asn>& members, Random& random) {
  std::string text;
  for (const Community community : route.communities) text += " " + community_text(community);
  if (random.chance(0.12)) {
    text += fmt::format(" {}:{}", prepend_mark, random.below(prepend_marks));
  } else if (random.chance(0.02)) {
    text += fmt::format(" {}:{}", reject_mark, random.below(reject_marks));
  }
  std::vector<std::uint32_t> path;
  for (Asn asn : route.path) {
    // A member would take its own number for a loop.
    while (members.contains(asn) || asn == feeder_asn)
      asn = Asn{std::to_underlying(asn) + 1'000'000};
    path.push_back(std::to_underlying(asn));
  }
  return text + fmt::format(" path={}", fmt::join(path, ","));
}

}  // namespace

std::string generate_real_prefixes(const Recipe& recipe, Random& random, const Scenario& topology) {
  const std::map<Prefix, Route> routes = read_routes(recipe.real_table);
  using Sets = std::map<Route, std::vector<Prefix>>;
  std::map<Asn, Sets> by_origin;
  for (const auto& [prefix, route] : routes) by_origin[route.path.back()][route].push_back(prefix);
  std::vector<const Sets*> origins;
  origins.reserve(by_origin.size());
  for (const auto& [origin, sets] : by_origin) origins.push_back(&sets);
  random.shuffle(origins);

  std::set<Asn> members;
  for (const Member& member : topology.members) members.insert(member.asn);
  auto shares = share_out(routes.size(), members.size(), random);
  std::vector<std::string> lines;
  MemberIndex member = 0;
  for (const Sets* sets : origins) {
    for (const auto& [route, prefixes] : *sets) {
      const std::string rest = describe(route, members, random);
      for (const Prefix& prefix : prefixes) {
        while (shares[member] == 0) ++member;
        --shares[member];
        lines.push_back(fmt::format("{} {}{}\n", to_string(prefix),
                                    std::to_underlying(topology.members[member].asn), rest));
      }
    }
  }
  random.shuffle(lines);
  return fmt::format("{}", fmt::join(lines, ""));
}

// Every router tags routes with where they came in. One member in four prepends, and one in ten
// rejects.
std::string generate_policies(Random& random, const Scenario& topology) {
  std::string text;
  for (MemberIndex member = 0; member < topology.members.size(); ++member) {
    std::vector<std::string> rules;
    if (member % 4 == 1) {
      const unsigned mark = random.below(prepend_marks);
      rules.push_back(fmt::format("prepend {}:{} {}", prepend_mark, mark, 1 + random.below(3)));
    }
    if (member % 10 == 3) {
      rules.push_back(fmt::format("reject {}:{}", reject_mark, random.below(reject_marks)));
    }
    unsigned place = 0;
    for (const RouterIndex router : topology.members[member].routers) {
      const std::string& name = topology.routers[router].name;
      text += fmt::format("{} tag {}:{}\n", name, first_tag + member, ++place);
      for (const std::string& rule : rules) text += fmt::format("{} {}\n", name, rule);
    }
  }
  return text;
}

}  // namespace kestrel::lab
