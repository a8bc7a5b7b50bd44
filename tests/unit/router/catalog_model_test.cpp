// Whatever mixture of UPDATEs and catalogs the neighbors send, the table holds exactly what
// a plain map does. The routes differ mostly in their communities, which the table stores apart.

#include "sim/played_neighbor.hpp"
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
        dice_.one_in(2) ? write_updates(neighbor) : write_records(neighbor);
      }
      neighbors_.at(neighbor).flush();
    }
    for (auto& [index, played] : neighbors_) played.listen();
  }

  void lose(std::size_t neighbor) {
    stage_.hang_up(neighbors_.at(neighbor).line);
    connect(neighbor);
  }

  void compare() {
    for (const auto& [index, played] : neighbors_) {
      ASSERT_EQ(played.difference(), std::nullopt) << index;
      ASSERT_EQ(played.told.routes().size(), played.neighbor().advertised()) << index;
    }
  }

  void expect_nothing_left() {
    for (std::size_t neighbor = 0; neighbor < neighbor_count; ++neighbor) lose(neighbor);
    stage_.advance(Seconds{300});
    EXPECT_EQ(stage_.router.selection().distinct_offers(), 0);
    EXPECT_LE(stage_.router.selection().prefixes().size(), 4096);
  }

 private:
  static constexpr std::uint16_t numbers = 6;

  struct Listed {
    Family family = Family::ipv4;
    std::size_t count = 0;
    Body body;
  };

  void connect(std::size_t neighbor) {
    neighbors_.erase(neighbor);
    neighbors_.try_emplace(neighbor, stage_, library_, neighbor);
  }

  void write(std::size_t neighbor, MessageType type, const Body& body) {
    neighbors_.at(neighbor).write(type, body);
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

  // Half the time it is one that was made before, which the router may have from another neighbor.
  Listed any_catalog() {
    if (!made_.empty() && dice_.one_in(2)) return dice_.pick(made_);
    const Family family = dice_.pick(all_families);
    std::vector<Listing> listings;
    std::set<Prefix> seen;
    for (const std::size_t index : some_indexes(family, dice_.one_in(2) ? 70 : 400)) {
      const Prefix& prefix = pool_[family][index];
      if (seen.insert(prefix).second) listings.push_back({prefix, communities_at(index, true)});
    }
    return made_.emplace_back(family, listings.size(), catalog_of(listings));
  }

  catalogs::Set some_of(std::size_t count) {
    catalogs::Set set{static_cast<catalogs::Form>(dice_.below(3))};
    const unsigned odds = dice_.pick(std::array{1, 2, 30});
    const std::size_t surely = dice_.below(count);
    if (set.form == catalogs::Form::words) set.items.resize((count + 63) / 64);
    for (std::size_t entry = 0; entry < count; ++entry) {
      const bool is_in = entry == surely || dice_.one_in(odds);
      if (set.form == catalogs::Form::words) {
        if (is_in) set.items[entry / 64] |= std::uint64_t{1} << entry % 64;
      } else if (is_in == (set.form == catalogs::Form::these)) {
        set.items.push_back(entry);
      }
    }
    return set;
  }

  void write_records(std::size_t neighbor) {
    PlayedNeighbor& played = neighbors_.at(neighbor);
    const auto number = static_cast<std::uint16_t>(dice_.below(numbers));
    Listed& listed = bound_[{neighbor, number}];
    if (dice_.one_in(8)) played.say(catalogs::forget_record(number));
    if (!played.offered.turns().is_bound(number))
      played.supply(number, (listed = any_catalog()).body);
    if (!played.offered.turns().may_use(number)) return;
    Attributes route = any_path(neighbor, listed.family);
    if (dice_.one_in(3)) route.communities = communities_at(0, false);
    if (dice_.one_in(3)) route.med = dice_.below(3);
    const catalogs::Set set = some_of(listed.count);
    write(neighbor, catalog_message_type,
          dice_.one_in(4) ? set_record(catalogs::Kind::withdraw, number, set)
                          : announcement(route, number, set, listed.family));
  }

  Dice& dice_;
  ScriptedRouter stage_{patient_customers()};
  catalogs::Library library_;
  std::map<std::size_t, PlayedNeighbor> neighbors_;
  std::vector<Listed> made_;
  std::map<std::pair<std::size_t, std::uint16_t>, Listed> bound_;  // by neighbor and number
  PerFamily<std::vector<Prefix>> pool_;
  std::size_t set_size_ = 1;
  Address ipv6_hop_ = Prefix::parse("2001:db8::/32").value().address();
};

TEST(CatalogsAndUpdates, TheTableHoldsWhatANaiveMapHoldsWhateverTheOrderAndFormOfTheMessages) {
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
