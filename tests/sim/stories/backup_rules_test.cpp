#include "sim/stories/configured_routers.hpp"

namespace kestrel::sim::backup_rules_test {
namespace {

// If the third border sent its backup only while the first offered a route, the first would take
// it, fall silent, lose it and speak again, for ever.
TEST(Backups, ComeToRestIfOneOfThreeBordersPrefersTheWorstExit) {
  constexpr auto prefix = "11.0.0.0/24";
  ConfiguredRouters net;
  const std::array borders{net.add(100), net.add(100), net.add(100)};
  const auto origin = net.add(200, "originate = ['11.0.0.0/24']");
  for (unsigned prepends = 0; const auto border : borders)
    net.sell_transit(origin, border, fmt::format("export = [{{prepend = {}}}]", ++prepends));
  const std::string keys = "send_backup = true\n";
  net.connect(borders[0], keys, borders[1], keys);
  net.connect(borders[1], keys, borders[2], keys);
  net.connect(borders[0], keys + "import = [{set_preference = 200}]", borders[2], keys);
  net.start();
  net.advance(Seconds{60});

  const auto routes = [&] {
    return std::array{net.route(borders[0], prefix).value(), net.route(borders[1], prefix).value(),
                      net.route(borders[2], prefix).value()};
  };
  const auto settled = routes();
  for (int step = 0; step < 2000; ++step) {
    net.advance(Milliseconds{10});
    ASSERT_TRUE(routes() == settled) << "after step " << step;
  }
}

}  // namespace
}  // namespace kestrel::sim::backup_rules_test
