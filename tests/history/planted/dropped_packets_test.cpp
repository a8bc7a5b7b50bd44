// Cuts that drop packets hide a router's words from the cut neighbor, and must excuse nothing else.
#include <algorithm>

#include "planted/planted_bug.hpp"

namespace history {
namespace {

class DroppedPackets : public PlantedBug {
 protected:
  DroppedPackets() : PlantedBug{"dropped"} {}

  // Connections at the moment when the relay began to drop their packets.
  std::vector<Forgery::Spot> severed_spots() const {
    std::vector<Forgery::Spot> found;
    for (RouterId router = 0; router < scenario.routers.size(); ++router) {
      for (const Link& link : scenario.routers[router].links) {
        const SessionLife& life = forgery.timeline().sessions[link.session];
        for (const auto& [number, connection] : life.connections) {
          const ConnectionEnd& end = connection.ends.at(link.side);
          const Millis hidden = end.stalls.next_start(end.lost);
          if (hidden != forever && hidden - end.lost < 500 && life.cuts[0].contains(hidden) &&
              !forgery.timeline().routers[router].paused.contains(hidden)) {
            found.push_back({router, link, number, hidden});
          }
        }
      }
    }
    return found;
  }
};

TEST_F(DroppedPackets, KeepEveryPromise) {
  EXPECT_EQ(Campaigns::exit_codes["dropped"], 0) << Campaigns::output("dropped");
  EXPECT_FALSE(severed_spots().empty());
}

TEST_F(DroppedPackets, DoNotExcuseALateWithdrawalAtOtherNeighbors) {
  const auto severed = severed_spots();
  forgery.remove([&](const Event& e) {
    return e.kind == Kind::sent && std::ranges::any_of(severed, [&](const Forgery::Spot& cut) {
             return scenario.sessions[e.subject].routers.at(e.side) == cut.router &&
                    e.millis() > cut.time &&
                    e.millis() < cut.time + record.settings.deadline() + 300;
           });
  });
  expect_caught({Rule::late_withdrawal});
}

}  // namespace
}  // namespace history
