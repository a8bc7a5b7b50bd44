#include <map>

#include "core/table/offer_store.hpp"
#include "sim/random_routes.hpp"

namespace kestrel::sim {
namespace {

TEST(PackedAttributes, UnpackToWhatWasPacked) {
  Attributes unpacked;
  for_each_seed(3000, [&](Dice& dice) {
    const Address neighbor = random_address(dice, dice.pick(all_families));
    Attributes route = random_attributes(dice, dice.pick(all_families));
    if (dice.one_in(2)) route.next_hop = dice.one_in(2) ? neighbor : neighbor.mapped_to_ipv6();
    std::vector<std::uint32_t> words(PackedAttributes::most_words(route), 0xffffffff);
    words.resize(PackedAttributes::pack(route, neighbor, words.data()) - words.data());

    const PackedAttributes packed{words};
    packed.unpack(neighbor, unpacked);
    EXPECT_EQ(unpacked, route);
    EXPECT_EQ(packed.path().size(), route.path.size());
    EXPECT_EQ(packed.med(), route.med.value_or(0));
    EXPECT_EQ(packed.originator(), route.originator);
    EXPECT_EQ(packed.cluster_list_length(), route.cluster_list.size());
  });
}

TEST(Offer, KeepsARouteAsReceivedWithoutACopyIfAFilterOnlyTaggedIt) {
  Attributes unpacked;
  for_each_seed(1000, [&](Dice& dice) {
    const Attributes received = random_attributes(dice, Family::ipv4);
    Attributes filtered = received;
    const std::size_t tags = dice.pick(std::array{1, 2, 255, 256});
    filtered.communities.insert(filtered.communities.end(), tags, Community{7});
    const bool does_more = dice.one_in(3);
    if (does_more) filtered.med = received.med.value_or(0) + 1;
    std::vector<std::uint32_t> words;
    std::vector<std::uint32_t> without_filter;
    Offer::pack({}, received, &filtered, {}, words);
    Offer::pack({}, filtered, nullptr, {}, without_filter);
    EXPECT_EQ(words.size() == without_filter.size(), !does_more && tags < 256);

    const Offer offer{words};
    EXPECT_LE(offer.lead().size(), received.communities.size());
    const std::size_t count = offer.lead().size();
    std::vector<std::uint32_t> scratch;
    const Offer labelled{offer.replace_lead(count, {}, true, scratch)};
    for (const bool is_filtered : {false, true}) {
      Attributes expected = is_filtered ? filtered : received;
      (is_filtered ? offer.attributes() : offer.received()).unpack({}, unpacked);
      EXPECT_EQ(unpacked, expected);
      expected.communities.erase(expected.communities.begin(),
                                 expected.communities.begin() + static_cast<std::ptrdiff_t>(count));
      (is_filtered ? labelled.attributes() : labelled.received()).unpack({}, unpacked);
      EXPECT_EQ(unpacked, expected);
    }
  });
}

TEST(OfferStore, KeepsOneCopyForAsLongAsItIsReferredTo) {
  for_each_seed(10, [](Dice& dice) {
    const auto offers = several(dice.between(1, 2000), [&] {
      std::vector<std::uint32_t> words;
      Offer::pack({}, random_attributes(dice, Family::ipv4), nullptr, {}, words);
      return words;
    });
    OfferStore store{dice.bits()};
    std::map<std::vector<std::uint32_t>, std::vector<OfferId>> references;
    for (int step = 0; step < 20'000; ++step) {
      const std::vector<std::uint32_t>& words = dice.pick(offers);
      std::vector<OfferId>& held = references[words];
      if (held.empty() || dice.one_in(3)) held.push_back(store.intern(words));
      ASSERT_EQ(held.back(), held.front());
      ASSERT_TRUE(std::ranges::equal(store[held.back()].words(), words));
      if (dice.one_in(2)) {
        store.release(held.back());
        held.pop_back();
      }
      if (held.empty()) references.erase(words);
      ASSERT_EQ(store.size(), references.size());
    }
  });
}

TEST(OfferStore, GivesTheRoomOfUnusedOffersToOthersOfAnySize) {
  OfferStore store{1};
  std::uint32_t serial = 0;
  OfferId highest_at_first = OfferId::none;
  for (int round = 0; round < 50; ++round) {
    std::vector<OfferId> ids;
    for (std::size_t offer = 0; offer < 3000; ++offer) {
      // Each size leaves in a block, and comes back among the others.
      const std::size_t words = 4 + (round % 2 == 0 ? offer / 1000 : offer % 3);
      ids.push_back(store.intern(std::vector<std::uint32_t>(words, ++serial)));
    }
    if (round == 0) highest_at_first = std::ranges::max(ids);
    EXPECT_LT(std::to_underlying(std::ranges::max(ids)), 2 * std::to_underlying(highest_at_first));
    for (const OfferId id : ids) store.release(id);
    EXPECT_EQ(store.size(), 0);
  }
}

TEST(OfferStore, FreesTheChunksOfOffersThatStayUnusedAndKeepsTheOthers) {
  OfferStore store{1};
  const auto words = [](std::uint32_t serial) { return std::vector(10 + serial % 7, serial); };
  const OfferId kept = store.intern(words(0));
  Instant now;
  for (int round = 0; round < 3; ++round) {
    std::vector<OfferId> ids;
    for (std::uint32_t serial = 1; serial < 100'000; ++serial)
      ids.push_back(store.intern(words(serial)));
    for (std::uint32_t serial = 1; serial < 100'000; ++serial) {
      ASSERT_TRUE(std::ranges::equal(store[ids[serial - 1]].words(), words(serial)));
      store.release(ids[serial - 1]);
    }
    ASSERT_GT(store.chunks_in_use(), 10);

    for (Instant due; due = store.tidy(now, 1000), due != never;) now = due;

    EXPECT_LE(store.chunks_in_use(), 2);
    EXPECT_EQ(store.intern(words(0)), kept);
  }
}

TEST(OfferStore, RefusesOnlyTheSourceThatGoesFarPastTheAllowance) {
  OfferStore store{1};
  const auto admit = [&](Slot source, std::uint32_t serial) {
    std::vector<std::uint32_t> words;
    Offer::pack({.source = source}, {.path = std::vector(1000, Asn{serial})}, nullptr, {}, words);
    return store.admit(words, store.hash(words)) != OfferId::none;
  };
  store.allow_growth(1 << 20, false);
  for (std::uint32_t serial = 0; admit(1, serial);) ASSERT_LT(++serial, 400);

  EXPECT_TRUE(admit(2, 0));
  EXPECT_EQ(store.take_refused(), std::vector<Slot>{1});
}

OfferId admit_path(OfferStore& store, Slot source, std::size_t length, std::uint32_t serial) {
  std::vector<std::uint32_t> words;
  Offer::pack({.source = source}, {.path = std::vector(length, Asn{serial})}, nullptr, {}, words);
  return store.admit(words, store.hash(words));
}

TEST(OfferStore, ShorterOffersOfManySourcesKeepNearTheAllowanceAndAreCharged) {
  OfferStore store{1};
  const auto source_of = [](std::uint32_t serial) { return static_cast<Slot>(1 + serial % 100); };
  std::vector<OfferId> longer(4000);
  for (std::uint32_t serial = 0; serial < longer.size(); ++serial)
    longer[serial] = admit_path(store, source_of(serial), 1000, serial);
  const std::size_t chunks = store.chunks_in_use();
  const std::uint64_t growth = store.growth_by(1);

  store.allow_growth(1 << 20, false);
  for (std::uint32_t serial = 0; serial < longer.size(); ++serial) {
    admit_path(store, source_of(serial), 800, serial);
    store.release(longer[serial]);
  }

  EXPECT_LE(store.chunks_in_use(), chunks + 5);
  EXPECT_GT(store.growth_by(1), growth);
  EXPECT_FALSE(store.take_refused().empty());
}

TEST(OfferStore, WithoutAnAllowanceOnlyOurOwnOffersGetANewChunk) {
  OfferStore store{1};
  store.allow_growth(0, true);

  EXPECT_EQ(admit_path(store, 1, 3, 1), OfferId::none);
  EXPECT_NE(admit_path(store, local_slot, 3, 2), OfferId::none);
  EXPECT_NE(admit_path(store, 2, 3, 3), OfferId::none);
  EXPECT_EQ(store.take_refused(), std::vector<Slot>{1});
}

// A second copy would pile up twins under one hash, and make a flapping route quadratic.
TEST(OfferStore, AnUnusedOfferReturnsToUseHoweverDeepItLiesAndIsThenNotErased) {
  OfferStore store{1};
  const auto intern = [&](std::uint32_t word) { return store.intern(std::vector(4, word)); };
  const std::array unused{intern(1), intern(2), intern(3)};
  for (const OfferId id : unused) store.release(id);

  for (int flap = 0; flap < 3; ++flap) {
    EXPECT_EQ(intern(1), unused[0]);
    store.release(unused[0]);
  }
  EXPECT_EQ(intern(1), unused[0]);
  for (std::uint32_t word = 4; word < 200; ++word) store.release(intern(word));

  EXPECT_EQ(store.size(), 1);
  EXPECT_TRUE(std::ranges::equal(store[unused[0]].words(), std::vector(4, 1U)));
  EXPECT_EQ(intern(1), unused[0]);
}

}  // namespace
}  // namespace kestrel::sim
