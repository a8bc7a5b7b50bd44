// Times the gaps that a router leaves by choice: it withdraws a route although it has a backup.
#include <algorithm>

#include "check/replay.hpp"

namespace history {
namespace {

constexpr Millis longest_ordinary_wait = 1'000;
// A swamped router may wait 5 s, and then has the 5 s that promise 2 allows for the work.
constexpr Millis longest_gap = 10'000;

}  // namespace

// Called as a route is announced. One that never comes back is found at the next checkpoint.
void RouterReplay::judge_gap(PrefixId prefix, std::size_t link) {
  const Millis withdrawn = advertisement(prefix, link).withdrawn;
  if (withdrawn == forever || self_.links[link].relation == Relation::colleague) return;
  const Periods& stalls = feeds_[feed_of_link_[link]].end->stalls;
  const Millis decided = stalls.rewind(withdrawn, record_.settings.deadline());
  if (!was_owed_throughout(prefix, link, decided)) return;
  const Millis gap = stalls.time_outside(withdrawn, now_);
  const auto where = [&] {
    return fmt::format("{} keeps {} from {}", self_.name, scenario_.prefixes.text(prefix),
                       neighbor_name(link));
  };
  findings_.count(Tally::backups_withheld);
  if (gap > longest_ordinary_wait) findings_.count(Tally::backups_withheld_for_long);
  findings_.measure(Figure::backup_withheld, gap, withdrawn, where);
  if (gap <= longest_gap) return;
  findings_.broke(Rule::backup_withheld, withdrawn,
                  [&] { return fmt::format("{} for {} ms", where(), gap); });
}

// Whichever of its offers the router had read by then, its choice was one for that neighbor.
bool RouterReplay::was_owed_throughout(PrefixId prefix, std::size_t link, Millis since) const {
  const OfferList& offers = offers_[prefix];
  return std::ranges::any_of(offers, [&](const Offer& backup) {
    return stood_throughout(backup, since, now_) &&
           std::ranges::all_of(offers, [&](const Offer& offer) {
             return offer.until < since || backup.rank < offer.rank ||
                    is_for(offer, self_.links[link]);
           });
  });
}

bool RouterReplay::is_for(const Offer& offer, const Link& to) const {
  return may_export(self_, offer.rank, to) &&
         std::ranges::count(routes_.path_of(offer.route), scenario_.routers[to.neighbor].asn) == 0;
}

}  // namespace history
