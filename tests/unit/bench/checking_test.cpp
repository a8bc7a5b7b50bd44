#include <gmock/gmock.h>

#include <set>

#include "neighbors/ledger.hpp"
#include "neighbors/tape.hpp"

namespace kestrel::bench {
namespace {

std::vector<Change> decode(const Stream& stream, Additions additions = {}) {
  std::vector<Change> changes;
  for (Reader rest{stream}; !rest.empty();) {
    decode_update(rest.take(message_size(rest.rest())), additions, changes);
  }
  return changes;
}

class Receiver : public testing::Test {
 protected:
  Receiver() {
    std::vector<Revision> revisions;
    for (PrefixId id = 0; id < workload_.keys.size(); ++id) {
      expectation_.set(id, workload_.best(id));
      revisions.emplace_back(id, no_route);
    }
    ledger_.reconsider(revisions, {});
  }

  Workload workload_ = synthesize({.prefixes = {3000, 1000}}, 7);
  Expectation expectation_{workload_.keys};
  Ledger ledger_{expectation_};
  std::vector<Change> table_ = decode(workload_.feeds.front().stream);
};

TEST_F(Receiver, IsRightOnlyOnceTheLastPrefixHasCome) {
  ledger_.receive(std::span{table_}.first(table_.size() - 1), Time{});
  EXPECT_EQ(ledger_.first_wrong(), table_.back().key);
  const Time later = Time{} + std::chrono::seconds{1};
  ledger_.receive(std::span{table_}.last(1), later);
  EXPECT_EQ(ledger_.wrong(), 0);
  EXPECT_EQ(ledger_.right_since(), later);
}

TEST_F(Receiver, NoticesALaterWithdrawalOrOtherRoute) {
  ledger_.receive(table_, Time{});
  ledger_.receive(std::array{Change{table_[0].key, no_route},
                             Change{table_[1].key, fingerprint({.path = {1}})}},
                  Time{});
  EXPECT_EQ(ledger_.wrong(), 2);
}

TEST_F(Receiver, RefusesAPrefixThatNobodyAnnounced) {
  const Change invented{make_key(Family::ipv4, 10ULL << 56U, 8), 1};
  EXPECT_THROW(ledger_.receive(std::array{invented}, Time{}), std::runtime_error);
}

TEST_F(Receiver, IsHeldToItsOwnExceptions) {
  ledger_.receive(table_, Time{});
  const Key key = workload_.keys[1];
  ledger_.reconsider({}, {{1, 77}});
  EXPECT_EQ(ledger_.first_wrong(), key);
  ledger_.receive(std::array{Change{key, 77}}, Time{});
  EXPECT_EQ(ledger_.wrong(), 0);

  expectation_.set(1, 79);
  ledger_.reconsider(std::array{Revision{1, workload_.best(1)}}, {{1, 77}});
  EXPECT_EQ(ledger_.wrong(), 0);
  ledger_.reconsider({}, {});
  EXPECT_EQ(ledger_.first_wrong(), key);
}

TEST(Tape, GivesEachReceiverBackItsOwnMessagesAndTheirTimes) {
  const Stream first{1, 2, 3};
  const Stream second{4, 5};
  const Stream other{4, 6};
  const Time later = Time{} + std::chrono::seconds{1};
  Tape tape;
  std::vector<Tape::Stretch> north;
  std::vector<Tape::Stretch> south;
  for (const Stream& message : {first, second}) tape.record(message, Time{}, north);
  for (const Stream& message : {first, other, first}) tape.record(message, Time{}, south);
  tape.record(second, later, south);

  const auto played = [&](const std::vector<Tape::Stretch>& backlog) {
    Stream all;
    for (const auto& stretch : backlog) std::ranges::copy(tape.play(stretch), back_inserter(all));
    return all;
  };
  EXPECT_EQ(played(north), (Stream{1, 2, 3, 4, 5}));
  EXPECT_EQ(played(south), (Stream{1, 2, 3, 4, 6, 1, 2, 3, 4, 5}));
  EXPECT_THAT(tape.play(south.back()), testing::ElementsAre(4, 5));
  EXPECT_EQ(south.back().time, later);
}

TEST(Fingerprint, OfARouteServerCoversTheNextHopMedAndLargeCommunities) {
  const auto received = [](const Route& route, Host next_hop) {
    Stream stream;
    append_announcement(stream, route, next_hop, std::array{make_key(Family::ipv4, 0, 8)});
    return decode(stream, {.client_asn = 9}).at(0).fingerprint;
  };
  const Fingerprint sent = fingerprint({.path = {1}, .med = 5}, Host{7});
  EXPECT_EQ(received({.path = {1}, .med = 5}, Host{7}), sent);
  EXPECT_NE(received({.path = {1}, .med = 5}, router_host), sent);
  EXPECT_NE(received({.path = {1}}, Host{7}), sent);
  EXPECT_NE(received({.path = {1}, .large_communities = {{1, 0, 0}}, .med = 5}, Host{7}), sent);
  EXPECT_EQ(received({.path = {9, 1}}, Host{7}), no_route);
}

TEST(Fingerprint, CoversThePathInOrderAndTheCommunitiesInAny) {
  const Fingerprint plain = fingerprint({.path = {1, 2}, .communities = {3, 4}});
  EXPECT_EQ(plain, fingerprint({.path = {1, 2}, .communities = {4, 3}}));
  EXPECT_NE(plain, fingerprint({.path = {2, 1}, .communities = {3, 4}}));
  EXPECT_NE(plain, fingerprint({.path = {1, 2, 2}, .communities = {3, 4}}));
  EXPECT_NE(plain, fingerprint({.path = {1, 2}, .communities = {3}}));
  EXPECT_NE(plain, fingerprint({.origin = 2, .path = {1, 2}, .communities = {3, 4}}));
}

TEST(Fingerprint, NeedsTheRoutersAsAndTag) {
  const auto received = [](const Route& route) {
    Stream stream;
    append_announcement(stream, route, router_host, std::array{make_key(Family::ipv4, 0, 8)});
    return decode(stream, {.own_as = true, .tag = 5}).at(0).fingerprint;
  };
  const Fingerprint sent = fingerprint({.path = {1}});
  EXPECT_EQ(received({.path = {router_asn, 1}, .communities = {(router_asn << 16U) | 5U}}), sent);
  EXPECT_NE(received({.path = {router_asn, 1}}), sent);
  EXPECT_THROW(received({.path = {1}}), std::runtime_error);
}

TEST(SyntheticTable, HasAboutSixPrefixesAnAttributeSetAndDiffersByFeed) {
  const Workload workload = synthesize({.feeds = 2, .prefixes = {.ipv4 = 120'000}}, 7);
  std::set<Fingerprint> first;
  std::set<std::pair<Fingerprint, Fingerprint>> both;
  for (PrefixId id = 0; id < workload.keys.size(); ++id) {
    first.insert(workload.feeds[0].offers[id].fingerprint);
    both.emplace(workload.feeds[0].offers[id].fingerprint,
                 workload.feeds[1].offers[id].fingerprint);
  }
  EXPECT_THAT(first.size(), testing::AllOf(testing::Gt(18'000), testing::Lt(22'000)));
  EXPECT_GT(both.size(), first.size() * 3 / 2);
}

}  // namespace
}  // namespace kestrel::bench
