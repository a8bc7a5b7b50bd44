#include "core/import/offer_batch.hpp"

namespace kestrel {
namespace {

// Enough to overlap the waits, and little enough that what was prefetched stays in the cache.
constexpr std::size_t blocks_in_a_batch = 48;
constexpr std::size_t nlri_bytes_in_a_batch = 8000;

}  // namespace

bool OfferBatch::announce(Nlri nlri, Offer::Words offer) {
  if (nlri.bytes.empty()) return false;
  const auto lead_start = static_cast<std::uint32_t>(leads_.size());
  if (!offer.empty()) {
    for (const std::uint32_t community : Offer{offer}.lead()) leads_.u32(community);
  }
  const auto start = static_cast<std::uint32_t>(append_prefixes(nlri.bytes));
  const bool continues = continues_last_block(nlri.family, offer);
  sets_.push_back({start, lead_start, static_cast<std::uint32_t>(leads_.size()) - lead_start});
  if (continues) {
    finder_.extend({nlri.family, nlri_.bytes()});
    blocks_.back().stretches_end = static_cast<std::uint32_t>(finder_.stretches().size());
    const bool is_new_set = !is_same_label(lead_of(sets_.size() - 1), lead_of(sets_.size() - 2));
    if (is_new_set) {
      ++blocks_.back().set_count;
    } else {  // some routers send a set in one UPDATE for each prefix
      sets_.pop_back();
    }
    return is_new_set;
  }
  finder_.add({nlri.family, nlri_.bytes()}, start);
  Block& block = blocks_.emplace_back();
  block.family = nlri.family;
  block.stretches_end = static_cast<std::uint32_t>(finder_.stretches().size());
  block.offer_start = static_cast<std::uint32_t>(offer_words_.size());
  block.offer_size = static_cast<std::uint32_t>(offer.size());
  block.first_set = static_cast<std::uint32_t>(sets_.size() - 1);
  block.set_count = 1;
  if (offer.empty()) return false;
  offer_words_.insert(offer_words_.end(), offer.begin(), offer.end());
  block.offer_hash = table_.offers.hash(offer);
  table_.offers.prefetch_index(block.offer_hash);
  return false;
}

void OfferBatch::announce_alike(Bytes prefixes, Label lead) {
  sets_.push_back({static_cast<std::uint32_t>(append_prefixes(prefixes)),
                   static_cast<std::uint32_t>(leads_.size()),
                   static_cast<std::uint32_t>(lead.size())});
  leads_.append(lead);
  Block& block = blocks_.back();
  finder_.extend({block.family, nlri_.bytes()});
  block.stretches_end = static_cast<std::uint32_t>(finder_.stretches().size());
  ++block.set_count;
}

// Returns where they start.
std::size_t OfferBatch::append_prefixes(Bytes prefixes) {
  nlri_.append(prefixes);
  std::fill_n(nlri_.prepare(PrefixIndex::overread), PrefixIndex::overread, 0);
  return nlri_.size() - prefixes.size();
}

Offer::Words OfferBatch::offer_of(const Block& block) const {
  return Offer::Words{offer_words_}.subspan(block.offer_start, block.offer_size);
}

Label OfferBatch::lead_of(std::size_t set) const {
  return leads_.bytes().subspan(sets_[set].lead_start, sets_[set].lead_size);
}

bool OfferBatch::continues_last_block(Family family, Offer::Words offer) {
  if (blocks_.empty() || blocks_.back().family != family) return false;
  const Offer::Words last = offer_of(blocks_.back());
  if (offer.empty() || last.empty()) return offer.size() == last.size();
  const Offer next{offer};
  return std::ranges::equal(next.attributes().path(), Offer{last}.attributes().path()) &&
         std::ranges::equal(
             last, next.replace_lead(next.lead().size(), lead_of(blocks_.back().first_set), false,
                                     scratch_));
}

bool OfferBatch::is_full() const {
  return blocks_.size() >= blocks_in_a_batch || nlri_.size() >= nlri_bytes_in_a_batch;
}

bool OfferBatch::apply(Slot source) {
  if (blocks_.empty()) return true;
  had_room_ = true;
  finder_.find(nlri_.bytes());
  list_lookups();
  find_the_rest();
  std::size_t next = 0;
  for (const Block& block : blocks_) {
    enter(block, std::span{runs_}.subspan(next, block.runs_end - next),
          block.set_count > 1 || source == local_slot);
    next = block.runs_end;
  }
  had_room_ &= assignments_.install(source);
  nlri_.clear();
  finder_.clear();
  offer_words_.clear();
  leads_.clear();
  blocks_.clear();
  sets_.clear();
  lookups_.clear();
  runs_.clear();
  return had_room_;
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

// The block's runs begin at `first_run`.
inline void OfferBatch::add_run(const Block& block, std::size_t first_run, Run run) {
  if (runs_.size() > first_run && place_of(run.first) != 0 && run.first != PrefixIndex::absent &&
      runs_.back().first + runs_.back().count == run.first) {
    runs_.back().count += run.count;
    return;
  }
  runs_.push_back(run);
  table_.prefetch_page(run.first);
  if (block.offer_size != 0) table_.prefixes.prefetch_labels(page_of(run.first));
}

void OfferBatch::find_the_rest() {
  constexpr std::size_t lead = 12;
  PrefixIndex& index = table_.prefixes;
  bool was_known = true;  // new prefixes come in long series, and have no keys to load
  std::size_t next = 0;
  for (Block& block : blocks_) {
    const std::size_t first_run = runs_.size();
    for (; next < block.lookups_end; ++next) {
      if (was_known && next + lead < lookups_.size() && lookups_[next + lead].run.prefixes == 0) {
        index.prefetch_run(index.guess_id(lookups_[next + lead].hash), 0);
      }
      const Lookup& lookup = lookups_[next];
      if (const PrefixGroup run = lookup.run; run.prefixes != 0) {
        add_run(block, first_run,
                {prefix_id(run.page, lowest_bit(run.prefixes)), count_bits(run.prefixes)});
        continue;
      }
      const std::uint8_t* encoded = nlri_.data() + lookup.nlri_offset;
      PrefixId id = index.find(block.family, encoded, lookup.hash);
      was_known = id != PrefixIndex::absent;
      if (!was_known && block.offer_size != 0) {
        id = index.insert(block.family, encoded, lookup.hash);
        if (id == PrefixIndex::absent) had_room_ = false;
      }
      add_run(block, first_run, {id, 1});
    }
    block.runs_end = static_cast<std::uint32_t>(runs_.size());
  }
  table_.add_pages();
  for (const Run run : runs_) {
    if (run.first != PrefixIndex::absent) index.labels(page_of(run.first)).prefetch();
  }
}

void OfferBatch::enter(const Block& block, std::span<const Run> runs, bool adds_labels) {
  const auto prefixes_in = [&](std::size_t set) {
    if (set + 1 == block.first_set + block.set_count) return nlri_.size();  // all that are left
    const std::size_t start = sets_[set].nlri_start;
    return count_prefixes(nlri_.bytes().subspan(start, sets_[set + 1].nlri_start - start));
  };
  Made made;
  std::size_t set = block.first_set;
  std::size_t left_in_set = prefixes_in(set);
  for (Run run : runs) {
    if (run.first == PrefixIndex::absent) {
      if (left_in_set == 0) left_in_set = prefixes_in(++set);
      --left_in_set;
      continue;
    }
    const PageId page = page_of(run.first);
    if (block.offer_size == 0) {
      assignments_.add({page, bit_run(place_of(run.first), run.count)},
                       Assignments::Ticket::withdrawal);
      continue;
    }
    const PageLabels& labels = table_.prefixes.labels(page);
    for (PageLabels::Cursor cursor{labels}; run.count > 0;) {
      if (left_in_set == 0) left_in_set = prefixes_in(++set);
      const auto count = static_cast<unsigned>(std::min<std::size_t>(run.count, left_in_set));
      PrefixMask rest = bit_run(place_of(run.first), count);
      run = {run.first + count, run.count - count};
      left_in_set -= count;
      if (const PrefixMask bare = rest & ~labels.labelled();
          bare != 0 && adds_labels && sets_[set].lead_size != 0) {
        installer_.add_label({page, bare}, lead_of(set));
        assignments_.add({page, bare}, offer_for(block, set, lead_of(set), made));
        cursor = PageLabels::Cursor{labels};
        rest &= ~bare;
      }
      while (rest != 0) {
        PrefixMask part = rest;
        const Label label = cursor.narrow(part);
        assignments_.add({page, part}, offer_for(block, set, label, made));
        rest &= ~part;
      }
    }
  }
}

Assignments::Ticket OfferBatch::offer_for(const Block& block, std::size_t set, Label label,
                                          Made& made) {
  const Label lead = lead_of(set);
  const auto with_lead = [&](Bytes communities, bool is_labelled) {
    const std::size_t count = sets_[block.first_set].lead_size / community_size;
    return assignments_.ticket_for(
        Offer{offer_of(block)}.replace_lead(count, communities, is_labelled, scratch_));
  };
  if (!label.empty() && starts_with(lead, label)) {
    const Bytes after_label = lead.subspan(label.size());
    if (!made.labelled || !is_same_label(after_label, made.after_label)) {
      made.labelled = with_lead(after_label, true);
      made.after_label = after_label;
    }
    return *made.labelled;
  }
  if (set != block.first_set) return with_lead(lead, false);
  if (!made.whole) made.whole = assignments_.ticket_for(offer_of(block), block.offer_hash);
  return *made.whole;
}

}  // namespace kestrel
