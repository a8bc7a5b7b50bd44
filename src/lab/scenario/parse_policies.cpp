#include <limits>
#include <set>

#include "lab/scenario/line.hpp"

namespace kestrel::lab {
namespace {

Marks mark_for(const Line& line, Community community, Scenario& scenario) {
  if (scenario.mark_of(community) == 0) {
    if (scenario.marked.size() == std::numeric_limits<Marks>::digits) {
      line.fail("policies may read at most {} communities", scenario.marked.size());
    }
    scenario.marked.push_back(community);
  }
  return scenario.mark_of(community);
}

}  // namespace

// No rule may read a tag, so that a route's treatment follows from its origination alone.
void parse_policies(std::string_view text, Scenario& scenario, const Names& names) {
  std::set<Community> tags;
  for_each_line("policies", text, [&](const Line& line) {
    const std::string verb =
        line.words.size() < 2 ? "" : boost::to_lower_copy(std::string{line.words[1]});
    if (verb != "tag" && verb != "reject" && verb != "prepend") {
      line.fail("expected NAME, and then tag, reject or prepend");
    }
    line.expect(fmt::format("NAME {} COMMUNITY{}", verb, verb == "prepend" ? " COUNT" : ""));
    Router& router = scenario.routers[names.router(line, line.words[0])];
    const Community community = line.community(line.words[2]);
    if (std::to_underlying(community) >> 16U == 0xffff)
      line.fail("{} is well known", line.words[2]);
    if (verb == "tag") {
      router.tags.push_back(community);
      tags.insert(community);
    } else if (verb == "reject") {
      router.rejections.push_back({community, mark_for(line, community, scenario)});
    } else {
      const auto count = line.number<unsigned>(line.words[3], "a count");
      if (count < 1 || count > 8) line.fail("the count must be from 1 to 8");
      router.prependings.push_back({community, mark_for(line, community, scenario), count});
    }
    if (tags.contains(community) && scenario.mark_of(community) != 0) {
      line.fail("{} is a tag, so no policy may read it", line.words[2]);
    }
  });
}

}  // namespace kestrel::lab
