#include "core/output/ceilings.hpp"

namespace kestrel {
namespace {

// The one under way, and a whole one.
constexpr std::uint8_t laps_to_wait = 2;

}  // namespace

// Since it last held more than now, the neighbor may have lowered its limit.
void Ceilings::begin_walk(SlotMask recipients) {
  for (const unsigned position : SetBits{recipients & ~walked_ & ~exempt_})
    all_[position].most = static_cast<std::uint32_t>(holdings_.count(position));
}

SlotMask Ceilings::set_walked(SlotMask recipients, bool is_overdue) {
  const SlotMask freed = starved_ & ~recipients;
  exempt_ |= freed;
  recipients &= ~exempt_;
  starved_ = (starved_ | (is_overdue ? waiting_ : 0)) & recipients;
  begin_walk(recipients);
  waiting_ &= ~(recipients ^ walked_);  // so that their laps are counted from the walk's end
  cleared_ &= ~recipients;
  walked_ = recipients;
  return freed;
}

void Ceilings::end_lap_of_stays() {
  stays_ = {stays_[0] | stays_[1], stays_[2], 0};
  for (const unsigned position : SetBits{waiting_}) {
    if (all_[position].laps_of_stays != 0) --all_[position].laps_of_stays;
  }
}

void Ceilings::end_lap_of_replacements(SlotMask recipients) {
  for (const unsigned position : SetBits{waiting_ & recipients}) {
    Ceiling& its = all_[position];
    if (its.laps_of_stays == 0 && its.laps_of_replacements != 0) --its.laps_of_replacements;
  }
}

void Ceilings::review(SlotMask ready, Pending pending) {
  for (const unsigned position : SetBits{ready}) {
    Ceiling& its = all_[position];
    its.most = std::max(its.most, static_cast<std::uint32_t>(holdings_.count(position)));
    its.taken = 0;
  }
  stays_[0] &= pending.withdrawals | pending.unfiltered_replacements;
  cleared_ &= pending.listed_additions;
  exempt_ &= pending.listed_additions;
  waiting_ &= pending.listed_additions;
  for (const unsigned position : SetBits{waiting_}) {
    const Ceiling& its = all_[position];
    if (its.laps_of_stays == 0 &&
        (its.laps_of_replacements == 0 || (pending.unfiltered_replacements & bit(position)) == 0))
      cleared_ |= bit(position) & ~walked_;
    if (has_room(position, its.wanted)) stopped_ &= ~bit(position);
  }
  limited_ = (walked_ | stays_[1] | stays_[2] | pending.unfiltered_replacements) & ~cleared_;
  waiting_ &= limited_;
  stopped_ &= waiting_;
}

bool Ceilings::take_room(unsigned position, unsigned prefixes) {
  if (prefixes != 0 && !has_room(position, prefixes)) return false;
  all_[position].taken += prefixes;
  return true;
}

void Ceilings::stop(unsigned position, unsigned prefixes) {
  stopped_ |= bit(position);
  Ceiling& its = all_[position];
  its.wanted = prefixes;
  if ((waiting_ & bit(position)) == 0) its.laps_of_stays = its.laps_of_replacements = laps_to_wait;
  waiting_ |= bit(position);
}

void Ceilings::remove_recipient(unsigned position) {
  all_[position] = {};
  for (SlotMask* mask : {&walked_, &starved_, &exempt_, &limited_, &stopped_, &waiting_, &cleared_})
    *mask &= ~bit(position);
  for (SlotMask& mask : stays_) mask &= ~bit(position);
}

}  // namespace kestrel
