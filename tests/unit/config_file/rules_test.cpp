#include "core/policy/roa_table.hpp"
#include "core/wire/attribute_types.hpp"
#include "shell/config_file/emptied_lists.hpp"
#include "unit/config_file/config_files.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Optional;

Attributes via(std::initializer_list<std::uint32_t> path) {
  Attributes route;
  for (const std::uint32_t asn : path) route.path.push_back(Asn{asn});
  return route;
}

class Policy : public ConfigFiles {
 protected:
  // `keys` continue the customer's table.
  void import(const std::string& keys, const std::string& router_keys = "") {
    filter_ = load(router + router_keys + "\n" + customer + keys).neighbors.at(0).import_filter;
  }
  void reject_if(const std::string& conditions) {
    import("[[neighbor.import]]\nthen = 'reject'\n" + conditions +
           "\n[rpki]\ncaches = '[::1]:323'");
  }

  Verdict run(std::string_view text, Attributes& route) const {
    return filter_->apply(route, filter_->classify(prefix(text), route, roas_.get()));
  }
  [[nodiscard]] std::string rejection(std::string_view text,
                                      Attributes route = via({64501})) const {
    const Verdict verdict = run(text, route);
    return verdict.accepted ? "" : std::string{verdict.reason};
  }
  [[nodiscard]] bool rejects(std::string_view text, Attributes route = via({64501})) const {
    return !run(text, route).accepted;
  }
  [[nodiscard]] bool rejects(Attributes route) const {
    return rejects("1.0.0.0/24", std::move(route));
  }

  std::shared_ptr<const Filter> filter_;
  std::unique_ptr<RoaTable> roas_;
};

TEST_F(Policy, APlainAllowListTakesExactPrefixesAndRanges) {
  write("a.txt", "1.0.0.0/16\n2.0.0.0/16 le 18\n3.0.0.0/16 GE 20 le 21\n2001:db8::/32 ge 48\n");
  import("allow_prefixes_file = 'a.txt'");
  for (const auto* in :
       {"1.0.0.0/16", "2.0.0.0/16", "2.0.64.0/18", "3.0.16.0/20", "2001:db8::1/128"}) {
    EXPECT_FALSE(rejects(in)) << in;
  }
  for (const auto* out :
       {"1.0.0.0/17", "1.0.0.0/15", "2.0.0.0/19", "3.0.0.0/16", "3.0.0.0/22", "2001:db8::/47"}) {
    EXPECT_THAT(rejection(out), HasSubstr("kestrel.toml:9): prefix not listed")) << out;
  }
}

TEST_F(Policy, ListsFromBgpq4AreReadAsTheyCome) {
  write("4.json", R"({ "NN": [
    { "prefix": "1.0.0.0\/16", "exact": true },
    { "prefix": "2.0.0.0\/16", "exact": false, "less-equal": 18 },
    { "prefix": "3.0.0.0\/16", "exact": false,
      "greater-equal": 20, "less-equal": 21 }
] })");
  write("6.json", "{ \"NN\": [\n] }\n");
  write("a.txt", "3.0.0.0/16 ge 20 le 21\n1.0.0.0/16\n2.0.0.0/16 le 18\n1.0.0.0/16");
  import("allow_prefixes_file = 'a.txt'");
  const std::uint64_t plain = filter_->fingerprint();
  import("allow_prefixes_file = ['4.json', '6.json']");
  EXPECT_EQ(filter_->fingerprint(), plain);
}

