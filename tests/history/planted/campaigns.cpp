#include "planted/campaigns.hpp"

#include <fmt/format.h>
#include <sys/wait.h>

#include <fstream>
#include <future>

namespace history {
namespace {

int run(const std::string& command) { return WEXITSTATUS(std::system(command.c_str())); }

}  // namespace

void Campaigns::SetUp() {
  std::string name = std::filesystem::temp_directory_path() / "history-XXXXXX";
  ASSERT_NE(mkdtemp(name.data()), nullptr);
  folder = name;
  ASSERT_EQ(run(fmt::format(
                "'{}/kestrel-lab' generate {} '{}/scenario'", PROGRAMS,
                "--routers 24 --members 12 --prefixes 5000 --ipv6 0.1 --multi-origin 0.05", name)),
            0);
  const std::string one_host = "'" PROGRAMS "/kestrel-history' campaign --round 15 --threads 2";
  const std::string three_hosts = "'" SCRIPTS "/three_hosts.sh' '" PROGRAMS "/kestrel-history'";
  const std::map<std::string, std::string> commands{
      {"plain", one_host + " --seed 1 --faults 20"},
      {"kernel", one_host + " --seed 2 --faults 20 --fib"},
      {"dropped", one_host + " --seed 4 --faults 20 --drop-packets"},
      {"suspect", one_host + " --seed 5 --faults 20 --drop-packets --hold 9 --plain 25"},
      {"forgetful", one_host + " --faults 1 --daemon '" SCRIPTS "/forgetful_daemon.sh'"},
      {"hosts", three_hosts + " --seed 3 --faults 20"}};
  std::map<std::string, std::future<int>> runs;
  for (const auto& [campaign, command] : commands) {
    runs[campaign] = std::async(
        std::launch::async, run,
        fmt::format("KESTRELD='{0}/kestreld' {3} '{1}/scenario' '{1}/{2}' > '{1}/{2}.txt' 2>&1",
                    PROGRAMS, name, campaign, command));
  }
  for (auto& [campaign, result] : runs) exit_codes[campaign] = result.get();
}

void Campaigns::TearDown() {
  if (testing::UnitTest::GetInstance()->Passed()) std::filesystem::remove_all(folder);
}

std::string Campaigns::output(const std::string& campaign) {
  std::ifstream file{folder / (campaign + ".txt")};
  return (folder / campaign).string() + "\n" + std::string{std::istreambuf_iterator{file}, {}};
}

}  // namespace history

int main(int argc, char** argv) {
  testing::InitGoogleTest(&argc, argv);
  testing::AddGlobalTestEnvironment(new history::Campaigns);
  return RUN_ALL_TESTS();
}
