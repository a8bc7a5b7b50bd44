#pragma once

#include "shell/config_file/load.hpp"
#include "sim/random_routes.hpp"
#include "unit/router/catalog_stage.hpp"

// One router with filters, among neighbors that a test plays.

namespace kestrel::sim {

inline constexpr std::size_t neighbor_count = 5;
inline constexpr std::size_t internal = 4;

// Four customers, whose ASes are 1 to 4, and an internal neighbor. Each has its own further keys.
inline Config router_with(const std::array<std::string, neighbor_count>& keys) {
  std::string text;
  for (std::size_t index = 0; index < neighbor_count; ++index) {
    text += fmt::format("[[neighbor]]\naddress = '10.0.0.1{}'\nhold_time = 0\n{}\n{}\n", index,
                        index == internal
                            ? "asn = 64500"
                            : fmt::format("asn = {}\nrelationship = 'customer'", index + 1),
                        keys[index]);
  }
  return parse_config(text + "[router]\nasn = 64500\nid = '10.0.0.1'", "tails.toml").value();
}

// Those neighbors that are `plain` are of another make.
struct Mesh {
  Mesh(Config config, std::set<std::size_t> of_other_makes)
      : stage{std::move(config)}, plain{std::move(of_other_makes)} {
    for (std::size_t index = 0; index < neighbor_count; ++index) connect(index);
  }

  void connect(std::size_t index) {
    if (neighbors.contains(index)) stage.hang_up(at(index).line);
    neighbors.erase(index);
    Open open = stage.open_with_catalogs(index);
    open.catalogs = !plain.contains(index);
    neighbors.try_emplace(index, stage, library, index, open);
  }
  PlayedNeighbor& at(std::size_t index) { return neighbors.at(index); }
  void settle(Duration span = Seconds{20}) {
    for (const Instant end = stage.now + span; stage.now < end;) {
      for (auto& [index, neighbor] : neighbors) neighbor.listen();
      stage.advance(Milliseconds{500});
    }
  }
  [[nodiscard]] Attributes head(std::size_t index) const {
    Attributes route{.next_hop = stage.settings(index).address};
    if (index == internal) route.local_pref = 300;
    if (index != internal) route.path = {stage.settings(index).asn};
    return route;
  }
  [[nodiscard]] auto installed_path(const Prefix& prefix) const {
    return stage.router.selection().find(prefix).value().installed().value().path();
  }
  // All that the bodies of the names that it has read would tell it.
  std::set<Prefix> shown_to(std::size_t index) {
    std::set<Prefix> shown;
    for (const catalogs::Record& record : at(index).names_read) {
      const auto catalog = library.find(record.name);
      for (std::size_t entry = 0; entry < record.name.count; ++entry)
        shown.insert(listing_of(*catalog, entry).prefix);
    }
    return shown;
  }
  // In one read.
  void send_updates(std::size_t index, const Attributes& head, std::span<const Listing> listings) {
    for (const auto& [prefix, label, tail] : listings) {
      Attributes route = head;
      route.communities.insert(route.communities.begin(), label.begin(), label.end());
      route.path.insert(route.path.end(), tail.begin(), tail.end());
      at(index).write(MessageType::update, update_body(route, {prefix}));
    }
    at(index).flush();
  }

  void withdraw(std::size_t index, std::span<const Listing> listings) {
    Buffer nlri;
    for (const Listing& listing : listings) encode(listing.prefix, nlri);
    Buffer withdrawal;
    encode_withdrawals({Family::ipv4, nlri.bytes()}, withdrawal);
    at(index).say(withdrawal.bytes().subspan(header_size), MessageType::update);
  }

  ScriptedRouter stage;
  catalogs::Library library;
  std::set<std::size_t> plain;
  std::map<std::size_t, PlayedNeighbor> neighbors;
};

// Each has an origin of its own.
inline std::vector<Listing> table_of(std::uint32_t count, std::uint32_t first = 0) {
  std::vector<Listing> listings;
  for (std::uint32_t at = first; at < first + count; ++at) {
    listings.push_back({numbered(at), {community(1, at % 3)}, {Asn{100}, Asn{1000 + at}}});
  }
  return listings;
}

// Random messages and reloads. The router must say what a fresh one without catalogs would.
class Trial {
 public:
  // With `abridges`, neighbors leave a few entries out of what they name, and filters reject few.
  Trial(Dice& dice, bool abridges) : dice_{dice}, abridges_{abridges} { renew_table(); }

  void run() {
    for (int count = 1; count <= 120 && !testing::Test::HasFailure(); ++count) {
      step();
      if (count % 8 == 0) compare();
    }
    expect_nothing_left();
  }

 private:
  void step() {
    const std::size_t index = dice_.below(neighbor_count);
    const unsigned kind = dice_.below(40);
    if (kind == 0) {
      net_.connect(index);
    } else if (kind == 1) {
      net_.stage.router.reconfigure(std::make_shared<const Config>(any_config()), net_.stage.now);
    } else if (kind == 2) {
      net_.settle(Seconds{200});
    } else if (kind < 5) {
      renew_table();
    } else {
      net_.plain.contains(index) || dice_.one_in(5) ? send_updates(index) : send_records(index);
    }
    for (auto& [other, neighbor] : net_.neighbors) neighbor.listen();
  }

