// Three banks of neighbors of every kind, which the simulated exchanges are too small to have.

#include "sim/played_neighbor.hpp"
#include "sim/random_routes.hpp"
#include "sim/scripted_router.hpp"
#include "unit/router/customers.hpp"

namespace kestrel::sim::many_neighbors_test {
namespace {

constexpr std::uint32_t neighbor_count = 140;
constexpr std::uint32_t window = 400;
constexpr std::size_t endless = std::numeric_limits<std::size_t>::max() / 2;

Prefix numbered(std::uint32_t number) { return {Address::ipv4(0x0a000000 + (number << 8)), 24}; }

Config patient_customers() {
  Config config = customers(neighbor_count);
  for (NeighborConfig& neighbor : config.neighbors) {
    neighbor.session.hold_time = Seconds{0};
  }
  return config;
}

class Crowd {
 public:
  explicit Crowd(Dice& dice) : dice_{dice} {
    for (std::size_t at = 0; at < neighbor_count; ++at) connect(at);
  }

  void step() {
    const std::size_t any = dice_.below(neighbor_count);
    const std::size_t source = dice_.pick(sources);
    switch (dice_.below(10)) {
      case 0:
        reconnect(dice_.one_in(2) ? any : source);
        break;
      case 1:
        stage_.make_room(played_.at(any).line, dice_.below(2000));
        break;
      case 2:
        stage_.now += Seconds{dice_.below(200)};  // a pause
        stage_.run();
        break;
      case 3:
        stage_.advance(Milliseconds{dice_.below(dice_.one_in(2) ? 200 : 40'000)});
        break;
      case 4:
        stage_.router.rib().set_state(slot_of(source), static_cast<SourceState>(dice_.below(3)));
        stage_.run();
        break;
      default:
        offer(source);
        break;
    }
  }

  // The old prefixes go, so that others get their ids.
  void move_on() {
    for (const std::size_t source : sources) reconnect(source);
    first_ += window;
  }

  void compare() {
    for (const auto& [at, played] : played_) stage_.make_room(played.line, endless);
    stage_.advance(Seconds{1});
    for (auto& [at, played] : played_) {
      played.listen();
      ASSERT_TRUE(played.told.routes() == due_to(at)) << at;
    }
  }

 private:
  static constexpr std::array<std::size_t, 5> sources{1, 62, 63, 127, 139};

  [[nodiscard]] Slot slot_of(std::size_t at) const { return stage_.router.neighbors()[at]->slot(); }

  void connect(std::size_t at) {
    Open open = dice_.one_in(2) ? stage_.open_with_catalogs(at) : stage_.usual_open(at);
    open.four_byte_as = std::ranges::count(sources, at) > 0 || !dice_.one_in(5);
    played_.try_emplace(at, stage_, library_, at, open);
  }

  void reconnect(std::size_t at) {
    stage_.hang_up(played_.at(at).line);
    played_.erase(at);
    connect(at);
  }

  void offer(std::size_t source) {
    const SessionConfig& from = stage_.settings(source);
    Attributes route{.path = {from.asn, Asn{100'000 + dice_.below(3)}}, .next_hop = from.address};
    const bool withdraws = dice_.one_in(4);
    const std::uint32_t colors = dice_.pick(std::array<std::uint32_t, 4>{0, 1, 1, 2});
    Buffer input;
    for (std::uint32_t at = dice_.below(window), end = dice_.between(at + 1, window); at < end;
         ++at) {
      const Prefix prefix = numbered(first_ + at);
      route.communities.assign(colors, community(1, at / 5));
      if (withdraws) {
        encode_withdrawals({Family::ipv4, as_nlri({&prefix, 1}).bytes()}, input);
      } else {
        ScriptedRouter::append_message(MessageType::update, update_body(route, {prefix}), input);
      }
    }
    stage_.send(played_.at(source).line, input.bytes());
  }

  [[nodiscard]] std::map<Prefix, Attributes> due_to(std::size_t at) const {
    const Config& config = stage_.router.config();
    std::map<Prefix, Attributes> due;
    for (std::uint32_t number = first_; number < first_ + window; ++number) {
      const auto choice = stage_.router.selection().find(numbered(number));
      const auto best = choice ? choice->installed() : std::nullopt;
      if (!best || best->slot() == slot_of(at)) continue;
      Attributes& route = due[numbered(number)];
      choice->unpack(*best, route);
      route.path.insert(route.path.begin(), config.asn);
      route.next_hop = Address::ipv4(std::to_underlying(config.id));
      route.only_to_customer = config.asn;
    }
    return due;
  }

  Dice& dice_;
  ScriptedRouter stage_{patient_customers()};
  catalogs::Library library_;
  std::map<std::size_t, PlayedNeighbor> played_;
  std::uint32_t first_ = 0;
};

TEST(ManyNeighbors, EachHoldsWhatIsInstalledAfterLossesStallsAndPauses) {
  for_each_seed(2, [](Dice& dice) {
    Crowd crowd{dice};
    for (int step = 1; step <= 200 && !testing::Test::HasFailure(); ++step) {
      crowd.step();
      if (step % 25 == 0) crowd.compare();
      if (step % 50 == 0) crowd.move_on();
    }
  });
}

}  // namespace
}  // namespace kestrel::sim::many_neighbors_test
