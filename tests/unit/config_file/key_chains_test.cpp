#include <fmt/format.h>

#include "shell/config_file/listener_layout.hpp"
#include "unit/config_file/config_files.hpp"

namespace kestrel::key_chains_test {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::Not;

// Three lines, and `more`.
std::string key(std::string_view more, std::string_view name = "ring") {
  return fmt::format("[[key.{}]]\nalgorithm = 'hmac-sha1'\nsecret_file = 'key'\n{}\n", name, more);
}

std::string peer(std::string_view keys) {
  return fmt::format("[[neighbor]]\nasn = 1\nrelationship = 'peer'\n{}\n", keys);
}

struct KeyChains : ConfigFiles {
  void SetUp() override {
    ConfigFiles::SetUp();
    write("key", "hunter2\n");
  }
  [[nodiscard]] SessionConfig session(const std::string& tables) const {
    return load(keyed + tables).neighbors.at(0).session;
  }

  std::string keyed = router + customer + "keys = 'ring'\n";  // 8 lines
};

TEST_F(KeyChains, StartWithThePreferredKeyOrElseTheFirst) {
  const auto id = [](int number) { return Field(&TcpKey::send_id, number); };
  EXPECT_THAT(session(key("id = 9") + key("id = 0")).keys, ElementsAre(id(9), id(0)));
  EXPECT_THAT(session(key("id = 9") + key("id = 0\npreferred = true")).keys,
              ElementsAre(id(0), id(9)));
  EXPECT_THAT(session(key("send_id = 1\nreceive_id = 255")).keys,
              ElementsAre(TcpKey{1, 255, TcpKey::Algorithm::hmac_sha1, "hunter2"}));
}

TEST_F(KeyChains, ASecretIsWhatAnEditorShows) {
  for (const char* saved : {"a #b", "a #b\n", "a #b \r\n\r\n", "\xef\xbb\xbf\na #b\r\n"}) {
    write("key", saved);
    EXPECT_EQ(session(key("id = 1")).keys.at(0).secret, "a #b");
  }
  using namespace std::string_literals;
  for (const std::string& saved :
       {"\n"s, "hunter2\nmore"s, "hunter2" + std::string(74, 'x'), "\xff\xfeh\0u\0"s}) {
    write("key", saved);
    EXPECT_THAT(error(keyed + key("id = 1")),
                AllOf(HasSubstr(":11: "), HasSubstr(path("key").string()), Not(HasSubstr("hunt"))));
  }
}

TEST_F(KeyChains, AMistakeHasItsLineAndCauseButNoSecret) {
  std::string too_many;
  for (int id = 0; id <= 16; ++id) too_many += key(fmt::format("id = {}", id));
  for (const auto& [tables, line, cause] : std::vector<std::tuple<std::string, int, std::string>>{
           {"", 8, "no key is called"},
           {key("id = 1", "rung"), 8, "did you mean \"rung\""},
           {"[key.ring]\nid = 1", 9, "[[key.NAME]]"},
           {"[key]\nring = 'hunter2'", 10, "[[key.NAME]]"},
           {key(""), 9, "needs \"id\""},
           {key("send_id = 1"), 9, "receive_id"},
           {key("id = 1\nsend_id = 1"), 13, "together"},
           {key("id = 256"), 12, "255"},
           {key("id = 1") + key("send_id = 2\nreceive_id = 1"), 13, ":9 has the same id"},
           {key("id = 1\npreferred = true") + key("id = 2\npreferred = true"), 18, "preferred too"},
           {key("id = 1\nsecret = 'hunter2'"), 13, "secret_file"},
           {key("id = 1\nsecret = hunter2"), 13, "in quotes"},
           {"[[key.ring]]\nid = 1\nsecret_file = 'key'", 9, "algorithm"},
           {"[[key.ring]]\nid = 1\nalgorithm = 'md5'", 11, "aes-128-cmac"},
           {"[[key.ring]]\nid = 1\nalgorithm = 'hmac-sha1'\nsecret_file = 'x'", 12, "No such file"},
           {too_many, 73, "more than 16"},
           {"password = 'hunter2'\n" + key("id = 1"), 8, "together"},
           {peer("interface = 'a'\nkeys = 'ring'") + key("id = 1"), 13, "\"address\""},
           {peer("address = '10.0.0.2'\nport = 1") + key("id = 1"), 9, "one set of keys"},
           {peer("range = '0.0.0.0/1'\nkeys = 'ring'") + key("id = 1"), 12, "only for /0"},
           {peer("address = '10.0.0.3'") + peer("range = '10.0.0.0/8'\nkeys = 'ring'") +
                key("id = 1"),
            9, "needs one too"}}) {
    EXPECT_THAT(error(keyed + tables), AllOf(HasSubstr(fmt::format(".toml:{}: ", line)),
                                             HasSubstr(cause), Not(HasSubstr("hunter2"))));
  }
}

TEST_F(KeyChains, ReplaceAGroupsPasswordAndTheReverse) {
  const SessionConfig own = session("group = 'g'\n[group.g]\npassword = 'x'\n" + key("id = 1"));
  EXPECT_EQ(own.password, "");
  EXPECT_EQ(own.keys.size(), 1);
  keyed = router + customer + "group = 'g'\n";
  const std::string group = "[group.g]\nkeys = 'ring'\n" + key("id = 1");
  EXPECT_EQ(session(group).keys.size(), 1);
  EXPECT_THAT(session("password = 'x'\n" + group).keys, ElementsAre());
}

TEST_F(KeyChains, MayBeInAnIncludedFile) {
  write("keys.toml", key("id = 1"));
  keyed = router + "include = 'keys.toml'\n" + customer + "keys = 'ring'\n";
  EXPECT_EQ(session("").keys.size(), 1);
}

TEST_F(KeyChains, OfARangeNeverLetANeighborInsideItIn) {
  for (const auto& [wide, narrow] :
       {std::pair{"keys = 'wide'", "keys = 'ring'"}, std::pair{"password = 'x'", "keys = 'ring'"},
        std::pair{"keys = 'wide'", "password = 'x'"}}) {
    const Config config = load(router + peer(fmt::format("range = '10.0.0.0/8'\n{}", wide)) +
                               peer(fmt::format("address = '10.0.0.2'\n{}", narrow)) +
                               key("id = 1") + key("id = 2", "wide"));
    const ListenerLayout layout = ListenerLayout::of(config.neighbors, Family::ipv4);
    const auto secrets_for = [&](std::string_view caller) {
      return layout.sockets.at(layout.socket_for(*Address::parse(caller))).secrets;
    };
    EXPECT_THAT(secrets_for("10.0.0.2"), ElementsAre(testing::Key(prefix("10.0.0.2/32"))));
    EXPECT_THAT(secrets_for("10.0.0.3"), ElementsAre(testing::Key(prefix("10.0.0.0/8"))));
  }
}

}  // namespace
}  // namespace kestrel::key_chains_test
