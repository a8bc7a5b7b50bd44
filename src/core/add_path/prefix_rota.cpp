#include "core/add_path/prefix_rota.hpp"

#include <algorithm>

#include "core/output/batches.hpp"

namespace kestrel {
namespace {

// Each can take a bit for every prefix, so further sources share them.
constexpr std::size_t most_lanes = 8;

}  // namespace

// Any other gains little by passing the queue, and could take more memory than that.
bool PrefixRota::Lane::is_small(const Batch& batch) const {
  constexpr std::size_t most_groups = 2048;
  return batch.size * batch_ratio <= backlog && batch.groups.size() <= most_groups;
}

void PrefixRota::Lane::add_to_batch(PrefixGroup ids) {
  open.size += count_bits(ids.prefixes);
  if (is_small(open)) open.groups.push_back(ids);
}

void PrefixRota::Lane::end_batch() {
  if (Batch last = std::exchange(open, {}); last.size != 0 && is_small(last)) {
    batches.push_back(std::move(last));
    join_comparable(batches);
    std::erase_if(batches, [this](const Batch& batch) { return !is_small(batch); });
  }
  if (queue.empty()) batches.clear();
  backlog = queue.size();
}

PrefixGroup PrefixRota::Lane::next() {
  const std::size_t at = turns++ % (batches.size() + 1);
  if (at == batches.size()) return queue.front();
  for (auto& groups = batches[at].groups; !groups.empty(); groups.pop_back()) {
    const auto [page, prefixes] = groups.back();
    if (const PrefixMask left = prefixes & queue.in_page(page); left != 0) return {page, left};
  }
  batches.erase(batches.begin() + static_cast<std::ptrdiff_t>(at));
  return queue.front();
}

PrefixMask PrefixRota::in_page(PageId page) const {
  PrefixMask prefixes = 0;
  for (const unsigned at : SetBits{busy_}) prefixes |= lanes_[at].queue.in_page(page);
  return prefixes;
}

void PrefixRota::add(PrefixGroup ids, Staleness staleness) {
  if (ids.prefixes == 0) return;
  std::size_t at = std::ranges::find(lanes_, staleness, &Lane::staleness) - lanes_.begin();
  if (at == lanes_.size()) {
    at = lowest_bit(~busy_);
    if (at == most_lanes) {
      at = staleness.source % most_lanes;
    } else {
      lanes_.resize(std::max(lanes_.size(), at + 1));
      lanes_[at].staleness = staleness;
    }
  }
  lanes_[at].queue.add(ids);
  if (staleness.fate != Fate::working) lanes_[at].add_to_batch(ids);
  busy_ |= bit(at);
}

void PrefixRota::copy(const PrefixRota& other, PrefixGroup ids) {
  for (const unsigned at : SetBits{other.busy_}) {
    const Lane& lane = other.lanes_[at];
    add({ids.page, ids.prefixes & lane.queue.in_page(ids.page)}, lane.staleness);
  }
  lone_.add({ids.page, ids.prefixes & other.lone_.in_page(ids.page)});
}

void PrefixRota::add_to(PrefixSet& all) const {
  for (const unsigned at : SetBits{busy_}) {
    for (const auto& [page, prefixes] : lanes_[at].queue.set()) all.add({page, prefixes});
  }
}

void PrefixRota::remove(PrefixGroup ids) {
  lone_.remove(ids);
  for (const unsigned at : SetBits{busy_}) {
    lanes_[at].queue.remove(ids);
    if (lanes_[at].queue.empty()) busy_ &= ~bit(at);
  }
}

void PrefixRota::end_batches() {
  for (Lane& lane : lanes_) lane.end_batch();
}

PrefixGroup PrefixRota::next() {
  const std::uint64_t later = busy_ >> next_lane_ << next_lane_;
  const unsigned at = lowest_bit(later != 0 ? later : busy_);
  next_lane_ = at + 1;
  return lanes_[at].next();
}

void PrefixRota::set_mark() {
  for (Lane& lane : lanes_) lane.queue.set_mark();
}

bool PrefixRota::has_passed_mark() const {
  return std::ranges::all_of(lanes_, &PrefixQueue::has_passed_mark, &Lane::queue);
}

}  // namespace kestrel
