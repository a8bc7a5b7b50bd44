#include "core/fib/own_prefixes.hpp"

namespace kestrel {
namespace {

Prefix block_around(const Prefix& prefix) {
  constexpr PerFamily<unsigned> block_length{16, 32};
  return {prefix.address(), std::min<unsigned>(prefix.length(), block_length[prefix.family()])};
}

}  // namespace

bool leads_to_a_customer(Route route) {
  if (route.is_own() || route.is_served()) return false;
  const Relationship from = route.source().relationship;
  // Only our own and customers' routes may go to everyone, and ours have no path.
  return from == Relationship::customer ||
         (route.assessment().reach == Reach::everyone && !route.path().empty());
}

std::set<Prefix> OwnPrefixes::blocks_of(PrefixGroup group) const {
  std::set<Prefix> blocks;
  for (const unsigned place : SetBits{group.prefixes})
    blocks.insert(block_around(selection_.prefixes().prefix(prefix_id(group.page, place))));
  return blocks;
}

void OwnPrefixes::note_own(PageId page, PrefixMask before, PrefixMask after) {
  const PrefixMask gone = before & ~after;
  for (const Prefix& block : blocks_of({page, gone})) blocks_.erase({block, page});
  for (const Prefix& block : blocks_of({page, gone != 0 ? after : after & ~before}))
    blocks_.emplace(block, page);
}

void OwnPrefixes::note_customers(PrefixGroup group) {
  has_customers_ = true;
  for (const unsigned place : SetBits{group.prefixes}) {
    const Prefix prefix = selection_.prefixes().prefix(prefix_id(group.page, place));
    customers_lengths_[prefix.family()].set(prefix.length());
  }
}

bool OwnPrefixes::may_have_cover(const Prefix& own) const {
  for (unsigned length = 0; length < own.length(); ++length) {
    if (!customers_lengths_[own.family()][length]) continue;
    const std::optional<UniformChoice> wider = selection_.find({own.address(), length});
    if (wider && wider->installed() && leads_to_a_customer(*wider->installed())) return true;
  }
  return false;
}

std::set<PageId> OwnPrefixes::pages_within(const Prefix& wider) const {
  const Prefix block = block_around(wider);
  std::set<PageId> pages;
  for (auto entry = blocks_.lower_bound({block, 0});
       entry != blocks_.end() && block.contains(entry->first); ++entry)
    pages.insert(entry->second);
  return pages;
}

}  // namespace kestrel
