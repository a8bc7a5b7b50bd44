#include "shell/rpki/rtr_client.hpp"

#include <gmock/gmock.h>

namespace kestrel::rpki {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;
using Octets = std::vector<std::uint8_t>;

Roa roa(std::uint8_t first) { return {Prefix{Address::ipv4(first << 24U), 8}, 24, Asn{7}}; }

const Octets reset_query{2, 2, 0, 0, 0, 0, 0, 8};
const Octets response{1, 3, 0, 9, 0, 0, 0, 8};  // session 9
const Octets cache_reset{1, 8, 0, 0, 0, 0, 0, 8};
Octets serial_query(std::uint8_t serial) { return {1, 1, 0, 9, 0, 0, 0, 12, 0, 0, 0, serial}; }
Octets notify(std::uint8_t serial) { return {1, 0, 0, 9, 0, 0, 0, 12, 0, 0, 0, serial}; }
Octets record(std::uint8_t first, std::uint8_t announce = 1) {
  return {1, 4, 0, 0, 0, 0, 0, 20, announce, 8, 24, 0, first, 0, 0, 0, 0, 0, 0, 7};
}
// Refresh after 100 s, retry after 50 s, expire after 1,024 s.
Octets end_of_data(std::uint8_t serial) {
  return {1, 7, 0, 9, 0, 0, 0, 24, 0, 0, 0, serial, 0, 0, 0, 100, 0, 0, 0, 50, 0, 0, 4, 0};
}
Octets with(Octets pdu, std::size_t index, std::uint8_t value) {
  pdu.at(index) = value;
  return pdu;
}

Octets in_version(std::uint8_t version, const Octets& pdu) { return with(pdu, 0, version); }
Octets error_report(std::uint8_t version, std::uint8_t code) {
  return {version, 10, 0, code, 0, 0, 0, 16, 0, 0, 0, 0, 0, 0, 0, 0};
}
// The customer, and then its providers.
Octets aspa(const Octets& asns, std::uint8_t announce = 1) {
  Octets pdu{2, 11, announce, 0, 0, 0, 0, static_cast<std::uint8_t>(8 + (4 * asns.size()))};
  for (const std::uint8_t asn : asns) pdu.insert(pdu.end(), {0, 0, 0, asn});
  return pdu;
}

class Rtr : public testing::Test {
 protected:
  Rtr() { reconnect(); }

  void reconnect() {
    while (client_.state() == RtrClient::State::idle) wait(1s);
    client_.connected(now_, actions_);
    perform();
  }
  // A byte at a time, as TCP may deliver it.
  void hear(std::initializer_list<Octets> pdus) {
    for (const Octets& pdu : pdus) {
      for (const std::uint8_t& byte : pdu) client_.received({&byte, 1}, now_, actions_);
    }
    perform();
  }
  void hear_version_two(std::initializer_list<Octets> records) {
    if (client_.state() == RtrClient::State::synchronized) wait(100s);
    hear({in_version(2, response)});
    for (const Octets& pdu : records) hear({in_version(2, pdu)});
    hear({in_version(2, end_of_data(5))});
  }
  void lose_connections(int count) {
    for (int i = 0; i < count; ++i) {
      client_.lost("closed", now_, actions_);
      reconnect();
    }
  }
  void wait(Seconds time) {
    const Instant end = now_ + time;
    while (client_.next_deadline() <= end) {
      now_ = std::max(now_, client_.next_deadline());
      client_.time_passed(now_, actions_);
    }
    now_ = end;
    perform();
  }
  void perform() {
    for (RtrAction& action : std::exchange(actions_, {})) {
      if (const auto* send = std::get_if<Send>(&action)) sent_.push_back(send->bytes);
      if (const auto* close = std::get_if<Close>(&action)) closed_ = close->reason;
      if (const auto* skip = std::get_if<Skipped>(&action)) skipped_ = skip->description;
      if (auto* batch = std::get_if<RoaBatch>(&action)) {
        if (batch->aspas) aspas_ = *batch->aspas;
        EXPECT_TRUE(apply_batch(std::move(*batch), records_).consistent);
      }
    }
  }

