#include "core/add_path/ghosts.hpp"

#include <ranges>

namespace kestrel {
namespace {

// News counts for once to twice as long, while the other reflectors pass it on.
constexpr Duration generation = Seconds{4};
// Two of these leave a working path the time to spread within promise 3.
constexpr Duration longest_generation = Seconds{20};

bool is_reflected_by_a_client(const Table& table, OfferId offer) {
  return offer != OfferId::none && table.source_of(offer).reflector_client &&
         table.offers[offer].attributes().cluster_list_length() != 0;
}

}  // namespace

void Ghosts::note_offer(OfferId offer) {
  if (!is_reflected_by_a_client(table_, offer)) return;
  const Slot sender = table_.neighbor_of(table_.offers.source_of(offer));
  if (bank_of(sender) >= reflectors_.size()) reflectors_.resize(bank_of(sender) + 1);
  reflectors_[bank_of(sender)] |= mask_of(sender);
}

void Ghosts::note_bad_news(const OfferChange& change, Instant now) {
  const Source& source = table_.sources[change.source];
  // A session's end says nothing of what the router tells others.
  if (change.source == local_slot || source.relationship != Relationship::internal ||
      !source.is_usable() || table_.budget.is_short())
    return;
  RouterId router = source.id;
  if (table_.offers[change.before].attributes().cluster_list_length() != 0) {
    table_.unpack(change.before, scratch_);
    router = scratch_.cluster_list.front();
  }
  recent_[{router, change.group.page}] |= change.group.prefixes;
  if (next_forgetting_ == never) begin_generation(now);
}

void Ghosts::begin_generation(Instant now) {
  next_forgetting_ = now + generation;
  latest_forgetting_ = now + longest_generation;
}

void Ghosts::note_backlog(Instant now) {
  if (next_forgetting_ != never) next_forgetting_ = std::min(now + generation, latest_forgetting_);
}

PrefixMask Ghosts::taken_back_by(RouterId router, PageId page) const {
  PrefixMask prefixes = 0;
  for (const News* news : {&recent_, &older_}) {
    if (const auto found = news->find({router, page}); found != news->end())
      prefixes |= found->second;
  }
  return prefixes;
}

PrefixMask Ghosts::among(PrefixGroup ids, OfferId offer) {
  if (next_forgetting_ == never || !is_reflected_by_a_client(table_, offer)) return 0;
  table_.unpack(offer, scratch_);
  effort::spend(4 + scratch_.cluster_list.size());
  PrefixMask ghosts = scratch_.originator ? taken_back_by(*scratch_.originator, ids.page) : 0;
  // The first is the sender's own.
  for (const RouterId cluster : scratch_.cluster_list | std::views::drop(1))
    ghosts |= taken_back_by(cluster, ids.page);
  return ghosts & ids.prefixes;
}

PrefixQueue Ghosts::forget_old_news(Instant now) {
  older_ = std::exchange(recent_, News{});
  next_forgetting_ = never;
  if (!older_.empty()) begin_generation(now);
  return std::exchange(withheld_, {});
}

void Ghosts::clear() {
  recent_ = News{};
  forget_old_news({});
}

}  // namespace kestrel
