#include "core/router/conditional_routes.hpp"

#include <fmt/format.h>

#include "core/add_path/path_sender.hpp"
#include "core/router/first_tables.hpp"
#include "core/router/hidden_specifics.hpp"
#include "core/router/learned_conditions.hpp"
#include "core/router/roster.hpp"

namespace kestrel {
namespace {

// Of the 5 s that promise 2 leaves beyond the hold time.
constexpr Duration longest_leave = Seconds{2};
constexpr Milliseconds longest_pause{2000};
constexpr Duration between_reviews = Milliseconds{50};

}  // namespace

ConditionalRoutes::ConditionalRoutes(RouterParts& parts, const Roster& roster, std::uint64_t seed)
    : parts_{parts}, roster_{roster}, random_(seed), host_{std::make_unique<HostFindings>()} {
  parts_.settings.hide_specifics = std::bind_front(&ConditionalRoutes::hide, this);
}

ConditionalRoutes::~ConditionalRoutes() {
  if (conditions_) parts_.rib.remove_observer(*conditions_);
}

void ConditionalRoutes::reconfigure(const NetworkView* host, Instant now) {
  const std::shared_ptr<const Config>& config = parts_.settings.config;
  if (conditions_ && !conditions_->go_on_with(config)) {
    parts_.rib.remove_observer(*conditions_);
    conditions_.reset();
    announcing_.clear();
    pauses_.clear();
  }
  if (!conditions_ && LearnedConditions::are_needed(*config)) {
    parts_.rib.decide();
    conditions_ = std::make_unique<LearnedConditions>(Selection{parts_.rib.table()}, config);
    parts_.rib.add_observer(*conditions_);
  }
  if (!conditions_) first_tables_.reset();
  aggregates_.clear();
  for (const Origination& table : config->originations) {
    for (const auto& [prefix, attributes] : table.prefixes) {
      if (table.hides_specifics) aggregates_.try_emplace(prefix, attributes, "", true);
    }
  }
  if (host != nullptr) *host_ = host_routes(*config, *host);
  judge(now);
}

void ConditionalRoutes::follow_host(const NetworkView& host, Instant now) {
  *host_ = host_routes(*parts_.settings.config, host);
  judge(now);
}

void ConditionalRoutes::await_first_tables(const Router& router, Instant now) {
  const auto stands_by = [](const Origination& table) { return !table.unless_learned.empty(); };
  if (std::ranges::none_of(parts_.settings.config->originations, stands_by)) return;
  first_tables_ = std::make_unique<FirstTables>(router, now);
  first_tables_due_ = now + FirstTables::longest_wait;
  lacked_tables_ = true;
  judge(now);
}

void ConditionalRoutes::follow_first_tables(Instant now) {
  first_tables_->look(now);
  if (now >= first_tables_due_ || !first_tables_->are_awaited()) first_tables_.reset();
}

// Until a router has its neighbors' tables, a missing route means nothing.
bool ConditionalRoutes::lacks_tables() const {
  return first_tables_ || parts_.rib.exporter().defers_announcements();
}

bool ConditionalRoutes::has_news() const { return conditions_ && conditions_->has_news(); }

Instant ConditionalRoutes::next_run(Instant now) const {
  if (has_news()) return now;
  return owes_look_ || !is_settled() ? std::max(now, next_review_) : never;
}

void ConditionalRoutes::advance(Instant now) {
  parts_.rib.decide();
  if (first_tables_) follow_first_tables(now);
  bool is_outdated = conditions_ && conditions_->catch_up();
  is_outdated |= conditions_ && std::exchange(lacked_tables_, lacks_tables()) != lacks_tables();
  is_outdated |= std::erase_if(pauses_, [&](const auto& one) { return one.second <= now; }) != 0;
  end_leaves(now);
  if (is_outdated) {
    judge(now);
    return;
  }
  // Any turn may bring the kernel's verdict on an aggregate, so one look follows the last of them.
  owes_look_ = now < next_review_ && !aggregates_.empty();
  if (now < next_review_) return;
  next_review_ = now + between_reviews;
  if (needs_review_ || standing_ != standing_aggregates()) review_hiding(now);
}

std::vector<Prefix> ConditionalRoutes::standing_aggregates() const {
  std::vector<Prefix> standing;
  for (const Prefix& prefix : wanted_aggregates_) {
    const auto choice = Selection{parts_.rib.table()}.find(prefix);
    const std::optional<Route> route = choice ? choice->installed() : std::nullopt;
    if (route && route->is_own() && !choice->is_refused_by_kernel()) standing.push_back(prefix);
  }
  return standing;
}

void ConditionalRoutes::judge(Instant now) {
  // Without conditions, the next call follows a new look at the host.
  LiveRouteMap wanted = conditions_ ? host_->routes : std::exchange(host_->routes, {});
  if (conditions_) {
    parts_.rib.decide();
    conditions_->catch_up();
    for (std::size_t table = 0; table < parts_.settings.config->originations.size(); ++table) {
      if (holds_back(table, now)) {
        announcing_.erase(table);
      } else {
        announcing_.insert(table);
        conditions_->add_routes(table, wanted);
      }
    }
  }
  for (const Prefix& prefix : std::exchange(wanted_aggregates_, {})) {
    if (!aggregates_.contains(prefix) || conditions_->has_specifics(prefix))
      leaving_.try_emplace(prefix, now + longest_leave);
  }
  for (const auto& [prefix, route] : wanted) {
    leaving_.erase(prefix);
    if (!route.hides_specifics) continue;
    wanted_aggregates_.insert(prefix);
    aggregates_[prefix] = route;
  }
  LiveRoutes& live = parts_.rib.originator().live();
  for (const auto& [prefix, deadline] : leaving_)
    wanted.emplace(prefix, live.from_host().at(prefix));
  live.set_host_routes(std::move(wanted));
  parts_.rib.exporter().set_has_timed_news(!leaving_.empty());
  review_hiding(now);
}

bool ConditionalRoutes::holds_back(std::size_t table, Instant now) {
  // Two routers that each give way to the other's route would otherwise come and go in step.
  if (announcing_.contains(table) && conditions_->witness_against(table))
    pauses_[table] = now + Milliseconds{random_() % longest_pause.count()};
  const bool is_too_early =
      lacks_tables() && !parts_.settings.config->originations[table].unless_learned.empty();
  return !conditions_->holds(table) || host_->without_witness.contains(table) ||
         pauses_.contains(table) || is_too_early;
}

void ConditionalRoutes::end_leaves(Instant now) {
  if (leaving_.empty()) return;
  const bool have_returned = !parts_.rib.is_busy() && parts_.rib.exporter().is_settled();
  const auto is_over = [&](const auto& leave) { return have_returned || leave.second <= now; };
  if (std::ranges::none_of(leaving_, is_over)) return;
  LiveRoutes& live = parts_.rib.originator().live();
  LiveRouteMap routes = live.from_host();
  std::erase_if(leaving_,
                [&](const auto& leave) { return is_over(leave) && routes.erase(leave.first); });
  parts_.rib.exporter().set_has_timed_news(!leaving_.empty());
  live.set_host_routes(std::move(routes));
}

void ConditionalRoutes::review_hiding(Instant now) {
  next_review_ = now + between_reviews;
  needs_review_ = owes_look_ = false;
  standing_ = standing_aggregates();
  if (aggregates_.empty() && hidden_.empty()) return;
  for (const auto& neighbor : roster_.all()) {
    const Slot slot = neighbor->slot();
    const ExportProfile* profile = parts_.rib.exporter().profile(slot);
    if (profile == nullptr || !is_provider_or_peer(profile->relationship)) continue;
    std::set<Prefix>& hidden = hidden_[slot];
    std::set<Prefix> next;
    for (const auto& [prefix, route] : aggregates_) {
      if (may_hide(prefix, slot, hidden.contains(prefix))) next.insert(next.end(), prefix);
    }
    if (std::exchange(hidden, next) != next) neighbor->update_profiles();
  }
  if (aggregates_.empty()) hidden_.clear();
}

bool ConditionalRoutes::may_hide(const Prefix& aggregate, Slot slot, bool is_hidden) {
  const Rib& rib = parts_.rib;
  if (!conditions_->has_specifics(aggregate) || rib.exporter().defers_announcements()) return true;
  if (!wanted_aggregates_.contains(aggregate)) return false;
  if (!std::ranges::binary_search(standing_, aggregate)) {
    const bool is_on_its_way = rib.originator().is_busy();
    needs_review_ |= is_on_its_way;
    return is_hidden && is_on_its_way;
  }
  const UniformChoice choice = Selection{rib.table()}.find(aggregate).value();
  const PrefixId id = first_of(choice.group());
  ExportedRoute scratch;
  if (!rib.exporter().preview(slot, id, choice.installed().transform(&Route::id), scratch)) {
    // If a wider aggregate hides this one, its specifics need not show when that goes.
    return std::ranges::any_of(hidden_[slot], [&](const Prefix& wider) {
      return wider != aggregate && wider.contains(aggregate);
    });
  }
  const PathSender* sender = rib.path_senders().find(slot);
  if (is_hidden || (sender != nullptr ? sender->holds(id) : choice.is_advertised_to(slot)))
    return true;
  needs_review_ = true;
  return false;
}

void ConditionalRoutes::hide(Slot slot, ExportProfile& profile) {
  if (aggregates_.empty() || !is_provider_or_peer(profile.relationship)) return;
  needs_review_ = true;  // the new rules may treat an aggregate otherwise
  std::set<Prefix>& hidden = hidden_[slot];
  // A new session holds nothing that it could lose.
  const bool is_new = parts_.rib.exporter().profile(slot) == nullptr;
  if (is_new) hidden.clear();
  LiveRouteMap chosen;
  for (const auto& [prefix, route] : aggregates_) {
    if (is_new && (wanted_aggregates_.contains(prefix) || !conditions_->has_specifics(prefix)))
      hidden.insert(prefix);
    if (hidden.contains(prefix)) chosen.emplace(prefix, route);
  }
  hide_specifics(chosen, profile);
}

std::vector<std::string> ConditionalRoutes::unmet_conditions(const Prefix& prefix) const {
  std::vector<std::string> reasons;
  const std::vector<Origination>& tables = parts_.settings.config->originations;
  for (std::size_t table = 0; table < tables.size(); ++table) {
    const Origination& rule = tables[table];
    if (std::ranges::count(rule.prefixes, prefix, &ConditionalPrefix::prefix) == 0) continue;
    if (!rule.follows_learned_routes() || host_->without_witness.contains(table))
      reasons.push_back(condition_of_host(rule, prefix));
    if (!rule.follows_learned_routes()) continue;
    if (!rule.while_learned.empty() && !conditions_->witness_for(table))
      reasons.push_back(fmt::format("no learned route is in while_learned ({})", rule.location));
    if (const auto witness = conditions_->witness_against(table)) {
      reasons.push_back(fmt::format("the learned route for {} is in unless_learned ({})",
                                    to_string(*witness), rule.location));
    } else if (!rule.unless_learned.empty() && lacks_tables()) {
      reasons.push_back(
          fmt::format("unless_learned waits for the neighbors' first tables ({})", rule.location));
    }
  }
  return reasons;
}

}  // namespace kestrel
