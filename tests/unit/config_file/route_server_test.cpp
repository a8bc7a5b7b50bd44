#include <gmock/gmock.h>

#include "shell/config_file/emptied_lists.hpp"
#include "unit/config_file/config_files.hpp"

namespace kestrel {
namespace {

using testing::HasSubstr;

const std::string client =
    "[[neighbor]]\naddress = '10.0.0.2'\nasn = 64501\nrelationship = 'route-server-client'\n";

class RouteServerKeys : public ConfigFiles {};

TEST_F(RouteServerKeys, AFourByteServerStartsWithTheLargeFormsAlone) {
  const Config config = load("[router]\nasn = 4200000000\nid = '10.0.0.1'\n" + client);
  const ControlCommunities& controls = config.server->controls;
  EXPECT_FALSE(controls.read(community(4200000000 & 0xffff, 7)));
  EXPECT_EQ(controls.read(community(0, 7)).value().control, Control::not_to);
  EXPECT_EQ(controls.read(LargeCommunity{4200000000, 0, 0}).value().control,
            Control::to_nobody_else);
  EXPECT_EQ(controls.read(LargeCommunity{4200000000, 1, 7}).value().client, Asn{7});
}

TEST_F(RouteServerKeys, AnEmptyListTurnsOneKindOff) {
  const Config config = load(router + client + "[route_server]\nto = []\n");
  EXPECT_FALSE(config.server->controls.read(community(64500, 7)));
  EXPECT_TRUE(config.server->controls.read(community(0, 7)));
}

TEST_F(RouteServerKeys, MistakesAreNamed) {
  const std::vector<std::pair<std::string, std::string>> mistakes{
      {"[route_server]\nto = 'PEER:1'", "PEER can only be the last field"},
      {"[route_server]\nto = '1:1'", "must end with PEER"},
      {"[route_server]\nto_nobody_else = '1:PEER'", "must not have PEER"},
      {"[route_server]\nto = '1:2:3:PEER'", "is not a community"},
      {"[route_server]\nto = ''", "is not a community"},
      {"[route_server]\nto = '-1:PEER'", "is not a number, RS or PEER"},
      {"[route_server]\nto = '65535:PEER'", "well-known"},
      {"[route_server]\nto = '0:PEER'", "already means not_to"},
      {"[route_server]\nto = 'rt:1:2:PEER'", "is not a community"},
      {"[route_server]\nto_nobody_else = 'rt:70000:70000'", "does not fit an extended"},
      {"remove_private_as = true", "passes paths on unchanged"},
      {"export = [{prepend = 1}]", "is in no path"},
      {"export = [{set_next_hop = 'self'}]", "needs an address in set_next_hop"},
      {"export = [{set_next_hop = 'unchanged'}]", "needs an address in set_next_hop"},
      {"blackhole = true", "needs allow_prefixes_file"},
      {"allow_origins = []", "must not be empty"}};
  const std::string server = router + client;
  for (const auto& [keys, complaint] : mistakes) {
    EXPECT_THAT(error(server + keys), HasSubstr(complaint));
  }
}

TEST_F(RouteServerKeys, OriginListsArePooledFromTheKeyLinesAndBgpq4) {
  write("lines", "AS10\n20-29 # a range\n");
  write("bgpq4", "{\"NN\": [\n  30, 4200000000\n]}\n");
  const std::string text =
      router + client + "allow_origins = 5\nallow_origins_file = ['lines', 'bgpq4']";
  const Config config = load(text);
  const auto accepts = [&](std::uint32_t origin) {
    Attributes route{.path = {Asn{64501}, Asn{origin}}};
    return config.neighbors[0].import_filter->apply(route, {}).accepted;
  };
  for (const std::uint32_t listed : {5U, 10U, 25U, 30U, 4200000000U}) EXPECT_TRUE(accepts(listed));
  for (const std::uint32_t other : {6U, 31U, 64501U}) EXPECT_FALSE(accepts(other));

  write("bgpq4", "{\"NN\": []}");
  Config emptied = load(text);
  EXPECT_EQ(keep_emptied_client_lists(config, emptied).size(), 1);
  EXPECT_EQ(emptied.neighbors[0].import_filter, config.neighbors[0].import_filter);
  for (const char* wrong :
       {"{\"NN\": [4294967296]}", R"({"NN": [{"prefix": 1}]})", "{\"NN\": [1", R"({"NN": 1})",
        R"({"NN": [[1]]})", R"({"NN": [-1]})", R"({"NN": [1]} 2)"}) {
    write("bgpq4", wrong);
    EXPECT_THAT(error(text), HasSubstr("bgpq4 -j -t"));
  }
}

}  // namespace
}  // namespace kestrel
