#include "core/table/offer_store.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cstring>

namespace kestrel {
namespace {

constexpr std::size_t bytes_beside_the_words = 24;

constexpr bool is_long(std::size_t words) { return words > 0xff; }
constexpr std::size_t size_of_record(Offer::Words words) {
  return words.size() + (is_long(words.size()) ? 1 : 0);
}

}  // namespace

// What the index needs to move an entry.
struct OfferStore::Keys {
  const OfferStore& store;

  void prefetch_place(OfferNumber number) const {
    prefetch_line(&store.entries_[number]);
    prefetch_line(&store.blocks_[number / block_size]);
  }
  void prefetch_key(OfferNumber number) const {
    prefetch_line(store.record(number));
    prefetch_line(store.record(number) + store.entries_[number].size);
  }
  [[nodiscard]] std::uint32_t hash_of(OfferNumber number) const {
    return store.hash(store.words_of(number));
  }
};

OfferStore::OfferStore(std::uint64_t seed, Budget& budget) : seed_{seed}, budget_{budget} {
  entries_.grow_to(block_size);
  entries_[0] = {};
}

void OfferStore::forget_path_numbers(Slot source) {
  if (source >= shares_.size()) return;
  for (const std::uint32_t index : shares_[source].blocks) {
    for (const unsigned at : SetBits{blocks_[index].used})
      entries_[index * block_size + at].path = 0;
  }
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
  if (!budget_.take(source, words.size_bytes() + bytes_beside_the_words) ||
      (share.full_blocks == share.blocks.size() && !add_block(source)) ||
      !make_room(source, blocks_[share.blocks[share.full_blocks]], size_of_record(words))) {
    budget_.refuse(source);
    return 0;
  }
  const std::uint32_t index = share.blocks[share.full_blocks];
  Block& block = blocks_[index];
  const OfferNumber number = index * block_size + lowest_bit(~block.used);
  entries_[number] = {Rank{Offer{words}}, static_cast<std::uint32_t>(block.words.size()),
                      static_cast<std::uint32_t>(is_long(words.size()) ? 0 : words.size()), 0,
                      static_cast<std::uint16_t>(turn_ - 1)};
  if (is_long(words.size())) block.words.push_back(static_cast<std::uint32_t>(words.size()));
  block.words.insert(block.words.end(), words.begin(), words.end());
  block.used |= bit(number % block_size);
  if (~block.used == 0) {
    block.words.shrink_to_fit();
    ++share.full_blocks;
  }
  numbers_.insert(probe, number, Keys{*this});
  const Offer::Words path = Offer{words}.attributes().path();
  share.first_ases =
      (share.count == 0 ? 0 : share.first_ases) | bit(path.empty() ? 0 : path.front() % 61);
  // A reflected route's tie-breakers count against routes of any AS.
  if (Offer{words}.attributes().originator() ||
      Offer{words}.attributes().cluster_list_length() != 0)
    share.first_ases = ~std::uint64_t{0};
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
  owners_[index] = source;
  shares_[source].blocks.push_back(index);
  return true;
}

// The block's other offers will be about as large as those of its source so far.
bool OfferStore::make_room(Slot source, Block& block, std::size_t words) {
  constexpr std::size_t most_words_ahead = 16 << 10;
  const std::size_t needed = block.words.size() + words;
  if (needed <= block.words.capacity()) [[likely]]
    return true;
  const Share& share = shares_[source];
  const std::size_t usual = share.bytes / (share.count + 1) / sizeof(std::uint32_t);
  const std::size_t to_come = std::min<std::size_t>(count_bits(~block.used) - 1, share.count);
  const std::size_t room = needed + std::min(usual * to_come, most_words_ahead);
  try {
    block.words.reserve(room);
  } catch (const std::bad_alloc&) {
    if (source == local_slot) throw;
    return false;
  }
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
  const std::size_t bytes_before = share.bytes;
  for (const std::uint32_t index : share.blocks) compact(share, index, census.kept_[index]);
  budget_.give_back(source, bytes_before - share.bytes);
  std::erase_if(share.blocks, [this](std::uint32_t index) {
    if (blocks_[index].used == 0) vacant_blocks_.push_back(index);
    return blocks_[index].used == 0;
  });
  const auto with_room = std::ranges::partition(
      share.blocks, [this](std::uint32_t index) { return ~blocks_[index].used == 0; });
  share.full_blocks = share.blocks.size() - with_room.size();
}

void OfferStore::release_vacant_blocks() {
  // The lowest are taken first, so that the others' memory can go back to the system.
  std::ranges::sort(vacant_blocks_, std::greater{});
  for (auto first = vacant_blocks_.rbegin(), end = first; first != vacant_blocks_.rend();
       first = end) {
    while (end != vacant_blocks_.rend() && *end == *first + (end - first)) ++end;
    entries_.release(std::size_t{*first} * block_size, (*first + (end - first)) * block_size);
  }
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
    numbers_.erase(hashes[at], index * block_size + at, Keys{*this});

  block.used &= kept;
  // In place, since memory may be short.
  boost::container::static_vector<Entry*, block_size> staying;
  for (const unsigned at : SetBits{block.used})
    staying.push_back(&entries_[index * block_size + at]);
  std::ranges::sort(staying, {}, [](const Entry* entry) { return entry->start; });
  std::uint32_t end = 0;
  for (Entry* entry : staying) {
    const auto size = static_cast<std::uint32_t>(
        size_of_record(words_of(static_cast<OfferNumber>(entry - entries_.data()))));
    std::memmove(&block.words[end], &block.words[entry->start], size * sizeof(std::uint32_t));
    entry->start = std::exchange(end, end + size);
  }
  block.words.resize(end);
  block.words.shrink_to_fit();
}

}  // namespace kestrel
