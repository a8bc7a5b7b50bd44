#include "core/forecast/filter_forecast.hpp"

#include "core/flowspec/border.hpp"

namespace kestrel {

void FilterForecast::Surroundings::add_cover(const std::optional<flow::Cover>& route) {
  if (route && (!cover || cover->prefix.length() < route->prefix.length())) cover = route;
}

void FilterForecast::Surroundings::add_inside(const std::optional<flow::Cover>& route) {
  if (!route) return;
  has_others_inside |= inside.value_or(route->asn) != route->asn;
  inside = route->asn;
}

bool FilterForecast::Surroundings::allow(const flow::Claim& claim) const {
  return cover && cover->allows(claim) && !has_others_inside &&
         inside.value_or(claim.asn) == claim.asn;
}

FilterForecast::FilterForecast(const FlowRouter& flows, Selection selection, Forecast& forecast,
                               OnMove on_move)
    : flows_{flows}, selection_{selection}, forecast_{forecast}, on_move_{std::move(on_move)} {
  for (const auto& [match, entry] : flows.table().entries()) {
    if (const auto& destination = match.destination()) {
      destinations_[destination->prefix];
      lengths_[match.family()].insert(destination->prefix.length());
    }
  }
  if (!destinations_.empty()) forecast.follow_givers(std::bind_front(&FilterForecast::note, this));
}

void FilterForecast::note(const Prefix& prefix, std::optional<Forecast::Giver> before,
                          std::optional<Forecast::Giver> after) {
  const auto as_cover = [&](Forecast::Giver giver) {
    return flow::Cover{prefix, giver.first_as, giver.neighbor};
  };
  const std::optional<flow::Cover> old = before.transform(as_cover);
  const std::optional<flow::Cover> next = after.transform(as_cover);
  for (auto inner = destinations_.lower_bound(prefix);
       inner != destinations_.end() && prefix.contains(inner->first); ++inner) {
    inner->second.before.add_cover(old);
    inner->second.after.add_cover(next);
  }
  for (const unsigned length : lengths_[prefix.family()]) {
    if (length >= prefix.length()) break;
    const auto outer = destinations_.find(Prefix{prefix.address(), length});
    if (outer == destinations_.end()) continue;
    outer->second.before.add_inside(old);
    outer->second.after.add_inside(next);
  }
}

// A lower limit takes the last rules that are counted, and a higher one the first that wait.
void FilterForecast::find_senders() {
  for (const SessionFate& fate : forecast_.fates()) {
    if (!fate.successor || !fate.successor->session.flowspec) continue;
    const auto found = flows_.exchanges().find(fate.neighbor->slot());
    if (found == flows_.exchanges().end()) continue;
    const FlowRouter::Exchange& exchange = found->second;
    const std::size_t limit = fate.successor->max_filters;
    Sender& sender = senders_[found->first];
    sender.families = fate.successor->session.families;
    sender.has_room = exchange.counted.size() <= limit;
    const std::set<flow::Match>& divided = sender.has_room ? exchange.waiting : exchange.counted;
    const std::size_t room = sender.has_room ? limit - exchange.counted.size() : limit;
    if (room < divided.size())
      sender.first_over_limit = *std::next(divided.begin(), static_cast<std::ptrdiff_t>(room));
  }
}

std::optional<flow::RuleOffer> FilterForecast::future_of(const flow::Match& match,
                                                         flow::RuleOffer offer) const {
  if (offer.source == local_slot) return offer;
  const auto found = senders_.find(offer.source);
  const ImportProfile* profile = forecast_.import_profile_of(offer.source);
  if (found == senders_.end() || profile == nullptr) return std::nullopt;
  const Sender& sender = found->second;
  if (!sender.families[match.family()]) return std::nullopt;
  const bool is_late = sender.first_over_limit && !(match < *sender.first_over_limit);
  offer.is_over_limit =
      sender.has_room ? offer.is_over_limit && is_late : offer.is_over_limit || is_late;
  flow::assess(match, *profile, offer);
  return offer;
}

std::optional<Slot> FilterForecast::best_of(std::span<const flow::RuleOffer> offers,
                                            Surroundings Views::* view) const {
  const flow::RuleOffer* best = nullptr;
  for (const flow::RuleOffer& offer : offers) {
    if (offer.rejection != nullptr) continue;
    if (offer.claim) {
      const auto views = destinations_.find(offer.claim->destination);
      if (views == destinations_.end() || !(views->second.*view).allow(*offer.claim)) continue;
    }
    if (best == nullptr || flow::is_preferred(offer, *best, selection_.sources())) best = &offer;
  }
  return best == nullptr ? std::nullopt : std::optional{best->source};
}

bool FilterForecast::judge_next() {
  const flow::RuleTable::Entries& entries = flows_.table().entries();
  const auto next = last_ ? entries.upper_bound(*last_) : entries.begin();
  if (next == entries.end()) return false;
  if (!last_) find_senders();
  const auto& [match, entry] = *next;
  last_ = match;
  std::vector<flow::RuleOffer> futures;
  for (const flow::RuleOffer& offer : entry.offers) {
    if (auto future = future_of(match, offer)) futures.push_back(std::move(*future));
  }
  const std::optional<Slot> from = best_of(entry.offers, &Views::before);
  const std::optional<Slot> to = best_of(futures, &Views::after);
  if (from != to) {
    rules_.count(from.has_value(), to.has_value(), true, 1);
    on_move_(match, from, to);
  }
  return true;
}

}  // namespace kestrel
