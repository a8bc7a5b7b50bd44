// Judges what `announce` and `withdraw` do. Their routes are also offers like any other, but the
// deadline for those is longer than most leases.
#include <algorithm>
#include <set>

#include "check/replay.hpp"

namespace history {
namespace {

// A router may have read its clock a little before it read the command.
constexpr Millis lease_slack = 500;

}  // namespace

void RouterReplay::follow(const Announcement& announcement, bool begins) {
  end_offer(announcement.prefix, 0, false);
  if (begins) begin_own_offer(announcement.prefix, announcement.communities);
}

void RouterReplay::judge_commanded_routes(const std::vector<TableGroup>& table, Millis began) {
  if (!record_.settings.features.commands) return;
  const Millis long_ago = timeline_.routers[id_].paused.rewind(began, grace);
  std::set<PrefixId> shown;
  for (const TableGroup& group : table) {
    if (group.learned_from != 0) continue;
    std::ranges::copy_if(group.prefixes, std::inserter(shown, shown.end()),
                         [&](PrefixId prefix) { return scenario_.is_commanded(prefix); });
  }
  const auto complain = [&](Rule rule, PrefixId prefix, const char* what) {
    findings_.broke(rule, now_, [&] {
      return fmt::format("{} {} {}", self_.name, what, scenario_.prefixes.text(prefix));
    });
  };
  std::set<PrefixId> unexplained = shown;
  for (const Announcement& announcement : announcements_) {
    if (announcement.from > now_) break;
    if (announcement.from < started_) continue;
    if (announcement.surely_over >= long_ago) unexplained.erase(announcement.prefix);
    if (announcement.surely_from < long_ago && announcement.until - lease_slack > now_ &&
        !shown.contains(announcement.prefix)) {
      complain(Rule::command_ignored, announcement.prefix, "does not originate");
    }
  }
  for (const PrefixId prefix : unexplained) {
    complain(Rule::announcement_outlasts, prefix, "still originates");
  }
}

// Called as a route is withdrawn. Nothing beats an own route, so there must have been a reason.
void RouterReplay::judge_commanded_withdrawal(PrefixId prefix, std::size_t link) {
  const Millis since = window_of(feed_of_link_[link], now_).since;
  const auto could_be_it = [&](const Offer& offer) {
    return offer.route == advertisement(prefix, link).route && offer.until >= since;
  };
  const auto offer = std::ranges::find_if(offers_[prefix], could_be_it);
  if (std::ranges::count_if(offers_[prefix], could_be_it) != 1 || offer->feed != 0) return;
  if (std::ranges::none_of(announcements_, [&](const Announcement& announcement) {
        return announcement.prefix == prefix && announcement.from == offer->from &&
               announcement.until - lease_slack > now_ && offer->stands();
      })) {
    return;
  }
  findings_.broke(Rule::command_ignored, now_, [&] {
    return fmt::format("{} withdraws {} from {}, although its announcement stands", self_.name,
                       scenario_.prefixes.text(prefix), neighbor_name(link));
  });
}

}  // namespace history
