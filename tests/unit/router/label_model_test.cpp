// Whatever mixture of UPDATEs and group messages the neighbors send, the table holds exactly what
// a plain map does. The routes differ mostly in their communities, which the table stores apart.

#include "sim/group_messages.hpp"
#include "sim/heard_routes.hpp"
#include "sim/random_routes.hpp"
#include "sim/scripted_router.hpp"
#include "unit/router/customers.hpp"

namespace kestrel::sim {
namespace {

constexpr std::size_t neighbor_count = 3;

Config patient_customers() {
  Config config = customers(neighbor_count);
  for (NeighborConfig& neighbor : config.neighbors) neighbor.session.hold_time = Seconds{0};
  return config;
}

class Twins {
 public:
  explicit Twins(Dice& dice) : dice_{dice} {
    for (std::size_t neighbor = 0; neighbor < neighbor_count; ++neighbor) connect(neighbor);
    renew_prefixes();
  }

  void renew_prefixes() {
    const std::size_t count = dice_.between(1, dice_.one_in(2) ? 100 : 3000);
    for (const Family family : all_families) {
      pool_[family] = several(count, [&] { return random_prefix(dice_, family); });
    }
    set_size_ = dice_.pick(std::array{1, 3, 40});
  }

  void step() {
    const std::size_t neighbor = dice_.below(neighbor_count);
    const unsigned kind = dice_.below(40);
    if (kind == 0) {
      lose(neighbor);
    } else if (kind < 3) {
      stage_.advance(Seconds{dice_.between(1, 40)});
    } else {
      // One read brings several messages, which the router takes as a batch.
      for (unsigned count = dice_.between(1, 4); count > 0; --count) {
        dice_.one_in(2) ? write_updates(neighbor) : write_groups(neighbor);
      }
      stage_.send(neighbors_.at(neighbor).line, std::exchange(input_, {}).bytes());
    }
  }

  void lose(std::size_t neighbor) {
    stage_.hang_up(neighbors_.at(neighbor).line);
    connect(neighbor);
  }

  void compare() {
    for (const auto& [index, neighbor] : neighbors_) {
      ASSERT_EQ(neighbor.heard.difference(stage_.router, *stage_.router.neighbors()[index]),
                std::nullopt);
      stage_.line(neighbor.line).sent.clear();
    }
  }

  void expect_nothing_left() {
    for (std::size_t neighbor = 0; neighbor < neighbor_count; ++neighbor) lose(neighbor);
    stage_.advance(Seconds{120});
    EXPECT_EQ(stage_.router.selection().distinct_offers(), 0);
    EXPECT_LE(stage_.router.selection().prefixes().size(), 4096);
  }

 private:
  struct Played {
    ConnectionId line{};
    HeardRoutes heard{{.limit = default_max_prefixes}};
    std::map<std::uint32_t, PerFamily<std::uint64_t>> defined;  // by group
  };

  void connect(std::size_t neighbor) {
    neighbors_.erase(neighbor);
    neighbors_[neighbor].line = stage_.establish(neighbor, stage_.open_with_groups(neighbor));
  }

  void write(std::size_t neighbor, MessageType type, const Body& body) {
    ASSERT_TRUE(neighbors_.at(neighbor).heard.read(type, body));
    ScriptedRouter::append_message(type, body, input_);
  }

  // Neighbors mostly agree on a prefix's.
  Communities communities_at(std::size_t index, bool is_label) {
    const std::uint32_t set = dice_.one_in(10) ? dice_.below(50) : index / set_size_;
    Communities communities(set % 23 == 22 ? 30 + set % (is_label ? 3 : 5) : set % 4);
    for (std::uint32_t at = 0; at < communities.size(); ++at) communities[at] = community(at, set);
    if (dice_.one_in(10)) std::ranges::reverse(communities);
    if (!is_label && dice_.one_in(10)) {
      const auto extra = dice_.one_in(2) ? Community::no_export : community(0, set);
      communities.insert(communities.begin() + dice_.below(communities.size() + 1), extra);
    }
    return communities;
  }

  Attributes any_path(std::size_t neighbor, Family family) {
    const SessionConfig& from = stage_.settings(neighbor);
    return {.path = {from.asn, Asn{100 + dice_.below(3)}},
            .next_hop = family == Family::ipv4 ? from.address : ipv6_hop_};
  }

