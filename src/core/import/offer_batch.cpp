#include "core/import/offer_batch.hpp"

namespace kestrel {
namespace {

constexpr std::size_t lookups_ahead = 10;

}  // namespace

OfferBatch::Likeness OfferBatch::announce(Nlri nlri, Offer::Words offer) {
  if (nlri.bytes.empty()) return Likeness::none;
  const Likeness likeness = compare_with_last(nlri.family, offer);
  if (likeness == Likeness::none) {
    blocks_.push_back(
        {.family = nlri.family,
         .ticket = offer.empty() ? Ticket::withdrawal : assignments_.ticket_for(offer),
         .nlri_start = static_cast<std::uint32_t>(nlri_.size())});
  } else if (likeness == Likeness::but_for_lead) {
    add_first_set(blocks_.back());
    add_set(blocks_.back(), nlri.bytes, Offer{offer});
  }
  nlri_.append(nlri.bytes);
  blocks_.back().nlri_end = static_cast<std::uint32_t>(nlri_.size());
  return likeness;
}

// Once a block has sets, its offer is only that of the first.
OfferBatch::Likeness OfferBatch::compare_with_last(Family family, Offer::Words offer) const {
  if (blocks_.empty() || blocks_.back().family != family) return Likeness::none;
  const Offer::Words last = assignments_.words_of(blocks_.back().ticket);
  if (offer.empty() || last.empty()) {
    return offer.size() == last.size() ? Likeness::same : Likeness::none;
  }
  const Offer::Words path = Offer{offer}.attributes().path();
  const Offer::Words last_path = Offer{last}.attributes().path();
  if (path.size() != last_path.size() || (!path.empty() && path.back() != last_path.back())) {
    return Likeness::none;
  }
  if (blocks_.back().set_count == 0 && std::ranges::equal(offer, last)) return Likeness::same;
  return Offer{offer}.is_alike_but_for_lead(Offer{last}) ? Likeness::but_for_lead : Likeness::none;
}

void OfferBatch::add_set(Block& block, Bytes prefixes, Offer offer) {
  const Offer::Words lead = offer.lead();
  sets_.push_back({static_cast<std::uint32_t>(count_prefixes(prefixes)),
                   static_cast<std::uint32_t>(leads_.size()),
                   static_cast<std::uint32_t>(lead.size_bytes())});
  for (const std::uint32_t community : lead) leads_.u32(community);
  ++block.set_count;
}

void OfferBatch::add_first_set(Block& block) {
  if (block.set_count != 0 || block.ticket == Ticket::withdrawal) return;
  block.first_set = static_cast<std::uint32_t>(sets_.size());
  add_set(block, nlri_.bytes().first(block.nlri_end).subspan(block.nlri_start),
          Offer{assignments_.words_of(block.ticket)});
}

bool OfferBatch::apply(Slot source) {
  if (blocks_.empty()) return true;
  had_room_ = true;
  std::fill_n(nlri_.prepare(PrefixIndex::overread), PrefixIndex::overread, 0);
  if (source == local_slot) {
    for (Block& block : blocks_) add_first_set(block);
  }
  expects_runs_ |= std::exchange(last_source_, source) != source;
  if (expects_runs_) find_runs();
  list_lookups();
  find_the_rest();
  std::size_t next = 0;
  for (const Block& block : blocks_) {
    if (block.set_count == 0) {
      for (; next < block.runs_end; ++next) enter(block, runs_[next]);
      continue;
    }
    Progress progress{block, &sets_[block.first_set], sets_[block.first_set].prefix_count};
    for (; next < block.runs_end; ++next) enter_sets(progress, runs_[next]);
  }
  had_room_ &= assignments_.install(source);
  nlri_.clear();
  finder_.clear();
  leads_.clear();
  blocks_.clear();
  sets_.clear();
  lookups_.clear();
  runs_.clear();
  return had_room_;
}

void OfferBatch::find_runs() {
  for (Block& block : blocks_) {
    finder_.add({block.family, nlri_.bytes().first(block.nlri_end)}, block.nlri_start);
    block.stretches_end = static_cast<std::uint32_t>(finder_.stretches().size());
  }
  finder_.find(nlri_.bytes());
}

void OfferBatch::list_lookups() {
  std::size_t next = 0;
  for (Block& block : blocks_) {
    if (!expects_runs_) list_each(block.family, block.nlri_start, block.nlri_end);
    for (; next < block.stretches_end; ++next) {
      for (const PrefixGroup run : finder_.runs(next)) {
        lookups_.push_back(
            {prefix_id(run.page, lowest_bit(run.prefixes)), count_bits(run.prefixes)});
      }
      list_each(block.family, finder_.stretches()[next].at, finder_.stretches()[next].end);
    }
    block.lookups_end = static_cast<std::uint32_t>(lookups_.size());
  }
}

void OfferBatch::list_each(Family family, std::uint32_t at, std::uint32_t end) {
  for (const std::uint8_t* nlri = nlri_.data(); at < end; at += encoded_size(nlri[at])) {
    lookups_.push_back({table_.prefixes.hash(family, nlri + at), 0, at});
  }
}

// The loads are spread among the work, since a burst of them stalls once a dozen are on their way.
// New prefixes come in long series, and have no keys to load.
inline void OfferBatch::prefetch_ahead(const Lookup* next, bool is_new) const {
  const PrefixIndex& index = table_.prefixes;
  if (next[3 * lookups_ahead].count == 0) index.prefetch(next[3 * lookups_ahead].hash_or_id);
  if (next[lookups_ahead].count != 0) return;
  if (is_new) {
    index.prefetch_spill(next[lookups_ahead].hash_or_id);
  } else {
    index.prefetch_run(index.guess_id(next[lookups_ahead].hash_or_id), 0);
  }
}

[[gnu::flatten]] void OfferBatch::find_the_rest() {
  PrefixIndex& index = table_.prefixes;
  lookups_.insert(lookups_.end(), 3 * lookups_ahead, Lookup{.count = 1});
  const std::span<const Lookup> lookups = lookups_;
  for (const Lookup& lookup : lookups.first(3 * lookups_ahead)) {
    if (lookup.count == 0) index.prefetch(lookup.hash_or_id);
  }
  bool is_new = false;
  std::ptrdiff_t in_order = 0;
  std::size_t next = 0;
  for (Block& block : blocks_) {
    const bool announces = block.ticket != Ticket::withdrawal;
    Run* run = nullptr;
    for (PrefixId expected = PrefixIndex::absent; next < block.lookups_end; ++next) {
      prefetch_ahead(&lookups[next], is_new);
      auto [id, count, offset] = lookups[next];
      is_new = false;
      if (count == 0) {
        const PrefixIndex::Search search = index.search(block.family, nlri_.data() + offset, id);
        is_new = search.id == PrefixIndex::absent;
        id = is_new && announces ? index.insert(search) : search.id;
        count = 1;
        if (id == PrefixIndex::absent) {
          had_room_ &= !announces;
          if (block.set_count != 0) run = &runs_.emplace_back(Run{page_of(id), 1});
          continue;
        }
      }
      const bool follows = std::exchange(expected, id + count) == id;
      in_order += 2 * std::ptrdiff_t{count - 1} + (follows && !is_new ? 2 : -1);
      if (run == nullptr || run->page != page_of(id) || (block.set_count != 0 && !follows)) {
        run = &runs_.emplace_back(Run{page_of(id)});
        table_.prefetch_page(id);
        if (announces) index.prefetch_labels(page_of(id));
      }
      run->prefixes |= bit_run(place_of(id), count);
      if (is_new) run->new_prefixes |= bit(place_of(id));
    }
    block.runs_end = static_cast<std::uint32_t>(runs_.size());
  }
  expects_runs_ = in_order >= 0;
  table_.add_pages();
  if (sets_.empty()) return;
  for (const Run& run : runs_) {
    if (run.page != page_of(PrefixIndex::absent)) index.labels(run.page).prefetch();
  }
}

inline void OfferBatch::enter(const Block& block, const Run& run) {
  const PageLabels& labels = table_.prefixes.labels(run.page);
  if (block.ticket == Ticket::withdrawal || (labels.labelled() & run.prefixes) == 0) {
    assignments_.add({run.page, run.prefixes}, block.ticket);
    return;
  }
  labels.for_each(run.prefixes, [&](PrefixMask part, Label label) {
    const Offer fitted{Offer{assignments_.words_of(block.ticket)}.fitted_to(label, scratch_)};
    assignments_.add({run.page, part},
                     fitted.is_labelled() ? assignments_.ticket_for(fitted.words()) : block.ticket);
  });
}

void OfferBatch::enter_sets(Progress& progress, const Run& run) {
  const auto take_from_set = [&](unsigned most) {
    if (progress.left_in_set == 0) progress.left_in_set = (++progress.set)->prefix_count;
    const unsigned count = std::min(most, progress.left_in_set);
    progress.left_in_set -= count;
    return count;
  };
  if (run.page == page_of(PrefixIndex::absent)) {
    take_from_set(1);
    return;
  }
  if (run.new_prefixes == run.prefixes) reserve_labels(progress, run);
  const PageLabels& labels = table_.prefixes.labels(run.page);
  PageLabels::Cursor cursor{labels};
  PrefixMask usual = 0;  // their lead is their label
  const unsigned end = std::bit_width(run.prefixes);
  for (unsigned place = lowest_bit(run.prefixes); place < end;) {
    const unsigned count = take_from_set(end - place);
    PrefixMask rest = bit_run(std::exchange(place, place + count), count);
    const Label lead = lead_of(*progress.set);
    if (const PrefixMask bare = rest & ~labels.labelled(); bare != 0 && !lead.empty()) {
      if ((bare & ~run.new_prefixes) == 0) {
        table_.prefixes.add_label({run.page, bare}, lead);  // nothing refers to them yet
      } else {
        installer_.add_label({run.page, bare}, lead);
      }
      cursor = PageLabels::Cursor{labels};
      usual |= bare;
      rest &= ~bare;
    }
    while (rest != 0) {
      PrefixMask part = rest;
      const Label label = cursor.narrow(part);
      rest &= ~part;
      if (!label.empty() && is_same_label(lead, label)) [[likely]] {
        usual |= part;
      } else {
        assignments_.add({run.page, part}, offer_for(progress, lead, label));
      }
    }
  }
  if (usual == 0) return;
  if (!progress.labelled || !progress.after_label.empty()) label_offer(progress, {});
  assignments_.add({run.page, usual}, *progress.labelled);
}

// At once, or they would be moved for each set.
void OfferBatch::reserve_labels(const Progress& progress, const Run& run) {
  const Set* set = progress.set;
  std::size_t bytes = progress.left_in_set == 0 || set->lead_size == 0 ? 0 : 1 + set->lead_size;
  const unsigned count = count_bits(run.prefixes);
  for (std::size_t covered = progress.left_in_set; covered < count; covered += set->prefix_count) {
    if ((++set)->lead_size != 0) bytes += 1 + set->lead_size;
  }
  table_.prefixes.reserve_labels(run.page, bytes);
}

// For prefixes whose label, if they have one, is not the whole of their set's lead.
OfferBatch::Ticket OfferBatch::offer_for(Progress& progress, Label lead, Label label) {
  if (label.empty() || !starts_with(lead, label)) return with_lead(progress.block, lead, false);
  const Bytes after_label = lead.subspan(label.size());
  if (!progress.labelled || !is_same_label(after_label, progress.after_label)) {
    label_offer(progress, after_label);
  }
  return *progress.labelled;
}

void OfferBatch::label_offer(Progress& progress, Bytes after_label) {
  progress.labelled = with_lead(progress.block, after_label, true);
  progress.after_label = after_label;
}

OfferBatch::Ticket OfferBatch::with_lead(const Block& block, Bytes communities, bool is_labelled) {
  const std::size_t count = sets_[block.first_set].lead_size / community_size;
  return assignments_.ticket_for(Offer{assignments_.words_of(block.ticket)}.replace_lead(
      count, communities, is_labelled, scratch_));
}

}  // namespace kestrel
