#include "core/add_path/prefix_rota.hpp"

#include <algorithm>

namespace kestrel {
namespace {

// Each can take a bit for every prefix, so further sources share them.
constexpr std::size_t most_lanes = 8;

}  // namespace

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
  busy_ |= bit(at);
}

void PrefixRota::remove(PrefixGroup ids) {
  for (const unsigned at : SetBits{busy_}) {
    lanes_[at].queue.remove(ids);
    if (lanes_[at].queue.empty()) busy_ &= ~bit(at);
  }
}

PrefixGroup PrefixRota::next() {
  const std::uint64_t later = busy_ >> next_lane_ << next_lane_;
  const unsigned at = lowest_bit(later != 0 ? later : busy_);
  next_lane_ = at + 1;
  return lanes_[at].queue.front();
}

void PrefixRota::set_mark() {
  for (Lane& lane : lanes_) lane.queue.set_mark();
}

bool PrefixRota::has_passed_mark() const {
  return std::ranges::all_of(lanes_, &PrefixQueue::has_passed_mark, &Lane::queue);
}

}  // namespace kestrel