  // In the order first seen, which has fast paths, or backwards, or scattered and with repeats.
  std::vector<std::size_t> some_indexes(Family family, std::size_t most) {
    const std::size_t size = pool_[family].size();
    const std::size_t count = dice_.between(1, std::min(size, most));
    if (dice_.one_in(4)) return several(count, [&] { return std::size_t{dice_.below(size)}; });
    std::size_t next = dice_.one_in(2) ? 0 : dice_.below(size - count + 1);
    std::vector<std::size_t> indexes = several(count, [&] { return next++; });
    if (dice_.one_in(6)) std::ranges::reverse(indexes);
    return indexes;
  }

  void write_updates(std::size_t neighbor) {
    const Family family = dice_.pick(all_families);
    const bool withdraws = dice_.one_in(4);
    Attributes route = any_path(neighbor, family);
    const std::vector<std::size_t> indexes = some_indexes(family, 600);
    for (std::size_t at = 0; at < indexes.size();) {
      route.communities = communities_at(indexes[at], false);
      std::vector<Prefix> prefixes;
      for (const std::size_t set = indexes[at] / set_size_;
           at < indexes.size() && indexes[at] / set_size_ == set; ++at) {
        prefixes.push_back(pool_[family][indexes[at]]);
      }
      Buffer withdrawal;
      encode_withdrawals({family, as_nlri(prefixes).bytes()}, withdrawal);
      withdrawal.drop_front(header_size);
      write(neighbor, MessageType::update,
            withdraws ? body_of(withdrawal) : update_body(route, prefixes));
    }
  }

  std::uint64_t some_of(std::uint64_t mask) { return dice_.one_in(2) ? mask : mask & dice_.bits(); }

  void write_definition(std::size_t neighbor, std::uint32_t group, Family family) {
    PerFamily<std::uint64_t>& defined = neighbors_.at(neighbor).defined[group];
    std::uint64_t free = some_of(~(defined.ipv4 | defined.ipv6));
    Definition definition{{group}};
    Communities label;
    for (const std::size_t index : some_indexes(family, 64)) {
      if (free == 0) break;
      const std::uint64_t place = bit(lowest_bit(free));
      free &= ~place;
      definition.places.mask |= place;
      definition.prefixes.push_back(pool_[family][index]);
      if (std::exchange(label, communities_at(index, true)) == label && !dice_.one_in(8)) continue;
      definition.starts |= place;
      definition.labels.push_back(label);
    }
    defined[family] |= definition.places.mask;
    if (definition.places.mask != 0) write(neighbor, group_message_type, define({definition}));
  }

  void write_groups(std::size_t neighbor) {
    const Family family = dice_.pick(all_families);
    const unsigned kind = dice_.below(8);
    std::vector<GroupReference> references;
    for (unsigned count = dice_.between(1, 6); count > 0; --count) {
      const std::uint32_t group = dice_.below(12);
      if (kind >= 2 && dice_.one_in(2)) write_definition(neighbor, group, family);
      std::uint64_t& defined = neighbors_.at(neighbor).defined[group][family];
      if (const std::uint64_t mask = some_of(defined); mask != 0) {
        references.push_back({group, mask});
        if (kind == 0) defined &= ~mask;
      }
    }
    if (references.empty()) return;
    Attributes route = any_path(neighbor, family);
    if (dice_.one_in(3)) route.communities = communities_at(0, false);
    write(neighbor, group_message_type,
          kind < 2 ? refer(kind == 0 ? GroupKind::forget : GroupKind::withdraw, references)
                   : announce_groups(kind == 2 ? 0 : 1, specimen(route, family), references));
  }

  Dice& dice_;
  ScriptedRouter stage_{patient_customers()};
  std::map<std::size_t, Played> neighbors_;
  PerFamily<std::vector<Prefix>> pool_;
  std::size_t set_size_ = 1;
  Address ipv6_hop_ = Prefix::parse("2001:db8::/32").value().address();
  Buffer input_;
};

TEST(Labels, TheTableHoldsWhatANaiveMapHoldsWhateverTheOrderAndFormOfTheMessages) {
  for_each_seed(12, [](Dice& dice) {
    Twins twins{dice};
    for (int step = 1; step <= 200 && !testing::Test::HasFailure(); ++step) {
      twins.step();
      if (step % 10 == 0) twins.compare();
      if (step % 50 == 0) twins.renew_prefixes();
    }
    twins.expect_nothing_left();
  });
}

}  // namespace
}  // namespace kestrel::sim
