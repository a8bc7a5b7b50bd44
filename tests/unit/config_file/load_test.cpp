#include "unit/config_file/config_files.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using Load = ConfigFiles;

TEST_F(Load, RequiredKeysAloneGiveTheDefaults) {
  const Config config = load(router + customer);
  EXPECT_EQ(config.asn, Asn{64500});
  EXPECT_EQ(config.id, RouterId{0x0a000001});
  EXPECT_THAT(config.listen,
              ElementsAre(*Endpoint::parse("0.0.0.0:179"), *Endpoint::parse("[::]:179")));
  EXPECT_FALSE(config.fib);
  const NeighborConfig& neighbor = config.neighbors.at(0);
  EXPECT_EQ(neighbor.name, "10.0.0.2");
  EXPECT_EQ(neighbor.session.hold_time, Seconds{9});
  EXPECT_EQ(neighbor.session.relationship, Relationship::customer);
  EXPECT_FALSE(neighbor.import_filter);
  EXPECT_FALSE(neighbor.export_filter);
}

TEST_F(Load, SpellingOutADefaultChangesNoSession) {
  EXPECT_EQ(load(router + customer).neighbors.at(0).session,
            load(router + customer + "port = 179\nhold_time = 9\nfamilies = ['ipv6', 'ipv4']")
                .neighbors.at(0)
                .session);
}

TEST_F(Load, AnEmptyFibTableTurnsForwardingOn) {
  EXPECT_EQ(load(router + "[fib]").fib, FibConfig{});
}

TEST_F(Load, RelativePathsStartAtTheFilesFolder) {
  EXPECT_EQ(load(router + "control = 'k.sock'").control, path("k.sock"));
}

TEST_F(Load, ANeighborOverridesItsGroupWhichOverridesTheRouter) {
  const Config config = load(router + R"(hold_time = 30
    [group.peers]
    relationship = "peer"
    hold_time = 12
    max_prefixes = 10
    [[neighbor]]
    address = "10.0.0.9"
    asn = 9
    group = "peers"
    max_prefixes = 20
  )" + customer);
  EXPECT_EQ(config.neighbors.at(0).session.relationship, Relationship::peer);
  EXPECT_EQ(config.neighbors.at(0).session.hold_time, Seconds{12});
  EXPECT_EQ(config.neighbors.at(0).max_prefixes, 20);
  EXPECT_EQ(config.neighbors.at(1).session.hold_time, Seconds{30});
}

TEST_F(Load, RouteGroupsAreOnUnlessTheRouterOrTheNeighborSaysOtherwise) {
  const auto on = [&](const std::string& text) {
    return load(text).neighbors.at(0).session.route_groups;
  };
  EXPECT_TRUE(on(router + customer));
  EXPECT_FALSE(on(router + customer + "route_groups = false"));
  EXPECT_FALSE(on(router + "route_groups = false\n" + customer));
  EXPECT_TRUE(on(router + "route_groups = false\n" + customer + "route_groups = true"));
}

TEST_F(Load, NeighborsBehindOneAddressAreNamedByPort) {
  const Config config = load(router + customer + customer + "port = 1790");
  EXPECT_EQ(config.neighbors.at(0).name, "10.0.0.2:179");
  EXPECT_EQ(config.neighbors.at(1).name, "10.0.0.2:1790");
}

TEST_F(Load, HoldTimeZeroIsForSingleNeighbors) {
  EXPECT_EQ(load(router + customer + "hold_time = 0").neighbors.at(0).session.hold_time,
            Seconds{0});
  EXPECT_THAT(error(router + "hold_time = 0"), HasSubstr(":4: router.hold_time: 0 would hide"));
}

TEST_F(Load, ErrorsNameFileLineKeyAndCause) {
  const std::string base = router + customer;
  for (const auto& [text, expected] : std::vector<std::pair<std::string, std::string>>{
           {"", "kestrel.toml:1: \"router\" is required"},
           {"[router]\nasn = 1", ":1: router: \"id\" is required"},
           {"[router]\nasn = 0", ":2: router.asn: must be a whole number from 1 to 4294967295"},
           {base + "port = '5'", "without quotes"},
           {"[router]\nasn = 'AS0'", "not an AS number from 1"},
           {"[router]\nasn = 'AS1.10'", "asdot notation; write it as one number, 65546"},
           {"[router]\nasn = 1.10", "asdot"},
           {base + "ebgp-multihop = 2", "\"ebgp-multihop\"; not needed"},
           {"[router\n", "kestrel.toml:1: "},
           {router + "[[neighbour]]", R"(:4: unknown key "neighbour"; did you mean "neighbor"?)"},
           {base + "max_prefix = 1",
            R"(:8: neighbor: unknown key "max_prefix"; did you mean "max_prefixes"?)"},
           {base + "hold_time = 2", ":8: neighbor.hold_time: must be at least 3"},
           {base + "group = 'x'", ":8: neighbor.group: no group is called \"x\""},
           {base + "reflector_client = true", "only for a neighbor in our own AS"},
           {base + "local_address = '::1'", "same family"},
           {base + customer, ":8: neighbor: 10.0.0.2 is also the neighbor at "},
           {router + "[[neighbor]]\naddress = '10.0.0.2'\nasn = 1", "\"relationship\" is required"},
           {router + "[[neighbor]]\naddress = 'fe80::1'\nasn = 64500", "needs \"interface\""},
           {router + "listen = ['10.0.0.1']", "is not an address and port"},
           {router + "originate_file = 'none'", "none: No such file"},
           {router + "originate_file = '.'", "not a regular file"},
           {router + "control = '/" + std::string(120, 'x') + "'", "longer than a socket's"},
           {router + "read_only_control = '/run/glass/'", "not a folder"},
           {router + "[[neighbor]]\nrange = '::ffff:0:0/96'\nasn = 64500\npassword = 'x'",
            "is IPv4-mapped"},
       }) {
    EXPECT_THAT(error(text), HasSubstr(expected)) << text;
  }
}

