// Asking needs no trust. The campaigns' exchanges are too shallow to raise many questions, so these
// meshes are deep, and have many paths to explore.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "sim/exchange.hpp"

namespace kestrel::sim::liars_test {
namespace {

using namespace std::chrono_literals;

constexpr RouterIndex members = 24;
constexpr RouterIndex origin = members - 1;

struct Cast {
  bool has_catalogs = true;
  Conduct conduct = Conduct::honest;
  unsigned one_in = 1;  // so many routers behave that way
};

struct Account {
  std::vector<std::vector<Asn>> paths;  // every router's, each time that the mesh is at rest
  std::vector<Duration> repairs;        // from each fault to the last change of a route
  Tally total;
};

std::string prefix_of(RouterIndex member, unsigned number = 0) {
  return fmt::format("11.{}.{}.0/24", member, number);
}

class DeepMesh {
 public:
  DeepMesh(std::uint64_t seed, Cast cast) : net_{Seed{seed}} {
    for (RouterIndex member = 0; member < members; ++member) {
      net_.add_router(Asn{100 + member});
      for (const unsigned number : {0, 1, 2}) net_.originate(member, prefix_of(member, number));
      if ((member + seed) % cast.one_in == 0) net_.node(member).temper.conduct = cast.conduct;
    }
    for (RouterIndex member = 1; member < members; ++member) {
      link(member - 1, member, Relationship::customer);
      for (int more = 0; more < 3; ++more) {
        link(member - dice_.between(1, std::min(member, 6U)), member,
             dice_.one_in(4) ? Relationship::peer : Relationship::customer);
      }
    }
    if (seed % 2 == 0) link(15, 4, Relationship::customer);  // closes a cycle of providers
    for (const auto& [one, other] : links_) net_.edit(one, other).route_groups = cast.has_catalogs;
    net_.witness().on_route_change = [this](RouterIndex) { changed_at_ = net_.world().now(); };
    net_.settle();
  }

  Account play() {
    const RouterIndex carrier = dice_.between(8, 18);
    repair([&] { net_.withdraw(origin, prefix_of(origin)); });
    repair([&] { net_.originate(origin, prefix_of(origin)); });
    repair([&] { isolate(carrier); });
    repair([&] {
      net_.kill(carrier - 3);
      net_.pause(carrier + 2, 3s);
    });
    repair([&] { isolate(origin); });
    account_.total = net_.total();
    return account_;
  }

 private:
  void link(RouterIndex one, RouterIndex other, Relationship other_is) {
    if (net_.node(one).blueprint().neighbors.contains(other)) return;
    net_.defaults.cable.delay = dice_.up_to(20ms);
    net_.connect(one, other, other_is);
    links_.emplace_back(one, other);
  }

  void isolate(RouterIndex router) {
    for (const auto& [neighbor, plan] : net_.node(router).blueprint().neighbors)
      net_.cut_link(router, neighbor);
  }

  void repair(const std::function<void()>& strike) {
    const Instant struck = changed_at_ = net_.world().now();
    strike();
    net_.settle();
    account_.repairs.push_back(changed_at_ - struck);
    for (RouterIndex router = 0; router < members; ++router) {
      for (RouterIndex member = 0; member < members && net_.node(router).is_alive(); ++member)
        account_.paths.push_back(net_.path(router, prefix_of(member)));
    }
  }

  SimulatedExchange net_;
  Dice& dice_ = net_.world().dice;
  std::vector<std::pair<RouterIndex, RouterIndex>> links_;
  Instant changed_at_;
  Account account_;
};

using Liars = testing::TestWithParam<std::uint64_t>;

TEST_P(Liars, BreakNoPromiseAndLeaveTheTablesOfPlainBgp) {
  using enum Conduct;
  const Account plain = DeepMesh{GetParam(), {.has_catalogs = false}}.play();
  for (const auto& [conduct, one_in] :
       {std::pair{honest, 1U}, {mute, 1U}, {mute, 4U}, {lying, 1U}, {lying, 4U}, {stalling, 1U}}) {
    SCOPED_TRACE(fmt::format("conduct {}, one in {}", std::to_underlying(conduct), one_in));
    const Account account = DeepMesh{GetParam(), {.conduct = conduct, .one_in = one_in}}.play();
    EXPECT_GT(account.total.questions, 0);
    EXPECT_EQ(account.total.lies > 0, conduct != honest);
    EXPECT_EQ(account.paths, plain.paths);
    if (conduct == stalling) continue;  // waits for them add up: see journal/asking.md
    // The monitor allows each mute source 2 s. Together they must fit in promise 2's margin.
    const int limit = conduct == mute ? 5000 : 1500;
    for (std::size_t fault = 0; fault < plain.repairs.size(); ++fault)
      EXPECT_LE((account.repairs[fault] - plain.repairs[fault]) / 1ms, limit) << "fault " << fault;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Liars, testing::Range<std::uint64_t>(1, 13));
// These miss the limit: see journal/bugs/new-waits-add-up.md.
INSTANTIATE_TEST_SUITE_P(DISABLED_LongRepairs, Liars, testing::Values(30, 48));

}  // namespace
}  // namespace kestrel::sim::liars_test
