#include "core/import/originator.hpp"

#include <algorithm>
#include <iterator>
#include <limits>
#include <tuple>

#include "core/import/import_policy.hpp"

namespace kestrel {
namespace {

constexpr std::size_t prefixes_in_a_step = 512;
constexpr std::size_t changes_in_a_slice = 4096;
// Comparing is far less work than changing, and most of a reload.
constexpr std::size_t comparisons_for_a_row = 8;

using Prefixes = std::span<const Prefix>;

auto key(const OriginatedGroup& of) { return std::tie(of.communities, of.large_communities); }

void subtract(Prefixes some, Prefixes others, std::vector<Prefix>& difference) {
  difference.clear();
  if (some.empty()) return;
  const Prefixes nearby{std::ranges::lower_bound(others, some.front()), others.end()};
  if (std::ranges::equal(some, nearby.first(std::min(some.size(), nearby.size())))) return;
  std::ranges::set_difference(some, nearby, std::back_inserter(difference));
}

}  // namespace

void Originator::run_slice(std::size_t rows_in_a_slice) {
  const std::size_t most_compared = comparisons_for_a_row * rows_in_a_slice;
  for (std::size_t compared = 0, changed = 0;
       compared < most_compared && changed < changes_in_a_slice && is_walking();) {
    difference_.clear();
    compared += 1 + step();
    if (!difference_.empty()) changed += 1 + difference_.size();
  }
  batch_.apply(local_slot);
  if (!is_walking() && live_.has_changes()) follow_live_routes();
}

bool Originator::is_listed(const Prefix& prefix) const {
  const OfferId offer = own_offer(prefix);
  return offer != OfferId::none && !offered_live_.contains(prefix) &&
         table_.offers[offer].assessment().reach != Reach::default_route_takers;
}

void Originator::follow_live_routes() {
  for (std::size_t done = 0; done < prefixes_in_a_step && live_.has_changes(); ++done) {
    const Prefix prefix = live_.take_change();
    if (is_listed(prefix)) continue;
    if (const LiveRoute* route = live_.find(prefix)) {
      offered_live_.insert(prefix);
      pack_own(route->attributes, offer_words_);
    } else if (offered_live_.erase(prefix) > 0) {
      offer_words_.clear();
      if (prefix.length() == 0 && wants_default(*applied_)) pack_default(offer_words_);
    } else {
      continue;
    }
    enter({&prefix, 1}, offer_words_);
  }
  batch_.apply(local_slot);
}

// A prefix that leaves the list keeps its offer until its live route replaces it, if it has one.
bool Originator::hand_over(const Prefix& prefix) {
  if (live_.find(prefix) == nullptr) return false;
  offered_live_.insert(prefix);
  live_.note_change(prefix);
  return true;
}

// Additions come first, so a prefix that only changes its communities is never withdrawn.
std::size_t Originator::step() {
  if (!target_) target_ = std::exchange(next_, nullptr);
  const Config& walked = is_withdrawing_ ? *applied_ : *target_;
  if (group_ == walked.originated.size()) {
    batch_.apply(local_slot);
    group_ = counterpart_ = 0;
    if (is_withdrawing_) {
      offer_default_routes();
      applied_ = std::exchange(target_, nullptr);
    }
    is_withdrawing_ = !is_withdrawing_;
    return 0;
  }
  const OriginatedGroup& group = walked.originated[group_];
  const std::size_t count = std::min(prefixes_in_a_step, group.prefixes.size() - position_);
  subtract(Prefixes{group.prefixes}.subspan(position_, count),
           counterpart(is_withdrawing_ ? *target_ : *applied_, group), difference_);
  if (is_withdrawing_ && !difference_.empty()) {
    const Offer::Words own = offer_for(group);
    std::erase_if(difference_, [&](const Prefix& prefix) {
      return !is_offered(prefix, own) || hand_over(prefix);
    });
  }
  if (!is_withdrawing_ && !offered_live_.empty()) {
    for (const Prefix& prefix : difference_) offered_live_.erase(prefix);
  }
  if (!difference_.empty()) enter(difference_, is_withdrawing_ ? Offer::Words{} : offer_for(group));
  position_ += count;
  if (position_ == group.prefixes.size()) {
    position_ = 0;
    ++group_;
  }
  return count;
}

// The prefixes that `config` originates with the same communities as `group`. Groups must be asked
// for in their order.
Prefixes Originator::counterpart(const Config& config, const OriginatedGroup& group) {
  for (; counterpart_ < config.originated.size(); ++counterpart_) {
    const OriginatedGroup& other = config.originated[counterpart_];
    const auto order = key(other) <=> key(group);
    if (order == 0) return other.prefixes;
    if (order > 0) break;
  }
  return {};
}

// Only installed routes are advertised, so it is a real one; but it loses to any learned default.
void Originator::offer_default_routes() {
  const bool is_wanted = wants_default(*target_);
  pack_default(offer_words_);
  for (const Family family : all_families) {
    const Prefix prefix = Prefix::default_route(family);
    if (is_wanted && own_offer(prefix) == OfferId::none) enter({&prefix, 1}, offer_words_);
    if (!is_wanted && is_offered(prefix, offer_words_)) enter({&prefix, 1}, {});
  }
}

void Originator::enter(Prefixes prefixes, Offer::Words offer) {
  for (const Family family : all_families) {
    nlri_.clear();
    for (const Prefix& prefix : prefixes) {
      if (prefix.family() == family) encode(prefix, nlri_);
    }
    batch_.announce({family, nlri_.bytes()}, offer);
  }
  if (batch_.is_full()) batch_.apply(local_slot);
}

void Originator::pack_own(const Attributes& attributes, std::vector<std::uint32_t>& offer) {
  const Reach widest =
      attributes.has(Community::blackhole) ? Reach::blackhole_takers : Reach::everyone;
  const Assessment assessment{.preference = std::numeric_limits<std::uint32_t>::max(),
                              .reach = limit_by_communities(widest, attributes)};
  Offer::pack(assessment, attributes, nullptr, {}, offer);
}

void Originator::pack_default(std::vector<std::uint32_t>& offer) {
  Offer::pack({.reach = Reach::default_route_takers}, Attributes{}, nullptr, {}, offer);
}

bool Originator::wants_default(const Config& config) {
  return std::ranges::any_of(config.neighbors, &NeighborConfig::default_route);
}

Offer::Words Originator::offer_for(const OriginatedGroup& group) {
  pack_own(group.attributes(), offer_words_);
  return offer_words_;
}

OfferId Originator::own_offer(const Prefix& prefix) const {
  const PrefixId id = table_.prefixes.find(prefix);
  if (id == PrefixIndex::absent) return OfferId::none;
  const RoutePage& page = table_.page(page_of(id));
  const RowIndex row = page.row_at(place_of(id));
  return row == no_row ? OfferId::none : page.offer(row, page.column_of(local_slot));
}

bool Originator::is_offered(const Prefix& prefix, Offer::Words offer) const {
  const OfferId current = own_offer(prefix);
  if (current == OfferId::none) return false;
  std::vector<std::uint32_t> fitted;
  const Label label = table_.prefixes.label(table_.prefixes.find(prefix));
  return std::ranges::equal(table_.offers[current].words(), Offer{offer}.fitted_to(label, fitted));
}

}  // namespace kestrel