TEST_F(Policy, OtherSpellingsMeanTheSame) {
  for (const auto& [key, usual, others] :
       std::vector<std::tuple<std::string, std::string, std::vector<std::string>>>{
           {"prefix",
            "1.0.0.0/24 le 32",
            {"1.0.0.0/24+", "1.0.0.0/24^+", "1.0.0.0/24{24,32},", "1.0.0.0/24 { 24, 32 }",
             "1.0.0.0/24^24-32;"}},
           {"prefix", "1.0.0.0/24 ge 25", {"1.0.0.0/24^-"}},
           {"prefix", "2a00::/32 ge 48 le 48", {"2a00::/32^48", "2A00::/32{48,48}"}},
           {"prefix", "1.0.0.0/24", {"1.0.0.0/24,", " 1.0.0.0/24 ; "}},
           {"origin_as", "64512-65534", {"AS64512-AS65534", "as64512 - as65534", "AS 64512-65534"}},
           {"as_path", "1 2-3", {"AS1 AS2-AS3"}},
           {"community", "65535:65281", {"NO_EXPORT", "NoExport"}},
           {"community", "7:1", {"AS7:1"}},
           {"rpki", "not-found", {"NOT_FOUND", "notfound"}},
       }) {
    const auto fingerprint = [&](const std::string& value) {
      reject_if(std::string{"if."}.append(key).append(" = '").append(value).append("'"));
      return filter_->fingerprint();
    };
    for (const std::string& other : others)
      EXPECT_EQ(fingerprint(other), fingerprint(usual)) << other;
  }
}

TEST_F(Policy, BadListFilesAreRefused) {
  for (const auto& [text, expected] : std::vector<std::pair<std::string, std::string>>{
           {"1.0.0.0/16 le 8", "a:1: 1.0.0.0/16: lengths 16 to 8 are not a range"},
           {"1.0.0.0/16{8,24}", "not a range within 16 to 32"},
           {"1.0.0.0/16\u00a0le 24", "not ASCII"},
           {R"({"NN": [{"prefix": "1.0.0.0/16", "less-equal": "24"}]})", "value of \"less-equal\""},
           {"1.0.0.0/16^", "PREFIX^MIN-MAX"},
           {"1.0.0.0/16 le 33", "not a range within 16 to 32"},
           {"1.0.0.0/16 2.0.0.0/16", "PREFIX [ge LENGTH] [le LENGTH]"},
           {R"({"NN": [{"prefix": "1.0.0.0/16", "exact": true},)",
            "a: entry 2: parse error at line 1"},
           {R"({"NN": [64501]})", "not a prefix list"},
           {R"({"error": "timeout"})", "not a prefix list"},
           {R"({"NN": [{"prefix": "1.0.0.0/16", "exact": false}]})", "\"exact\" must be"},
       }) {
    write("a", text);
    EXPECT_THAT(error(router + customer + "allow_prefixes_file = 'a'"), HasSubstr(expected));
  }
}

TEST_F(Policy, ConditionsOnThePath) {
  struct Case {
    std::string condition;
    Attributes matching;
    Attributes other;
  };
  for (const auto& [condition, matching, other] : std::vector<Case>{
           {"if.as_path = '1 * 3'", via({1, 2, 2, 3}), via({1, 3, 4})},
           {"if.as_path = ['1 ?', 'AS5-9']", via({7}), via({1})},
           {"if.as_path = ''", via({}), via({1})},
           {"if.path_contains = [7, '20-29']", via({1, 25, 3}), via({1, 30})},
           {"if.first_as = 7", via({7, 1}), via({1, 7})},
           {"if.origin_as = 7", via({1, 7}), via({7, 1})},
           {"if.origin_as = 64500", via({}), via({1})},
           {"if.path_longer_than = 2", via({1, 1, 1}), via({1, 1})},
           {"unless.origin_as = [7, 8]", via({9}), via({8})},
           {"if.first_as = 1\nunless.origin_as = 2", via({1, 3}), via({1, 2})},
       }) {
    reject_if(condition);
    EXPECT_FALSE(filter_->depends_on_prefix());
    EXPECT_TRUE(rejects(matching)) << condition;
    EXPECT_FALSE(rejects(other)) << condition;
  }
}

