#include "core/router/churn.hpp"

#include <algorithm>
#include <ranges>

namespace kestrel {

Churn::Churn(const ChangeLog& log, const PrefixIndex& prefixes, const Filter& counts,
             std::size_t most)
    : most_{most} {
  std::vector<Use> uses(log.events_.size());
  std::ranges::transform(log.events_, uses.begin(), [&](const Event& event) {
    if (event.cause == Cause::ids_freed) return Use::frees_ids;
    if (!counts(event)) return Use::none;
    ++event_count_;
    total_ += event.prefix_count;
    if (event.neighbor) neighbors_[*event.neighbor] += event.prefix_count;
    return Use::counted;
  });
  if (event_count_ == 0) return;
  for (const auto& [prefix, changes] : count_runs(log, uses)) {
    const PrefixId id = prefixes.find(prefix);
    rank(prefix, changes + (id == PrefixIndex::absent ? 0 : take(id)));
  }
  for (PageId page = 0; page < page_count_; ++page) rank_page(page, prefixes);
  digits_ = {};
}

std::map<Prefix, std::uint64_t> Churn::count_runs(const ChangeLog& log, std::span<const Use> uses) {
  for (const ChangeLog::Run& run : log.runs_)
    page_count_ = std::max<PageId>(page_count_, run.page + run.more_pages + 1);
  std::map<Prefix, std::uint64_t> freed;
  auto name = log.names_.begin();
  for (const ChangeLog::Run& run : log.runs_) {
    const EventId event = run.event - log.first_event_;
    const auto pages = std::views::iota(PageId{run.page}, PageId{run.page} + run.more_pages + 1);
    if (uses[event] == Use::counted) {
      for (const PageId page : pages) add({page, run.prefixes});
    }
    if (uses[event] != Use::frees_ids) continue;
    for (; name != log.names_.end() && name->event - log.first_event_ <= event; ++name) {
      if (const std::uint64_t changes = take(name->id)) freed[name->prefix] += changes;
    }
    for (const PageId page : pages) clear({page, run.prefixes});
  }
  return freed;
}

void Churn::add(PrefixGroup group) {
  PrefixMask carry = group.prefixes;
  for (std::size_t digit = 0; carry != 0; ++digit) {
    if (digit == digits_.size()) digits_.emplace_back(page_count_);
    PrefixMask& bits = digits_[digit][group.page];
    carry &= std::exchange(bits, bits ^ carry);
  }
}

void Churn::clear(PrefixGroup group) {
  for (std::vector<PrefixMask>& digit : digits_) digit[group.page] &= ~group.prefixes;
}

std::uint64_t Churn::take(PrefixId id) {
  if (page_of(id) >= page_count_) return 0;
  std::uint64_t count = 0;
  for (const std::vector<PrefixMask>& digit : digits_ | std::views::reverse)
    count = 2 * count + ((digit[page_of(id)] >> place_of(id)) & 1U);
  clear(group_of(id));
  return count;
}

void Churn::rank_page(PageId page, const PrefixIndex& prefixes) {
  while (true) {
    PrefixMask highest = ~PrefixMask{0};
    for (const std::vector<PrefixMask>& digit : digits_ | std::views::reverse) {
      if ((highest & digit[page]) != 0) highest &= digit[page];
    }
    const PrefixId id = first_of({page, highest});
    const std::uint64_t changes = take(id);
    if (changes == 0 || !rank(prefixes.prefix(id), changes)) return;
  }
}

bool Churn::rank(const Prefix& prefix, std::uint64_t changes) {
  if (busiest_.size() == most_) {
    if (changes <= busiest_.back().changes) return false;
    busiest_.pop_back();
  }
  busiest_.insert(std::ranges::upper_bound(busiest_, changes, std::greater{}, &OfPrefix::changes),
                  {prefix, changes});
  return true;
}

}  // namespace kestrel
