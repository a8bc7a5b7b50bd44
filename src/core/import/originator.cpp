#include "core/import/originator.hpp"

#include <algorithm>
#include <iterator>
#include <limits>
#include <tuple>

#include "core/import/import_policy.hpp"
#include "core/import/own_default.hpp"
#include "core/import/shared_catalogs.hpp"
#include "core/policy/business_rules.hpp"
#include "core/policy/condition_marks.hpp"
#include "core/table/route_labels.hpp"
#include "core/table/whereabouts.hpp"

namespace kestrel {
namespace {

constexpr std::size_t prefixes_in_a_step = 512;
constexpr std::size_t fewest_changes_in_a_slice = 4096;
// Comparing is far less work than changing, and most of a reload.
constexpr std::size_t comparisons_for_a_row = 64;
constexpr std::size_t comparisons_for_a_live_route = 256;

using Prefixes = std::span<const Prefix>;

auto key(const OriginatedGroup& of) { return std::tie(of.communities, of.large_communities); }

void subtract(Prefixes some, Prefixes others, std::vector<Prefix>& difference) {
  difference.clear();
  if (some.empty() || (some.data() == others.data() && some.size() <= others.size())) return;
  const Prefixes nearby{std::ranges::lower_bound(others, some.front()), others.end()};
  if (std::ranges::equal(some, nearby.first(std::min(some.size(), nearby.size())))) return;
  std::ranges::set_difference(some, nearby, std::back_inserter(difference));
}

bool is_default_route(const Prefix& prefix) { return prefix.length() == 0; }

bool generates(const Config& config, DefaultRoute when) {
  return std::ranges::count(config.neighbors, when, &NeighborConfig::default_route) != 0;
}

bool lists(const Config& config, const Prefix& prefix) {
  return std::ranges::any_of(config.originated, [&](const OriginatedGroup& group) {
    return std::ranges::binary_search(Prefixes{group.prefixes}, prefix);
  });
}

}  // namespace

void Originator::run_slice(std::size_t rows_in_a_slice) {
  if (!is_walking() && has_room_again()) offer_all_again();
  const std::size_t most_compared = comparisons_for_a_row * rows_in_a_slice;
  const std::size_t most_changed = std::max(fewest_changes_in_a_slice, rows_in_a_slice);
  for (std::size_t compared = 0, changed = 0;
       compared < most_compared && changed < most_changed && is_walking();) {
    difference_.clear();
    compared += 1 + step();
    if (!difference_.empty()) changed += 1 + difference_.size();
  }
  if (are_defaults_outdated()) offer_default_routes(*applied_);
  apply_batch();
  if (live_.has_changes()) follow_live_routes(most_compared);
  if (may_originate_default_) follow_exits();
}

bool Originator::has_exit(Family family, std::optional<Slot> without) const {
  return has_providers_default(table_, family, without);
}

std::vector<std::uint32_t> Originator::reranked_default(Family family) const {
  std::vector<std::uint32_t> offer = own_offer(Prefix::default_route(family));
  if (!rank_own_default(offer, has_exit(family))) offer.clear();
  return offer;
}

bool Originator::are_exits_outdated() const {
  return std::ranges::any_of(all_families,
                             [this](Family family) { return !reranked_default(family).empty(); });
}

void Originator::follow_exits() {
  for (const Family family : all_families) {
    const std::vector<std::uint32_t> offer = reranked_default(family);
    if (offer.empty()) continue;
    const Prefix prefix = Prefix::default_route(family);
    enter({&prefix, 1}, offer);
    apply_batch();
  }
}

void Originator::set_target(std::shared_ptr<const Config> config) {
  next_ = std::move(config);
  review_awaiting_list();
}

void Originator::review_awaiting_list() {
  for (const Prefix& prefix : std::exchange(awaiting_list_, {})) live_.note_change(prefix);
}

void Originator::apply_batch() {
  if (!batch_.apply(local_slot)) prefixes_when_full_ = table_.prefixes.size();
}

void Originator::offer_all_again() {
  prefixes_when_full_ = 0;
  target_ = applied_;
  pass_ = Pass::adding;
  offers_all_anew_ = true;
  for (const Prefix& prefix : offered_live_) live_.note_change(prefix);
}

bool Originator::is_listed(const Prefix& prefix) const {
  const std::vector<std::uint32_t> offer = own_offer(prefix);
  return !offer.empty() && !offered_live_.contains(prefix) &&
         Offer{offer}.assessment().reach != Reach::default_route_takers;
}

bool Originator::stays_listed(const Prefix& prefix) const {
  return is_listed(prefix) && (!is_walking() || lists(*coming_list(), prefix));
}

void Originator::follow_live_routes(std::size_t most_compared) {
  const Config* const coming = coming_list();
  for (std::size_t compared = 0; compared < most_compared && live_.has_changes();) {
    compared += comparisons_for_a_live_route;
    const Prefix prefix = live_.take_change();
    if (is_listed(prefix)) continue;
    if (const LiveRoute* route = live_.find(prefix)) {
      offered_live_.insert(prefix);
      pack_own(route->attributes, offer_words_, is_default_route(prefix));
    } else {
      if (!offered_live_.contains(prefix)) continue;
      if (coming != nullptr) compared += coming->originated.size();
      if (coming != nullptr && lists(*coming, prefix)) {
        awaiting_list_.insert(prefix);
        continue;
      }
      offered_live_.erase(prefix);
      offer_words_.clear();
      if (prefix.length() == 0) {
        pack_default(coming != nullptr ? *coming : *applied_, provided_[prefix.family()],
                     offer_words_);
      }
    }
    enter({&prefix, 1}, offer_words_);
  }
  apply_batch();
}

// A prefix that leaves the list keeps its offer until its live route replaces it, if it has one.
bool Originator::hand_over(const Prefix& prefix) {
  if (live_.find(prefix) == nullptr) return false;
  offered_live_.insert(prefix);
  live_.note_change(prefix);
  return true;
}

// Returns how many prefixes it compared, and leaves those that differ in `difference_`.
std::size_t Originator::step() {
  if (!target_) begin_walk();
  const bool is_withdrawing = pass_ == Pass::withdrawing;
  const Config& walked = is_withdrawing ? *applied_ : *target_;
  if (group_ == walked.originated.size()) {
    if (pass_ == Pass::cutting && !cutter_.finish_some()) return most_entries;
    end_pass();
    return 0;
  }
  const OriginatedGroup& group = walked.originated[group_];
  const std::size_t count = std::min(prefixes_in_a_step, group.prefixes.size() - position_);
  const Prefixes unchanged = offers_all_anew_ && !is_withdrawing
                                 ? Prefixes{}
                                 : counterpart(is_withdrawing ? *target_ : *applied_, group);
  subtract(Prefixes{group.prefixes}.subspan(position_, count), unchanged, difference_);
  if (!difference_.empty()) is_withdrawing ? withdraw_difference(group) : offer_difference(group);
  position_ += count;
  if (position_ == group.prefixes.size()) {
    position_ = 0;
    ++group_;
  }
  return count;
}

void Originator::begin_walk() {
  target_ = std::exchange(next_, nullptr);
  pass_ = Pass::cutting;
  const bool cuts = cuts_catalogs(*target_);
  offers_all_anew_ = std::exchange(cuts_catalogs_, cuts) != cuts;
  if (cuts || !offers_all_anew_) return;
  for (const auto& catalog : table_.catalogs.all()) {
    if (catalog) catalog->own_offer.clear();
  }
}

void Originator::end_pass() {
  apply_batch();
  group_ = counterpart_ = 0;
  if (pass_ == Pass::cutting) {
    const bool may_change = !applied_->originated.empty() && std::exchange(has_additions_, false);
    pass_ = may_change ? Pass::changing : Pass::withdrawing;
  } else if (pass_ == Pass::changing) {
    pass_ = Pass::withdrawing;
  } else if (std::exchange(has_additions_, false)) {
    pass_ = Pass::adding;
  } else {
    offer_default_routes(*target_);
    applied_ = std::exchange(target_, nullptr);
    review_awaiting_list();
  }
}

void Originator::withdraw_difference(const OriginatedGroup& group) {
  std::vector<std::uint32_t> own_default;
  pack_own(group.attributes(), own_default, true);
  const Offer::Words own = offer_for(group);
  std::erase_if(difference_, [&](const Prefix& prefix) {
    return !is_offered(prefix, is_default_route(prefix) ? own_default : own) || hand_over(prefix);
  });
  for (const Prefix& prefix : difference_) {
    for (const Home home : homes_of_prefix(table_, table_.prefixes.find(prefix)))
      table_.catalogs[home.catalog].unwanted.add(home.entry);
  }
  enter(difference_, {});
}

void Originator::offer_difference(const OriginatedGroup& group) {
  if (pass_ == Pass::cutting) {
    has_additions_ = true;
    if (cuts_catalogs_) cutter_.add(difference_, Offer{offer_for(group)});
    return;
  }
  if (pass_ == Pass::changing) {
    const auto is_new = [&](const Prefix& prefix) { return own_offer(prefix).empty(); };
    has_additions_ |= std::erase_if(difference_, is_new) > 0;
  }
  if (!offered_live_.empty()) {
    for (const Prefix& prefix : difference_) offered_live_.erase(prefix);
  }
  for (const Prefix& prefix : difference_) {
    if (is_default_route(prefix)) enter({&prefix, 1}, offer_for(group, true));
  }
  std::erase_if(difference_, is_default_route);
  enter(difference_, offer_for(group));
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
void Originator::offer_default_routes(const Config& config) {
  follows_providers_ = generates(config, DefaultRoute::while_provider);
  provided_ = provided_families(table_.sources);
  for (const Family family : all_families) {
    const Prefix prefix = Prefix::default_route(family);
    pack_default(config, provided_[family], offer_words_);
    const std::vector<std::uint32_t> present = own_offer(prefix);
    const bool is_originated =
        !present.empty() && Offer{present}.assessment().reach != Reach::default_route_takers;
    if (!is_originated && present != offer_words_) enter({&prefix, 1}, offer_words_);
  }
}

void Originator::enter(Prefixes prefixes, Offer::Words offer) {
  may_originate_default_ |=
      !offer.empty() && Offer{offer}.assessment().preference == own_default_preference;
  for (const Family family : all_families) {
    nlri_.clear();
    for (const Prefix& prefix : prefixes) {
      if (prefix.family() == family) encode(prefix, nlri_);
    }
    batch_.announce({family, nlri_.bytes()}, offer);
  }
  if (batch_.is_full()) apply_batch();
}

void Originator::pack_own(const Attributes& attributes, std::vector<std::uint32_t>& offer,
                          bool is_default) {
  // A default route would offer transit to providers and peers.
  const Reach usual = is_default ? Reach::customers : Reach::everyone;
  const Reach of_blackhole = is_default ? Reach::internal : Reach::blackhole_takers;
  const Reach widest = attributes.has(Community::blackhole) ? of_blackhole : usual;
  const bool yields_at_colleagues = is_default || standby_mark_of(attributes.large_communities);
  const Assessment assessment{.preference = yields_at_colleagues
                                                ? own_default_preference
                                                : std::numeric_limits<std::uint32_t>::max(),
                              .reach = limit_by_communities(widest, attributes)};
  Offer::pack(assessment, attributes, nullptr, {}, offer);
}

void Originator::pack_default(const Config& config, bool has_provider,
                              std::vector<std::uint32_t>& offer) {
  const bool is_conditional = generates(config, DefaultRoute::while_provider);
  offer.clear();
  if (!generates(config, DefaultRoute::always) && !(is_conditional && has_provider)) return;
  const Assessment assessment{.reach = Reach::default_route_takers,
                              .lacks_provider = is_conditional && !has_provider};
  Offer::pack(assessment, Attributes{}, nullptr, {}, offer);
}

PerFamily<bool> Originator::provided_families(std::span<const Source> sources) {
  PerFamily<bool> provided;
  for (const Source& source : sources) {
    if (source.relationship != Relationship::provider || !source.is_eligible()) continue;
    for (const Family family : all_families) provided[family] |= source.accepted_of[family] != 0;
  }
  return provided;
}

Offer::Words Originator::offer_for(const OriginatedGroup& group, bool is_default) {
  pack_own(group.attributes(), offer_words_, is_default);
  return offer_words_;
}

std::vector<std::uint32_t> Originator::own_offer(const Prefix& prefix) const {
  const PrefixId id = table_.prefixes.find(prefix);
  if (id == PrefixIndex::absent) return {};
  const OfferId offer = offer_of(table_, id, local_slot);
  if (offer == OfferId::none) return {};
  const Offer stored = table_.offers[offer];
  std::vector<std::uint32_t> whole;
  stored.spelled_out(label_of(table_, offer, id), whole);
  return whole;
}

bool Originator::is_offered(const Prefix& prefix, Offer::Words offer) const {
  std::vector<std::uint32_t> own = own_offer(prefix);
  if (is_default_route(prefix)) rank_own_default(own, false);
  return std::ranges::equal(own, offer);
}

}  // namespace kestrel
