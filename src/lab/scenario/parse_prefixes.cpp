#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

#include "lab/scenario/line.hpp"

namespace kestrel::lab {
namespace {

constexpr std::string_view path_key = "path=";

class PrefixParser {
 public:
  PrefixParser(Scenario& scenario, const Names& names) : scenario_{scenario}, names_{names} {}

  void add(const Line& line) {
    if (line.words.size() < 2) line.fail("expected PREFIX ASN [COMMUNITY ...] [path=ASN,ASN,...]");
    const auto prefix = Prefix::parse(line.words[0]);
    if (!prefix) line.fail("{}", prefix.error());
    const auto [entry, is_new] =
        scenario_.prefix_indexes.emplace(*prefix, scenario_.prefixes.size());
    Origination origination{.prefix = entry->second, .member = names_.member(line, line.words[1])};
    if (!originated_.emplace(origination.prefix, origination.member).second) {
      line.fail("AS {} already originates {}", line.words[1], line.words[0]);
    }
    const bool is_fed = line.words.back().starts_with(path_key);
    const auto communities = std::span{line.words}.subspan(2, line.words.size() - (is_fed ? 3 : 2));
    for (const auto word : communities) add_community(line, word, origination);
    if (is_fed) require_feedable(line, *prefix, origination, communities.size());

    // The oracle follows one set of marks, and one tail, for each prefix.
    const bool must_be_alone = is_fed || origination.marks != 0;
    if (is_new) {
      scenario_.prefixes.push_back(*prefix);
      scenario_.tail_of.push_back(is_fed ? tail_in(line) : 0);
      must_be_alone_.push_back(must_be_alone);
    } else if (must_be_alone || must_be_alone_[origination.prefix]) {
      line.fail("a prefix with a path, or with a community that a policy reads, has one origin");
    }
    scenario_.members[origination.member].originations.push_back(scenario_.originations.size());
    scenario_.originations.push_back(std::move(origination));
  }

 private:
  void add_community(const Line& line, std::string_view word, Origination& origination) const {
    const Words parts = split(word, ":");
    const auto colons = static_cast<std::size_t>(std::ranges::count(word, ':'));
    if (parts.size() != colons + 1 || colons < 1 || colons > 2) {
      line.fail("{:?} is not a community such as 100:7 or 1:2:3", word);
    }
    if (!origination.communities.empty()) origination.communities += ' ';
    origination.communities += word;
    if (parts.size() == 3) {
      for (const auto part : parts) (void)line.number<std::uint32_t>(part, "a 32-bit number");
      return;
    }
    const Community community = line.community(word);
    if (community == Community::graceful_shutdown) {
      line.fail("with GRACEFUL_SHUTDOWN a mesh has no single right state to check against");
    }
    if (community >= Community::no_export && community <= Community::no_export_subconfed) {
      origination.exported = false;
    }
    origination.marks |= scenario_.mark_of(community);
  }

  void require_feedable(const Line& line, const Prefix& prefix, const Origination& origination,
                        std::size_t communities) const {
    if (prefix.family() != Family::ipv4 || !origination.exported ||
        communities > most_fed_communities) {
      line.fail(
          "a prefix with a path is IPv4, and has up to {} communities, none of which limits its "
          "export",
          most_fed_communities);
    }
    const Router& router = scenario_.routers[scenario_.members[origination.member].routers.front()];
    if (router.links.empty()) line.fail("{} has no session, so it cannot be fed", router.name);
  }

  TailIndex tail_in(const Line& line) {
    const std::string_view text = line.words.back().substr(path_key.size());
    const auto [entry, is_new] = tails_.emplace(text, scenario_.tails.size());
    if (!is_new) return entry->second;
    std::vector<Asn>& tail = scenario_.tails.emplace_back(1, feeder_asn);
    for (const auto word : split(text, ",")) {
      tail.push_back(line.asn(word));
      if (names_.members.contains(tail.back())) line.fail("AS {} in the path is a member", word);
    }
    if (tail.size() == 1 || tail.size() > 1 + longest_tail)
      line.fail("a path has 1 to {} ASNs", longest_tail);
    return entry->second;
  }

  Scenario& scenario_;
  const Names& names_;
  boost::unordered_flat_set<std::pair<PrefixIndex, MemberIndex>> originated_;
  boost::unordered_flat_map<std::string, TailIndex> tails_;
  std::vector<bool> must_be_alone_;  // by prefix
};

}  // namespace

void parse_prefixes(std::string_view text, Scenario& scenario, const Names& names) {
  PrefixParser parser{scenario, names};
  for_each_line("prefixes", text, [&](const Line& line) { parser.add(line); });
}

}  // namespace kestrel::lab
