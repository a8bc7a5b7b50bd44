#pragma once

#include <array>
#include <deque>
#include <limits>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "core/base/time.hpp"
#include "core/table/id_index.hpp"
#include "core/table/offer.hpp"
#include "core/table/origin_tally.hpp"

namespace kestrel {

// An unreachable next hop is no verdict on the prefix.
inline bool is_unwanted(Assessment of) {
  return of.rejection != Rejection::none && of.rejection != Rejection::unresolved_next_hop;
}
inline bool is_confined(Assessment of) {
  return of.rejection == Rejection::none && of.reach != Reach::customers &&
         of.reach != Reach::everyone;
}

// Keeps one copy of each offer for as long as something refers to it. An id is the offer's position
// in an arena, and offers never move.
//
// An unused offer is erased only when new ones come, so that a withdrawal does not wait for the
// index, and a route that returns finds its offer; or once many have been unused for a while, so
// that their memory is freed.
class OfferStore {
 public:
  explicit OfferStore(std::uint64_t seed) : seed_{seed}, origins_{seed} {}

  [[nodiscard]] std::uint32_t hash(Offer::Words words) const;
  void prefetch_index(std::uint32_t hash) const { ids_.prefetch(hash); }
  // After that: what intern() will probably compare the words with.
  void prefetch_twin(std::uint32_t hash) const {
    if (const std::uint32_t id = ids_.guess(hash); id != decltype(ids_)::absent)
      prefetch_whole(OfferId{id});
  }
  // The caller owns one reference. `none` if the store is full, which counts as a refusal.
  OfferId intern(Offer::Words words, std::uint32_t hash);
  OfferId intern(Offer::Words words) { return intern(words, hash(words)); }

  void retain(OfferId id, std::uint32_t count = 1) { record(id)[references] += count; }
  void release(OfferId id, std::uint32_t count = 1) {
    std::uint32_t* stored = record(id);
    stored[references] -= count;
    if ((stored[references] & ~listed_flag) != 0) return;
    if (std::exchange(stored[references], listed_flag) == 0) unused_.push_back(id);
    count_out((*this)[id]);
  }

  Offer operator[](OfferId id) const { return Offer{words_of(id)}; }
  // Enough for the decision.
  void prefetch(OfferId id) const {
    if (id != OfferId::none) prefetch_bytes(record(id), 28);
  }
  // All of a typical one.
  void prefetch_whole(OfferId id) const {
    if (id != OfferId::none) prefetch_bytes(record(id), 96);
  }
  [[nodiscard]] std::size_t size() const { return size_; }
  // Whether any offer in use is unwanted or confined, and may be for a catalog's entry.
  [[nodiscard]] bool has_restricted() const { return restricted_ != 0; }
  // Of the offers in use that are not tailed.
  [[nodiscard]] const OriginTally& origins() const { return origins_; }
  [[nodiscard]] std::size_t chunks_in_use() const { return chunks_.size() - vacant_chunks_.size(); }
  [[nodiscard]] std::size_t bytes_of(Slot source) const {
    return source < bytes_by_source_.size() ? bytes_by_source_[source] : 0;
  }
  // The room that a source's offers have taken so far, other than that of erased ones.
  [[nodiscard]] std::uint64_t growth_by(Slot source) const {
    return source < growth_by_source_.size() ? growth_by_source_[source] : 0;
  }
  // What its lists of unused and erased offers would take, were all to go.
  [[nodiscard]] std::size_t bytes_to_empty() const { return size_ * 2 * sizeof(OfferId); }

  // For the driver, which knows how much memory is left. If it is short, unused offers go at once.
  // With no bytes at all, neighbors' offers must fit in the chunks that there are.
  void allow_growth(std::size_t bytes, bool is_short) {
    most_bytes_ = bytes_ + bytes;
    most_growth_ = growth_ + bytes;
    may_open_chunks_ = bytes > 0;
    is_memory_short_ = is_short;
    excess_by_source_.clear();
  }
  [[nodiscard]] bool is_memory_short() const { return is_memory_short_; }
  // The same for lists of routes to send.
  void allow_scratch(std::size_t bytes) { scratch_bytes_ = bytes; }
  [[nodiscard]] std::size_t scratch_bytes() const { return scratch_bytes_; }
  // Like intern(), for what a source brings. It keeps within that allowance.
  OfferId admit(Offer::Words words, std::uint32_t hash);
  // The table lacks routes of these, so their sessions must end.
  std::vector<Slot> take_refused() { return std::exchange(refused_, {}); }

  // Does one slice of erasing if it is due, and says when to call again.
  Instant tidy(Instant now, std::size_t offers_in_a_slice);

