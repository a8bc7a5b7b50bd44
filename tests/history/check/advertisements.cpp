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
      if (type_of(message) == MessageType::catalogs)
        findings_.count(Tally::advertised_by_name, update.announced.size());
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
  const Link& to = self_.links[link];
  if (self_.is_route_server) findings_.count(Tally::served, update.announced.size());
  if (update.originator) findings_.count(Tally::reflected, update.announced.size());
  if (carries(update.communities, blackhole_community)) {
    findings_.count(Tally::blackholes_sent, update.announced.size());
  }
  if (const char* fault = fault_in_attributes(record_, id_, to, update)) {
    complain(Rule::wrong_attributes, fault);
  }
  const bool is_inside = to.relation == Relation::internal;
  const bool adds_its_as = !is_inside && !self_.is_route_server;
  if (adds_its_as && (update.path.empty() || update.path[0] != to.own_asn)) {
    complain(Rule::malformed, "the path does not start with its AS");
    return;
  }
  if (!is_inside && std::ranges::count(update.path, to.neighbor_asn) > 0) {
    complain(Rule::forbidden_export, "that neighbor is in the path");
  }
  if (!is_inside && carries(update.communities, member_tag(self_.asn))) {
    complain(Rule::forbidden_export, "the member's internal tag is still on it");
  }
  if (adds_its_as) update.path.erase(update.path.begin());
  if (is_looped(update.path)) {
    complain(Rule::own_network_in_path, "its own AS was in the path already");
    return;
  }
  const Source source = is_inside ? source_at_internal_neighbor(scenario_, id_, update) : Source{};
  const Advertisement sent{.route = route_of(update.path, update.communities, update.next_hop),
                           .source = source,
                           .is_doubted = is_inside && update.preference == 0,
                           .is_demoted = is_demoted(source, update),
                           .trail = is_inside ? trail_of(scenario_, id_, update) : Trail{},
                           .next_hop_digest = update.next_hop_digest};
  const Window window = window_of(feed, now_);
  for (const PrefixId prefix : update.announced) judge_announcement(feed, prefix, sent, window);
}

void RouterReplay::judge_announcement(std::uint32_t feed, PrefixId prefix, Advertisement sent,
                                      Window window) {
  const std::size_t link = feeds_[feed].link;
  const RouteId route = sent.route;
  const Backing backing = find_backing(
      prefix, window, [&](const Offer& offer) { return backs(offer, sent, link); },
      [&](const Offer& offer) { return may_send(offer, link); },
      [&](const Offer& offer) { return competes(offer, link); });
  const auto complain = [&](Rule rule, const char* why, const Offer* offer) {
    findings_.broke(rule, now_, [&] {
      return fmt::format("{} passes on {} {} to {}: {} {}", self_.name,
                         scenario_.prefixes.text(prefix), routes_.describe(route),
                         neighbor_name(link), why, describe(offer));
    });
  };
  if (!backing.offered) {
    complain(rule_against(prefix, route), "it has no such offer; its best is",
             best_standing(offers_[prefix]));
  } else if (backing.best == nullptr) {
    complain(Rule::forbidden_export, "not for that neighbor; its best is",
             best_standing(offers_[prefix]));
  } else if (backing.better != nullptr) {
    complain(self_.is_route_server ? Rule::path_hidden : Rule::not_installed,
             "it must have preferred", backing.better);
  }
  const auto may_be_doubted = [&](const Offer& offer) {
    return backs(offer, sent, link) &&
           (feeds_[offer.feed].doubts.overlaps(window.links_since, window.until) ||
            (offer.rank.is_doubted && offer.until >= window.since));
  };
  if (sent.is_doubted && std::ranges::none_of(offers_[prefix], may_be_doubted)) {
    complain(Rule::wrong_attributes, "LOCAL_PREF is 0 with no cut behind", backing.best);
  }
  const auto explains_it = [&](const Offer& offer) {
    return backs(offer, sent, link) &&
           (may_be_poor(offer, window) ||
            (offer.route == route && (!sent.is_demoted || offer.rank.is_demoted)));
  };
  if (backing.offered && !self_.is_route_server &&
      std::ranges::none_of(offers_[prefix], explains_it))
    complain(Rule::wrong_attributes, "it is marked down with no poor link behind", backing.best);
  if (feed_of_link_[link] != feed) return;
  Advertisement& held = advertisement(prefix, link);
  if (held.route == route && held.trail == sent.trail &&
      held.next_hop_digest == sent.next_hop_digest && backing.best != nullptr &&
      was_unrivalled(prefix, *backing.best, link, window)) {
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

// What a server has altered still begins and ends like the offer that it was made from.
Rule RouterReplay::rule_against(PrefixId prefix, RouteId unoffered) const {
  if (predates_crash(prefix, routes_.path_id_of(unoffered))) return Rule::route_from_before_crash;
  const auto is_altered = [&](const Offer& offer) {
    const Path& sent = routes_.path_of(unoffered);
    const Path& heard = routes_.path_of(offer.route);
    return offer.stands() && !sent.empty() && !heard.empty() && sent.front() == heard.front() &&
           sent.back() == heard.back();
  };
  return self_.is_route_server && std::ranges::any_of(offers_[prefix], is_altered)
             ? Rule::not_transparent
             : Rule::not_installed;
}

bool RouterReplay::was_unrivalled(PrefixId prefix, const Offer& offer, std::size_t link,
                                  Window window) const {
  window.links_since = window.since;
  return stood_throughout(offer, window) &&
         std::ranges::none_of(offers_[prefix], [&](const Offer& rival) {
           return rival.rank < offer.rank && rival.until >= window.since && competes(rival, link);
         });
}

void RouterReplay::orphan_advertisements(PrefixId prefix, const Offer& ended, bool by_loss) {
  for (std::size_t link = 0; link < self_.links.size(); ++link) {
    Advertisement& held = advertisement(prefix, link);
    if (!backs(ended, held, link) || held.orphaned != forever) continue;
    const bool still_backed = std::ranges::any_of(offers_[prefix], [&](const Offer& offer) {
      return offer.stands() && backs(offer, held, link) && may_send(offer, link);
    });
    if (still_backed) continue;
    held.orphaned = now_;
    held.by_loss = by_loss;
  }
}

void RouterReplay::adopt_advertisements(PrefixId prefix, const Offer& offer) {
  for (std::size_t link = 0; link < self_.links.size(); ++link) {
    Advertisement& held = advertisement(prefix, link);
    if (held.orphaned == forever || !backs(offer, held, link) || !may_send(offer, link)) continue;
    held.lapsed = lost_since(held, window_of(feed_of_link_[link], now_));
    stop_clock(prefix, link);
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
  if (scenario_.is_commanded(prefix)) judge_commanded_withdrawal(prefix, link);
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
