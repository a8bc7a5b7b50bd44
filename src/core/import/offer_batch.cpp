#include "core/import/offer_batch.hpp"

namespace kestrel {

OfferBatch::Likeness OfferBatch::announce(Nlri nlri, Offer::Words offer) {
  if (nlri.bytes.empty()) return Likeness::none;
  const Likeness likeness = compare_with_last(nlri.family, offer);
  if (likeness == Likeness::none) {
    blocks_.push_back({offer.empty() ? Ticket::withdrawal : assignments_.ticket_for(offer)});
    lists_.push_back({.family = nlri.family,
                      .inserts = !offer.empty(),
                      .start = static_cast<std::uint32_t>(nlri_.size())});
  } else if (likeness == Likeness::but_for_lead) {
    add_first_set(blocks_.size() - 1);
    add_set(blocks_.back(), nlri.bytes, Offer{offer});
  }
  nlri_.append(nlri.bytes);
  lists_.back().end = static_cast<std::uint32_t>(nlri_.size());
  return likeness;
}

// Once a block has sets, its offer is only that of the first.
OfferBatch::Likeness OfferBatch::compare_with_last(Family family, Offer::Words offer) const {
  if (blocks_.empty() || lists_.back().family != family || access_ == Access::only_reads)
    return Likeness::none;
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
  std::uint8_t* at = leads_.prepare(1 + lead.size_bytes()) + 1;
  for (const std::uint32_t community : lead)
    store_big_u32(std::exchange(at, at + community_size), community);
  end_set(block, static_cast<std::uint32_t>(count_prefixes(prefixes)), lead.size_bytes());
}

void OfferBatch::add_first_set(std::size_t number) {
  Block& block = blocks_[number];
  PrefixFinder::List& list = lists_[number];
  if (block.set_count != 0 || block.ticket == Ticket::withdrawal) return;
  list.keeps_order = true;
  block.first_set = static_cast<std::uint32_t>(sets_.size());
  add_set(block, nlri_.bytes().first(list.end).subspan(list.start),
          Offer{assignments_.words_of(block.ticket)});
}

bool OfferBatch::apply(Slot source, bool may_wait) {
  if (blocks_.empty()) return true;
  for (std::size_t number = 0; source == local_slot && number < blocks_.size(); ++number) {
    add_first_set(number);
  }
  constexpr std::size_t bytes_for_a_prefix = 16;
  const std::size_t known = table_.prefixes.size();
  const bool had_room =
      find_prefixes(source) &&
      table_.budget.take(source, (table_.prefixes.size() - known) * bytes_for_a_prefix);
  table_.add_pages();
  const std::span<const Run> runs = finder_.runs();
  for (const Run& run : sets_.empty() ? std::span<const Run>{} : runs) {
    if (run.page != PrefixFinder::no_page) table_.prefixes.labels(run.page).prefetch();
  }
  for (std::size_t number = 0, next = 0; number < blocks_.size(); ++number) {
    const Block& block = blocks_[number];
    if (block.set_count == 0) {
      for (; next < lists_[number].runs_end; ++next) enter(block, runs[next]);
      continue;
    }
    Progress progress{block, &sets_[block.first_set], sets_[block.first_set].prefix_count};
    for (; next < lists_[number].runs_end; ++next) enter_sets(progress, runs[next]);
  }
  clear();
  return assignments_.install(source, may_wait) && had_room;
}

bool OfferBatch::find_prefixes(Slot source) {
  std::fill_n(nlri_.prepare(PrefixIndex::overread), PrefixIndex::overread, 0);
  return finder_.find(source, nlri_.bytes(), lists_);
}

bool OfferBatch::enter_if_known(std::size_t first, std::size_t end) {
  const auto lists = std::span{lists_}.first(end).subspan(first);
  if (std::ranges::any_of(lists, &PrefixFinder::List::has_unknown)) return false;
  std::size_t next = first == 0 ? 0 : lists_[first - 1].runs_end;
  for (std::size_t number = first; number < end; ++number) {
    for (; next < lists_[number].runs_end; ++next) enter(blocks_[number], finder_.runs()[next]);
  }
  return true;
}

void OfferBatch::clear() {
  nlri_.clear();
  leads_.clear();
  blocks_.clear();
  sets_.clear();
  lists_.clear();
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
  if (progress.left_in_set == 0) progress.left_in_set = (++progress.set)->prefix_count;
  if (run.page == PrefixFinder::no_page) {
    --progress.left_in_set;
    return;
  }
  const PrefixMask usual =
      match_labels(progress, run) ? run.prefixes : enter_each_set(progress, run);
  if (usual == 0) return;
  if (!progress.labelled || !progress.after_label.empty()) label_offer(progress, {});
  assignments_.add({run.page, usual}, *progress.labelled);
}

// Most runs are new, or have just the labels that they came with before. Then all their sets are
// passed in one step, and it returns true.
inline bool OfferBatch::match_labels(Progress& progress, const Run& run) {
  PageLabels::Run leads{run.prefixes};
  const unsigned end = std::bit_width(run.prefixes);
  unsigned place = lowest_bit(run.prefixes) + progress.left_in_set;
  const Set* last = progress.set;
  for (; place < end && last->lead_size != 0; place += (++last)->prefix_count)
    leads.later_starts |= bit(place);
  if (last->lead_size == 0) return false;
  leads.labels = {lead_of(*progress.set).data() - 1, std::to_address(lead_of(*last).end())};

  const PageLabels& labels = table_.prefixes.labels(run.page);
  if (run.new_prefixes == run.prefixes && labels.labelled() < (run.prefixes & -run.prefixes)) {
    table_.prefixes.add_labels(run.page, leads);
  } else if (!labels.has(leads)) {
    return false;
  }
  progress.set = last;
  progress.left_in_set = place - end;
  return true;
}

// Leaves out the prefixes whose lead is their label, and returns those.
PrefixMask OfferBatch::enter_each_set(Progress& progress, const Run& run) {
  const auto take_from_set = [&](unsigned most) {
    if (progress.left_in_set == 0) progress.left_in_set = (++progress.set)->prefix_count;
    const unsigned count = std::min(most, progress.left_in_set);
    progress.left_in_set -= count;
    return count;
  };
  const PrefixMask listed = table_.listed(run.page);  // their labels are fixed
  const PageLabels& labels = table_.prefixes.labels(run.page);
  PageLabels::Cursor cursor{labels};
  PrefixMask usual = 0;
  const unsigned end = std::bit_width(run.prefixes);
  for (unsigned place = lowest_bit(run.prefixes); place < end;) {
    const unsigned count = take_from_set(end - place);
    PrefixMask rest = bit_run(std::exchange(place, place + count), count);
    const Label lead = lead_of(*progress.set);
    if (const PrefixMask bare = rest & ~labels.labelled() & ~listed; bare != 0 && !lead.empty()) {
      if ((bare & ~run.new_prefixes) == 0) {
        table_.prefixes.add_label({run.page, bare}, lead);  // nothing refers to them yet
      } else {
        installer_.set_label({run.page, bare}, lead);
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
  return usual;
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
