#include "core/table/offer_store.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

namespace kestrel {
namespace {

// The index keeps whole hashes, so it never asks for one.
constexpr auto unneeded = nullptr;
constexpr std::size_t bytes_beside_the_words = 36;

}  // namespace

OfferStore::OfferStore(std::uint64_t seed) : seed_{seed} {
  entries_.grow_to(block_size);
  entries_[0] = {};
}

std::uint32_t OfferStore::hash(Offer::Words words) const {
  return static_cast<std::uint32_t>(XXH3_64bits_withSeed(words.data(), words.size_bytes(), seed_));
}

OfferNumber OfferStore::intern(Offer::Words words, std::uint32_t hash) {
  const auto probe = numbers_.probe(
      hash, [&](OfferNumber number) { return std::ranges::equal(words_of(number), words); });
  if (probe.id != decltype(numbers_)::absent) return probe.id;

  const Slot source = Offer{words}.source();
  if (source >= shares_.size()) shares_.resize(source + 1);
  Share& share = shares_[source];
  if (share.full_blocks == share.blocks.size() && !add_block(source)) return 0;
  const std::uint32_t index = share.blocks[share.full_blocks];
  Block& block = blocks_[index];
  const OfferNumber number = index * block_size + lowest_bit(~block.used);
  entries_[number] = {Rank{Offer{words}}, static_cast<std::uint32_t>(block.words.size()), 0,
                      static_cast<std::uint16_t>(turn_ - 1)};
  block.words.push_back(static_cast<std::uint32_t>(words.size()));
  block.words.insert(block.words.end(), words.begin(), words.end());
  block.used |= bit(number % block_size);
  if (~block.used == 0) {
    block.words.shrink_to_fit();
    ++share.full_blocks;
  }
  numbers_.insert(probe, number, unneeded);
  count(share, words, 1);
  return number;
}

bool OfferStore::add_block(Slot source) {
  if (vacant_blocks_.empty()) {
    if (blocks_.size() * block_size == bit(offer_number_bits)) return false;
    vacant_blocks_.push_back(static_cast<std::uint32_t>(blocks_.size()));
    blocks_.emplace_back();
    owners_.emplace_back();
    entries_.grow_to(blocks_.size() * block_size);
  }
  const std::uint32_t index = vacant_blocks_.back();
  vacant_blocks_.pop_back();
  Share& share = shares_[source];
  // A source that has filled one block will fill the next with about as much.
  if (!share.blocks.empty())
    blocks_[index].words.reserve(blocks_[share.blocks.back()].words.size() * 5 / 4);
  owners_[index] = source;
  share.blocks.push_back(index);
  return true;
}

void OfferStore::count(Share& share, Offer::Words words, int sign) {
  const std::size_t bytes = sign * (words.size_bytes() + bytes_beside_the_words);
  share.count += sign;
  size_ += sign;
  share.bytes += bytes;
  bytes_ += bytes;
  const Assessment of = Offer{words}.assessment();
  if (is_unwanted(of) || (is_confined(of) && of.reach != Reach::default_route_takers))
    restricted_ += sign;
}

OfferStore::Census OfferStore::begin_census() const {
  Census census;
  census.kept_.resize(blocks_.size());
  return census;
}

void OfferStore::keep_only(Slot source, const Census& census) {
  if (source >= shares_.size()) return;
  Share& share = shares_[source];
  for (const std::uint32_t index : share.blocks) compact(share, index, census.kept_[index]);
  std::erase_if(share.blocks, [this](std::uint32_t index) {
    if (blocks_[index].used == 0) vacant_blocks_.push_back(index);
    return blocks_[index].used == 0;
  });
  const auto with_room = std::ranges::partition(
      share.blocks, [this](std::uint32_t index) { return ~blocks_[index].used == 0; });
  share.full_blocks = share.blocks.size() - with_room.size();
}

void OfferStore::compact(Share& share, std::uint32_t index, std::uint64_t kept) {
  Block& block = blocks_[index];
  const std::uint64_t freed = block.used & ~kept;
  if (freed == 0) return;
  std::array<std::uint32_t, block_size> hashes{};
  for (const unsigned at : SetBits{freed}) {
    const Offer::Words words = words_of(index * block_size + at);
    prefetch_index(hashes[at] = hash(words));
    count(share, words, -1);
  }
  for (const unsigned at : SetBits{freed})
    numbers_.erase(hashes[at], index * block_size + at, unneeded);

  block.used &= kept;
  std::vector<std::uint32_t> words;
  for (const unsigned at : SetBits{block.used}) {
    const std::uint32_t* old = record(index * block_size + at);
    entries_[index * block_size + at].start = static_cast<std::uint32_t>(words.size());
    words.insert(words.end(), old, old + 1 + *old);
  }
  block.words = std::move(words);
}

}  // namespace kestrel
