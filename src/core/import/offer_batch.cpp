#include "core/import/offer_batch.hpp"

namespace kestrel {
namespace {

// Enough to overlap the waits, and little enough that what was prefetched stays in the cache.
constexpr std::size_t blocks_in_a_batch = 48;
constexpr std::size_t nlri_bytes_in_a_batch = 8000;

}  // namespace

void OfferBatch::announce(Nlri nlri, Offer::Words offer) {
  if (nlri.bytes.empty()) return;
  const std::size_t start = nlri_.size();
  nlri_.append(nlri.bytes);
  std::fill_n(nlri_.prepare(PrefixIndex::overread), PrefixIndex::overread, 0);
  if (continues_last_block(nlri.family, offer)) {
    finder_.extend({nlri.family, nlri_.bytes()});
    blocks_.back().stretches_end = static_cast<std::uint32_t>(finder_.stretches().size());
    return;
  }
  finder_.add({nlri.family, nlri_.bytes()}, start);
  offer_words_.insert(offer_words_.end(), offer.begin(), offer.end());
  Block& block = blocks_.emplace_back();
  block.family = nlri.family;
  block.stretches_end = static_cast<std::uint32_t>(finder_.stretches().size());
  block.offer_end = static_cast<std::uint32_t>(offer_words_.size());
  if (offer.empty()) return;
  block.offer_hash = table_.offers.hash(offer);
  table_.offers.prefetch_index(block.offer_hash);
}

// Some routers send a group of prefixes in one UPDATE each.
bool OfferBatch::continues_last_block(Family family, Offer::Words offer) const {
  if (blocks_.empty() || blocks_.back().family != family) return false;
  const std::size_t start = blocks_.size() == 1 ? 0 : blocks_[blocks_.size() - 2].offer_end;
  return std::ranges::equal(Offer::Words{offer_words_}.subspan(start), offer);
}

bool OfferBatch::is_full() const {
  return blocks_.size() >= blocks_in_a_batch || nlri_.size() >= nlri_bytes_in_a_batch;
}

bool OfferBatch::apply(Slot source) {
  if (blocks_.empty()) return true;
  had_room_ = true;
  finder_.find(nlri_.bytes());
  list_lookups();
  intern_offers();
  find_the_rest();
  install(source);
  for (const Block& block : blocks_) {
    if (block.offer != OfferId::none) table_.offers.release(block.offer);
  }
  nlri_.clear();
  finder_.clear();
  offer_words_.clear();
  blocks_.clear();
  lookups_.clear();
  assignments_.clear();
  return had_room_;
}

// An offer that finds no room stays `none`, so it still removes the route that it replaces.
void OfferBatch::intern_offers() {
  std::size_t start = 0;
  for (Block& block : blocks_) {
    const Offer::Words words = Offer::Words{offer_words_}.subspan(start, block.offer_end - start);
    start = block.offer_end;
    if (words.empty()) continue;
    block.offer = table_.offers.intern(words, block.offer_hash);
    if (block.offer == OfferId::none) had_room_ = false;
  }
}

void OfferBatch::list_lookups() {
  const PrefixIndex& index = table_.prefixes;
  std::size_t next = 0;
  for (Block& block : blocks_) {
    for (; next < block.stretches_end; ++next) {
      for (const PrefixGroup run : finder_.runs(next)) lookups_.push_back({.run = run});
      const RunFinder::Stretch& rest = finder_.stretches()[next];
      for (std::uint32_t at = rest.at; at < rest.end; at += encoded_size(nlri_.data()[at])) {
        const std::uint32_t hash = index.hash(block.family, nlri_.data() + at);
        index.prefetch(hash);
        lookups_.push_back({.nlri_offset = at, .hash = hash});
      }
    }
    block.lookups_end = static_cast<std::uint32_t>(lookups_.size());
  }
}

void OfferBatch::find_the_rest() {
  constexpr std::size_t lead = 12;
  PrefixIndex& index = table_.prefixes;
  bool was_known = true;  // new prefixes come in long series, and have no keys to load
  std::size_t next = 0;
  for (const Block& block : blocks_) {
    for (; next < block.lookups_end; ++next) {
      if (was_known && next + lead < lookups_.size() && lookups_[next + lead].run.prefixes == 0) {
        index.prefetch_run(index.guess_id(lookups_[next + lead].hash), 0);
      }
      const Lookup& lookup = lookups_[next];
      if (lookup.run.prefixes != 0) {
        assign(lookup.run, block.offer);
        continue;
      }
      const std::uint8_t* encoded = nlri_.data() + lookup.nlri_offset;
      PrefixId id = index.find(block.family, encoded, lookup.hash);
      was_known = id != PrefixIndex::absent;
      if (was_known) {
        table_.prefetch_page(id);
      } else if (block.offer != OfferId::none) {
        id = index.insert(block.family, encoded, lookup.hash);
        if (id == PrefixIndex::absent) had_room_ = false;
      }
      if (id != PrefixIndex::absent) assign({page_of(id), bit(place_of(id))}, block.offer);
    }
  }
  table_.add_pages();
}

void OfferBatch::assign(PrefixGroup group, OfferId offer) {
  // A group that arrives shuffled goes back and forth between its few pages.
  constexpr std::size_t look_back = 3;
  for (std::size_t back = 1; back <= std::min(look_back, assignments_.size()); ++back) {
    Assignment& earlier = assignments_[assignments_.size() - back];
    if (earlier.offer != offer) break;
    if (earlier.group.page != group.page) continue;
    earlier.group.prefixes |= group.prefixes;
    return;
  }
  assignments_.push_back({group, offer});
}

// With many feeds, a group lies in nearly as many rows as it has prefixes, each with its own waits.
void OfferBatch::divide_by_row() {
  for (const auto& [group, offer] : assignments_) {
    const RoutePage& page = table_.page(group.page);
    page.prefetch_columns();
    for (PrefixMask rest = group.prefixes; rest != 0; rest &= ~parts_.back().group.prefixes) {
      parts_.push_back({{group.page, rest & page.members(page.row_at(lowest_bit(rest)))}, offer});
    }
  }
}

void OfferBatch::install(Slot source) {
  constexpr std::size_t lead = 10;
  divide_by_row();
  const std::size_t count = parts_.size();
  Column column = no_column;
  for (std::size_t step = 0; step < count + 2 * lead; ++step) {
    if (step < count) {
      const PrefixGroup group = parts_[step].group;
      const RoutePage& page = table_.page(group.page);
      page.prefetch_row(page.row_at(lowest_bit(group.prefixes)));
    }
    if (step >= lead && step - lead < count) {
      const PrefixGroup group = parts_[step - lead].group;
      const RoutePage& page = table_.page(group.page);
      if (const RowIndex row = page.row_at(lowest_bit(group.prefixes)); row != no_row) {
        column = page.column_of(source, column);
        if (column != no_column && column == page.best_column(row)) {
          table_.prefetch_offers(page, row);
        } else {
          table_.offers.prefetch(page.offer(row, column));
          table_.offers.prefetch(page.installed(row));
        }
      }
    }
    if (step >= 2 * lead) {
      const Assignment& part = parts_[step - 2 * lead];
      installer_.set_offer(source, part.group, part.offer);
    }
  }
  parts_.clear();
}

}  // namespace kestrel
