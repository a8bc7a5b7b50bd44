#include "core/import/prefix_finder.hpp"

namespace kestrel {
namespace {

// A known prefix takes three loads, each of which needs the one before: its bucket, its page and
// its key. They start so many prefixes ahead, since a burst of loads stalls after a dozen or two.
constexpr std::size_t bucket_lead = PrefixIndex::hashes_read_ahead;
constexpr std::size_t page_lead = 16;
constexpr std::size_t key_lead = 10;
// So many known prefixes among new ones start no such loads.
constexpr unsigned most_strays = 2;

Nlri part_of(Bytes input, Family family, std::size_t start, std::size_t end) {
  return {family, input.subspan(start, end - start)};
}

}  // namespace

bool PrefixFinder::find(Slot source, Bytes input, std::span<List> lists) {
  expects_runs_ |= std::exchange(last_source_, source) != source;
  if (joins_lists_ && expects_runs_) {
    find_joined(input, lists);
  } else {
    find_lists(input, lists);
  }
  if (lists.size() > 1) joins_lists_ = do_most_follow_on(lists);
  expects_runs_ = evidence_of_runs_ >= 0;
  return had_room_;
}

// Only the first prefix of many UPDATEs is then hashed.
void PrefixFinder::find_joined(Bytes input, std::span<List> lists) {
  joined_lists_.clear();
  for (const List& list : lists) {
    if (joined_lists_.empty() || joined_lists_.back().family != list.family ||
        joined_lists_.back().inserts != list.inserts) {
      joined_lists_.push_back({list.family, list.inserts, true, list.start});
    }
    joined_lists_.back().end = list.end;
  }
  find_lists(input, joined_lists_);
  joined_runs_.swap(runs_);
  runs_.clear();
  auto run = joined_runs_.begin();
  for (List& list : lists) {
    std::size_t left = count_prefixes(input.first(list.end).subspan(list.start));
    while (left > 0) {
      const unsigned first = lowest_bit(run->prefixes);
      const auto count = std::min<std::size_t>(left, std::bit_width(run->prefixes) - first);
      const PrefixMask part = bit_run(first, count);
      if (run->page != no_page || list.keeps_order) {
        runs_.push_back({run->page, part, run->new_prefixes & part});
      }
      list.has_unknown |= run->page == no_page;
      left -= count;
      run->prefixes &= ~part;
      if (run->prefixes == 0) ++run;
    }
    list.runs_end = static_cast<std::uint32_t>(runs_.size());
  }
}

bool PrefixFinder::do_most_follow_on(std::span<const List> lists) const {
  std::size_t following = 0;
  for (const List& list : lists) {
    if (list.runs_end == 0 || list.runs_end == runs_.size()) continue;
    const Run& last = runs_[list.runs_end - 1];
    const Run& next = runs_[list.runs_end];
    following += prefix_id(last.page, std::bit_width(last.prefixes)) ==
                         prefix_id(next.page, lowest_bit(next.prefixes))
                     ? 1
                     : 0;
  }
  return 2 * following >= lists.size();
}

void PrefixFinder::find_lists(Bytes input, std::span<List> lists) {
  run_finder_.clear();
  runs_.clear();
  hash_count_ = next_ = next_guess_ = 0;
  evidence_of_runs_ = 0;
  had_room_ = true;
  for (List& list : lists) {
    if (expects_runs_) {
      run_finder_.add({list.family, input.first(list.end)}, list.start);
    } else {
      hash_each(part_of(input, list.family, list.start, list.end));
    }
    list.stretches_end = static_cast<std::uint32_t>(run_finder_.stretches().size());
  }
  run_finder_.find(input);
  const auto stretches = run_finder_.stretches();
  for (const auto& rest : stretches) hash_each(part_of(input, rest.family, rest.at, rest.end));
  for (std::size_t at = 0; at < std::min(hash_count_, bucket_lead); ++at) {
    index_.prefetch(hashes_[at]);
  }

  std::size_t next = 0;
  for (List& list : lists) {
    first_run_ = runs_.size();
    if (!expects_runs_) find_each(list, part_of(input, list.family, list.start, list.end));
    for (; next < list.stretches_end; ++next) {
      for (const PrefixGroup run : run_finder_.runs(next)) {
        add_run(list, run, false);
        evidence_of_runs_ += 2 * std::ptrdiff_t{count_bits(run.prefixes) - 1};
      }
      find_each(list, part_of(input, list.family, stretches[next].at, stretches[next].end));
    }
    list.runs_end = static_cast<std::uint32_t>(runs_.size());
  }
}

inline void PrefixFinder::hash_each(Nlri nlri) {
  if (const std::size_t most = hash_count_ + nlri.bytes.size();
      most + bucket_lead > hashes_.size()) {
    hashes_.resize(most + bucket_lead);
  }
  std::uint32_t* out = &hashes_[hash_count_];
  for (std::size_t at = 0; at < nlri.bytes.size(); at += encoded_size(nlri.bytes[at])) {
    *out++ = index_.hash(nlri.family, &nlri.bytes[at]);
  }
  hash_count_ = out - hashes_.data();
}

[[gnu::flatten]] void PrefixFinder::find_each(List& list, Nlri nlri) {
  for (PrefixId last = PrefixIndex::absent; !nlri.bytes.empty();) {
    if (since_new_ == 0 && list.inserts && may_insert_ && insert_new(list, nlri)) continue;
    const PrefixId id = find_one(list, nlri.bytes.data());
    nlri.bytes = nlri.bytes.subspan(encoded_size(nlri.bytes[0]));
    list.has_unknown |= id == PrefixIndex::absent;
    if (id != PrefixIndex::absent || list.keeps_order) {
      add_run(list, {page_of(id), bit(place_of(id))}, since_new_ == 0);
    }
    evidence_of_runs_ += std::exchange(last, id) + 1 == id && since_new_ != 0 ? 2 : -1;
  }
}

// Returns whether it took any.
inline bool PrefixFinder::insert_new(const List& list, Nlri& nlri) {
  const PrefixGroup added = index_.insert_run(index_.next_places(), nlri, &hashes_[next_]);
  if (added.prefixes == 0) return false;
  const unsigned count = count_bits(added.prefixes);
  next_ += count;
  evidence_of_runs_ -= count;
  add_run(list, added, true);
  return true;
}

inline PrefixId PrefixFinder::find_one(const List& list, const std::uint8_t* encoded) {
  const std::size_t number = next_++;
  index_.prefetch(hashes_[number + bucket_lead]);
  if (since_new_ > most_strays) {
    load_ahead(number);
    const PrefixId guess = guesses_[number % guesses_.size()];
    if (guess != PrefixIndex::absent && index_.is_id_of(guess, list.family, encoded)) return guess;
  }
  const PrefixIndex::Search search = index_.search(list.family, encoded, hashes_[number]);
  since_new_ = search.id == PrefixIndex::absent ? 0 : std::min(since_new_, most_strays) + 1;
  if (since_new_ != 0 || !list.inserts || !may_insert_) return search.id;
  const PrefixId id = index_.insert(search);
  had_room_ &= id != PrefixIndex::absent;
  return id;
}

inline void PrefixFinder::load_ahead(std::size_t number) {
  const std::size_t end = std::min(hash_count_, number + page_lead);
  for (next_guess_ = std::max(next_guess_, number); next_guess_ < end; ++next_guess_) {
    const PrefixId guess = index_.guess_id(hashes_[next_guess_]);
    guesses_[next_guess_ % guesses_.size()] = guess;
    if (guess != PrefixIndex::absent) index_.prefetch_page(page_of(guess));
  }
  if (number + key_lead >= end) return;
  const PrefixId soon = guesses_[(number + key_lead) % guesses_.size()];
  if (soon != PrefixIndex::absent) index_.prefetch_key(soon);
}

inline void PrefixFinder::add_run(const List& list, PrefixGroup group, bool is_new) {
  const auto continues = [&](const Run& last) {
    return last.page == group.page &&
           (!list.keeps_order ||
            (group.page != no_page && std::bit_width(last.prefixes) == lowest_bit(group.prefixes)));
  };
  if (runs_.size() == first_run_ || !continues(runs_.back())) {
    runs_.push_back({group.page});
    table_.prefetch_page(prefix_id(group.page, 0));
    if (list.inserts) index_.prefetch_labels(group.page);
  }
  runs_.back().prefixes |= group.prefixes;
  if (is_new) runs_.back().new_prefixes |= group.prefixes;
}

}  // namespace kestrel
