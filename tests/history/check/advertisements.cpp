// Judges what a router sends: each announcement when it is made, and how long it is left standing.
#include <algorithm>

#include "check/attributes.hpp"
#include "check/replay.hpp"

namespace history {

void RouterReplay::send(std::uint32_t feed, const Event& event) {
  Feed& out = feeds_[feed];
  if (out.end->opened < started_) return;  // the last words of the process before this one
  ByteView stream = event.payload();
  for (ByteView message; !(message = take_message(stream)).empty();) {
    findings_.count(Tally::messages);
    if (!is_about_routes(message)) continue;
    // A full buffer can hold a connection's last words back until its successor is in use.
    const std::uint32_t in_use = feed_of_link_[out.link];
    const bool replaced = in_use != 0 && feeds_[in_use].end->first_update > out.end->first_update;
    if (now_ <= out.connection->ended() && in_use != feed && !replaced) {
      retire_all(out.link);
      feed_of_link_[out.link] = feed;
    }
    for (Update& update : decode(out.said, message)) {
      if (feed_of_link_[out.link] == feed) {
        for (const PrefixId prefix : update.withdrawn) withdraw(prefix, out.link);
      }
      if (type_of(message) == MessageType::groups)
        findings_.count(Tally::advertised_by_group, update.announced.size());
      if (!update.announced.empty()) announce(feed, std::move(update));
    }
  }
}

void RouterReplay::announce(std::uint32_t feed, Update update) {
  const std::size_t link = feeds_[feed].link;
  findings_.count(Tally::advertisements, update.announced.size());
  const auto complain = [&](Rule rule, const char* why) {
    findings_.broke(rule, now_, [&] {
      return fmt::format("{} sends {} [{}] to {}: {}", self_.name,
                         scenario_.prefixes.text(update.announced[0]), fmt::join(update.path, " "),
                         neighbor_name(link), why);
    });
  };
  if (const char* fault = fault_in_attributes(record_, id_, self_.links[link], update)) {
    complain(Rule::wrong_attributes, fault);
  }
  if (self_.links[link].relation != Relation::colleague) {
    if (update.path.empty() || update.path[0] != self_.asn) {
      complain(Rule::malformed, "the path does not start with its AS");
      return;
    }
    if (std::ranges::count(update.path, scenario_.routers[self_.links[link].neighbor].asn) > 0) {
      complain(Rule::forbidden_export, "that neighbor is in the path");
    }
    if (std::ranges::count(update.communities, Community{self_.asn, 1, 1}) > 0) {
      complain(Rule::forbidden_export, "the member's internal tag is still on it");
    }
    update.path.erase(update.path.begin());
  }
  if (std::ranges::count(update.path, self_.asn) > 0) {
    complain(Rule::own_network_in_path, "its own AS was in the path already");
    return;
  }
  const Advertisement sent{.route = route_of(update.path, update.communities),
                           .next_hop_digest = update.next_hop_digest};
  const Window window = window_of(feed, now_);
  for (const PrefixId prefix : update.announced) judge_announcement(feed, prefix, sent, window);
}

void RouterReplay::judge_announcement(std::uint32_t feed, PrefixId prefix, Advertisement sent,
                                      Window window) {
  const std::size_t link = feeds_[feed].link;
  const RouteId route = sent.route;
  const Backing backing = find_backing(
      prefix, window, [&](const Offer& offer) { return offer.route == route; },
      [&](const Offer& offer) { return may_export(self_, offer.rank, self_.links[link]); });
  const auto complain = [&](Rule rule, const char* why, const Offer* offer) {
    findings_.broke(rule, now_, [&] {
      return fmt::format("{} passes on {} {} to {}: {} {}", self_.name,
                         scenario_.prefixes.text(prefix), routes_.describe(route),
                         neighbor_name(link), why, describe(offer));
    });
  };
  if (!backing.offered) {
    complain(predates_crash(prefix, routes_.path_id_of(route)) ? Rule::route_from_before_crash
                                                               : Rule::not_installed,
             "it has no such offer; its best is", best_standing(offers_[prefix]));
  } else if (backing.best == nullptr) {
    complain(Rule::forbidden_export, "not for that neighbor; its best is",
             best_standing(offers_[prefix]));
  } else if (backing.better != nullptr) {
    complain(Rule::not_installed, "it must have installed", backing.better);
  }
  if (feed_of_link_[link] != feed) return;
  Advertisement& held = advertisement(prefix, link);
  if (held.route == route && held.next_hop_digest == sent.next_hop_digest &&
      backing.best != nullptr && !is_released() && was_unrivalled(prefix, *backing.best, window)) {
    complain(Rule::needless_repeat, "it has sent that already, and always had", backing.best);
  }
  judge_gap(prefix, link);
  retire(prefix, link);
  held = sent;
  if (backing.latest == nullptr || backing.latest->stands()) return;
  const ConnectionEnd* source = feeds_[backing.latest->feed].end;
  held.orphaned = backing.latest->until;
  held.by_loss = source != nullptr && source->lost == backing.latest->until;
}

bool RouterReplay::was_unrivalled(PrefixId prefix, const Offer& offer, Window window) const {
  window.links_since = window.since;
  return stood_throughout(offer, window) &&
         std::ranges::none_of(offers_[prefix], [&](const Offer& rival) {
           return rival.rank < offer.rank && rival.until >= window.since;
         });
}

void RouterReplay::orphan_advertisements(PrefixId prefix, RouteId route, bool by_loss) {
  for (std::size_t link = 0; link < self_.links.size(); ++link) {
    Advertisement& held = advertisement(prefix, link);
    if (held.route != route || held.orphaned != forever) continue;
    const bool still_backed = std::ranges::any_of(offers_[prefix], [&](const Offer& offer) {
      return offer.route == route && offer.stands() &&
             may_export(self_, offer.rank, self_.links[link]);
    });
    if (!still_backed) held = {route, now_, by_loss, held.next_hop_digest};
  }
}

void RouterReplay::adopt_advertisements(PrefixId prefix, const Offer& offer) {
  for (std::size_t link = 0; link < self_.links.size(); ++link) {
    if (advertisement(prefix, link).route == offer.route &&
        may_export(self_, offer.rank, self_.links[link])) {
      stop_clock(prefix, link);
    }
  }
}

// Promise 2's clock runs while a neighbor holds a route that the router is no longer offered.
void RouterReplay::stop_clock(PrefixId prefix, std::size_t link) {
  Advertisement& held = advertisement(prefix, link);
  if (held.orphaned == forever) return;
  const Millis since = std::exchange(held.orphaned, forever);
  const Millis waited = feeds_[feed_of_link_[link]].end->stalls.time_outside(since, now_);
  const auto where = [&] {
    return fmt::format("{} leaves {} {} with {}", self_.name, scenario_.prefixes.text(prefix),
                       routes_.describe(held.route), neighbor_name(link));
  };
  if (held.by_loss) findings_.count(Tally::withdrawals_after_loss);
  findings_.measure(held.by_loss ? Figure::withdrawal_after_loss : Figure::withdrawal_after_change,
                    waited, since, where);
  if (waited <= record_.settings.deadline()) return;
  findings_.broke(Rule::late_withdrawal, since, [&] {
    return fmt::format("{} for {} ms after its {}", where(), waited,
                       held.by_loss ? "session was lost" : "offer ended");
  });
}

void RouterReplay::withdraw(PrefixId prefix, std::size_t link) {
  if (advertisement(prefix, link).route == 0) return;
  judge_withdrawal(prefix, link);
  retire(prefix, link);
  advertisement(prefix, link).withdrawn = now_;
}

void RouterReplay::retire(PrefixId prefix, std::size_t link) {
  stop_clock(prefix, link);
  advertisement(prefix, link) = {};
}

void RouterReplay::retire_all(std::size_t link) {
  if (feed_of_link_[link] == 0) return;
  for (PrefixId prefix = 0; prefix < offers_.size(); ++prefix) retire(prefix, link);
  feed_of_link_[link] = 0;
}

}  // namespace history
