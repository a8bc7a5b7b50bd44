#include <gtest/gtest.h>

#include "sim/exchange.hpp"

namespace kestrel::sim::hold_timer_test {
namespace {

using namespace std::chrono_literals;

// A backlog may have closed the window, so whoever reads one gives the neighbor a second to speak.
// Each case puts that read and the silence at another place between the reader's own timers.
TEST(HoldTimer, ABacklogThatIsReadJustInTimeExcusesASilenceForASecondAndNoLonger) {
  for (Duration phase = 0ms; phase < 1s; phase += 100ms) {
    for (const Duration early : {20ms, 320ms, 720ms}) {
      SimulatedExchange net{Seed{7}, {.hold_time = 3s}};
      const auto [reader, writer] = net.add_members(Asn{100}, Asn{200});
      net.sell_transit(reader, writer);
      net.edit(reader, writer).route_groups = false;  // a catalog's name is no backlog
      net.advance(5s + phase);
      net.set_read_rate(reader, writer, 0);
      for (std::uint32_t number = 0; number < 1000; ++number) {
        net.node(writer).edit().originated[{Address::ipv4(0x0b000000 + (number << 8U)), 24}] = {};
      }
      net.advance(5ms);
      net.pause(writer, 10s);
      net.advance(3s - early);

      net.set_read_rate(reader, writer, unlimited);
      net.advance(990ms);
      EXPECT_TRUE(net.is_established(reader, writer));
      net.advance(20ms);
      EXPECT_FALSE(net.is_established(reader, writer));
    }
  }
}

}  // namespace
}  // namespace kestrel::sim::hold_timer_test