  void compare() {
    net_.stage.run();
    net_.settle();
    Mesh fresh{net_.stage.router.config(), {0, 1, 2, 3, 4}};
    for (auto& [index, neighbor] : net_.neighbors) {
      ASSERT_EQ(neighbor.difference(), std::nullopt) << index;
      for (const auto& [prefix, route] : neighbor.offered.routes()) {
        fresh.at(index).write(MessageType::update, update_body(route, {prefix}));
      }
      fresh.at(index).flush();
    }
    fresh.settle();
    for (auto& [index, neighbor] : net_.neighbors) {
      ASSERT_EQ(neighbor.neighbor().accepted(), fresh.at(index).neighbor().accepted()) << index;
      ASSERT_TRUE(neighbor.told.routes() == fresh.at(index).told.routes()) << index;
      for (const auto& [prefix, route] : neighbor.told.routes()) {
        ASSERT_EQ(net_.installed_path(prefix), fresh.installed_path(prefix));
      }
    }
  }

  void expect_nothing_left() {
    for (std::size_t index = 0; index < neighbor_count; ++index) net_.connect(index);
    net_.settle(Seconds{300});
    EXPECT_EQ(net_.stage.router.selection().distinct_offers(), 0);
  }

  Config any_config() {
    static constexpr std::array rules{"if.community = '1:1', prepend = 2",
                                      "if.community = '1:2', then = 'reject'",
                                      "add_communities = '9:9'",
                                      "add_communities = '1:0'",
                                      "remove_communities = '1:1'",
                                      "if.path_contains = 101, set_med = 5",
                                      "unless.origin_as = 102, prepend = 1",
                                      "if.first_as = 100, then = 'reject'",
                                      "if.path_longer_than = 3, add_communities = '9:8'",
                                      "if.as_path = '* 100 101 *', then = 'reject'",
                                      "if.prefix = '10.0.64.0/18+', then = 'reject'"};
    std::array<std::string, neighbor_count> keys;
    for (std::size_t index = 0; index < internal; ++index) {
      for (const char* direction : {"import", "export"}) {
        if (dice_.one_in(2)) continue;
        keys[index] +=
            fmt::format("{} = [{{{}}}, {{{}}}]\n", direction, dice_.pick(rules), dice_.pick(rules));
      }
      if (dice_.one_in(6)) keys[index] += "remove_private_as = true";
    }
    return router_with(keys);
  }

  // It overlaps the last. Some have our AS in a tail, or a neighbor's, or a private one.
  void renew_table() {
    const Asn odd{dice_.pick(std::array{103U, 103U, 103U, 64500U, 2U, 64512U})};
    table_ = table_of(dice_.between(abridges_ ? 100 : 70, 300), dice_.below(3000));
    const bool has_tails = !dice_.one_in(abridges_ ? 2 : 8);
    for (std::size_t at = 0; at < table_.size(); ++at) {
      Listing& listing = table_[at];
      listing.tail = several(dice_.one_in(40) ? 32 : dice_.between(1, 3),
                             [&] { return dice_.one_in(30) ? odd : Asn{100 + dice_.below(3)}; });
      if (dice_.one_in(4)) listing.label.clear();
      if (abridges_ && listing.label == Communities{green} && !dice_.one_in(8))
        listing.label.clear();
      if (!has_tails) listing.tail.clear();
      if (at > 0 && dice_.one_in(2))
        listing = {listing.prefix, table_[at - 1].label, table_[at - 1].tail};
    }
  }

  // Without the neighbor's AS it is what a route server sends.
  Attributes any_head(std::size_t index) {
    Attributes head = net_.head(index);
    if (dice_.one_in(3) && !table_[0].tail.empty()) head.path.clear();
    if (dice_.one_in(3)) head.path.push_back(Asn{200 + dice_.below(2)});
    if (dice_.one_in(4)) head.med = dice_.below(3);
    if (dice_.one_in(4)) head.communities = {community(1, dice_.below(3))};
    return head;
  }

  void send_updates(std::size_t index) {
    std::span<const Listing> some = table_;
    if (dice_.one_in(2)) some = some.subspan(dice_.below(some.size() - 10), dice_.between(1, 10));
    dice_.one_in(4) ? net_.withdraw(index, some) : net_.send_updates(index, any_head(index), some);
  }

  void send_records(std::size_t index) {
    PlayedNeighbor& neighbor = net_.at(index);
    std::vector<Listing> listings = table_;
    for (std::size_t left = abridges_ ? dice_.below(20) : 0; left > 0; --left) {
      const auto one = listings.begin() + dice_.below(listings.size());
      dice_.one_in(8) ? void(one->label = {blue}) : void(listings.erase(one));
    }
    const Body body = catalog_of(listings);
    if (neighbor.offered.turns().is_bound(0)) neighbor.say(catalogs::forget_record(0));
    if (!neighbor.supply(0, body)) return;
    catalogs::Set set;
    if (dice_.one_in(2)) set = {catalogs::Form::words, {dice_.below(1U << 30) | 1U, 0xf}};
    neighbor.say(dice_.one_in(4) ? set_record(catalogs::Kind::withdraw, 0, set)
                                 : announcement(any_head(index), 0, set));
  }

  Dice& dice_;
  bool abridges_;
  Mesh net_{any_config(), {0, dice_.below(3)}};
  std::vector<Listing> table_;
};

}  // namespace kestrel::sim
