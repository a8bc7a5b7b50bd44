#include "core/router/recovery.hpp"

#include "core/policy/roa_table.hpp"
#include "core/router/router.hpp"

namespace kestrel {
namespace {

constexpr Duration wait_for_the_absent = Seconds{30};
// Our own table must be out, and the kernel clean, within the time that our OPEN asks for.
constexpr Duration longest_deferral = own_restart_time / 2;
constexpr Duration longest_recovery = own_restart_time - Seconds{20};

bool has_restarted_too(const Connection& connection) {
  return connection.agreement.theirs.restart.value_or(RestartCapability{}).has_restarted;
}

}  // namespace

Recovery::Recovery(Router& router, Instant now)
    : router_{router}, tables_{router, now}, started_{now} {
  set_deferring(true);
}

void Recovery::set_deferring(bool is_deferring) {
  router_.rib().exporter().defer_announcements(is_deferring);
  if (KernelTable* kernel = router_.rib().kernel()) kernel->defer_corrections(is_deferring);
}

Instant Recovery::advance(Instant now) {
  tables_.look(now);
  clear_the_way_to_the_distant();
  bool waits = tables_.is_table_incomplete();
  // Export rules and the kernel's may test them too.
  waits |= router_.settings().roas && router_.settings().roas->is_awaited();
  if (router_.output().defers_announcements()) {
    waits |= may_expect_callers();
    for (const auto& neighbor : router_.neighbors()) waits |= holds_up_output(*neighbor);
    if (waits && now < started_ + longest_deferral) return now + FirstTables::check_interval;
    set_deferring(false);
  }
  // A neighbor that has restarted too may yet confirm some of the kernel's routes.
  KernelTable* kernel = router_.rib().kernel();
  if (kernel == nullptr) return never;
  for (const auto& neighbor : router_.neighbors()) waits |= neighbor->owes_end_of_rib();
  if (waits && kernel->leftovers() > 0 && now < started_ + longest_recovery)
    return now + FirstTables::check_interval;
  kernel->drop_leftovers();
  return never;
}

// An adjacent neighbor may yet confirm any old route. A distant one can confirm only those whose
// gateway the host still uses.
void Recovery::clear_the_way_to_the_distant() {
  KernelTable* kernel = router_.rib().kernel();
  if (kernel == nullptr || tables_.waited() < FirstTables::time_to_connect || may_expect_callers())
    return;
  std::vector<Address> absent;
  for (const auto& neighbor : router_.neighbors()) {
    if (!holds_up_output(*neighbor) && !neighbor->owes_end_of_rib()) continue;
    const Address& address = neighbor->config().session.address;
    if (!kernel->is_distant(address)) return;
    if (!neighbor->is_established()) absent.push_back(address);
  }
  for (const Address& address : absent) kernel->distrust_inherited_way_to(address);
}

// Nobody knows who called from a range. The kernel cannot tell, as others offer the same prefixes.
bool Recovery::may_expect_callers() const {
  return std::ranges::any_of(router_.config().neighbors, [&](const NeighborConfig& entry) {
    return entry.range && entry.enabled && is_awaited(entry);
  });
}

// If its link went down meanwhile, Linux has removed its routes, and those to whom we passed them
// on must soon be told. A route server's routes were never in the kernel.
bool Recovery::is_awaited(const NeighborConfig& absent) const {
  const KernelTable* kernel = router_.kernel();
  return tables_.waited() < wait_for_the_absent &&
         (kernel == nullptr || router_.config().server || !kernel->has_lost_routes_of(absent));
}

bool Recovery::holds_up_output(const Neighbor& neighbor) {
  const Relationship relationship = neighbor.config().session.relationship;
  if (!neighbor.session().is_enabled() || has_trait(relationship, trait::only_observes))
    return false;
  const Connection* connection = neighbor.session().established();
  if (connection == nullptr) return is_awaited(neighbor.config());
  return (neighbor.owes_end_of_rib() && !has_restarted_too(*connection)) ||
         tables_.is_sending(neighbor);
}

}  // namespace kestrel
