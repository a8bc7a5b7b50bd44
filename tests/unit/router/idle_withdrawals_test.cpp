#include <gtest/gtest.h>

#include "sim/scripted_router.hpp"
#include "unit/router/customers.hpp"

namespace kestrel::sim::idle_withdrawals_test {
namespace {

// How long a bystander waits for the backup of a lost route, after a third neighbor has withdrawn
// so many prefixes that it never announced.
Duration failover_after_withdrawals(std::uint32_t count) {
  ScriptedRouter stage{customers(4)};
  std::array<ConnectionId, 4> lines{};
  for (std::size_t at = 0; at < lines.size(); ++at) lines.at(at) = stage.establish(at);
  const auto [primary, backup, stranger, bystander] = lines;
  const Prefix watched = Prefix::parse("192.0.2.0/24").value();
  stage.announce(primary, watched, {.path = {Asn{1}}, .next_hop = Address::ipv4(1)});
  stage.announce(backup, watched, {.path = {Asn{2}, Asn{7}}, .next_hop = Address::ipv4(2)});
  stage.advance(Seconds{1});
  const auto withdraw = [&](ConnectionId line, std::uint32_t first, std::uint32_t end) {
    Buffer nlri;
    for (; first < end; ++first) encode(Prefix{Address::ipv4(first << 8), 24}, nlri);
    Buffer message;
    encode_withdrawals({Family::ipv4, nlri.bytes()}, message);
    stage.send(line, message.bytes());
  };
  const auto told = [&] { return stage.router.neighbors()[3]->history().sent.prefixes; };

  for (std::uint32_t done = 0; done < count; done += 1000) {
    withdraw(stranger, 0x0b0000 + done, 0x0b0000 + done + 1000);
  }
  const std::uint64_t told_before = told();
  const Instant lost = stage.now;
  withdraw(primary, 0xc00002, 0xc00003);
  while (told() == told_before && stage.now < lost + Seconds{5}) stage.advance(Milliseconds{1});

  EXPECT_EQ(told(), told_before + 1);
  EXPECT_EQ(stage.router.neighbors()[3]->advertised(), 1);
  EXPECT_EQ(stage.router.neighbors()[2]->history().established_count, 1);
  EXPECT_TRUE(stage.router.neighbors()[2]->is_established());
  return stage.now - lost;
}

TEST(WithdrawalsOfWhatWasNeverAnnounced, DelayNoFailover) {
  EXPECT_EQ(failover_after_withdrawals(250'000), failover_after_withdrawals(0));
}

}  // namespace
}  // namespace kestrel::sim::idle_withdrawals_test
