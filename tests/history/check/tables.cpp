// Judges a router's tables: loosely while routes change, and exactly at a checkpoint.
#include <algorithm>

#include "check/replay.hpp"
#include "check/suspicion.hpp"

namespace history {

std::uint32_t RouterReplay::identifier_of(Rank rank) const {
  return rank.link == 0 ? 0 : bgp_identifier(self_.links[rank.link - 1].neighbor);
}

void RouterReplay::judge_sample(const std::vector<TableGroup>& table, Millis began) {
  if (began <= started_) return;  // either process may have answered
  const Millis since = timeline_.routers[id_].paused.rewind(began, record_.settings.deadline());
  const Window window{since, began, now_, timeline_.routers[id_].paused.rewind(began, grace)};
  judge_absences(table, window);
  judge_suspicion(table, began);
  judge_commanded_routes(table, began);
  const auto any = [](const Offer&) { return true; };
  for (const TableGroup& group : table) {
    const PathId path = routes_.path_id(group.path);
    const bool looped = is_looped(group.path);
    const auto matches = [&](const Offer& offer) {
      const bool is_prepended = offer.route_when_poor != 0 && may_be_poor(offer, window) &&
                                routes_.path_id_of(offer.route_when_poor) == path;
      return (routes_.path_id_of(offer.route) == path || is_prepended) &&
             identifier_of(offer.rank) == group.learned_from;
    };
    for (const PrefixId prefix : group.prefixes) {
      const Backing backing = find_backing(prefix, window, matches, any, any);
      if (backing.offered && backing.better == nullptr) continue;
      Rule rule = backing.offered ? Rule::worse_route_installed : Rule::route_outlives_offer;
      if (predates_crash(prefix, path)) rule = Rule::route_from_before_crash;
      findings_.broke(looped ? Rule::own_network_in_path : rule, now_, [&] {
        return fmt::format("{} has {} [{}] from {} installed; its best is {}", self_.name,
                           scenario_.prefixes.text(prefix), fmt::join(group.path, " "),
                           dotted(group.learned_from), describe(best_standing(offers_[prefix])));
      });
    }
  }
}

void RouterReplay::judge_absences(const std::vector<TableGroup>& table, Window window) {
  std::vector<bool> shown(offers_.size());
  for (const TableGroup& group : table) {
    for (const PrefixId prefix : group.prefixes) shown[prefix] = true;
  }
  for (PrefixId prefix = 0; prefix < offers_.size(); ++prefix) {
    if (shown[prefix]) continue;
    for (const Offer& offer : offers_[prefix]) {
      if (!was_usable_throughout(offer, window)) continue;
      findings_.broke(Rule::worse_route_installed, now_, [&] {
        return fmt::format("{} has no route to {}, in spite of {}", self_.name,
                           scenario_.prefixes.text(prefix), describe(&offer));
      });
    }
  }
}

void RouterReplay::judge_suspicion(const std::vector<TableGroup>& table, Millis began) {
  constexpr Millis time_to_read_a_backup = 5'000;
  const Window window{timeline_.routers[id_].paused.rewind(began, time_to_read_a_backup), began,
                      now_};
  for (const Link& link : self_.links) {
    if (!must_be_suspect(timeline_, id_, link, {began, now_})) continue;
    findings_.count(Tally::cut_links_sampled);
    const bool is_dead = must_be_withdrawn(record_, timeline_, id_, link, {began, now_});
    if (!is_dead && !must_be_suspect(timeline_, id_, link, {began - longest_stay, now_})) continue;
    if (!is_dead && !findings_.is_policy_known(now_)) continue;  // a rule may reject the backups
    const auto must_leave = [&](PrefixId prefix) {
      return is_dead || std::ranges::any_of(offers_[prefix], [&](const Offer& offer) {
               return stood_throughout(offer, window) && !offer.rank.is_doubted;
             });
    };
    const auto is_over_it = [&](const TableGroup& group) {
      return group.learned_from == bgp_identifier(link.neighbor) &&
             std::ranges::any_of(group.prefixes, must_leave);
    };
    const bool is_only_link = std::ranges::count(self_.links, link.neighbor, &Link::neighbor) == 1;
    if (!is_only_link || std::ranges::none_of(table, is_over_it)) continue;
    findings_.broke(Rule::slow_suspicion, now_, [&] {
      return fmt::format("{} still uses {}", self_.name, scenario_.session_name(link.session));
    });
  }
}

void RouterReplay::judge_final(const std::vector<TableGroup>& table) {
  findings_.count(Tally::final_tables);
  std::vector<const TableGroup*> shown(offers_.size());
  for (const TableGroup& group : table) {
    for (const PrefixId prefix : group.prefixes) {
      if (std::exchange(shown[prefix], &group) == nullptr) continue;
      throw std::runtime_error("a table has two routes to " + scenario_.prefixes.text(prefix));
    }
  }
  const auto is_right = [&](const TableGroup* group, const Offer* best) {
    if (best == nullptr) return group == nullptr;
    return group != nullptr && group->learned_from == identifier_of(best->rank) &&
           group->path == routes_.path_of(best->route);
  };
  for (PrefixId prefix = 0; prefix < offers_.size(); ++prefix) {
    const TableGroup* group = shown[prefix];
    const Offer* best = best_standing(offers_[prefix]);
    if (is_right(group, best)) continue;
    findings_.broke(Rule::wrong_final_table, now_, [&] {
      return fmt::format("{} has for {} {}, not {}", self_.name, scenario_.prefixes.text(prefix),
                         group == nullptr ? "nothing"
                                          : fmt::format("[{}] from {}", fmt::join(group->path, " "),
                                                        dotted(group->learned_from)),
                         describe(best));
    });
  }
  last_final_table_ = now_;
  for (std::size_t link = 0; link < self_.links.size(); ++link) judge_final_advertisements(link);
}

void RouterReplay::judge_final_advertisements(std::size_t link) {
  const Link& to = self_.links[link];
  const SessionLife& session = timeline_.sessions[to.session];
  if (session.impossible.contains(now_)) return;
  if (std::ranges::none_of(session.connections, [&](const auto& entry) {
        return entry.second.established() <= now_ && now_ < entry.second.ended();
      })) {
    findings_.broke(Rule::session_missing, now_,
                    [&] { return scenario_.session_name(to.session); });
    return;
  }
  for (PrefixId prefix = 0; prefix < offers_.size(); ++prefix) {
    const Offer* best = best_standing(offers_[prefix]);
    const Offer* owed = owed_to(prefix, link);
    const bool is_second_best = owed != nullptr && owed != best;
    if (is_second_best) findings_.count(Tally::served_in_place_of_best);
    const Advertisement& held = advertisement(prefix, link);
    const bool is_marked_down = held.is_doubted || held.is_demoted ||
                                (owed != nullptr && held.route == owed->route_when_poor);
    if (owed == nullptr ? held.route == 0 : backs(*owed, held, link) && !is_marked_down) continue;
    findings_.broke(
        is_second_best ? Rule::path_hidden : Rule::wrong_final_advertisement, now_, [&] {
          return fmt::format("{} has left {} with {} for {}; it owes {}, and its best is {}",
                             self_.name, neighbor_name(link), routes_.describe(held.route),
                             scenario_.prefixes.text(prefix), describe(owed), describe(best));
        });
  }
}

void RouterReplay::judge_convergence(const Event& checkpoint) {
  const auto stopped = static_cast<Millis>(checkpoint.value);
  const RouterLife& life = timeline_.routers[id_];
  if (life.down.contains(now_) || life.paused.contains(now_)) return;
  if (last_final_table_ < stopped) {
    findings_.broke(Rule::wrong_final_table, now_, [&] { return self_.name + " shows no table"; });
  }
  const bool is_first =
      stopped == (*std::ranges::find(record_.general, Kind::checkpoint, &Event::kind))->value;
  const Millis took = last_update_ - stopped;
  findings_.measure(is_first ? Figure::cold_start : Figure::convergence, took, stopped,
                    [&] { return self_.name; });
  if (took <= convergence_deadline) return;
  findings_.broke(Rule::late_convergence, stopped, [&] {
    return fmt::format("{} still receives UPDATEs {} ms later", self_.name, took);
  });
}

}  // namespace history