TEST_F(Load, BrokenTomlIsAnErrorAndNeverACrash) {
  std::string deep = "a";
  for (int i = 0; i < 200'000; ++i) deep += ".a";
  for (const std::string& text : std::vector<std::string>{"[\n", "[[ \n", "[[[a]]]", "[#", "a = [}",
                                                          "a = {=", "a = é", deep + " = 1"}) {
    EXPECT_THAT(error(text), HasSubstr("kestrel.toml:1: "));
  }
  EXPECT_THAT(error("[router]\nid = 10.0.0.1"), HasSubstr("addresses go in quotes"));
}

TEST_F(Load, LinesThatEndWithCrAloneAreNamedAsTheCause) {
  EXPECT_THAT(error("# ours\r[router]\rasn = 1\r[[neighbor]]\rpassword = 'secret'\r"),
              HasSubstr("not CR alone"));
}

TEST_F(Load, NoErrorShowsAPassword) {
  const std::string base = router + customer;
  for (const std::string& line :
       {"password = 'secret" + std::string(80, 'x') + "'", std::string{"password = \"secret"},
        std::string{"password = 99999999999999999999"}}) {
    EXPECT_THAT(error(base + line),
                testing::AllOf(HasSubstr(":8: "), Not(testing::ContainsRegex("secret|99999"))));
  }
}

TEST_F(Load, OriginatedPrefixesAreGroupedByTheirCommunities) {
  write("own.txt",
        "\xef\xbb\xbf# ours\r\n\r\n2001:DB8::/32\t1:2:3  100:7\r\n10.2.0.0/16 100:7 1:2:3 # x\r\n"
        "10.1.0.0/16\r\n10.1.0.0/16");
  const Config config = load(router + "originate = ['192.0.2.0/24']\noriginate_file = 'own.txt'");
  EXPECT_THAT(config.originated,
              ElementsAre(OriginatedGroup{{}, {}, {prefix("10.1.0.0/16"), prefix("192.0.2.0/24")}},
                          OriginatedGroup{{community(100, 7)},
                                          {{1, 2, 3}},
                                          {prefix("10.2.0.0/16"), prefix("2001:db8::/32")}}));
}

TEST_F(Load, AFileOfManyBlocksLosesNoLine) {
  std::string text;
  std::vector<Prefix> expected;
  for (std::uint32_t i = 0; i < 20'000; ++i) {
    expected.emplace_back(Address::ipv4(i << 8U), 24);
    text += to_string(expected.back()) + "\n";
  }
  write("own.txt", text);
  EXPECT_EQ(load(router + "originate_file = 'own.txt'").originated.at(0).prefixes,
            SharedPrefixes{expected});
  write("own.txt", text + "oops");
  EXPECT_THAT(error(router + "originate_file = 'own.txt'"), HasSubstr("own.txt:20001: "));
}

TEST_F(Load, BadPrefixFilesAreRefused) {
  std::string crowded = "10.0.0.0/8";
  for (int i = 0; i < 751; ++i) crowded += " 1:" + std::to_string(i);
  for (const auto& [text, expected] : std::vector<std::pair<std::string, std::string>>{
           {"\n10.0.0.1/8", "own.txt:2: "},
           {"10.0.0.0/8 70000:1", "own.txt:1: \"70000:1\" is not a community"},
           {"10.0.0.0/8 1:1\n10.0.0.0/8", "10.0.0.0/8 is listed twice"},
           {crowded, "3004 bytes"},
           {std::string(200'000, '1'), "longer than 64 KiB"},
           {std::string{"\xff\xfe"
                        "1\0",
                        4},
            "save it as UTF-8"},
       }) {
    write("own.txt", text);
    EXPECT_THAT(error(router + "originate_file = 'own.txt'"), HasSubstr(expected));
  }
}

}  // namespace
}  // namespace kestrel
