#include <fmt/format.h>

#include <map>
#include <set>

#include "core/wire/message.hpp"
#include "core/wire/update_decoder.hpp"
#include "lab/generate/parts.hpp"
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

bool can_be_hung(const Update& update) {
  const auto& path = update.attributes.path;
  return !update.treat_as_withdraw && update.path_fault == PathFault::none && !path.empty() &&
         path.size() <= longest_tail && !update.attributes.path_contains(as_trans);
}

// The IPv4 routes at the end of the recording.
std::map<Prefix, Route> read_routes(const std::filesystem::path& mrt_file) {
  std::map<Prefix, Route> routes;
  UpdateDecoder decoder;
  const auto records = gunzip(mrt_file);
  for (Reader file{records}; !file.empty();) {
    const auto message = frame_message(take_message(file)).value_or(std::nullopt);
    if (!message || message->type != MessageType::update) continue;
    const Update* update = decoder.decode(message->body, {}).value_or(nullptr);
    if (update == nullptr) continue;
    Route route{update->attributes.path, update->attributes.communities};
    // Well-known communities, and those of our own policies, would change the routing.
    std::erase_if(route.communities, [](Community community) {
      return std::to_underlying(community) >> 16U >= prepend_mark;
    });
    route.communities.resize(std::min(route.communities.size(), most_fed_communities - 1));
    for_each_prefix(update->withdrawn[0], [&](const Prefix& prefix) { routes.erase(prefix); });
    for_each_prefix(update->announced[0].nlri, [&](const Prefix& prefix) {
      routes.erase(prefix);
      if (can_be_hung(*update)) routes.emplace(prefix, route);
    });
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
