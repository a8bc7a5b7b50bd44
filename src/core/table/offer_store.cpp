#include "core/table/offer_store.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <new>

namespace kestrel {
namespace {

// The index keeps whole hashes, so it never asks for one.
constexpr auto unneeded = nullptr;
constexpr std::size_t little_waste = 1 << 20;
// Past the allowance, so that one who merely comes next is not refused for it.
constexpr std::size_t most_excess = 256 << 10;
constexpr std::size_t most_excess_of_all = 4 * most_excess;
constexpr Duration tidy_delay = Seconds{20};  // until a repair is long over

struct SizeClass {
  std::size_t number;
  std::size_t words;
};

// Exact up to 32 words; above that, 16 classes to each doubling.
SizeClass size_class(std::size_t words) {
  const unsigned shift = std::max<unsigned>(std::bit_width(words - 1), 5) - 5;
  const std::size_t steps = ((words - 1) >> shift) + 1;
  return {std::size_t{shift} * 16 + steps, steps << shift};
}

}  // namespace

std::uint32_t OfferStore::hash(Offer::Words words) const {
  return static_cast<std::uint32_t>(XXH3_64bits_withSeed(words.data(), words.size_bytes(), seed_));
}

OfferId OfferStore::intern(Offer::Words words, std::uint32_t hash) {
  const auto probe = ids_.probe(
      hash, [&](std::uint32_t id) { return std::ranges::equal(words_of(OfferId{id}), words); });
  if (probe.id != decltype(ids_)::absent) {
    if (record(OfferId{probe.id})[references]++ == listed_flag) count_in(Offer{words});
    return OfferId{probe.id};
  }
  const bool index_changes = !unused_.empty();
  if (index_changes) make_room();
  const OfferId id = allocate(header_words + words.size(), Offer{words}.source());
  if (id == OfferId::none) return refuse(Offer{words}.source());
  std::uint32_t* stored = record(id);
  stored[references] = 1;
  stored[length] = static_cast<std::uint32_t>(words.size());
  std::copy_n(words.data(), words.size(), stored + header_words);
  if (index_changes) {
    ids_.insert(hash, std::to_underlying(id), unneeded);
  } else {
    ids_.insert(probe, std::to_underlying(id), unneeded);
  }
  ++records_by_chunk_[chunk_of(id)];
  count_in(Offer{words});
  return id;
}

OfferId OfferStore::admit(Offer::Words words, std::uint32_t hash) {
  const Slot source = Offer{words}.source();
  // An offer that replaces one of another size takes new room, even if it is the shorter.
  const std::uint64_t excess =
      std::max(bytes_ - std::min(bytes_, most_bytes_), growth_ - std::min(growth_, most_growth_));
  const bool is_allowed = excess == 0 || source == local_slot ||
                          (excess <= most_excess_of_all &&
                           (excess_by_source_[source] += bytes_for(words)) <= most_excess);
  return is_allowed ? intern(words, hash) : refuse(source);
}

OfferId OfferStore::refuse(Slot source) {
  if (std::ranges::count(refused_, source) == 0) refused_.push_back(source);
  return OfferId::none;
}

OfferId OfferStore::allocate(std::size_t words, Slot source) {
  const SizeClass size = size_class(words);
  if (size.words >= chunk_words) return OfferId::none;
  if (size.number >= free_by_size_class_.size()) free_by_size_class_.resize(size.number + 1);
  if (std::deque<OfferId>& free = free_by_size_class_[size.number]; !free.empty()) {
    constexpr std::ptrdiff_t lead = 8;
    if (std::ssize(free) > lead) prefetch_whole(free.end()[-1 - lead]);
    const OfferId id = free.back();
    free.pop_back();
    return id;
  }
  if (used_in_open_chunk_ + size.words > chunk_words && !open_chunk(source)) return OfferId::none;
  const OfferId id{open_chunk_ << chunk_bits | used_in_open_chunk_};
  used_in_open_chunk_ += size.words;
  if (source >= growth_by_source_.size()) growth_by_source_.resize(source + 1);
  growth_by_source_[source] += size.words * sizeof(std::uint32_t);
  growth_ += size.words * sizeof(std::uint32_t);
  return id;
}

bool OfferStore::open_chunk(Slot source) {
  // A neighbor's route can be refused, but not one of our own.
  std::unique_ptr<std::uint32_t[]> chunk;
  if (source == local_slot) {
    chunk = std::make_unique_for_overwrite<std::uint32_t[]>(chunk_words);
  } else if (may_open_chunks_) {
    chunk.reset(new (std::nothrow) std::uint32_t[chunk_words]);
  }
  if (!chunk) return false;
  if (vacant_chunks_.empty()) {
    if (chunks_.size() + 1 == 1U << (32 - chunk_bits)) return false;
    vacant_chunks_.push_back(static_cast<std::uint32_t>(chunks_.size()));
    chunks_.emplace_back();
    records_by_chunk_.push_back(0);
  }
  open_chunk_ = vacant_chunks_.back();
  vacant_chunks_.pop_back();
  chunks_[open_chunk_] = std::move(chunk);
  used_in_open_chunk_ = open_chunk_ == 0 ? 1 : 0;  // position 0 is OfferId::none
  return true;
}

Instant OfferStore::tidy(Instant now, std::size_t offers_in_a_slice) {
  least_waste_ = std::min(least_waste_, waste());
  if (waste() - least_waste_ > little_waste + (is_memory_short_ ? 0 : bytes_ / 2)) {
    tidy_at_ = std::min(tidy_at_, is_memory_short_ ? now : now + tidy_delay);
  }
  if (now < tidy_at_) return tidy_at_;
  for (std::size_t done = 0; done < offers_in_a_slice && !unused_.empty(); ++done) {
    erase_latest_unused();
  }
  if (!unused_.empty()) return now;
  for (Erased& erased : erased_) recycle(std::exchange(erased, {}));
  free_empty_chunks();
  least_waste_ = waste();
  return tidy_at_ = never;
}

void OfferStore::free_empty_chunks() {
  for (std::uint32_t chunk = 0; chunk < chunks_.size(); ++chunk) {
    if (records_by_chunk_[chunk] > 0 || chunk == open_chunk_ || !chunks_[chunk]) continue;
    chunks_[chunk].reset();
    vacant_chunks_.push_back(chunk);
  }
  for (std::deque<OfferId>& free : free_by_size_class_) {
    std::erase_if(free, [&](OfferId id) { return !chunks_[chunk_of(id)]; });
  }
}

// Several, since their room may be of other sizes.
void OfferStore::make_room() {
  constexpr int wanted = 2;
  constexpr int most_looks = 8;
  for (int erased = 0, looks = 0; erased < wanted && looks < most_looks && !unused_.empty();
       ++looks) {
    erased += erase_latest_unused() ? 1 : 0;
  }
}

// False if it is in use again.
bool OfferStore::erase_latest_unused() {
  constexpr std::ptrdiff_t lead = 12;
  if (unused_.size() > lead) prefetch_whole(unused_.end()[-1 - lead]);
  const OfferId id = unused_.back();
  unused_.pop_back();
  std::uint32_t* stored = record(id);
  stored[references] &= ~listed_flag;
  if (stored[references] != 0) return false;
  const Offer::Words words = words_of(id);
  const Erased erased{id, hash(words), size_class(header_words + words.size()).number};
  ids_.prefetch(erased.hash);
  stored[length] = 0;
  recycle(std::exchange(erased_[erased_count_++ % erased_.size()], erased));
  return true;
}

void OfferStore::recycle(const Erased& erased) {
  if (erased.id == OfferId::none) return;
  ids_.erase(erased.hash, std::to_underlying(erased.id), unneeded);
  free_by_size_class_[erased.size_class].push_back(erased.id);
  --records_by_chunk_[chunk_of(erased.id)];
}

}  // namespace kestrel