TEST_F(Policy, ConditionsOnCommunities) {
  reject_if("if.community = ['7:100-199', '8:*:1', 'NO-EXPORT']");
  EXPECT_TRUE(rejects({.communities = {community(1, 1), community(7, 199)}}));
  EXPECT_TRUE(rejects({.communities = {Community::no_export}}));
  EXPECT_TRUE(rejects({.large_communities = {{8, 4000000000, 1}}}));
  EXPECT_FALSE(rejects({.communities = {community(7, 200)}, .large_communities = {{8, 1, 2}}}));
}

TEST_F(Policy, OnlyRulesOnStandardCommunitiesTouchThem) {
  for (const auto& [rule, touches] : std::vector<std::pair<std::string, bool>>{
           {"if.community = '1:1', set_med = 1", true},
           {"unless.community = '1:*', set_med = 1", true},
           {"add_communities = '1:1'", true},
           {"remove_communities = '1:*'", true},
           {"if.community = '1:1:1', add_communities = '2:2:2', remove_communities = '3:*:*'",
            false},
       }) {
    import("import = [{" + rule + "}]", "internet_baseline = true");
    EXPECT_EQ(filter_->touches_communities(), touches) << rule;
  }
}

TEST_F(Policy, AddMedTakesAMissingOneAsZeroAndSaturates) {
  const auto med_after = [&](const std::string& keys, std::optional<std::uint32_t> med) {
    import("import = [{" + keys + "}]");
    Attributes route{.med = med};
    run("1.0.0.0/24", route);
    return route.med;
  };
  EXPECT_EQ(med_after("add_med = 20", {}), 20);
  EXPECT_EQ(med_after("add_med = 20", 5), 25);
  EXPECT_EQ(med_after("add_med = 20, set_med = 1", 5), 21);
  EXPECT_EQ(med_after("add_med = 4294967295", 5), 4294967295);
  EXPECT_EQ(med_after("add_med = -20", 5), 0);
}