  RtrClient client_;
  Instant now_{1h};
  RtrActions actions_;
  std::vector<Octets> sent_;
  std::string closed_;
  std::string skipped_;
  std::vector<Roa> records_;
  ProviderSets aspas_;
};

TEST_F(Rtr, RecordsTakeEffectOnlyAtEndOfData) {
  hear({response, record(2), record(1)});
  EXPECT_THAT(records_, IsEmpty());
  hear({end_of_data(5)});
  EXPECT_THAT(records_, ElementsAre(roa(1), roa(2)));
  EXPECT_THAT(sent_, ElementsAre(reset_query));
}

TEST_F(Rtr, ANotificationOrTheRefreshTimerFetchesTheDifferences) {
  hear({response, record(1), record(2), end_of_data(5), notify(6)});
  hear({response, record(1, 0), record(3), end_of_data(6)});
  EXPECT_THAT(records_, ElementsAre(roa(2), roa(3)));
  wait(100s);
  EXPECT_THAT(sent_, ElementsAre(reset_query, serial_query(5), serial_query(6)));
}

TEST_F(Rtr, TimersOfZeroMeanTheDefaults) {
  hear({response, record(1), with(with(end_of_data(5), 15, 0), 22, 0)});
  wait(3599s);
  EXPECT_THAT(sent_, ElementsAre(reset_query));
  wait(3600s);
  EXPECT_THAT(sent_, ElementsAre(reset_query, serial_query(5)));
  EXPECT_THAT(records_, ElementsAre(roa(1)));
  wait(1s);
  EXPECT_THAT(records_, IsEmpty());
}

TEST_F(Rtr, ANotificationDuringAnAnswerIsNotLost) {
  hear({response, notify(6), end_of_data(5)});
  EXPECT_THAT(sent_, ElementsAre(reset_query, serial_query(5)));
}

TEST_F(Rtr, ACacheResetReplacesTheRecordsWithoutAGap) {
  hear({response, record(1), end_of_data(5), notify(6), cache_reset, response, record(2)});
  EXPECT_EQ(sent_.back(), in_version(1, reset_query));
  EXPECT_THAT(records_, ElementsAre(roa(1)));
  hear({end_of_data(6)});
  EXPECT_THAT(records_, ElementsAre(roa(2)));
}

TEST_F(Rtr, RecordsOutliveASilentCacheUntilTheyExpire) {
  hear({response, record(1), end_of_data(5)});
  wait(1023s);
  EXPECT_THAT(closed_, HasSubstr("did not answer"));
  EXPECT_THAT(records_, ElementsAre(roa(1)));
  wait(1s);
  EXPECT_THAT(records_, IsEmpty());
}

TEST_F(Rtr, ACacheThatRestartedMayHaveANewSession) {
  hear({response, record(1), end_of_data(5), notify(6), response, record(1, 0)});
  client_.fail("gone", now_, actions_);
  reconnect();
  EXPECT_THAT(records_, ElementsAre(roa(1)));
  hear({with(response, 3, 10), record(2), with(end_of_data(0), 3, 10)});
  EXPECT_THAT(records_, ElementsAre(roa(2)));
}

TEST_F(Rtr, AnUnexpectedSessionFlushesEverything) {
  hear({response, record(1), end_of_data(5), with(notify(6), 3, 10)});
  EXPECT_THAT(records_, IsEmpty());
  EXPECT_EQ(closed_, "unexpected session ID");
}

TEST_F(Rtr, AnOlderCacheIsSpokenToInItsVersion) {
  for (int i = 0; i < 2; ++i) {
    hear({error_report(0, 4)});
    reconnect();
  }
  EXPECT_THAT(sent_,
              ElementsAre(reset_query, in_version(1, reset_query), in_version(0, reset_query)));
  hear({with(response, 0, 0), with(record(1), 0, 0), {0, 7, 0, 9, 0, 0, 0, 12, 0, 0, 0, 5}});
  EXPECT_THAT(records_, ElementsAre(roa(1)));
  EXPECT_EQ(client_.state(), RtrClient::State::synchronized);
}

TEST_F(Rtr, ACacheThatClosesWithoutAWordIsOfferedEachVersionInTurn) {
  lose_connections(3);
  hear({response, end_of_data(5), notify(6)});
  lose_connections(1);
  EXPECT_THAT(sent_,
              ElementsAre(reset_query, in_version(1, reset_query), in_version(0, reset_query),
                          reset_query, serial_query(5), reset_query));
}

TEST_F(Rtr, AnyFailureOfVersionTwoIsFollowedAtOnceByVersionOne) {
  for (const std::vector<Octets>& answer :
       std::vector<std::vector<Octets>>{{},
                                        {error_report(0, 4)},
                                        {error_report(1, 4)},
                                        {error_report(2, 4)},
                                        {error_report(1, 0)},
                                        {error_report(2, 3)},
                                        {response},
                                        {in_version(2, response), aspa({})}}) {
    client_.fail("again", now_, actions_);
    reconnect();
    ASSERT_EQ(sent_.back(), reset_query);
    for (const Octets& pdu : answer) hear({pdu});
    client_.lost("closed", now_, actions_);
    EXPECT_EQ(client_.next_deadline(), now_);
    reconnect();
    EXPECT_EQ(sent_.back(), in_version(1, reset_query));
  }
}

TEST_F(Rtr, ACacheThatHasNoDataYetIsAskedAgainInVersionTwo) {
  hear({error_report(2, 2)});
  reconnect();
  EXPECT_THAT(sent_, ElementsAre(reset_query, reset_query));
}

TEST_F(Rtr, OneUnansweredQueryDoesNotCostVersionOne) {
  hear({error_report(1, 4)});
  reconnect();
  lose_connections(1);
  EXPECT_EQ(sent_.back(), in_version(0, reset_query));
  hear({with(response, 0, 0), with(record(1), 0, 0), {0, 7, 0, 9, 0, 0, 0, 12, 0, 0, 0, 5}});
  EXPECT_THAT(records_, ElementsAre(roa(1)));
  reconnect();
  hear({error_report(1, 4)});
  reconnect();
  hear({response, record(1), end_of_data(5)});
  EXPECT_EQ(client_.state(), RtrClient::State::synchronized);
  EXPECT_EQ(client_.expiry(), now_ + 1024s);
}

TEST_F(Rtr, OneUnansweredQueryDoesNotCostTheAspas) {
  hear_version_two({aspa({1, 2})});
  lose_connections(2);
  hear({response, end_of_data(5)});
  EXPECT_EQ(aspas_.size(), 1);
  reconnect();
  EXPECT_EQ(sent_.back(), reset_query);
  lose_connections(1);
  hear({response, end_of_data(5)});
  EXPECT_THAT(aspas_, IsEmpty());
  EXPECT_EQ(client_.state(), RtrClient::State::synchronized);
}

TEST_F(Rtr, ACacheThatTurnsVersionOneDownTwiceGetsVersionZeroForOneConnection) {
  for (int i = 0; i < 2; ++i) {
    if (i > 0) reconnect();
    lose_connections(2);
    hear({with(response, 0, 0), with(record(1), 0, 0), {0, 7, 0, 9, 0, 0, 0, 12, 0, 0, 0, 5}});
  }
  EXPECT_EQ(client_.state(), RtrClient::State::synchronized);
  lose_connections(1);
  EXPECT_EQ(sent_.back(), reset_query);
}

TEST_F(Rtr, AnAspaReplacesItsCustomersProviders) {
  hear_version_two({record(1), aspa({1, 2, 3}), aspa({4, 5})});
  hear_version_two({aspa({1, 3}), aspa({4}, 0)});
  EXPECT_THAT(aspas_, ElementsAre(Pair(Asn{1}, ElementsAre(Asn{3}))));
  EXPECT_THAT(records_, ElementsAre(roa(1)));
  wait(1024s);
  EXPECT_THAT(aspas_, IsEmpty());
}

TEST_F(Rtr, AFaultyListOfProvidersCostsNoOtherRecord) {
  hear_version_two({record(1), aspa({1, 0, 3}), aspa({4})});
  EXPECT_THAT(aspas_, ElementsAre(Pair(Asn{1}, ElementsAre(Asn{0}, Asn{3}))));
  EXPECT_THAT(records_, ElementsAre(roa(1)));
  EXPECT_THAT(skipped_, HasSubstr("without providers for AS 4"));
}

TEST_F(Rtr, AnAspaInTheOldLayoutIsNoWithdrawal) {
  const Octets of_as_16777218 = with(aspa({2, 9}), 8, 1);
  hear_version_two({record(1), of_as_16777218, with(aspa({2, 7, 8, 9}, 0), 8, 1)});
  EXPECT_THAT(aspas_, ElementsAre(Pair(Asn{16777218}, ElementsAre(Asn{9}))));
  EXPECT_THAT(records_, ElementsAre(roa(1)));
  EXPECT_THAT(skipped_, HasSubstr("old draft"));
}

TEST_F(Rtr, RecordsOutliveACachesRestartButNotItsShutdown) {
  hear_version_two({record(1), aspa({1, 2})});
  hear({error_report(2, 12)});
  EXPECT_EQ(records_.size() + aspas_.size(), 2);
  reconnect();
  hear_version_two({record(1), aspa({1, 2})});
  hear({error_report(2, 13)});
  EXPECT_EQ(records_.size() + aspas_.size(), 0);
}

TEST_F(Rtr, ABatchThatIsRefusedDoesNotProlongTheOldRecords) {
  hear({response, record(1), end_of_data(5)});
  const Instant expiry = client_.expiry();
  wait(100s);
  hear({response, record(2), end_of_data(6)});
  client_.refuse_batch("too large", now_, actions_);
  EXPECT_EQ(client_.expiry(), expiry);
}

TEST_F(Rtr, ImpossibleRecordsAreNamedAndTheOthersTaken) {
  hear({response, record(1), with(record(2), 9, 25), with(record(2), 10, 33), record(3),
        end_of_data(5)});
  EXPECT_THAT(records_, ElementsAre(roa(1), roa(3)));
  EXPECT_THAT(skipped_, HasSubstr("2.0.0.0/25 with maximum length 24 for AS 7, and 1 more"));
  hear({notify(6), response, with(record(2, 0), 10, 33), record(1, 0), end_of_data(6)});
  EXPECT_THAT(records_, ElementsAre(roa(3)));
  EXPECT_THAT(skipped_, testing::EndsWith("2.0.0.0/8 with maximum length 33 for AS 7"));
}

TEST_F(Rtr, AMalformedAnswerIsReportedAndChangesNothing) {
  hear({response, record(1), end_of_data(5)});
  for (const Octets& bad : {with(record(2), 7, 19), with(record(2), 7, 3), with(record(2), 4, 1),
                            with(record(2), 1, 77), with(record(2), 0, 2), response, cache_reset}) {
    client_.fail("again", now_, actions_);
    reconnect();
    hear({response, record(3), bad, end_of_data(6)});
    EXPECT_EQ(sent_.back().at(1), 10);
    EXPECT_EQ(client_.state(), RtrClient::State::idle);
    EXPECT_THAT(records_, ElementsAre(roa(1)));
  }
}

TEST(RoaBatch, ChangesApplyInOrderAndMisfitsAreNoticed) {
  std::vector records{roa(1), roa(3)};
  const RoaBatch there_and_back{
      .changes = {{roa(3), false}, {roa(2), true}, {roa(3), true}, {roa(2), false}}};
  const BatchResult result = apply_batch(there_and_back, records);
  EXPECT_TRUE(result.consistent);
  EXPECT_THAT(result.changed, IsEmpty());
  EXPECT_FALSE(apply_batch({.changes = {{roa(2), false}}}, records).consistent);
  EXPECT_FALSE(apply_batch({.changes = {{roa(1), true}}}, records).consistent);
  EXPECT_THAT(records, ElementsAre(roa(1), roa(3)));
}

TEST(RoaBatch, OnlyIncrementalOnesAreJoined) {
  const RoaBatch whole{.replaces_all = true, .changes = {{roa(1), true}}};
  EXPECT_THAT(join({whole, {.changes = {{roa(2), true}}}, {.changes = {{roa(2), false}}}, whole}),
              ElementsAre(whole, RoaBatch{.changes = {{roa(2), true}, {roa(2), false}}}, whole));
}

TEST(RoaBatch, ALongBatchKeepsEachRecordsChangesInOrder) {
  RoaBatch batch;
  for (unsigned round = 0; round < 41; ++round) {
    for (unsigned i = 0; i < 256; ++i) batch.changes.push_back({roa(i * 77), round % 2 == 0});
  }
  std::vector<Roa> records;
  EXPECT_TRUE(apply_batch(batch, records).consistent);
  EXPECT_EQ(records.size(), 256);
  EXPECT_TRUE(std::ranges::is_sorted(records));
}

}  // namespace
}  // namespace kestrel::rpki
