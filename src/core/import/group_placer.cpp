#include "core/import/group_placer.hpp"

namespace kestrel {
namespace {

// Fewer would leave most of the page empty.
constexpr unsigned fewest_prefixes_for_a_page = 24;

// The rest of such a page may never be filled, and all neighbors draw on the same pages.
bool can_spare_a_page(const PrefixIndex& index) {
  constexpr std::size_t few_pages = 1024;
  return index.pages_in_use() < std::min<std::size_t>(few_pages + index.size() / (page_size / 4),
                                                      page_of(PrefixIndex::absent) / 4);
}

}  // namespace

// Each load needs the one before it, so all the definitions take each step together.
void GroupPlacer::prefetch(std::span<const Definition> definitions) {
  guesses_.clear();
  for (const Definition& definition : definitions) {
    std::array<std::uint8_t, PrefixIndex::overread> first{};
    std::ranges::copy(definition.nlri.bytes.first(encoded_size(definition.nlri.bytes[0])),
                      first.begin());
    guesses_.push_back(index_.hash(definition.nlri.family, first.data()));
    index_.prefetch(guesses_.back());
  }
  for (std::uint32_t& guess : guesses_) {
    guess = index_.guess_id(guess);
    if (guess == PrefixIndex::absent) continue;
    index_.prefetch_page(page_of(guess));
    index_.prefetch_labels(page_of(guess));
  }
  for (std::size_t at = 0; at < guesses_.size(); ++at) {
    if (guesses_[at] == PrefixIndex::absent) continue;
    index_.prefetch_run(guesses_[at], definitions[at].nlri.bytes.size());
    index_.labels(page_of(guesses_[at])).prefetch();
  }
}

[[gnu::flatten]] bool GroupPlacer::place(const Definition& definition, Track expected) {
  nlri_.clear();
  nlri_.append(definition.nlri.bytes);
  std::fill_n(nlri_.prepare(PrefixIndex::overread), PrefixIndex::overread, 0);
  family_ = definition.nlri.family;
  main_ = expected;
  has_hashes_ = false;
  parts_.clear();

  Track latest;
  Nlri rest{family_, nlri_.bytes()};
  for (PrefixMask places = definition.reference.places; places != 0;) {
    const unsigned place = lowest_bit(places);
    const unsigned adjacent = std::countr_one(places >> place);
    PrefixMask run = index_.take_run(main_.id_for(place), rest, adjacent);
    if (run == 0 && latest != main_) {
      run = index_.take_run(latest.id_for(place), rest, adjacent);
      if (run != 0) main_ = latest;
    }
    if (run != 0) {
      run = std::rotr(run, static_cast<int>(main_.rotation));
      note(main_, run, false);
      places &= ~run;
      continue;
    }
    // New prefixes come in long series, for which looking on the tracks is of no use.
    for (bool is_new = true; is_new && places != 0;) {
      const std::size_t known = index_.size();
      const PrefixId id = find_or_insert(places, rest.bytes.data());
      if (id == PrefixIndex::absent) return false;
      is_new = index_.size() != known;
      if (!is_new) index_.prefetch_labels(page_of(id));
      latest = {page_of(id), (place_of(id) - lowest_bit(places)) % page_size};
      note(latest, places & -places, is_new);
      rest.bytes = rest.bytes.subspan(encoded_size(rest.bytes[0]));
      places &= places - 1;
      if (is_new && places != 0 && latest == main_) places &= ~insert_run(places, rest);
    }
  }
  return true;
}

// Returns those of the lowest adjacent places that went to new prefixes on the main track.
PrefixMask GroupPlacer::insert_run(PrefixMask places, Nlri& rest) {
  if (main_.rotation != 0) return 0;
  const unsigned place = lowest_bit(places);
  const unsigned count = std::countr_one((places & ~index_.used(main_.page)) >> place);
  if (count == 0) return 0;
  const PrefixMask added =
      index_.insert_run({main_.page, bit_run(place, count)}, rest, &hashes_[place]).prefixes;
  note(main_, added, true);
  return added;
}

void GroupPlacer::hash_the_rest(PrefixMask places, const std::uint8_t* encoded) {
  has_hashes_ = true;
  for (const unsigned place : SetBits{places}) {
    hashes_[place] = index_.hash(family_, encoded);
    index_.prefetch(hashes_[place]);
    encoded += encoded_size(*encoded);
  }
}

// For the lowest of `places`, which are all that are left.
PrefixId GroupPlacer::find_or_insert(PrefixMask places, const std::uint8_t* encoded) {
  const unsigned place = lowest_bit(places);
  const std::uint32_t hash = has_hashes_ ? hashes_[place] : index_.hash(family_, encoded);
  const PrefixIndex::Search search = index_.search(family_, encoded, hash);
  if (search.id != PrefixIndex::absent) return search.id;
  if (!has_hashes_) hash_the_rest(places, encoded);
  if (index_.insert_at(main_.id_for(place), search)) return main_.id_for(place);

  const auto next_is_new = [&] {
    const std::uint32_t next_hash = hashes_[lowest_bit(places & (places - 1))];
    return index_.search(family_, encoded + encoded_size(*encoded), next_hash).id ==
           PrefixIndex::absent;
  };
  if (main_ == Track{} && count_bits(places) >= fewest_prefixes_for_a_page &&
      can_spare_a_page(index_) && next_is_new()) {
    main_ = {index_.add_page_for(family_, encoded)};
    if (index_.insert_at(main_.id_for(place), search)) return main_.id_for(place);
  }
  return index_.insert(search);
}

void GroupPlacer::note(Track track, PrefixMask places, bool are_new) {
  const auto known = std::ranges::find(parts_, track, &Part::track);
  Part& part = known == parts_.end() ? parts_.emplace_back(Part{track}) : *known;
  part.places |= places;
  if (are_new) part.new_places |= places;
}

}  // namespace kestrel
