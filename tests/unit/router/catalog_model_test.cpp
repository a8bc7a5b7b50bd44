// Whatever mixture of UPDATEs and catalogs the neighbors send, the router stores, installs and
// sends exactly what follows from a plain map of each one's routes. Those differ mostly in their
// labels, which the table stores apart. Sweeps, new rules and output often have yet to visit a row
// when it splits.

#include "sim/random_routes.hpp"
#include "unit/router/catalog_stage.hpp"
#include "unit/router/halving_filter.hpp"

namespace kestrel::sim::catalog_model_test {
namespace {

constexpr std::size_t neighbor_count = 4;

Config patient_customers() {
  Config config = customers(neighbor_count);
  for (NeighborConfig& neighbor : config.neighbors) neighbor.session.hold_time = Seconds{0};
  return config;
}

bool rejects(const Filter* filter, const Prefix& prefix) {
  return filter != nullptr && filter->classify(prefix, {}, nullptr) == PrefixClass{};
}

class Model {
 public:
  explicit Model(Dice& dice) : dice_{dice} {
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
    } else if (kind < 7) {
      stage_.router.rib().set_state(
          neighbors_.at(neighbor).neighbor().slot(),
          terms_.at(neighbor).state = dice_.pick(
              std::array{SourceState::usable, SourceState::doubted, SourceState::suspect}));
    } else if (kind < 11) {
      change_filter(neighbor);
    } else if (kind < 13) {
      stage_.line(neighbors_.at(neighbor).line).room = 0;
    } else {
      // One read brings several messages, which the router takes as a batch.
      for (unsigned count = dice_.between(1, 4); count > 0; --count) {
        dice_.one_in(2) ? write_updates(neighbor) : write_records(neighbor);
      }
      neighbors_.at(neighbor).deliver();
    }
    if (dice_.one_in(3)) run_and_listen();
  }

  // Another neighbor's UPDATEs come before the sweep.
  void lose(std::size_t neighbor) {
    stage_.router.closed(neighbors_.at(neighbor).line, "cut", stage_.now);
    const std::size_t other = (neighbor + 1) % neighbor_count;
    write_updates(other);
    neighbors_.at(other).deliver();
    connect(neighbor);
  }

  void compare() {
    for (auto& [index, played] : neighbors_) stage_.make_room(played.line, ~0UZ);
    run_and_listen();
    for (int looks = 0; !stage_.router.is_settled(); ++looks) {
      ASSERT_LT(looks, 100);
      stage_.advance(Milliseconds{100});
      run_and_listen();
    }
    const std::map<Prefix, Candidate> winners = decide();
    ASSERT_EQ(stage_.router.route_count(), winners.size());
    for (const auto& [prefix, winner] : winners) {
      ASSERT_EQ(stage_.router.selection().find(prefix).value().installed().value().slot(),
                neighbors_.at(winner.neighbor).neighbor().slot())
          << describe(prefix);
    }
    for (const auto& [index, played] : neighbors_) {
      ASSERT_EQ(played.difference(), std::nullopt) << index;
      compare_what_was_sent(index, winners);
    }
  }

  void expect_nothing_left() {
    for (std::size_t neighbor = 0; neighbor < neighbor_count; ++neighbor) {
      stage_.hang_up(neighbors_.at(neighbor).line);
      connect(neighbor);
    }
    stage_.advance(Seconds{300});
    EXPECT_EQ(stage_.router.selection().distinct_offers(), 0);
    EXPECT_LE(stage_.router.selection().prefixes().size(), 4096);
    for (PageId page = 0; page < stage_.router.selection().page_count(); ++page)
      ASSERT_EQ(stage_.router.selection().choice_count(page), 0);
  }

 private:
  static constexpr std::uint16_t numbers = 6;

  struct Listed {
    Family family = Family::ipv4;
    std::size_t count = 0;
    Body body;
  };

  struct Terms {
    SourceState state = SourceState::usable;
    std::shared_ptr<HalvingFilter> imports;
    std::shared_ptr<HalvingFilter> exports;
  };
  struct Candidate {
    bool is_doubted = false;
    std::size_t length = 0;
    std::size_t neighbor = 0;  // in the order of their identifiers
    const Attributes* route = nullptr;

    auto operator<=>(const Candidate&) const = default;
  };

  [[nodiscard]] std::map<Prefix, Candidate> decide() const {
    std::map<Prefix, Candidate> winners;
    for (const auto& [index, played] : neighbors_) {
      const auto& [state, imports, exports] = terms_.at(index);
      for (const auto& [prefix, route] : played.offered.routes()) {
        if (state == SourceState::suspect || rejects(imports.get(), prefix)) continue;
        const Candidate one{state == SourceState::doubted, route.path.size(), index, &route};
        Candidate& best = winners.try_emplace(prefix, one).first->second;
        best = std::min(best, one);
      }
    }
    return winners;
  }

  void compare_what_was_sent(std::size_t neighbor,
                             const std::map<Prefix, Candidate>& winners) const {
    const PlayedNeighbor& played = neighbors_.at(neighbor);
    const auto& exports = terms_.at(neighbor).exports;
    std::size_t due = 0;
    for (const auto& [prefix, winner] : winners) {
      const Attributes& route = *winner.route;
      if (route.path_contains(stage_.settings(neighbor).asn) || route.has(Community::no_export) ||
          rejects(exports.get(), prefix))
        continue;
      ++due;
      const auto sent = played.told.routes().find(prefix);
      ASSERT_TRUE(sent != played.told.routes().end() &&
                  std::ranges::equal(std::span{sent->second.path}.subspan(1), route.path) &&
                  sent->second.communities == route.communities)
          << describe(prefix) << " at " << neighbor;
    }
    ASSERT_EQ(played.told.routes().size(), due) << neighbor;
    ASSERT_EQ(played.neighbor().advertised(), due) << neighbor;
  }

