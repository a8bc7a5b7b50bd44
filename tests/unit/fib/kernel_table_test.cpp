#include "core/fib/kernel_table.hpp"

#include <gmock/gmock.h>

#include <random>

#include "model_kernel.hpp"
#include "unit/bare_table.hpp"

namespace kestrel {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

constexpr Slot neighbors = 3;
constexpr std::size_t no_latches = 1'000'000;

Address address_of(Slot slot) { return Address::ipv4(0x0a000000 + slot); }

// Neighbor 1's routes beat neighbor 2's, and so on, if only on a tie-breaker; our own beat them
// all.
class Router {
 public:
  explicit Router(PrefixId prefix_count, unsigned multipath = 1, std::size_t branch = no_latches)
      : count{prefix_count}, most_paths{multipath}, smallest_branch{branch} {
    view.set_link({1, "eth0", true, true});
    view.add_route({.prefix = {address_of(0), 24}, .gateway = {.interface = 1}});
    installer.feed().add_observer(fib);
    for (Slot slot = 1; slot <= neighbors; ++slot) {
      table.sources.push_back({.address = address_of(slot)});
      fib.source_up(slot, {.address = address_of(slot)});
    }
    for (PrefixId id = 0; id < count; ++id) {
      const std::array<std::uint8_t, PrefixIndex::overread> wire{
          24, 20, static_cast<std::uint8_t>(id >> 8), static_cast<std::uint8_t>(id)};
      table.prefixes.find_or_insert(decode_prefix(Family::ipv4, wire.data()));
    }
    table.add_pages();
  }

  void offer(Slot source, PrefixId first, PrefixId end, bool present = true) {
    offer_undecided(source, first, end, present);
    decide(installer);
  }
  void offer_undecided(Slot source, PrefixId first, PrefixId end, bool present = true) {
    std::vector<std::uint32_t> words;
    Attributes route = attributes;
    route.next_hop = next_hop.value_or(address_of(source));
    const bool resolves = source == local_slot || fib.resolves(source, route);
    const Rejection rejection = resolves ? Rejection::none : Rejection::unresolved_next_hop;
    const std::uint32_t preference = 100 - (most_paths == 1 ? source : std::min<Slot>(source, 1));
    Offer::pack(Assessment{.preference = preference, .source = source, .rejection = rejection},
                route, nullptr, table.sources[source].address, words);
    const OfferId id = present ? table.offers.intern(words, Family::ipv4) : OfferId::none;
    for (PrefixId each = first; each < std::min(end, count); ++each)
      store(installer, source, each, id);
  }
  void judge_again() {
    for (const Slot source : std::exchange(to_judge, {})) {
      for (PrefixId id = 0; id < count; ++id) {
        if (Selection{table}.choice_for(id).offered_by(source)) offer(source, id, id + 1);
      }
    }
  }
  // As an interior protocol would.
  void route(const Prefix& next_hops, const Address& gateway) {
    const OtherRoute route{.prefix = next_hops, .gateway = {gateway, 1}};
    view.add_route({&route, 1}, NetworkView::Place::alone);
    fib.network_changed();
  }
  void lose(Slot source) {
    fib.source_lost(source);
    offer(source, 0, count, false);
    fib.source_up(source, {.address = address_of(source)});
  }

  bool submit() {
    judge_again();
    fib.advance(now);
    KernelBatch batch = fib.take_batch();
    if (batch.empty()) return false;
    submitted.push_back(std::move(batch));
    return true;
  }
  void complete() {
    if (submitted.empty()) return;
    fib.finish_batch(kernel.apply(submitted.front()));
    submitted.pop_front();
  }
  void settle() {
    for (int steps = 0; !fib.is_settled() || !to_judge.empty(); ++steps) {
      ASSERT_LT(steps, 10000);
      if (!submit() && submitted.empty() && smallest_branch != no_latches) now += 10ms;
      complete();
    }
  }
  void pass(Seconds time) {
    for (const Instant end = now + time; now <= end; now += 500ms) fib.advance(now);
  }

