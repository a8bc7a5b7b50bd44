#include "shell/control/commands/explain.hpp"

#include <numeric>

#include "core/fib/weights.hpp"
#include "core/router/host_routes.hpp"
#include "shell/control/commands/arguments.hpp"
#include "shell/control/commands/deciding_rule.hpp"
#include "shell/control/commands/filters.hpp"
#include "shell/control/commands/history.hpp"
#include "shell/control/commands/host_route.hpp"
#include "shell/control/commands/origination.hpp"
#include "shell/control/commands/owed_route.hpp"
#include "shell/control/commands/own_blackhole.hpp"
#include "shell/control/commands/paths.hpp"
#include "shell/control/commands/routes.hpp"
#include "shell/control/commands/table_walk.hpp"
#include "shell/control/text/record.hpp"

namespace kestrel::control {
namespace {

// The choice for one prefix.
struct Entry : UniformChoice {
  [[nodiscard]] PrefixId id() const {
    return prefix_id(group().page, lowest_bit(group().prefixes));
  }
};

std::optional<Entry> find_entry(const Router& router, const Prefix& prefix) {
  return router.selection().find(prefix).transform([](const auto& found) { return Entry{found}; });
}

Prefix prefix_of(const Router& router, const Entry& entry) {
  return router.selection().prefixes().prefix(entry.id());
}

// The winner is explained by the latest step that it needed.
std::string why_best(const Entry& entry, Route best) {
  if (best.is_own()) return "best: originated by this router";
  std::optional<DecisionStep> latest;
  entry.for_each_offer([&](Route rival) {
    if (rival == best || !rival.is_accepted() || !rival.source().is_eligible()) return;
    latest = std::max(latest, std::optional{entry.step_lost_at(rival)});
  });
  return latest ? fmt::format("best: won on {}", to_string(*latest))
                : "best: the only eligible offer";
}

std::string outcome_of(const Entry& entry, Route accepted, bool compares_all_meds) {
  if (!accepted.source().is_eligible()) return "ineligible: its link is suspect";
  if (const auto best = entry.installed(); best && best->assessment().linger != Linger::no) {
    if (accepted == best) return "best: it is being drained, and stays until others have moved";
    if (accepted.assessment().preference > 0) return "waits for a drain's next step";
  }
  if (accepted == entry.installed()) return why_best(entry, accepted);
  if (const auto best = entry.installed(); best && best->source().state == SourceState::stale &&
                                           accepted.source().is_usable() &&
                                           accepted.source().may_offer_spares)
    return "waits: its sender may still be using our stale route";
  if (accepted.is_served() && entry.forwarded()) {
    return fmt::format("lost: a {}'s route ranks below others",
                       accepted.source().relationship == Relationship::feed ? "feed" : "client");
  }
  if (const auto best = entry.installed(); best && best->is_own() && !best->is_made_up())
    return "lost: a route that this router originates wins whatever the preference";
  const DecisionStep step = entry.step_lost_at(accepted);
  std::string outcome = fmt::format("lost on {}", to_string(step));
  if (const auto best = entry.installed(); best && step == DecisionStep::cost) {
    outcome += fmt::format(", {} against {}", accepted.cost(), best->cost());
  }
  if (const auto best = entry.installed();
      best && step == DecisionStep::med && compares_all_meds && !accepted.is_served()) {
    outcome += fmt::format(", {} against {}; this router compares the MEDs of all neighboring ASes",
                           accepted.offer().attributes().med(), best->offer().attributes().med());
  }
  return outcome;
}

// Empty unless several routes share the traffic.
Routes ecmp_set_of(const Router& router, const Entry& entry) {
  if (!entry.forwarded()) return {};
  Routes ecmp_set = entry.ecmp_set(router.config().fib.value_or(FibConfig{}).multipath);
  return ecmp_set.size() > 1 ? ecmp_set : Routes{};
}

// For a route that shares the traffic.
std::string share_of(const Router& router, const Routes& ecmp_set, Route route) {
  std::string even = fmt::format("; carries 1/{} of the traffic", ecmp_set.size());
  if (!router.config().fib->weighs_by_bandwidth) return even;
  const Bandwidths all = bandwidths_of(ecmp_set, &Route::offer);
  if (all.empty()) return even + ", since not every route has a bandwidth";
  const double its = all[std::ranges::find(ecmp_set, route) - ecmp_set.begin()];
  return fmt::format("; carries {:.0f}% of the traffic, for its bandwidth of {:.7g} Mbit/s",
                     100 * its / std::accumulate(all.begin(), all.end(), 0.0),
                     its / bytes_in_a_megabit);
}

std::string reason_for(const Router& router, const Entry& entry, Route route) {
  Attributes received;
  entry.unpack_received(route, received);
  const DecidingRule rule = deciding_rule(router, route, received, prefix_of(router, entry));
  if (!route.is_accepted()) return "rejected: " + why_rejected(route, rule);
  std::string outcome = outcome_of(entry, route, router.settings().meds.compares_all);
  if (const auto best = entry.installed(); router.kernel() != nullptr && best && best->is_own() &&
                                           prefix_of(router, entry).length() == 0 &&
                                           route == entry.without_own_routes().forwarded())
    outcome += ", but the kernel forwards by it";
  if (route.is_own()) {
    const auto cause = cause_of_origination(router, prefix_of(router, entry));
    if (cause) outcome += ": " + *cause;
    if (!received.has(Community::blackhole)) return outcome;
    return fmt::format("{}; a blackhole request; {}", outcome,
                       host_forwarding(router, prefix_of(router, entry)).reason);
  }
  if (const Assessment assessment = route.assessment(); assessment.discards) {
    outcome +=
        assessment.is_blackhole_request ? "; a blackhole" : "; its next hop has a discard route";
    if (is_passed_over(router, prefix_of(router, entry))) {
      outcome += ", but a route of this host comes first and still forwards it";
    } else if (assessment.is_blackhole_request) {
      outcome += ", which discards";
    }
  } else if (route == entry.forwarded() && is_passed_over(router, prefix_of(router, entry))) {
    outcome += ", but a route of this host comes first";
  }
  if (const Neighbor* from = router.neighbor_at(route.slot());
      from != nullptr && from->is_suspect()) {
    outcome += fmt::format(" ({})", from->suspect_reason());
  } else if (from != nullptr && from->is_restarting()) {
    outcome += from->is_stale(route.slot(), entry.id())
                   ? " (stale: the neighbor is restarting)"
                   : " (the neighbor has restarted, and is still sending its table)";
  } else if (from != nullptr && from->is_poor()) {
    outcome += fmt::format(" (the link is poor: {})", from->quality().reason());
  }
  return rule.description.empty() ? outcome
                                  : fmt::format("{}; accepted by {}", outcome, rule.description);
}

// The best first.
std::string list_offers(const Router& router, const Entry& entry, bool json,
                        std::string_view lead = {}) {
  RoutePrinter printer{json};
  printer.set_lead(lead);
  Attributes attributes;
  std::string best = printer.heading();
  std::string others;
  const Routes ecmp_set = ecmp_set_of(router, entry);
  entry.for_each_offer([&](Route route) {
    const bool is_best = route == entry.installed();
    const bool shares = std::ranges::find(ecmp_set, route) != ecmp_set.end();
    std::string reason = reason_for(router, entry, route);
    if (shares) reason += share_of(router, ecmp_set, route);
    const Neighbor* neighbor = router.neighbor_at(route.slot());
    const Record name = neighbor != nullptr ? Record(neighbor->config().name) : Record{};
    entry.unpack(route, attributes);
    printer.set_route(shown_offer(route, attributes));
    if (const auto id = path_id_of(router, route, entry.id())) annotate_path_id(printer, *id);
    const std::string age = is_best ? age_note(router, entry.id(), json) : "";
    printer.annotate(age, age);
    printer.annotate(fmt::format(R"(,"name":{},"best":{},"shares":{},"cost":{},"reason":{})",
                                 to_json(name), is_best, shares, route.cost(), to_json(reason)),
                     "\n    " + to_text(reason));
    entry.unpack_received(route, attributes);
    const Prefix prefix = prefix_of(router, entry);
    const DecidingRule rule = deciding_rule(router, route, attributes, prefix);
    if (!route.is_accepted()) printer.annotate(rejection_fields(router, route, rule), "");
    if (const std::string rpki = rpki_remark(router, route, rule, attributes, prefix);
        !rpki.empty())
      printer.annotate(fmt::format(R"(,"rpki":{})", to_json(rpki)), "\n    RPKI " + rpki);
    printer.print(router.selection().prefixes(), entry.group(), is_best ? best : others);
  });
  return best + others;
}

// The installed route that would carry traffic for all of `prefix`.
std::optional<Entry> longest_match(const Router& router, const Prefix& prefix,
                                   bool must_be_installed) {
  for (unsigned length = prefix.length() + 1; length-- > 0;) {
    const auto entry = find_entry(router, Prefix{prefix.address(), length});
    if (entry && (!must_be_installed || entry->installed())) return entry;
  }
  return std::nullopt;
}

// Each is named by its sender, unless the installed route is all there is to speak of.
std::string refusals_in(const Router& router, const OwedRoute& owed) {
  if (!owed.route && owed.refusals.size() == 1) return std::string{owed.refusals.front().reason};
  std::vector<std::string> reasons;
  for (const auto& [route, reason] : owed.refusals) {
    const Neighbor* sender = router.neighbor_at(route->slot());
    reasons.push_back(fmt::format("not the route from {}: {}",
                                  sender != nullptr ? sender->config().name : "this router",
                                  reason));
  }
  return fmt::to_string(fmt::join(reasons, "; "));
}

std::string hold_reason(const Router& router, const Entry& entry) {
  const std::optional<Route> route = entry.installed();
  const Neighbor* source = route ? router.neighbor_at(route->slot()) : nullptr;
  if (entry.held_for() != HeldFor::an_answer || source == nullptr) {
    return entry.held_for() != HeldFor::a_better_route
               ? "held back briefly, since its last route was lost"
               : "held back briefly, since another route may soon replace it";
  }
  return fmt::format("held back until {} confirms that the route works", source->config().name);
}

std::string wave_reason(const Router& router) {
  const Order& order = router.output().order();
  std::vector<std::string_view> busy;
  for (const auto& neighbor : router.neighbors()) {
    if (order.is_busy(neighbor->slot()) && !order.has_given_up_on(neighbor->slot()))
      busy.push_back(neighbor->config().name);
  }
  return fmt::format("held back by a wave{}{}",
                     busy.empty() ? "" : "; still busy: ", fmt::join(busy, ", "));
}

std::string export_reason(const Router& router, const Entry& entry, Slot slot, bool is_sent) {
  if (auto paths = describe_paths_due(router, entry, slot); !paths.empty()) return paths;
  ExportedRoute scratch;
  const OwedRoute owed = owed_route(router.output(), entry, entry.id(), slot, scratch);
  const bool waits_for_wave = router.output().waits_for_wave(entry.id(), slot);
  if (!owed.route) {
    if (is_sent && waits_for_wave) return "its withdrawal is " + wave_reason(router);
    return fmt::format("{}: {}", is_sent ? "about to be withdrawn" : "not sent",
                       refusals_in(router, owed));
  }
  if (router.output().defers_announcements())
    return "held back: this router has restarted, and awaits its neighbors' tables";
  const bool may_wait = !owed.route->is_served();
  if (may_wait && entry.waits_for_kernel()) return "held back: the kernel has not taken the route";
  if (may_wait && entry.held_for() != HeldFor::nothing && (!is_sent || entry.is_owed_to(slot)))
    return hold_reason(router, entry);
  if (waits_for_wave) return wave_reason(router);
  if (!is_sent || entry.is_owed_to(slot)) return "about to be sent";
  std::string reason = "sent with path";
  for (const Asn asn : owed.attributes->path) reason += fmt::format(" {}", std::to_underlying(asn));
  if (!owed.refusals.empty()) reason += "; " + refusals_in(router, owed);
  return owed.attributes->path.empty() ? "sent with an empty path" : reason;
}

std::string list_exports(const Router& router, const Entry& entry, bool json) {
  std::vector<Record> records;
  for (const auto& neighbor : router.neighbors()) {
    const Slot slot = neighbor->slot();
    const PathSender* sender = router.path_sender(slot);
    const bool is_sent = sender != nullptr
                             ? sender->holds(entry.id())
                             : neighbor->is_established() && entry.is_advertised_to(slot);
    records.push_back({{"kind", "export"},
                       {"prefix", to_string(prefix_of(router, entry))},
                       {"name", neighbor->config().name},
                       {"neighbor", to_string(neighbor->config().session.address)},
                       {"sent", is_sent},
                       {"reason", export_reason(router, entry, slot, is_sent)}});
  }
  return (json ? "" : "\n") +
         tabulate(records, {{"TO NEIGHBOR", "name"}, {"OUTCOME", "reason"}}, json);
}

std::string absence_from_kernel(const Router& router, const Entry& entry, bool json) {
  const auto rule =
      router.kernel() != nullptr ? router.kernel()->rule_against(entry.id()) : std::nullopt;
  if (!rule) return {};
  const std::string reason = fmt::format("install rejects it by {}", *rule);
  return json ? json_line({{"kind", "kernel"},
                           {"prefix", to_string(prefix_of(router, entry))},
                           {"reason", reason}})
              : fmt::format("\nNot in the kernel: {}.\n", to_text(reason));
}

std::string unmet_conditions(const Router& router, const Prefix& prefix, bool json) {
  const Originator& originator = router.originator();
  if (originator.is_listed(prefix) || originator.live().find(prefix) != nullptr) return {};
  std::vector<std::string> reasons = router.conditional_routes().unmet_conditions(prefix);
  if (const NetworkView* host = router.host_view()) {
    std::ranges::move(why_not_redistributed(router.config(), *host, prefix),
                      std::back_inserter(reasons));
  }
  std::string out;
  for (const std::string& reason : reasons) {
    out += json ? json_line(
                      {{"kind", "origination"}, {"prefix", to_string(prefix)}, {"reason", reason}})
                : fmt::format("Not originated: {}.\n", to_text(reason));
  }
  return out;
}

std::string describe_host_route(const HostRoute& route, std::string_view subject, bool json) {
  const std::string prefix = to_string(route.prefix);
  return json ? json_line({{"kind", "host"}, {"prefix", prefix}, {"reason", route.effect}})
              : fmt::format("\nTraffic for {} follows this host's own route {}, which {}.\n",
                            subject, prefix, to_text(route.effect));
}

// The longest installed route, but for a feed's and those that are not meant for the kernel.
std::optional<Entry> route_in_use(const Router& router, Prefix prefix) {
  const KernelTable* kernel = router.kernel();
  while (auto entry = longest_match(router, prefix, true)) {
    if (!entry->installed()->offer().assessment().is_from_feed &&
        (kernel == nullptr || (entry->forwarded() && !kernel->rule_against(entry->id()))))
      return entry;
    prefix = prefix_of(router, *entry);
    if (prefix.length() == 0) break;
    prefix = {prefix.address(), prefix.length() - 1};
  }
  return std::nullopt;
}

std::string explanation(const Router& router, const Subject& asked, bool json) {
  const auto& [prefix, is_address] = asked;
  const auto in_use = route_in_use(router, prefix);
  // For an address, a rejected more specific prefix is often the very thing being looked for.
  const auto offered =
      is_address ? longest_match(router, prefix, false) : find_entry(router, prefix);
  std::string out = unmet_conditions(router, prefix, json);
  const auto add = [&](const Entry& entry) {
    out += list_offers(router, entry, json, json ? R"("kind":"offer",)" : "");
    out += absence_from_kernel(router, entry, json);
    if (entry.installed()) out += list_exports(router, entry, json);
  };
  if (offered) add(*offered);
  const std::string subject = asked.text();
  if (!json && !offered) out += fmt::format("Nobody offers {}.\n", subject);
  const auto ours = in_use.transform([&](const Entry& it) { return prefix_of(router, it); });
  const std::optional<HostRoute> ahead = host_route_ahead(router, prefix, ours);
  if (ahead) out += describe_host_route(*ahead, subject, json);
  if (offered && in_use && offered->id() == in_use->id()) return out;
  if (!json && !longest_match(router, prefix, true))
    out += fmt::format("No installed route covers {}.\n", subject);
  if (!json && in_use) {
    const std::string cover = to_string(prefix_of(router, *in_use));
    out += ahead ? fmt::format("\nWithout that route, it would follow {}:\n", cover)
                 : fmt::format("\nTraffic for {} follows {}:\n", subject, cover);
  }
  if (in_use && (is_address || !json)) add(*in_use);
  return out;
}

}  // namespace

Answer explain(const Router& router, Request& request) {
  return inspect_table(router, [&router, subject = Subject{request}, json = request.json] {
    return explanation(router, subject, json) + explain_filters(router, subject.prefix, json);
  });
}

Answer show_route(const Router& router, Request& request) {
  const Subject subject{request};
  return inspect_table(router, [&router, subject, json = request.json] {
    const auto entry = subject.is_address ? longest_match(router, subject.prefix, true)
                                          : find_entry(router, subject.prefix);
    if (entry) return list_offers(router, *entry, json);
    return json ? "" : fmt::format("There is no route for {}.\n", subject.text());
  });
}

}  // namespace kestrel::control