 private:
  static constexpr unsigned chunk_bits = 17;  // room for the largest offer
  static constexpr std::uint32_t chunk_words = 1U << chunk_bits;
  // A record is two words and then the offer.
  static constexpr std::size_t references = 0;
  static constexpr std::size_t length = 1;
  static constexpr std::size_t header_words = 2;
  static constexpr std::size_t index_bytes = 16;          // for an offer, on average
  static constexpr std::uint32_t listed_flag = 1U << 31;  // in the references: it is in `unused_`

  // An unused offer that leaves the index once its bucket has been loaded.
  struct Erased {
    OfferId id = OfferId::none;
    std::uint32_t hash = 0;
    std::size_t size_class = 0;
  };

  [[nodiscard]] std::uint32_t* record(OfferId id) const {
    const std::uint32_t position = std::to_underlying(id);
    return &chunks_[position >> chunk_bits][position % chunk_words];
  }
  [[nodiscard]] Offer::Words words_of(OfferId id) const {
    const std::uint32_t* words = record(id);
    return {words + header_words, words[length]};
  }
  static std::uint32_t chunk_of(OfferId id) { return std::to_underlying(id) >> chunk_bits; }
  static std::optional<Asn> tallied_origin(Offer offer) {
    if (!OriginTally::counts(offer.assessment()) || offer.is_tailed()) return std::nullopt;
    const Offer::Words path = offer.attributes().path();
    return path.empty() ? std::nullopt : std::optional{Asn{path.back()}};
  }
  static bool is_restricted(Assessment of) {
    return is_unwanted(of) || (is_confined(of) && of.reach != Reach::default_route_takers);
  }
  static std::size_t bytes_for(Offer::Words words) {
    return (header_words + words.size()) * sizeof(std::uint32_t) + index_bytes;
  }
  void count_in(Offer offer) {
    ++size_;
    if (is_restricted(offer.assessment())) ++restricted_;
    if (offer.source() >= bytes_by_source_.size()) bytes_by_source_.resize(offer.source() + 1);
    bytes_by_source_[offer.source()] += bytes_for(offer.words());
    bytes_ += bytes_for(offer.words());
    if (const auto origin = tallied_origin(offer)) origins_.add(offer.source(), *origin);
  }
  void count_out(Offer offer) {
    --size_;
    if (is_restricted(offer.assessment())) --restricted_;
    bytes_by_source_[offer.source()] -= bytes_for(offer.words());
    bytes_ -= bytes_for(offer.words());
    if (const auto origin = tallied_origin(offer)) origins_.remove(offer.source(), *origin);
  }
  // The chunks' memory that no offer in use takes.
  [[nodiscard]] std::size_t waste() const {
    return chunks_in_use() * chunk_words * sizeof(std::uint32_t) - (bytes_ - size_ * index_bytes);
  }
  OfferId refuse(Slot source);
  OfferId allocate(std::size_t words, Slot source);
  bool open_chunk(Slot source);
  void make_room();
  bool erase_latest_unused();
  void recycle(const Erased& erased);
  void free_empty_chunks();

  std::uint64_t seed_;
  OriginTally origins_;
  IdIndex<std::uint64_t, 32> ids_;
  std::vector<std::unique_ptr<std::uint32_t[]>> chunks_;
  std::vector<std::uint32_t> records_by_chunk_;  // used or not
  std::vector<std::uint32_t> vacant_chunks_;
  std::uint32_t open_chunk_ = 0;
  std::uint32_t used_in_open_chunk_ = chunk_words;
  // A vector would double just as memory runs out, when a session is closed for it.
  std::vector<std::deque<OfferId>> free_by_size_class_;
  std::deque<OfferId> unused_;  // the latest last. Some are in use again
  std::array<Erased, 32> erased_;
  std::size_t erased_count_ = 0;
  std::size_t size_ = 0;
  std::size_t restricted_ = 0;
  std::size_t bytes_ = 0;
  std::vector<std::size_t> bytes_by_source_;
  std::size_t most_bytes_ = std::numeric_limits<std::size_t>::max();
  std::uint64_t growth_ = 0;
  std::vector<std::uint64_t> growth_by_source_;
  std::uint64_t most_growth_ = std::numeric_limits<std::uint64_t>::max();
  std::map<Slot, std::size_t> excess_by_source_;  // brought since the allowance ran out
  std::vector<Slot> refused_;
  std::size_t scratch_bytes_ = SIZE_MAX;
  bool may_open_chunks_ = true;
  bool is_memory_short_ = false;
  std::size_t least_waste_ = 0;  // since the last tidying, which cannot free it all
  Instant tidy_at_ = never;
};

}  // namespace kestrel
