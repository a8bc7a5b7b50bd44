#include "sim/campaign/storm.hpp"

#include "sim/world/narration.hpp"

namespace kestrel::sim {
namespace {

enum class Loss : std::uint8_t { partition, power, kill, withdrawal };

void populate(SimulatedExchange& net, const Layout& layout, RouterIndex router) {
  const Site& site = layout.site;
  const std::uint32_t first = (router - site.routers.front()) * site.stride;
  auto& originated = net.node(router).edit().originated;
  for (std::uint32_t number = first; number < first + site.prefixes_of_each; ++number) {
    const std::uint32_t group = number % 16 == 1 ? number - 1 : number;
    originated[numbered_prefix(number)] = {community(tag_of_a_set, group)};
  }
}

void take_away(SimulatedExchange& net, RouterIndex router, Loss loss) {
  if (loss == Loss::partition) {
    for (const auto& [neighbor, plan] : net.node(router).blueprint().neighbors) {
      net.cut_link(router, neighbor);
    }
  } else if (loss == Loss::withdrawal) {
    narrate(net.world(), "r{} withdraws all its prefixes", router);
    net.node(router).edit().originated.clear();
  } else {
    loss == Loss::kill ? net.kill(router) : net.cut_power(router);
  }
}

void bring_back(SimulatedExchange& net, const Layout& layout, RouterIndex router) {
  narrate(net.world(), "r{} is back, with all its prefixes", router);
  populate(net, layout, router);
  net.restart(router);
  for (const auto& [neighbor, plan] : net.node(router).blueprint().neighbors) {
    net.restore_link(router, neighbor);
  }
}

// Most routers run late from some moment, and some of them recover, in the storm or after it.
void make_late(SimulatedExchange& net, const Layout& layout, Duration span) {
  World& world = net.world();
  const auto set_lag = [&](Duration delay, RouterIndex router, Duration lag) {
    world.after(delay, [&net, router, lag] {
      narrate(net.world(), "r{} runs up to {} ms late", router, lag / Milliseconds{1});
      net.node(router).temper.lag = lag;
    });
  };
  for (RouterIndex router = 0; router < net.size(); ++router) {
    if (world.dice.one_in(5)) continue;
    const Duration onset = world.dice.up_to(span / 4);
    set_lag(onset, router, layout.worst_lag / world.dice.between(1, 2));
    if (world.dice.one_in(2)) set_lag(onset + world.dice.up_to(span - onset), router, {});
  }
}

void slow_some_readers(SimulatedExchange& net, const Layout& layout, Duration span) {
  World& world = net.world();
  for (unsigned readers = world.dice.below(5); readers > 0; --readers) {
    auto [reader, writer] = world.dice.pick(layout.links);
    if (world.dice.one_in(2)) std::swap(reader, writer);
    const std::size_t rate = world.dice.between(4000, 20'000);
    const Duration onset = world.dice.up_to(span);
    world.after(onset, [=, &net] { net.set_read_rate(reader, writer, rate); });
    world.after(onset + world.dice.up_to(span - onset),
                [=, &net] { net.set_read_rate(reader, writer, unlimited); });
  }
}

// A few links keep being reset, so that a route changes again while it is held, and between holds.
void flap_some_links(SimulatedExchange& net, const Layout& layout, Duration span) {
  World& world = net.world();
  for (unsigned links = world.dice.below(4); links > 0; --links) {
    const auto ends = world.dice.pick(layout.links);
    for (Duration at = world.dice.up_to(span); at < span;
         at += Seconds{1} + world.dice.up_to(Seconds{4})) {
      world.after(at, [ends, &net] { net.reset_link(ends.first, ends.second); });
    }
  }
}

}  // namespace

void populate_site(SimulatedExchange& net, const Layout& layout) {
  for (const RouterIndex router : layout.site.routers) populate(net, layout, router);
}

Instant schedule_storm(SimulatedExchange& net, const Layout& layout) {
  World& world = net.world();
  Dice& dice = world.dice;
  const std::array losses{Loss::partition, Loss::partition, Loss::power, Loss::kill,
                          Loss::withdrawal};
  const Loss usual = dice.pick(losses);
  const Duration gap = Milliseconds{dice.between(300, 900)};
  // Short absences bring routes back while others are still going.
  const Duration longest_absence = gap * layout.site.routers.size() * dice.between(1, 2);
  Duration gone{};
  Duration span{};
  for (const RouterIndex router : layout.site.routers) {
    const Loss loss = dice.one_in(6) ? dice.pick(losses) : usual;
    gone += gap / 2 + dice.up_to(gap);
    const Duration back = gone + net.defaults.hold_time + dice.up_to(longest_absence);
    world.after(gone, [=, &net] { take_away(net, router, loss); });
    world.after(back, [=, &net, &layout] { bring_back(net, layout, router); });
    span = std::max(span, back);
  }
  make_late(net, layout, span);
  slow_some_readers(net, layout, span);
  flap_some_links(net, layout, span);
  return world.now() + span;
}

}  // namespace kestrel::sim