  // As output would be told by now.
  [[nodiscard]] Standing standing(PrefixId id) {
    fib.advance(now);
    return standings[id];
  }
  void judge(Slot source, SourceState state) {
    table.sources[source].state = state;
    fib.source_judged(source, state);
  }
  [[nodiscard]] bool behind(PrefixId id) { return standing(id) != Standing::taken; }
  [[nodiscard]] bool failing(PrefixId id) { return standing(id) == Standing::failing; }
  void note_standing(PrefixGroup group, Standing standing) {
    for (const unsigned place : SetBits{group.prefixes}) {
      standings[prefix_id(group.page, place)] = standing;
    }
  }
  [[nodiscard]] std::string forwarding(PrefixId id) const {
    return kernel.forwarding(table.prefixes.prefix(id));
  }
  [[nodiscard]] std::string installed(PrefixId id) const {
    std::vector<std::string> hops;
    for (const Route route : Selection{table}.choice_for(id).ecmp_set(most_paths)) {
      if (route.is_own()) return "unreachable";
      hops.push_back(to_string(view.route_to(address_of(route.slot()), Defaults::used)
                                   .value_or(NetworkView::Match{})
                                   .gateway.address));
    }
    std::ranges::sort(hops);
    return hops.empty() ? "none" : fmt::format("{}", fmt::join(hops, "+"));
  }

  PrefixId count;
  unsigned most_paths;
  std::size_t smallest_branch;
  Attributes attributes;            // of the next offers
  std::optional<Address> next_hop;  // of those, if not their source
  Instant now;
  Table table{1};
  Installer installer{table};
  NetworkView view;
  std::set<Slot> to_judge;
  std::vector<std::string> log;
  std::vector<Standing> standings{count + page_size, Standing::taken};
  KernelTable fib{table,
                  view,
                  {.multipath = most_paths, .smallest_branch = smallest_branch},
                  {std::bind_front(&Router::note_standing, this),
                   [this](Slot source) { to_judge.insert(source); },
                   [this](const std::string& line) { log.push_back(line); }}};
  ModelKernel kernel;
  std::deque<KernelBatch> submitted;
};

TEST(KernelTable, ARouteIsBehindUntilTheKernelHasTakenIt) {
  Router router{1};
  router.offer(1, 0, 1);
  router.submit();
  EXPECT_TRUE(router.behind(0));
  router.complete();
  EXPECT_FALSE(router.behind(0));
  EXPECT_EQ(router.forwarding(0), "10.0.0.1");
}

TEST(KernelTable, ARouteThatGoesAndReturnsInFlightIsStillBehind) {
  Router router{1};
  router.offer(1, 0, 1);
  router.submit();
  router.offer(1, 0, 1, false);
  router.offer(1, 0, 1);
  EXPECT_TRUE(router.behind(0));
}

struct InheritedGroups : testing::Test {
  InheritedGroups() {
    Router before{count};
    offer_all(before);
    before.settle();
    router.kernel = before.kernel;
    router.fib.adopt(router.kernel.inheritance());
    offer_all(router);
    router.fib.drop_leftovers();
  }
  static void offer_all(Router& to) {
    for (const Slot source : {1, 2}) to.offer(source, 0, count);
  }
  std::set<std::string> gateways_after_a_batch() {
    router.submit();
    router.complete();
    std::set<std::string> gateways;
    for (PrefixId id = 0; id < count; ++id) gateways.insert(router.forwarding(id));
    return gateways;
  }

