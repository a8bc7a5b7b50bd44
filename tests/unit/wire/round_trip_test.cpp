#include "core/wire/message.hpp"
#include "core/wire/open.hpp"
#include "core/wire/update_decoder.hpp"
#include "core/wire/update_encoder.hpp"
#include "sim/random_routes.hpp"

namespace kestrel::sim {
namespace {

std::vector<Bytes> bodies_of(const Buffer& messages, std::size_t limit) {
  std::vector<Bytes> bodies;
  for (Bytes rest = messages.bytes(); !rest.empty();) {
    const Message message = frame_message(rest).value().value();
    EXPECT_LE(message.size(), limit);
    bodies.push_back(message.body);
    rest = rest.subspan(message.size());
  }
  return bodies;
}

std::vector<Prefix> random_prefixes(Dice& dice, Family family) {
  return several(dice.between(1, dice.one_in(8) ? 3000 : 5),
                 [&] { return random_prefix(dice, family); });
}

TEST(RoundTrip, AnnouncementsKeepEveryAttributeAndPrefix) {
  UpdateDecoder decoder;
  UpdateTemplate update;
  for_each_seed(3000, [&](Dice& dice) {
    const Family family = dice.pick(all_families);
    const Attributes sent = random_attributes(dice, dice.one_in(4) ? Family::ipv6 : family);
    const std::vector<Prefix> prefixes = random_prefixes(dice, family);
    const UpdateDialect dialect{dice.one_in(2), true, true};
    update.set(sent, family, dialect.four_byte_as);
    const bool fits = update.size() + largest_encoded_prefix <= classic_message_limit;
    const std::size_t limit = fits ? classic_message_limit : extended_message_limit;
    Buffer messages;
    const std::size_t count = update.write(as_nlri(prefixes).bytes(), limit, messages);

    std::vector<Prefix> arrived;
    for (const Bytes body : bodies_of(messages, limit)) {
      Update& read = *decoder.decode(body, dialect).value();
      const Announcement& part = read.announced[read.announced[0].nlri.bytes.empty() ? 1 : 0];
      read.attributes.next_hop = part.next_hop;
      read.attributes.link_local_next_hop = part.link_local_next_hop;
      EXPECT_EQ(read.fault, "");
      EXPECT_EQ(read.attributes, sent);
      for_each_prefix(part.nlri, [&](const Prefix& prefix) { arrived.push_back(prefix); });
    }
    EXPECT_EQ(arrived, prefixes);
    EXPECT_EQ(bodies_of(messages, limit).size(), count);
  });
}

TEST(RoundTrip, WithdrawalsKeepEveryPrefix) {
  UpdateDecoder decoder;
  for_each_seed(500, [&](Dice& dice) {
    const Family family = dice.pick(all_families);
    const std::vector<Prefix> prefixes = random_prefixes(dice, family);
    Buffer messages;
    encode_withdrawals({family, as_nlri(prefixes).bytes()}, messages);

    std::vector<Prefix> arrived;
    for (const Bytes body : bodies_of(messages, classic_message_limit)) {
      for (const Nlri nlri : decoder.decode(body, {}).value()->withdrawn) {
        for_each_prefix(nlri, [&](const Prefix& prefix) { arrived.push_back(prefix); });
      }
    }
    EXPECT_EQ(arrived, prefixes);
  });
}

TEST(RoundTrip, AnOpenKeepsEveryCapability) {
  for_each_seed(1000, [](Dice& dice) {
    Open open{.asn = Asn{dice.between(1, dice.one_in(2) ? 65535 : 4'000'000'000)},
              .hold_time = static_cast<std::uint16_t>(dice.bits()),
              .id = RouterId{dice.between(1, 4'000'000'000)},
              .families = {dice.one_in(2), dice.one_in(2)},
              .route_refresh = dice.one_in(2),
              .extended_messages = dice.one_in(2),
              .extended_next_hop = dice.one_in(2)};
    open.four_byte_as = needs_four_bytes(open.asn) || dice.one_in(2);
    open.families.ipv4 = open.families.ipv4 || !open.families.ipv6;
    if (dice.one_in(2)) open.role = static_cast<Role>(dice.below(5));
    open.catalogs = dice.one_in(2);
    Buffer message;
    encode(open, message);
    EXPECT_EQ(decode_open(bodies_of(message, classic_message_limit).at(0)).value(), open);
  });
}

}  // namespace
}  // namespace kestrel::sim
