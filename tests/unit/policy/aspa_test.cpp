#include <gtest/gtest.h>

#include <map>
#include <random>

#include "core/base/buffer.hpp"
#include "core/policy/aspa_table.hpp"
#include "core/policy/label_tests.hpp"

// An AS is a letter here, and a path is nearest first.

namespace kestrel {
namespace {

using enum PathDirection;
using enum PathValidity;
using Cases = std::vector<std::pair<std::string, PathValidity>>;

Asn as(char letter) { return static_cast<Asn>(letter - '0'); }

// Each record is a customer, and then its providers.
AspaTable table_of(std::initializer_list<std::string_view> records) {
  std::vector<Aspa> entries;
  for (const std::string_view record : records) {
    for (const char provider : record.substr(1)) entries.push_back({as(record[0]), as(provider)});
  }
  return AspaTable{entries};
}

// Also with each choice of ASes that prepend.
void expect(const AspaTable& table, PathDirection direction, const Cases& cases) {
  for (const auto& [letters, validity] : cases) {
    for (unsigned prepending = 0; prepending < 1U << letters.size(); ++prepending) {
      std::vector<Asn> path;
      for (std::size_t i = 0; i < letters.size(); ++i)
        path.insert(path.end(), 1 + (2 * (prepending >> i & 1U)), as(letters[i]));
      EXPECT_EQ(table.verify(path, direction), validity) << letters << " " << prepending;
    }
  }
}

AspaTable drafts_network() { return table_of({"ACD", "BE", "CF", "DFG", "G0"}); }

TEST(Aspa, RestoredEntriesActLikeATableOfTheirOwn) {
  AspaTable rest = drafts_network().emptied();
  EXPECT_TRUE(rest.empty());
  for (const std::string_view entry : {"AC", "CF", "CF", "CG"})
    rest.restore({as(entry[0]), as(entry[1])});
  EXPECT_EQ(rest.fingerprint(), table_of({"AC", "CF"}).fingerprint());
  expect(rest, upstream, {{"FCA", valid}, {"DA", invalid}, {"GC", invalid}, {"FB", unknown}});
}

TEST(Aspa, TheDraftsUpstreamExamples) {
  expect(drafts_network(), upstream,
         {{"FCA", valid},
          {"DCA", invalid},
          {"DFCA", unknown},
          {"DEB", unknown},
          {"ADEB", invalid},
          {"ADGEB", invalid},
          {"ACF", invalid},
          {"ACFG", invalid},
          {"EB", valid}});
}

TEST(Aspa, TheDraftsDownstreamExamples) {
  expect(drafts_network(), downstream,
         {{"EGFCA", unknown},
          {"EGDA", valid},
          {"EDCA", unknown},
          {"EGDCA", invalid},
          {"CFDG", unknown},
          {"DGEB", valid},
          {"CDGEB", invalid},
          {"FCA", valid},
          {"EA", valid},
          {"ECA", valid}});
}

TEST(Aspa, TheDraftsExamplesOfComplexRelationships) {
  const AspaTable table = table_of({"H0", "K0", "LK", "P0", "Q0", "RQ", "SR"});
  expect(table, upstream, {{"JH", invalid}, {"QP", invalid}});
  expect(table, downstream, {{"KJH", invalid}, {"QP", valid}, {"RQP", valid}});
}

TEST(Aspa, TwoRefutedHopsAtThePeakAreInvalidBesideUnknownOnes) {
  expect(table_of({"BX", "DX"}), downstream, {{"EDCBA", invalid}, {"EDBA", unknown}});
}

TEST(Aspa, WithoutRecordsOnlyTheShortestPathsAreValid) {
  expect(*AspaTable::none(), upstream, {{"", invalid}, {"A", valid}, {"BA", unknown}});
  expect(*AspaTable::none(), downstream, {{"", invalid}, {"BA", valid}, {"CBA", unknown}});
}

TEST(Aspa, ACustomersRecordsArePooledAndAsZeroAddsNothing) {
  const AspaTable table = table_of({"A0B", "AC", "AB"});
  expect(table, upstream, {{"BA", valid}, {"CA", valid}, {"DA", invalid}});
  EXPECT_EQ(table.fingerprint(), table_of({"ACB0"}).fingerprint());
  EXPECT_NE(table.fingerprint(), table_of({"AC0"}).fingerprint());
}

TEST(Aspa, TailsOfOneClassGiveOneVerdictBehindAnyHead) {
  std::mt19937 random{1};
  const auto some_asns = [&](std::size_t count) {
    std::vector<Asn> asns(count);
    std::ranges::generate(asns, [&] { return static_cast<Asn>(1 + (random() % 5)); });
    return asns;
  };
  for (int round = 0; round < 500; ++round) {
    std::vector<Aspa> entries;
    for (const Asn customer : some_asns(round % 12)) entries.push_back({customer, some_asns(1)[0]});
    const auto table = std::make_shared<const AspaTable>(entries);
    const Rule rule{.conditions = {{match::AspaState{.records = table}}}};
    LabelTests tests;
    tests.add(rule);
    const std::vector<Asn> head = some_asns(random() % 3);
    std::map<std::uint64_t, std::pair<PathValidity, PathValidity>> by_class;
    for (int i = 0; i < 100; ++i) {
      std::vector<Asn> path = head;
      Buffer tail;
      for (const Asn asn : some_asns(1 + (i % 5))) {
        path.push_back(asn);
        tail.u32(std::to_underlying(asn));
      }
      const std::pair verdicts{table->verify(path, upstream), table->verify(path, downstream)};
      const std::uint64_t its_class = tests.classify({.tail = tail.bytes()}).value();
      ASSERT_EQ(by_class.try_emplace(its_class, verdicts).first->second, verdicts) << round;
    }
  }
}

}  // namespace
}  // namespace kestrel
