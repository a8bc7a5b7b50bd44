#include <fmt/format.h>

#include <random>

#include "core/policy/roa_table.hpp"
#include "unit/config_file/config_files.hpp"

// A reload judges again only the routes that differences_from() picks out, so it must miss none.

namespace kestrel {
namespace {

class RuleChanges : public testing::Test {
 protected:
  using Rules = std::vector<std::string>;

  unsigned below(std::size_t count) { return random_() % count; }

  std::string rule() {
    constexpr std::array conditions{"prefix = '{}.0.0.0/8'",
                                    "origin_as = {}",
                                    "first_as = {}",
                                    "path_longer_than = {}",
                                    "community = '1:{}'",
                                    "rpki = 'valid'",
                                    "aspa = 'invalid'",
                                    "aspa = 'valid'",
                                    "next_hop = '0.0.0.{}'",
                                    "all_communities = ['1:1', '1:{}']",
                                    "med = '1-{}'",
                                    "from = 'customer'",
                                    "from = 'own'",
                                    "extended_community = 'rt:1:{}'",
                                    "extended_community = 'bandwidth:{}'"};
    constexpr std::array actions{"then = 'reject'",
                                 "then = 'accept'",
                                 "set_med = {}",
                                 "prepend = {}",
                                 "add_communities = '1:{}'",
                                 "remove_communities = '1:{}'",
                                 "add_med = {}",
                                 "set_next_hop = '0.0.0.{}'",
                                 "set_origin = 'egp'",
                                 "remove_med = true",
                                 "add_communities = 'rt:1:{}'",
                                 "remove_communities = 'rt:1:{}'",
                                 "add_communities = 'bandwidth:{}'"};
    std::string text = fmt::format(fmt::runtime(actions.at(below(actions.size()))), 1 + below(3));
    for (const char* word : {", if.", ", unless."}) {
      if (word[2] == 'u' && below(2) == 0) continue;
      text +=
          word + fmt::format(fmt::runtime(conditions.at(below(conditions.size()))), 1 + below(3));
    }
    return "{" + text + "}";
  }

  Rules edited(Rules rules) {
    for (unsigned edits = 1 + below(2); edits > 0; --edits) {
      if (below(3) != 0) rules.erase(rules.begin() + below(rules.size()));
      if (below(3) != 0) rules.insert(rules.begin() + below(rules.size() + 1), rule());
    }
    return rules;
  }

  // Every tenth has other ASPA records.
  std::shared_ptr<const Filter> filter(const Rules& rules) {
    const std::string text =
        fmt::format("{}{}import = [{}, {{then = 'accept'}}]\n[rpki]\ncaches = '[::1]:323'", router,
                    customer, fmt::join(rules, ", "));
    const auto read = parse_config(text, "test.toml").value().neighbors.at(0).import_filter;
    const std::array aspas{Aspa{Asn{2}, Asn{below(10) == 0 ? 3U : 1U}}};
    const auto bound =
        read->bound_to({Asn{1}, Relationship::customer, {}, std::make_shared<AspaTable>(aspas)});
    return bound ? bound : read;
  }

  Attributes route() {
    Attributes route{.path = std::vector<Asn>(1 + below(3))};
    for (Asn& asn : route.path) asn = Asn{1 + below(3)};
    route.next_hop = Address::ipv4(1 + below(3));
    while (below(2) == 0) route.communities.push_back(community(1, 1 + below(3)));
    if (below(2) == 0) route.med = 1 + below(3);
    if (below(2) == 0) {
      set_extended_communities(route.opaque,
                               std::array{ExtendedCommunity{0x0002'0001'0000'0001U + below(3)},
                                          bandwidth_community(Asn{1}, 1 + below(3))});
    }
    return route;
  }

  [[nodiscard]] std::optional<Attributes> judge(const Filter& filter, const Prefix& prefix,
                                                Attributes route) const {
    const bool accepted = filter.apply(route, filter.classify(prefix, route, &roas_)).accepted;
    return accepted ? std::optional{route} : std::nullopt;
  }

  std::mt19937 random_{1};
  RoaTable roas_{
      std::vector<Roa>{{prefix("0.0.0.0/7"), 8, Asn{1}}, {prefix("2.0.0.0/7"), 8, Asn{2}}}};
};

TEST_F(RuleChanges, EveryRouteThatIsJudgedDifferentlyIsPickedOut) {
  unsigned spared = 0;
  for (int round = 0; round < 3000; ++round) {
    Rules rules(3 + below(3));
    std::ranges::generate(rules, [&] { return rule(); });
    const Rules changed = edited(rules);
    const auto before = filter(rules);
    const auto after = filter(changed);
    const auto affected = after->differences_from(*before);
    for (int i = 0; affected && i < 30; ++i) {
      const Prefix asked{Address::ipv4((1 + below(3)) << 24U), 8};
      const Attributes received = route();
      if ((affected->by_prefix && affected->by_prefix(asked)) ||
          (affected->by_attributes && affected->by_attributes(received))) {
        continue;
      }
      ++spared;
      ASSERT_EQ(judge(*before, asked, received), judge(*after, asked, received))
          << fmt::format("{}\nto\n{}", fmt::join(rules, "\n"), fmt::join(changed, "\n"));
    }
  }
  EXPECT_GT(spared, 10'000);
}

TEST_F(RuleChanges, TheTelltaleRefusesEveryRouteThatIsJudgedDifferently) {
  unsigned spared = 0;
  for (int round = 0; round < 3000; ++round) {
    Rules rules(3 + below(3));
    std::ranges::generate(rules, [&] { return rule(); });
    const Rules changed = edited(rules);
    const auto before = filter(rules);
    const auto after = filter(changed);
    const auto telltale = after->telltale(before.get());
    for (int i = 0; telltale && i < 30; ++i) {
      const Prefix asked{Address::ipv4((1 + below(3)) << 24U), 8};
      const Attributes received = route();
      if (!judge(*telltale, asked, received)) continue;
      ++spared;
      ASSERT_EQ(judge(*before, asked, received), judge(*after, asked, received))
          << fmt::format("{}\nto\n{}", fmt::join(rules, "\n"), fmt::join(changed, "\n"));
    }
  }
  EXPECT_GT(spared, 10'000);
}

}  // namespace
}  // namespace kestrel
