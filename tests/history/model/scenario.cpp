#include "model/scenario.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <iterator>
#include <map>
#include <sstream>

namespace history {
namespace {

using Fields = std::vector<std::string>;

void read_lines(const std::filesystem::path& path, std::size_t least_fields,
                const std::function<void(const Fields&)>& take) {
  std::ifstream file{path};
  if (!file) throw std::runtime_error("cannot read " + path.string());
  std::string line;
  for (int number = 1; std::getline(file, line); ++number) {
    if (line.starts_with("\xef\xbb\xbf")) line.erase(0, 3);
    std::istringstream words{line.substr(0, line.find('#'))};
    const Fields fields{std::istream_iterator<std::string>{words}, {}};
    if (fields.empty()) continue;
    try {
      if (fields.size() < least_fields) throw std::runtime_error("too few fields");
      take(fields);
    } catch (const std::exception& error) {
      throw std::runtime_error(fmt::format("{}:{}: {}", path.string(), number, error.what()));
    }
  }
}

std::array<Relation, 2> relations_of(const std::string& kind) {
  if (kind == "provider-of") return {Relation::customer, Relation::provider};
  if (kind == "peer") return {Relation::peer, Relation::peer};
  if (kind == "internal") return {Relation::internal, Relation::internal};
  throw std::runtime_error("unknown kind of session: " + kind);
}

}  // namespace

Scenario::Scenario(const std::filesystem::path& folder, const Features& features,
                   std::uint64_t seed) {
  boost::unordered_flat_map<Asn, MemberId> member_ids;
  read_lines(folder / "routers", 2, [&](const Fields& fields) {
    const auto asn = static_cast<Asn>(std::stoul(fields[1]));
    const auto [entry, is_new] = member_ids.emplace(asn, members.size());
    if (is_new) members.push_back({.asn = asn});
    members[entry->second].routers.push_back(static_cast<RouterId>(routers.size()));
    routers.push_back({.name = fields[0], .asn = asn, .member = entry->second});
  });
  read_lines(folder / "sessions", 3, [&](const Fields& fields) {
    connect({router_named(fields[0]), router_named(fields[1])}, relations_of(fields[2]));
  });
  // Prefixes that share their attributes travel together, so they get adjacent numbers.
  std::map<Fields, Fields> prefixes_by_attributes;
  read_lines(folder / "prefixes", 2, [&](const Fields& fields) {
    prefixes_by_attributes[{fields.begin() + 1, fields.end()}].push_back(fields[0]);
  });
  for (const auto& [attributes, texts] : prefixes_by_attributes) {
    for (const std::string& text : texts) prefixes.add(text);
  }
  read_lines(folder / "prefixes", 2, [&](const Fields& fields) {
    const auto member = member_ids.find(static_cast<Asn>(std::stoul(fields[1])));
    if (member == member_ids.end()) throw std::runtime_error("no router has AS " + fields[1]);
    members[member->second].originations.push_back(
        {prefixes.add(fields[0]), {fields.begin() + 2, fields.end()}});
  });
  if (sessions.empty() || prefixes.size() == 0) {
    throw std::runtime_error(folder.string() + " needs a session and a prefix at least");
  }
  bait = prefixes.add("198.18.255.248/29");
  add_features(*this, features, seed);
  for (Router& router : routers) {
    std::ranges::sort(router.links, {}, [](const Link& link) {
      return std::tuple{link.relation == Relation::internal, bgp_identifier(link.neighbor),
                        link.session};
    });
  }
}

void Scenario::connect(std::array<RouterId, 2> ends, std::array<Relation, 2> relations) {
  for (const Side side : both_sides) {
    Router& router = routers[ends.at(side)];
    const RouterId neighbor = ends.at(other(side));
    router.links.push_back({static_cast<SessionId>(sessions.size()), side, neighbor,
                            relations.at(side), router.asn, routers[neighbor].asn});
  }
  sessions.push_back({ends, relations[0] == Relation::internal});
}

RouterId Scenario::router_named(const std::string& name) const {
  const auto found = std::ranges::find(routers, name, &Router::name);
  if (found == routers.end()) throw std::runtime_error("no router is named " + name);
  return static_cast<RouterId>(found - routers.begin());
}

std::string Scenario::session_name(SessionId session) const {
  const auto [first, second] = sessions[session].routers;
  return routers[first].name + "~" + routers[second].name;
}

const char* name_of(Relation relation) {
  return std::array{"customer", "peer",         "provider",
                    "internal", "route-server", "route-server-client"}
      .at(std::to_underlying(relation));
}

std::string dotted(std::uint32_t address) {
  return fmt::format("{}.{}.{}.{}", address >> 24U, (address >> 16U) & 255U, (address >> 8U) & 255U,
                     address & 255U);
}

}  // namespace history