  static constexpr PrefixId count = 5000;
  Router router{count};
};

TEST_F(InheritedGroups, MoveAtOnceWhenANeighborIsLost) {
  router.lose(1);
  EXPECT_TRUE(router.behind(count - 1));
  EXPECT_THAT(gateways_after_a_batch(), testing::ElementsAre("10.0.0.2"));
  router.pass(3s);
  EXPECT_FALSE(router.behind(count - 1));
  router.settle();
  EXPECT_THAT(router.kernel.groups, IsEmpty());
}

TEST_F(InheritedGroups, MoveForADoubtButKeepTheirLastMember) {
  for (const Slot source : {1, 2}) {
    router.judge(source, SourceState::doubted);
    const std::set<std::string> gateways = gateways_after_a_batch();
    EXPECT_FALSE(gateways.contains(source == 1 ? "10.0.0.1" : "none"));
  }
  for (const Slot source : {1, 2}) router.judge(source, SourceState::usable);
  router.pass(3s);
  EXPECT_TRUE(router.behind(count - 1));
  router.settle();
  EXPECT_THAT(gateways_after_a_batch(), testing::ElementsAre("10.0.0.1"));
}

TEST(KernelTable, LosingANeighborMovesEveryRouteInTwoRequests) {
  Router router{5000};
  router.offer(1, 0, 5000);
  router.offer(2, 0, 2000);
  router.offer(3, 0, 4000);
  router.settle();
  router.lose(1);
  router.submit();
  EXPECT_TRUE(router.behind(0));
  router.complete();
  router.submit();
  router.kernel.apply({.nexthops = {router.submitted.front().nexthops.at(0)}});
  for (int slices = 0; slices < 10; ++slices) router.fib.advance(router.now);
  for (PrefixId id = 0; id < 5000; ++id) {
    ASSERT_EQ(router.forwarding(id), router.installed(id));
    ASSERT_FALSE(router.behind(id));
  }
}

// As a route server does, with one prefix of each member.
void offer_by_many_next_hops(Router& router, Slot source, PrefixId count) {
  for (PrefixId id = 0; id < count; ++id) {
    router.next_hop = address_of(10 + id);
    router.offer(source, id, id + 1);
  }
  router.next_hop.reset();
}

TEST(KernelTable, NextHopsWithFewRoutesAreLostWithoutAWalk) {
  for (const Slot servers : {1, 2}) {
    Router router{5000};
    router.offer(3, 200, 5000);
    for (Slot server = 1; server <= servers; ++server) offer_by_many_next_hops(router, server, 200);
    router.settle();
    const std::size_t objects = router.kernel.gateways.size();
    for (Slot server = 1; server <= servers; ++server) router.lose(server);
    router.settle();
    EXPECT_EQ(router.kernel.routes.size(), 4800);
    EXPECT_EQ(router.kernel.gateways.size(), objects - std::size_t{400} * servers);
    EXPECT_EQ(router.kernel.flushes, 0);
  }
}

TEST(KernelTable, NextHopsWithFewRoutesMoveWithoutAWalk) {
  for (const bool replacements_walk : {true, false}) {
    Router router{5000};
    router.fib.set_replacements_walk(replacements_walk);
    const Prefix everyone{address_of(0), 24};
    router.route(everyone, address_of(251));
    router.offer(3, 100, 5000);  // a backup for half of them
    offer_by_many_next_hops(router, 1, 200);
    router.settle();
    const std::size_t objects = router.kernel.gateways.size();
    router.route(everyone, address_of(252));
    router.settle();
    for (PrefixId id = 0; id < 5000; ++id) ASSERT_EQ(router.forwarding(id), "10.0.0.252") << id;
    EXPECT_EQ(router.kernel.gateways.size(), objects);
    EXPECT_EQ(router.kernel.flushes, 0);
    EXPECT_EQ(router.kernel.replacement_walks, replacements_walk ? 1 : 301);
  }
}

TEST(KernelTable, ACrowdedLinksCarrierTakesFewWalks) {
  Router router{65000};
  router.view.add_route({.prefix = {address_of(0), 16}, .gateway = {.interface = 1}});
  for (const Slot server : {1, 2}) offer_by_many_next_hops(router, server, 600);
  router.settle();
  router.offer(3, 600, 65000);
  router.settle();
  EXPECT_EQ(router.forwarding(599), to_string(address_of(609)));
  while (!router.kernel.gateways.empty())
    router.kernel.remove_nexthop(router.kernel.gateways.begin()->first);
  EXPECT_EQ(router.kernel.flushes, 1);
}

TEST(KernelTable, AShadowedRouteFailsWithEitherHalf) {
  Router router{1};
  const Prefix upper = *Prefix::parse("20.0.0.128/25");
  router.view.set_link({2, "eth1", true, false});
  router.view.add_route({.prefix = router.table.prefixes.prefix(0), .gateway = {.interface = 2}});
  router.fib.network_changed();
  router.kernel.refused_prefixes = {upper};
  router.offer(1, 0, 1);
  router.settle();
  EXPECT_TRUE(router.failing(0));
  EXPECT_THAT(router.kernel.routes, IsEmpty());

  router.kernel.refused_prefixes.clear();
  router.pass(2s);
  router.settle();
  EXPECT_FALSE(router.behind(0));
  EXPECT_EQ(router.kernel.forwarding(upper), "10.0.0.1");
}

TEST(KernelTable, LosingAnEcmpMemberMovesItsTrafficInOneRequestAndTheBackupComesLast) {
  Router router{5000, 2};
  for (Slot source = 1; source <= neighbors; ++source) router.offer(source, 0, 5000);
  router.settle();
  EXPECT_EQ(router.forwarding(0), "10.0.0.1+10.0.0.2");
  for (const auto& [lost, left] : {std::pair<Slot, std::string>{2, "10.0.0.1"}, {1, "10.0.0.3"}}) {
    router.lose(lost);
    router.submit();
    EXPECT_EQ(router.submitted.front().nexthops.size(), 1);
    EXPECT_THAT(router.submitted.front().routes, IsEmpty());
    router.complete();
    for (int slices = 0; slices < 20; ++slices) router.fib.advance(router.now);
    for (PrefixId id = 0; id < 5000; ++id) {
      ASSERT_EQ(router.forwarding(id), left);
      ASSERT_FALSE(router.behind(id));
    }
  }
}

TEST(KernelTable, AWithdrawnEcmpMemberIsCorrectedBeforeNewRoutesAreAdded) {
  Router router{5000, 2};
  router.offer(1, 4999, 5000);
  router.offer(2, 4999, 5000);
  router.settle();
  router.offer(1, 0, 4000);
  router.offer(2, 4999, 5000, false);
  EXPECT_TRUE(router.behind(4999));
  router.submit();
  router.complete();
  EXPECT_EQ(router.forwarding(4999), "10.0.0.1");
}

TEST(KernelTable, RoutesThatLoseAnEcmpMemberAndRegainItShareOneGroupAgain) {
  Router router{200, 3};
  for (Slot source = 1; source <= 3; ++source) router.offer(source, 0, 200);
  router.settle();
  for (PrefixId id = 0; id < 100; ++id) {
    const auto source = static_cast<Slot>(1 + id % 3);
    router.offer(source, id, id + 1, false);
    router.settle();
    ASSERT_EQ(router.kernel.groups.size(), 2);
    router.offer(source, id, id + 1);
    router.settle();
    ASSERT_EQ(router.kernel.groups.size(), 1);
  }
}

// Each takes Linux milliseconds to make, and a failover waits for the batches in flight.
TEST(KernelTable, ABatchHasAtMostOneModeledGroup) {
  Router router{3, 3};
  for (Slot source = 1; source <= 3; ++source) router.offer(source, 0, 3);
  router.settle();
  for (Slot source = 1; source <= 3; ++source) router.offer(source, source - 1, source, false);
  while (router.submit()) {
    EXPECT_LE(std::ranges::count_if(router.submitted.back().nexthops,
                                    [](const auto& each) { return each.model != no_nexthop; }),
              1);
    router.complete();
  }
  EXPECT_EQ(router.kernel.groups.size(), 3);
}

TEST(KernelTable, WithdrawalsWaitForFewModeledGroupsButAReturnMovesNoFlow) {
  constexpr PrefixId count = 60;
  Router router{count, 8};
  for (Slot slot = neighbors + 1; slot <= 8; ++slot) {
    router.table.sources.push_back({.address = address_of(slot)});
    router.fib.source_up(slot, {.address = address_of(slot)});
  }
  router.offer(1, 0, count);
  router.offer(2, 0, count);
  for (PrefixId id = 0; id < count; ++id) {
    for (const unsigned place : SetBits{PrefixMask{id + 1}})
      router.offer(static_cast<Slot>(3 + place), id, id + 1);
  }
  router.settle();
  const auto modeled_groups_after = [&](bool offers) {
    router.offer(1, 0, count, offers);
    std::size_t modeled = 0;
    for (; router.submit(); router.complete()) {
      for (const NexthopRequest& request : router.submitted.back().nexthops)
        modeled += request.model != no_nexthop ? 1 : 0;
    }
    return modeled;
  };
  EXPECT_EQ(modeled_groups_after(false), NexthopPool::most_modeled_in_haste);
  EXPECT_EQ(modeled_groups_after(true), count);
  EXPECT_EQ(modeled_groups_after(false), NexthopPool::most_modeled_in_haste);
}

TEST(KernelTable, TrafficLeavesASuspectLinkAndReturnsToIt) {
  Router router{2};
  router.offer(1, 0, 2);
  router.offer(2, 0, 1);
  router.settle();
  router.fib.source_judged(1, SourceState::suspect);
  router.submit();
  router.complete();
  EXPECT_EQ(router.forwarding(0), "10.0.0.2");
  router.settle();
  EXPECT_EQ(router.forwarding(0), "10.0.0.2");
  EXPECT_EQ(router.forwarding(1), "none");
  EXPECT_TRUE(router.fib.resolves(1, {.next_hop = address_of(1)}));
  router.fib.source_judged(1, SourceState::usable);
  router.settle();
  EXPECT_EQ(router.forwarding(0), "10.0.0.1");
  EXPECT_EQ(router.forwarding(1), "10.0.0.1");
}

TEST(KernelTable, TrafficLeavesADoubtedLinkOnlyForABackup) {
  Router router{2};
  router.offer(1, 0, 2);
  router.offer(2, 0, 1);
  router.settle();
  router.judge(1, SourceState::doubted);
  for (int batch = 0; batch < 4; ++batch) {
    router.submit();
    router.complete();
    EXPECT_EQ(router.forwarding(0), "10.0.0.2");
    EXPECT_EQ(router.forwarding(1), "10.0.0.1");
  }
  router.judge(1, SourceState::usable);
  router.settle();
  EXPECT_EQ(router.forwarding(0), "10.0.0.1");
  EXPECT_EQ(router.forwarding(1), "10.0.0.1");
}

TEST(KernelTable, ARouteOutlastsDoubtOfBothItsLinks) {
  Router router{1};
  router.offer(1, 0, 1);
  router.offer(2, 0, 1);
  router.settle();
  for (const Slot source : {1, 2}) router.fib.source_judged(source, SourceState::doubted);
  router.submit();
  router.complete();
  EXPECT_NE(router.forwarding(0), "none");
}

TEST(KernelTable, ABackupThatIsStillInFlightDoesNotCount) {
  Router router{1};
  router.offer(1, 0, 1);
  router.settle();
  router.offer(2, 0, 1);
  router.submit();
  router.lose(1);
  EXPECT_TRUE(router.behind(0));
}

TEST(KernelTable, ABacklogCollapsesAndRemovalsGoFirst) {
  Router router{5000};
  router.offer(2, 4998, 5000);
  router.settle();
  for (int flaps = 0; flaps <= 10; ++flaps) router.offer(1, 0, 4000, flaps % 2 == 0);
  router.offer(1, 4998, 4999);
  router.offer(2, 4999, 5000, false);
  std::vector<RouteRequest> requests;
  while (!router.fib.is_settled()) {
    if (router.submit())
      std::ranges::copy(router.submitted.back().routes, std::back_inserter(requests));
    router.complete();
  }
  ASSERT_EQ(requests.size(), 4002);
  EXPECT_EQ(requests[0].action, RouteRequest::Action::remove);
  EXPECT_EQ(requests[1].action, RouteRequest::Action::replace);
}

TEST(KernelTable, ARouteThatOnlyWaitsForTheKernelIsNotFailing) {
  Router router{1};
  router.offer(1, 0, 1);
  router.settle();
  router.offer(2, 0, 1);
  router.lose(1);
  router.submit();
  router.pass(10s);
  EXPECT_TRUE(router.behind(0));
  EXPECT_FALSE(router.failing(0));
  router.settle();
  EXPECT_FALSE(router.behind(0));
}

TEST(KernelTable, ARefusedReplacementTakesTheOldRouteOutAndIsRetried) {
  Router router{1};
  router.offer(2, 0, 1);
  router.settle();
  router.kernel.refused_prefixes.insert(router.table.prefixes.prefix(0));
  router.offer(1, 0, 1);
  router.settle();
  EXPECT_TRUE(router.failing(0));
  EXPECT_EQ(router.forwarding(0), "none");
  router.kernel.refused_prefixes.clear();
  router.pass(2s);
  router.settle();
  EXPECT_FALSE(router.failing(0));
  EXPECT_EQ(router.forwarding(0), "10.0.0.1");
}

TEST(KernelTable, AnOfferWhoseGatewayIsRefusedNeverCostsTheWorkingRoute) {
  Router router{1};
  router.offer(2, 0, 1);
  router.settle();
  router.kernel.refused_gateways.insert(address_of(1));
  router.offer(1, 0, 1);
  for (int step = 0; step < 20; ++step) {
    router.submit();
    router.complete();
    ASSERT_EQ(router.forwarding(0), "10.0.0.2");
    ASSERT_FALSE(router.failing(0));
    router.pass(1s);
  }
  EXPECT_EQ(router.installed(0), "10.0.0.2");
  EXPECT_FALSE(router.behind(0));
  router.kernel.refused_gateways.clear();
  router.pass(8s);
  router.settle();
  EXPECT_EQ(router.forwarding(0), "10.0.0.1");
}

TEST(NexthopIds, StayInTheirRangeAndSkipThoseInUse) {
  NexthopIds ids{NexthopRange{7}};
  const NexthopId kept = ids.take();
  for (std::uint32_t turn = 0; turn < NexthopRange::size + 10; ++turn) {
    const NexthopId id = ids.take();
    ASSERT_TRUE(NexthopRange::of(id).number == 7 && id != kept);
    ids.give_back(id);
  }
}

TEST(KernelTable, ARefusedBackupDoesNotCostThePrimary) {
  Router router{1};
  router.kernel.refused_gateways.insert(address_of(2));
  router.offer(1, 0, 1);
  router.offer(2, 0, 1);
  router.settle();
  EXPECT_FALSE(router.behind(0));
  EXPECT_EQ(router.forwarding(0), "10.0.0.1");
}

TEST(KernelTable, ARefusedGroupIsLoggedAndTriedAgain) {
  Router router{1, 2};
  router.kernel.refuses_groups = true;
  router.offer(1, 0, 1);
  router.offer(2, 0, 1);
  for (int second = 0; second < 20; ++second) {
    router.settle();
    ASSERT_EQ(router.forwarding(0), "10.0.0.1");
    ASSERT_FALSE(router.behind(0));
    router.fib.network_changed();
    router.pass(1s);
  }
  EXPECT_THAT(router.log, testing::Contains(testing::HasSubstr("refused a group")));
  router.kernel.refuses_groups = false;
  router.pass(8s);
  router.settle();
  EXPECT_EQ(router.forwarding(0), "10.0.0.1+10.0.0.2");
}

// A row is decided after its offers are stored, and a batch may be built before that.
TEST(KernelTable, ANeighborsNewerOfferDoesNotShareTrafficWithItsInstalledOne) {
  Router router{0, 2};
  Buffer bytes;
  write_body(std::array{ListedPrefix{.prefix = {Address::ipv4(0x14000000), 24}}}, bytes);
  bytes.prepare(PrefixIndex::overread);
  ASSERT_TRUE(router.installer.add_catalog(*read_body(bytes.bytes()), 1));
  router.count = 1;
  router.attributes.link_local_next_hop = Address::parse("fe80::1");
  router.offer(1, 0, 1);
  router.offer(2, 0, 1);

  router.attributes.communities = {Community{7}};
  router.offer_undecided(1, 0, 1);
  EXPECT_EQ(router.installed(0), "10.0.0.1+10.0.0.2");
  router.settle();
  decide(router.installer);
  router.settle();
  EXPECT_EQ(router.forwarding(0), "10.0.0.1+10.0.0.2");
  EXPECT_THAT(router.log, IsEmpty());
}

void disturb(Router& router, std::mt19937& random) {
  const auto pick = [&](std::size_t limit) { return static_cast<PrefixId>(random() % limit); };
  const PrefixId first = pick(router.count);
  const Prefix prefix = router.table.prefixes.prefix(first);
  const auto neighbor = static_cast<Slot>(1 + pick(neighbors));
  const PrefixId dice = pick(100);
  if (dice < 30) {
    router.offer(neighbor, first, first + pick(router.count), pick(3) > 0);
  } else if (dice < 34) {
    router.offer(local_slot, first, first + pick(20), pick(2) > 0);
  } else if (dice < 37) {
    router.lose(neighbor);
  } else if (dice < 40) {
    router.kernel.refused_prefixes = {prefix};
  } else if (dice < 42) {
    router.kernel.refused_gateways = {address_of(pick(2 * std::size_t{neighbors}))};
  } else if (dice < 44) {
    router.kernel.routes.erase(prefix);
    pick(2) > 0 ? router.fib.route_disturbed(prefix) : router.fib.doubt_everything();
  } else if (dice < 46 && !router.kernel.gateways.empty()) {
    const NexthopId id =
        std::next(router.kernel.gateways.begin(), pick(router.kernel.gateways.size()))->first;
    router.kernel.remove_nexthop(id);
    router.fib.nexthop_removed(id);
  } else if (dice < 50) {
    router.pass(1s);
  } else if (dice < 52) {
    router.fib.source_judged(neighbor, dice == 50 ? SourceState::suspect : SourceState::doubted);
    router.submit();
    router.fib.source_judged(neighbor, SourceState::usable);
  } else if (dice < 75) {
    router.submit();
  } else {
    router.complete();
  }
}

TEST(KernelTable, AfterAnyHistoryTheKernelMatchesAndNothingLeaks) {
  for (unsigned run = 0; run < 1800; ++run) {
    SCOPED_TRACE(run);
    const bool moves_next_hops = run >= 1200;
    const unsigned seed = moves_next_hops ? (run - 1200) * 2 + run % 2 : run;
    std::mt19937 random{seed};
    Router router{seed % 10 == 0 ? 1500U : 100U, seed % 600 < 300 ? 1 : 2 + seed % 2,
                  seed < 600 ? no_latches : 4};
    for (int step = 0; step < 300; ++step) {
      disturb(router, random);
      if (moves_next_hops && random() % 8 == 0) {
        const auto neighbor = static_cast<Slot>(1 + random() % neighbors);
        router.route(Prefix::host(address_of(neighbor)),
                     address_of(neighbor + 10 * (1 + random() % 3)));
      }
    }
    router.settle();
    for (PrefixId id = 0; id < router.count; ++id) {
      ASSERT_EQ(router.forwarding(id), router.failing(id) ? "none" : router.installed(id)) << id;
    }
    router.kernel.refused_prefixes.clear();
    router.kernel.refused_gateways.clear();
    router.pass(10s);
    router.settle();
    for (PrefixId id = 0; id < router.count; ++id) {
      ASSERT_EQ(router.forwarding(id), router.installed(id)) << id;
      ASSERT_FALSE(router.behind(id)) << id;
    }
    for (Slot source = 0; source <= neighbors; ++source)
      router.offer(source, 0, router.count, false);
    router.settle();
    ASSERT_THAT(router.kernel.gateways, IsEmpty());
    ASSERT_THAT(router.kernel.groups, IsEmpty());
    ASSERT_THAT(router.kernel.unreachable, IsEmpty());
    ASSERT_EQ(router.fib.ids_in_use(0), 0);
  }
}

// Applies what has been submitted, and fails if the last batch sends a prefix anywhere but to where
// the table has it. Returns how many it moved without naming them.
std::size_t moved_by_tips(const Router& router) {
  ModelKernel before = router.kernel;
  for (const KernelBatch& batch : router.submitted) {
    if (&batch != &router.submitted.back()) before.apply(batch);
  }
  ModelKernel after = before;
  after.apply({.nexthops = router.submitted.back().nexthops});
  std::size_t moved = 0;
  for (PrefixId id = 0; id < router.count; ++id) {
    const Prefix prefix = router.table.prefixes.prefix(id);
    if (after.forwarding(prefix) == before.forwarding(prefix)) continue;
    EXPECT_EQ(after.forwarding(prefix), router.installed(id)) << id;
    ++moved;
  }
  return moved;
}

TEST(KernelTable, ATipMovesOnlyWhatTheTableHasMoved) {
  std::size_t moved = 0;
  for (unsigned seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random{seed};
    Router router{1200, 1, 4};
    for (int step = 0; step < 200; ++step) {
      const auto dice = random() % 20;
      const auto first = static_cast<PrefixId>(random() % 4 * 300 + random() % 2);
      if (dice < 6) router.offer(1 + random() % 3, first, first + random() % 1200, dice % 2 == 0);
      if (dice == 6) router.settle();
      if (dice > 12) router.complete();
      if (dice % 3 > 0 && router.submit()) moved += moved_by_tips(router);
    }
  }
  EXPECT_GT(moved, 10'000);
}

// Neighbor 3 alone offers the first `small` prefixes, and neighbor 2 the rest. A branch needs 200.
class RouterWithoutBackups : public Router {
 public:
  explicit RouterWithoutBackups(PrefixId small) : Router{6400, 1, 4} {
    for (Source& source : table.sources) source.relationship = Relationship::provider;
    offer(3, 0, small);
    offer(2, small, count);
  }
  void work_without_time_passing() {
    while (submit() || !submitted.empty()) complete();
  }
  [[nodiscard]] bool is_writing(PrefixId id) const {
    return std::ranges::any_of(submitted, [&](const KernelBatch& batch) {
      return std::ranges::count(batch.routes, table.prefixes.prefix(id), &RouteRequest::prefix) > 0;
    });
  }
};

TEST(KernelTable, LostRoutesLingerOnlyIfNoCoveringRouteCouldTakeTheirPackets) {
  for (const bool is_covered : {false, true}) {
    RouterWithoutBackups router{0};
    if (is_covered) {
      router.view.add_route(
          {.prefix = {Address::ipv4(0x14000000), 20}, .gateway = {address_of(1), 1}});
    }
    router.settle();
    router.lose(2);
    router.work_without_time_passing();
    EXPECT_EQ(router.forwarding(6000), is_covered ? "none" : "10.0.0.2");
    router.pass(2s);
    router.work_without_time_passing();
    EXPECT_THAT(router.kernel.routes, IsEmpty());
  }
}

TEST(KernelTable, ALatchGetsAnotherGatewayOnlyForManyRoutes) {
  for (const PrefixId moved : {150, 250}) {
    RouterWithoutBackups router{250};
    router.settle();
    router.offer(3, moved, 250, false);
    router.settle();
    router.offer(1, 0, moved);
    router.settle();
    EXPECT_EQ(router.forwarding(0), "10.0.0.1");
    EXPECT_EQ(router.kernel.changed_gateways, moved < 200 ? 0 : 1);
  }
}

TEST(KernelTable, NoRouteIsTakenOffALatchWithoutABackupWhileMoreAreMoving) {
  RouterWithoutBackups router{0};
  router.settle();
  const auto walk_and_submit = [&] {
    for (int slices = 0; slices < 20; ++slices) router.fib.advance(router.now);
    router.submit();
  };
  for (const PrefixId moved : {6000, 6100}) {
    router.offer(1, 0, moved);
    walk_and_submit();
    router.now += 90ms;
  }
  EXPECT_FALSE(router.is_writing(6399));
  router.now += 20ms;
  walk_and_submit();
  EXPECT_TRUE(router.is_writing(6399));
  router.settle();
  EXPECT_EQ(router.kernel.changed_gateways, 1);
  EXPECT_EQ(router.forwarding(6399), "10.0.0.2");
}

}  // namespace
}  // namespace kestrel
