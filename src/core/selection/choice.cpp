#include "core/selection/choice.hpp"

#include "core/policy/business_rules.hpp"

namespace kestrel {
namespace {

// Those that we, a sibling or a customer originate. Their routers may forward by ours, unless
// a colleague says that it has a provider's.
void add_own_routes(const Contest& all, const Table& table, PrefixId prefix, Columns& columns) {
  for (Column column = 0; std::cmp_less(column, all.offers().size()); ++column) {
    const Route route{table, all.id_at(column), prefix};
    const Relationship from = route.source().relationship;
    const bool takes_ours = from == Relationship::sibling || from == Relationship::customer;
    const bool has_exit =
        from == Relationship::internal && route.assessment().preference == exit_local_pref;
    if ((route.path().empty() && !has_exit) || (takes_ours && route.is_senders_own()))
      columns.push_back(column);
  }
}

}  // namespace

Choice::Choice(const Table& table, PrefixGroup among)
    : table_{&table}, group_{among}, row_{table.rows.narrow(group_)} {
  // A catalog's page also has places that are no ids.
  const PrefixMask ids = table.prefixes.used(among.page);
  const bool is_id = (ids & among.prefixes & -among.prefixes) != 0;
  group_.prefixes &= is_id ? ids : ~ids;
  if (!is_id) row_ = no_row;
  if (row_ == no_row || is_one_bit(group_.prefixes)) return;
  const auto is_tailed = [&](OfferId id) { return table.offers.rank(id).is_tailed(); };
  if (table.prefixes.has_tails(among.page) ||
      ((table.twins.in_page(among.page) & group_.prefixes) != 0 &&
       std::ranges::any_of(row().offers(), is_tailed)))
    narrow_to_labels(table, row_, group_);
  if (table.output != nullptr) table.output->narrow(group_);
}

Routes Choice::ranking() const {
  const Contest all = contest();
  return routes_at(rank_for_clients(all.offers(), table_->sources, all.column_of(row().installed)));
}

Routes Choice::ecmp_set(unsigned most) const {
  const std::optional<Route> route = installed();
  if (!route) return {};
  // Until its row is decided, the installed route may be on offer no longer.
  if (most == 1 || !offered_by(route->slot())) return {*route};
  const Contest all = contest();
  return routes_at(
      choose_ecmp_set(all.offers(), table_->sources, all.column_of(installed_id()), most));
}

std::optional<Route> Choice::backup(unsigned most_paths) const {
  if (installed_id() == OfferId::none || row().offers().size() < 2) return std::nullopt;
  const Contest all = contest();
  Columns taken =
      choose_ecmp_set(all.offers(), table_->sources, all.column_of(installed_id()), most_paths);
  if (best_learned_) {
    add_own_routes(all, *table_, first_of(group_), taken);
    return route_for(all.id_at(best_among(all.offers(), table_->sources, taken)));
  }
  const Column next = best_among(all.offers(), table_->sources, taken);
  if (next == no_column) return std::nullopt;
  const auto neighbor_at = [&](Column column) {
    return table_->neighbor_of(all.offers()[column].source());
  };
  const auto ends_with_next = [&](Column one) { return neighbor_at(one) == neighbor_at(next); };
  const Column primary = taken.size() == 1 ? taken.front() : no_column;
  const auto route_at = [&](Column column) {
    if (primary != no_column)
      column = backup_at_another_router(all.offers(), table_->sources, primary, column);
    return route_for(all.id_at(column));
  };
  if (taken.empty() || !std::ranges::all_of(taken, ends_with_next)) return route_at(next);
  // All the paths of one neighbor go with its session.
  taken.clear();
  for (Column column = 0; std::cmp_less(column, all.offers().size()); ++column) {
    if (ends_with_next(column)) taken.push_back(column);
  }
  const Column survivor = best_among(all.offers(), table_->sources, taken);
  return route_at(survivor == no_column ? next : survivor);
}

Choice Choice::without_own_routes() const {
  const Contest all = contest();
  Columns own;
  add_own_routes(all, *table_, first_of(group_), own);
  Choice learned = *this;
  learned.best_learned_ = all.id_at(best_among(all.offers(), table_->sources, own));
  return learned;
}

DecisionStep Choice::step_lost_at(Route loser) const {
  const Contest all = contest();
  return kestrel::step_lost_at(all.offers(), table_->sources, all.column_of(row().installed),
                               all.column_of(loser.id()));
}

Routes Choice::routes_at(const Columns& columns) const {
  Routes routes;
  for (const Column column : columns)
    routes.emplace_back(*table_, row().offers()[column], first_of(group_));
  return routes;
}

}  // namespace kestrel
