#include "core/decision/oscillation_watch.hpp"

#include <algorithm>

#include "core/decision/best_path.hpp"
#include "core/table/whereabouts.hpp"

namespace kestrel {
namespace {

constexpr unsigned yields_of_an_oscillation = 12;
constexpr Duration longest_cycle = Seconds{10};
// One prefix is enough to cure all those of its client and AS.
constexpr std::size_t most_suspects = 1024;

}  // namespace

void OscillationWatch::route_changed(const RouteChange& change) {
  if (change.lost || !change.had_route() || !change.has_route()) return;
  const Offer before = table_.offers[change.before];
  if (!table_.sources[before.source()].reflector_client) return;
  const Slot winner = table_.offers[change.after].source();
  const Source& other = table_.sources[winner];
  if (winner == local_slot || other.relationship != Relationship::internal ||
      other.reflector_client || before.attributes().path().empty() ||
      !loses_after_med(table_, change.before, change.after)) {
    return;
  }
  const PrefixId id = first_of(change.group);
  if (suspects_.size() >= most_suspects && !suspects_.contains(id)) return;
  Suspect& suspect = suspects_[id];
  const Culprit culprit{before.source(), before.attributes().path().front()};
  if (suspect.culprit != culprit) suspect = {culprit};
  suspect.has_yielded = wants_look_ = true;
}

PrefixMask OscillationWatch::ids_in_use(PageId page) const {
  PrefixMask in_use = 0;
  for (auto it = suspects_.lower_bound(prefix_id(page, 0));
       it != suspects_.end() && page_of(it->first) == page; ++it) {
    in_use |= bit(place_of(it->first));
  }
  return in_use;
}

std::vector<OscillationWatch::Culprit> OscillationWatch::look(Instant now) {
  std::vector<Culprit> found;
  if (suspects_.empty() || (!wants_look_ && now < next_purge_)) return found;
  next_purge_ = now + Seconds{1};
  wants_look_ = false;
  for (auto& [id, suspect] : suspects_) {
    if (now > suspect.yielded_at + longest_cycle) suspect.yields = 0;
    if (std::exchange(suspect.has_yielded, false)) {
      ++suspect.yields;
      suspect.yielded_at = now;
    }
    if (suspect.yields < yields_of_an_oscillation) continue;
    wants_look_ = true;
    if (std::ranges::count(found, suspect.culprit) == 0 && keeps_another_down(id, suspect.culprit))
      found.push_back(suspect.culprit);
  }
  std::erase_if(suspects_, [&](const auto& entry) {
    const Suspect& suspect = entry.second;
    return suspect.yields == 0 || std::ranges::count(found, suspect.culprit) != 0;
  });
  return found;
}

// Without that, the winner only flaps.
bool OscillationWatch::keeps_another_down(PrefixId id, Culprit culprit) const {
  const OfferId clients = offer_of(table_, id, culprit.client);
  if (clients == OfferId::none) return false;
  for (std::size_t slot = 1; slot < table_.sources.size(); ++slot) {
    const Source& source = table_.sources[slot];
    if (source.relationship != Relationship::internal || source.reflector_client) continue;
    const OfferId other = offer_of(table_, id, static_cast<Slot>(slot));
    if (other != OfferId::none && beats_on_med(table_, clients, other)) return true;
  }
  return false;
}

}  // namespace kestrel