  [[nodiscard]] std::string describe(const Prefix& prefix) const {
    std::string text = to_string(prefix);
    for (const auto& [index, played] : neighbors_) {
      const auto offer = played.offered.routes().find(prefix);
      if (offer == played.offered.routes().end()) continue;
      text +=
          fmt::format("; {} in state {} offers", index, std::to_underlying(terms_.at(index).state));
      for (const Asn asn : offer->second.path) text += fmt::format(" {}", std::to_underlying(asn));
      if (rejects(terms_.at(index).imports.get(), prefix)) text += ", which is rejected";
    }
    return text;
  }

  void run_and_listen() {
    stage_.run();
    for (auto& [index, played] : neighbors_) played.listen();
  }

  void change_filter(std::size_t neighbor) {
    Terms& terms = terms_.at(neighbor);
    (dice_.one_in(2) ? terms.imports : terms.exports) =
        dice_.one_in(2) ? nullptr : std::make_shared<HalvingFilter>(dice_.between(8, 15));
    auto config = std::make_shared<Config>(stage_.router.config());
    config->neighbors[neighbor].import_filter = terms.imports;
    config->neighbors[neighbor].export_filter = terms.exports;
    stage_.router.reconfigure(config, stage_.now);
  }

  void connect(std::size_t neighbor) {
    terms_.at(neighbor).state = SourceState::usable;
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
    std::vector<Asn> path{from.asn};
    path.resize(dice_.between(2, 4), Asn{100 + dice_.below(2)});
    return {.path = path, .next_hop = family == Family::ipv4 ? from.address : ipv6_hop_};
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
    const bool has_tails = dice_.one_in(3);
    for (const std::size_t index : some_indexes(family, dice_.one_in(2) ? 70 : 400)) {
      const Prefix& prefix = pool_[family][index];
      if (!seen.insert(prefix).second) continue;
      listings.push_back({prefix, communities_at(index, true)});
      if (has_tails)
        listings.back().tail.assign(1 + index / 7 % 2, Asn{dice_.between(1, 3 * neighbor_count)});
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
    if (!played.offered.turns().is_bound(number)) {
      stage_.make_room(played.line, ~0UZ);
      played.supply(number, (listed = any_catalog()).body);
    }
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
  std::array<Terms, neighbor_count> terms_;
  std::vector<Listed> made_;
  std::map<std::pair<std::size_t, std::uint16_t>, Listed> bound_;  // by neighbor and number
  PerFamily<std::vector<Prefix>> pool_;
  std::size_t set_size_ = 1;
  Address ipv6_hop_ = Prefix::parse("2001:db8::/32").value().address();
};

TEST(CatalogsAndUpdates, TheTableHoldsWhatANaiveMapHoldsWhateverTheOrderAndFormOfTheMessages) {
  for_each_seed(12, [](Dice& dice) {
    Model model{dice};
    for (int step = 1; step <= 200 && !testing::Test::HasFailure(); ++step) {
      model.step();
      if (step % 10 == 0) model.compare();
      if (step % 50 == 0) model.renew_prefixes();
    }
    model.expect_nothing_left();
  });
}

TEST(CatalogsAndUpdates, PrefixesThatWentDifferentWaysAreStoredTogetherAgainOnceTheyAreAlike) {
  constexpr std::uint32_t count = 1024;
  for (const bool is_listed : {false, true}) {
    CatalogStage net;
    ASSERT_TRUE(!is_listed || net.first.supply(0, run_of(0, count)));
    const auto choices_with = [&](std::uint32_t meds) {
      for (std::uint32_t at = 0; at < count; ++at) {
        Attributes route = route_from(1);
        route.med = at % meds;
        is_listed ? net.first.say(announcement(route, 0, these({at})))
                  : net.first.say(update_body(route, {numbered(at)}), MessageType::update);
      }
      net.advance(Seconds{15});
      const Selection selection = net.stage.router.selection();
      std::size_t choices = 0;
      for (PageId page = 0; page < selection.page_count(); ++page)
        choices += selection.choice_count(page);
      return choices;
    };
    EXPECT_GE(choices_with(50), 50);
    EXPECT_LE(choices_with(1), count / page_size);
  }
}

TEST(CatalogsAndUpdates, OneLooseRouteBeatsTheEntriesWithLongTailsOnly) {
  CatalogStage net;
  ASSERT_TRUE(net.first.supply(
      0, catalog_of({{numbered(0), {}, {Asn{9}}}, {numbered(1), {}, {Asn{7}, Asn{8}, Asn{9}}}})));
  net.first.say(announcement(route_from(1), 0));
  Attributes rival = route_from(2);
  rival.path.resize(3, Asn{6});
  net.second.say(update_body(rival, {numbered(0), numbered(1)}), MessageType::update);
  net.advance(Seconds{1});
  EXPECT_EQ(net.third.told.routes().at(numbered(0)).path.at(1), Asn{1});
  EXPECT_EQ(net.third.told.routes().at(numbered(1)).path.at(1), Asn{2});
}

}  // namespace
}  // namespace kestrel::sim::catalog_model_test