TEST_F(Policy, ExtendedCommunitiesAreRemovedAndThenAddedBetweenTheOtherAttributes) {
  import(
      "import = [{remove_communities = ['soo:*:*', '1:*'], add_communities = ['rt:70000:1', "
      "'rt:1:70000', 'soo:192.0.2.1:7', 'rt:1:1', 'bandwidth:8', 'rt:PEER:2', 'rt:70000:PEER', "
      "'1:2']}]");
  filter_ = filter_->bound_to({Asn{70001}});
  const std::vector<std::uint8_t> others{0x40, 6, 0, 0xc0, 99, 1, 7};
  Attributes route{.opaque = others};
  set_extended_communities(route.opaque, std::array{ExtendedCommunity{0x0003'0001'0000'0001},
                                                    ExtendedCommunity{0x4004'0001'3f80'0000},
                                                    ExtendedCommunity{0x0002'0001'0000'0001}});
  route.opaque[3] |= attribute_flag::partial;
  run("1.0.0.0/24", route);
  EXPECT_THAT(extended_communities_of(route),
              ElementsAre("rt:1:1", "rt:70000:1", "rt:1:70000", "soo:192.0.2.1:7",
                          "0x0004fbf449742400", "rt:70001:2"));
  EXPECT_EQ(route.opaque[3], 0xe0);
  EXPECT_EQ(bandwidth_in(route.opaque), 1e6);

  import("import = [{remove_communities = ['rt:*:*', 'soo:*:*', 'bandwidth:5-9']}]");
  run("1.0.0.0/24", route);
  EXPECT_EQ(route.opaque, others);
}

TEST_F(Policy, ARouteWithNoRoomForAnotherExtendedCommunityIsRejected) {
  import("import = [{add_communities = 'rt:1:1'}]");
  Attributes route;
  ASSERT_TRUE(set_extended_communities(route.opaque, std::vector<ExtendedCommunity>(8191)));
  EXPECT_THAT(rejection("1.0.0.0/24", route), HasSubstr("than any message can hold"));
}

TEST_F(Policy, OnlyAPositiveNumberIsABandwidth) {
  for (const std::uint32_t bits : {0U, 0x8000'0000U, 0xbf80'0000U, 0x7f80'0000U, 0x7fc0'0000U}) {
    Attributes route;
    set_extended_communities(route.opaque, std::array{ExtendedCommunity{0x4004ULL << 48 | bits}});
    EXPECT_FALSE(bandwidth_in(route.opaque)) << bits;
  }
}

TEST_F(Policy, AMissingMedIsZeroAndAnImportIsFromItsNeighbor) {
  reject_if("if.med = ['0-9', 20]");
  EXPECT_TRUE(rejects(Attributes{}));
  EXPECT_TRUE(rejects({.med = 20}));
  EXPECT_FALSE(rejects({.med = 10}));
  reject_if("if.from = ['customer', 'peer']");
  EXPECT_TRUE(rejects(Attributes{}));
  reject_if("if.from = ['own', 'internal']");
  EXPECT_FALSE(rejects(Attributes{}));
}

TEST_F(Policy, APeerThatIsTooWideOrMakesATagIsNeverTruncatedOrAdded) {
  import(
      "import = [{if.community = '7:PEER', then = 'reject'}, "
      "{add_communities = ['8:PEER', '64500:1:PEER']}]");
  const auto read = filter_;
  filter_ = read->bound_to({.asn = Asn{65536 + 9}});
  Attributes route{.communities = {community(7, 9), community(8, 9)}};
  EXPECT_TRUE(run("1.0.0.0/24", route).accepted);
  EXPECT_EQ(route.communities.size(), 2);
  EXPECT_THAT(route.large_communities, ElementsAre(LargeCommunity{64500, 1, 65545}));

  filter_ = read->bound_to({.asn = Asn{1}});
  route = {};
  run("1.0.0.0/24", route);
  EXPECT_EQ(route, Attributes{.communities = {community(8, 1)}});
}

TEST_F(Policy, RpkiStateIsNotFoundUntilThereIsData) {
  reject_if("if.rpki = 'invalid'");
  EXPECT_TRUE(filter_->uses_rpki());
  EXPECT_FALSE(rejects("1.0.0.0/24", via({64501, 8})));
  roas_ = std::make_unique<RoaTable>(std::vector<Roa>{{prefix("1.0.0.0/16"), 24, Asn{7}}});
  EXPECT_TRUE(rejects("1.0.0.0/24", via({64501, 8})));
  EXPECT_TRUE(rejects("1.0.0.0/25", via({64501, 7})));
  EXPECT_FALSE(rejects("1.0.0.0/24", via({64501, 7})));
  EXPECT_FALSE(rejects("2.0.0.0/24", via({64501, 8})));
}

TEST_F(Policy, RulesRunInOrderAndSeeEarlierChanges) {
  import(R"(import = ["tag", "decide"]
    [prefix_list.ten]
    prefixes = ["10.0.0.0/8 le 32"]
    [[policy.tag]]
    if.prefix_list = "ten"
    remove_communities = ["1:*", "9:*:*"]
    add_communities = ["1:2", "3:3", "5:5:5"]
    prepend = 2
    [[policy.decide]]
    if.community = "1:2"
    set_preference = 80
    set_med = 0
    then = "accept"
    [[policy.decide]]
    name = "the rest"
    then = "reject")");
  Attributes route = via({64501, 7});
  route.communities = {community(1, 1), community(3, 3)};
  route.large_communities = {{4, 0, 0}, {6, 0, 0}, {9, 1, 1}};
  EXPECT_THAT(rejection("11.0.0.0/8", route), testing::MatchesRegex(".*\"the rest\".*toml:22\\)"));
  EXPECT_TRUE(run("10.1.0.0/16", route).accepted);
  EXPECT_EQ(route.path, via({64501, 64501, 64501, 7}).path);
  EXPECT_THAT(route.communities, ElementsAre(community(3, 3), community(1, 2)));
  EXPECT_EQ(route.large_communities,
            (std::vector<LargeCommunity>{{4, 0, 0}, {5, 5, 5}, {6, 0, 0}}));
  EXPECT_EQ(route.local_pref, 80);
  EXPECT_EQ(route.med, 0);
}

TEST_F(Policy, AnExportPrependsOurOwnAs) {
  filter_ = load(router + customer + "export = [{prepend = 2}]").neighbors.at(0).export_filter;
  Attributes route = via({7});
  run("1.0.0.0/24", route);
  EXPECT_EQ(route.path, via({64500, 64500, 7}).path);
}

TEST_F(Policy, TheBaselineRejectsBeforeAnyRuleCanAccept) {
  import("import = [{then = 'accept'}]",
         "internet_baseline = true\noriginate = ['9.9.0.0/16', '0.0.0.0/0']");
  for (const auto* fine : {"1.0.0.0/24", "2001:4860::/48", "0.0.0.0/0", "::/0", "9.0.0.0/8"}) {
    EXPECT_EQ(rejection(fine, via({64501, 64501, 3356, 131072})), "") << fine;
  }
  for (const auto* bogon :
       {"10.1.0.0/16", "192.0.2.0/24", "240.0.0.0/4", "fd00::/8", "2001:db8::/32"}) {
    EXPECT_THAT(rejection(bogon), HasSubstr("kestrel.toml:4): bogon prefix")) << bogon;
  }
  EXPECT_THAT(rejection("1.0.0.0/25"), HasSubstr("longer than /24"));
  EXPECT_THAT(rejection("2001:4860::/49"), HasSubstr("longer than /24 or /48"));
  EXPECT_THAT(rejection("9.9.9.0/24"), HasSubstr("our own prefix"));
  EXPECT_THAT(rejection("1.0.0.0/24", via({3356})), HasSubstr("first AS"));
  EXPECT_THAT(rejection("1.0.0.0/24", via({})), HasSubstr("first AS"));
  for (const std::uint32_t asn : {23456U, 64496U, 64502U, 65535U, 131071U, 4200000000U}) {
    EXPECT_THAT(rejection("1.0.0.0/24", via({64501, asn})), HasSubstr("bogon AS")) << asn;
  }
  EXPECT_FALSE(rejects({.path = std::vector(100, Asn{64501})}));
  EXPECT_TRUE(rejects({.path = std::vector(101, Asn{64501})}));
}

TEST_F(Policy, TheBaselineLetsACustomerAnnounceAListedPartOfOurSpace) {
  write("a.txt", "9.9.0.0/16 le 24");
  import("allow_prefixes_file = 'a.txt'\ninternet_baseline = true", "originate = ['9.9.0.0/16']");
  EXPECT_FALSE(rejects("9.9.9.0/24"));
  EXPECT_TRUE(rejects("9.9.0.0/16"));
}

TEST_F(Policy, ANeighborMayTurnTheBaselineOff) {
  import("internet_baseline = false", "internet_baseline = true");
  EXPECT_FALSE(filter_);
}

TEST_F(Policy, FingerprintsFollowMeaningAndNotNamesOrLines) {
  import("import = 'a'\n[[policy.a]]\nif.prefix = ['1.0.0.0/8', '2.0.0.0/8']\nset_med = 1");
  const std::uint64_t first = filter_->fingerprint();
  import("\n\nimport = [{name = 'x', set_med = 1, if.prefix = ['2.0.0.0/8', '1.0.0.0/8']}]");
  EXPECT_EQ(filter_->fingerprint(), first);

  std::set<std::uint64_t> seen;
  for (const std::string rule :
       {"set_med = 1", "set_med = 0", "set_preference = 1", "prepend = 1", "then = 'reject'",
        "add_communities = '1:1'", "add_communities = '1:1:1'", "remove_communities = '1:1'",
        "remove_communities = '1:1:1'", "remove_med = true"}) {
    for (const std::string condition :
         {"if.origin_as = 1", "if.first_as = 1", "unless.first_as = 1", "if.first_as = 2",
          "if.path_contains = 1", "if.as_path = '1'", "if.path_longer_than = 1",
          "if.community = '1:1'", "if.community = '1:1:1'", "if.prefix = '1.0.0.0/8'",
          "if.prefix = '1.0.0.0/8 le 9'", "if.prefix = '100::/8'"}) {
      import(std::string{"[[neighbor.import]]\n"}.append(rule).append("\n").append(condition));
      EXPECT_TRUE(seen.insert(filter_->fingerprint()).second) << rule << ", " << condition;
    }
  }
}

TEST_F(Policy, ARefreshedListAffectsOnlyThePrefixesThatCameOrWent) {
  const auto filter = [&](const std::string& first, const std::string& second, const char* med) {
    import("import = [{if.prefix = '" + first + "', set_med = " + med + "}, {if.prefix = '" +
           second + "', then = 'reject'}]");
    return filter_;
  };
  const auto before = filter("1.0.0.0/8 le 9", "1.0.0.0/8 le 9", "1");
  const auto affected = filter("1.0.0.0/8 le 9", "1.0.0.0/9 le 10", "1")->differences_from(*before);
  ASSERT_TRUE(affected);
  for (const auto* text : {"1.0.0.0/8", "1.128.0.0/9", "1.64.0.0/10"}) {
    EXPECT_TRUE(affected->by_prefix(prefix(text))) << text;
  }
  for (const auto* text : {"1.0.0.0/9", "2.0.0.0/8"})
    EXPECT_FALSE(affected->by_prefix(prefix(text))) << text;
  EXPECT_FALSE(affected->by_attributes);
}

TEST_F(Policy, RulesBeforeADecidingListStillApplyAndNameThemselves) {
  import(R"(import = [
    {if.prefix = "1.0.0.0/8 le 24", if.origin_as = 7, name = "seven", then = "reject"},
    {if.prefix = "1.1.0.0/16 le 24", set_med = 3},
    {if.prefix = "1.0.0.0/8 le 24", then = "accept"},
    {if.prefix = "0.0.0.0/0 le 32", then = "reject"}])");
  EXPECT_THAT(rejection("1.1.0.0/16", via({7})), HasSubstr("seven"));
  Attributes route = via({8});
  EXPECT_TRUE(run("1.1.0.0/16", route).accepted);
  EXPECT_EQ(route.med, 3);
  EXPECT_TRUE(rejects("2.0.0.0/8"));
}

TEST_F(Policy, MistakesInRulesAreNamed) {
  const std::string base = router + customer;
  for (const auto& [keys, expected] : std::vector<std::pair<std::string, std::string>>{
           {"import = 'inn'\n[[policy.in]]\nthen = 'reject'", "did you mean \"in\"?"},
           {"import = [{if.origin = 1, then = 'reject'}]", "did you mean \"origin_as\"?"},
           {"import = [{if.origin_as = 1}]", "does nothing"},
           {"import = [{if.origin_as = [], then = 'reject'}]", "must not be empty"},
           {"import = [{if.origin_as = 1, then = 'accept'}]", "would be accepted too"},
           {"import = [{then = 'accept'}, {set_med = 1}]", "is never reached"},
           {"import = [{if.as_path = '_1$', then = 'reject'}]", "regular expression"},
           {"import = [{if.rpki = 'invalid', then = 'reject'}]", "add an [rpki] table"},
           {"import = [{if.aspa = 'invalid', then = 'reject'}]", "add an [rpki] table"},
           {"allow_rpki_valid = true", "add an [rpki] table"},
           {"export = [{if.aspa = 'invalid', then = 'reject'}]\n[rpki]\ncaches = '::1'",
            "only an import"},
           {"import = [{if.next_hop = 'self', then = 'reject'}]", "an address or a prefix"},
           {"import = [{add_med = 1, remove_med = true}]", "cannot be combined"},
           {"import = [{add_communities = 'PEER:*'}]", "must be one community"},
           {"import = [{add_communities = '65535:PEER'}]", "well-known"},
           {"[[neighbor]]\naddress = '::1'\nasn = 70000\nrelationship = 'peer'\n"
            "import = [{add_communities = '1:PEER'}]",
            "AS 70000 does not fit"},
           {"import = [{add_communities = '64500:1:1'}]", "no rule may add it"},
           {"import = [{add_communities = 'rt:1:*'}]", "must be one community"},
           {"import = [{add_communities = 'rt:70000:70000'}]", "Only one of two numbers"},
           {"import = [{add_communities = 'bandwidth:0'}]", "is not a bandwidth"},
           {"import = [{add_communities = 'bandwidth:10G'}]", "is not a bandwidth"},
           {"import = [{add_communities = ['bandwidth:1', 'bandwidth:2']}]", "only one bandwidth"},
           {"[[neighbor]]\naddress = '::1'\nasn = 70000\nrelationship = 'peer'\n"
            "import = [{add_communities = 'rt:70000:PEER'}]",
            "does not fit an extended community"},
           {"import = [{set_origin = 'other'}]", "incomplete"},
           {"import = [{if.med = '9-1', then = 'reject'}]", "a span such as"},
           {"import = [{if.from = 'friend', then = 'reject'}]", "provider"},
           {"[fib]\nweights = 'bandwidth'", "needs multipath"},
           {"import = [{add_communities = '1:*'}]", "must be one community"},
           {"import = [{set_med = 1, remove_med = true}]", "cannot be combined"},
           {"export = [{set_preference = 1}]", "never sent to another AS"},
           {"[[neighbor]]\naddress = '::1'\nasn = 64500\nexport = [{prepend = 1}]", "loop"},
       }) {
    EXPECT_THAT(error(base + keys), HasSubstr(expected));
  }
}

TEST_F(Policy, SixtyFourPrefixTestsWorkAndOneMoreIsRefused) {
  const auto rule = [](int i) {
    const std::string n = std::to_string(i);
    return "[[neighbor.import]]\nif.prefix = '" + n + ".0.0.0/8'\nset_med = " + n + "\n";
  };
  std::string rules;
  for (int i = 1; i <= 64; ++i) rules += rule(i);
  import(rules + rule(1));
  Attributes route;
  run("64.0.0.0/8", route);
  EXPECT_EQ(route.med, 64);
  EXPECT_THAT(error(router + customer + rules + rule(65)), HasSubstr("the limit is 64"));
}

TEST_F(Policy, AListThatWouldBecomeEmptyIsNoticed) {
  const auto with = [&](const std::string& keys) { return load(router + customer + keys); };
  write("a", "1.0.0.0/8");
  write("b", "2.0.0.0/8");
  write("none", "");
  const auto running = with("allow_prefixes_file = ['a', 'b']\n[prefix_list.x]\nfile = 'a'");
  EXPECT_FALSE(emptied_list(running, running));
  EXPECT_FALSE(emptied_list(running, with("")));
  EXPECT_THAT(emptied_list(running, with("allow_prefixes_file = 'none'")),
              Optional(HasSubstr("neighbor 10.0.0.2 would go from 2 to 0 entries")));
  EXPECT_THAT(emptied_list(running, with("[prefix_list.x]\nprefixes = []")),
              Optional(HasSubstr("prefix_list.x")));
  write("b", "# the download failed");
  EXPECT_THAT(emptied_list(running, with("allow_prefixes_file = ['a', 'b']")),
              Optional(HasSubstr("/b would go")));
}

}  // namespace
}  // namespace kestrel
