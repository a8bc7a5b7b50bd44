// What a route server tells the others when it mistrusts one client's link.

#include "sim/stories/multihomed.hpp"

namespace kestrel::sim::suspect_client_test {
namespace {

using namespace multihomed;
using namespace std::chrono_literals;
using testing::ElementsAre;

// A carrier and its customer, the origin, are both clients of the server, as is a reader.
struct ServedTwice {
  ServedTwice() {
    for (const RouterIndex client : {origin, carrier, reader})
      net.connect(server, client, Relationship::route_server_client);
    net.sell_transit(carrier, origin);
    net.originate(origin, "11.0.0.0/24");
  }

  SimulatedExchange net{Seed{1}};
  RouterIndex server = net.add_router(Asn{100});
  RouterIndex origin = net.add_router(Asn{200});
  RouterIndex carrier = net.add_router(Asn{300});
  RouterIndex reader = net.add_router(Asn{400});
};

TEST(SuspectClient, ItsOffersMakeARouteServerRepeatNoOtherRoute) {
  auto [net, server, origin, carrier, reader] = ServedTwice{};
  net.filter_bfd(server, carrier, true);
  net.settle();

  net.cut_one_way(server, carrier);
  net.advance(3s);
  net.cut_link(carrier, origin);  // so the server hears a withdrawal over a suspect link
  net.advance(2s);
  net.restore_link(carrier, origin);
  net.restore_link(server, carrier);
  net.settle();
  EXPECT_GT(net.tally(server).suspicions, 0);
  EXPECT_EQ(net.tally(server).repeated, 0);
}

// The carrier may have only the origin's route, so it has nothing to move to.
TEST(SuspectClient, DoubtOfTheBestRouteMovesOnlyWhoHasAnother) {
  for (const Duration cut : {5s, 200s}) {  // the second ends the session
    auto [net, server, origin, carrier, reader] = ServedTwice{};
    net.filter_bfd(server, origin, true);
    net.settle();

    net.cut_one_way(server, origin);
    net.advance(cut);
    EXPECT_THAT(net.path(reader, "11.0.0.0/24"), ElementsAre(Asn{300}, Asn{200}));
    net.restore_link(server, origin);
    net.settle();
    EXPECT_THAT(net.path(reader, "11.0.0.0/24"), ElementsAre(Asn{200}));
    EXPECT_EQ(net.tally(server).repeated, 0);
  }
}

}  // namespace
}  // namespace kestrel::sim::suspect_client_test
