#include "core/handover/handover.hpp"

#include <fmt/format.h>

#include "core/handover/parts.hpp"

namespace kestrel::handover {
namespace {

constexpr Duration time_to_repair = RecentLosses::time_to_repair;
// A neighbor that takes longer is stuck, and must not keep us from an upgrade.
constexpr Duration longest_handshake = Seconds{10};

// If others may have yet to hear that a session was lost: by when routing must go on for that. It
// is the present if the kernel may still use those routes.
Instant resumption_after_losses(const Router& router) {
  const Instant deadline = router.losses().earliest_deadline(router.time());
  if (deadline == never || router.is_table_settled()) return never;
  if (router.kernel() != nullptr && !router.kernel()->has_caught_up()) return router.time();
  return deadline - time_to_repair / 2;
}

std::optional<std::string_view> obstacle_at(const Router& router, const Neighbor& neighbor) {
  const std::optional<Instant> confirming = neighbor.session().confirming_since();
  if (confirming && router.time() < *confirming + longest_handshake)
    return "is about to be established";
  if (neighbor.is_restarting()) return "is restarting";
  if (neighbor.is_suspect()) return "has a suspect link";
  if (neighbor.is_within_a_message()) return "has sent a long message that is being read";
  return std::nullopt;
}

void finish_table(Router& router, Instant now) {
  constexpr std::size_t rows_in_a_slice = 65536;
  do {
    router.rib().run(now, rows_in_a_slice);
  } while (router.rib().is_busy());
}

void save_hiding(Router& router, Saver& state) {
  for (const auto& [slot, aggregates] : router.conditional_routes().hidden()) {
    if (router.output().profile(slot) == nullptr) continue;
    state.group("hiding?", [&](Saver& record) {
      record("neighbor", router.neighbor_at(slot)->config().name);
      record("aggregate", std::vector(aggregates.begin(), aggregates.end()));
    });
  }
}

// A neighbor may have yet to read an aggregate, and then keeps its specifics.
void load_conditional_routes(Router& router, Loader& state, Instant now) {
  while (router.conditional_routes().has_news()) {
    router.conditional_routes().run(now);
    finish_table(router, now);
  }
  state.group("hiding?", [&](Loader& record) {
    std::string name;
    std::vector<Prefix> aggregates;
    record("neighbor", name);
    record("aggregate", aggregates);
    Neighbor* neighbor = router.find_neighbor(name);
    if (neighbor == nullptr) throw Error{"the state hides routes from an unknown neighbor"};
    router.conditional_routes().hidden()[neighbor->slot()] = {aggregates.begin(), aggregates.end()};
    neighbor->update_profiles();
  });
  if (router.rib().is_busy()) finish_table(router, now);
}

}  // namespace

Slot Loading::slot_of(NeighborNumber number) const {
  const auto found = slots.find(number);
  if (found == slots.end()) throw Error{"the state names a neighbor that has no session"};
  return found->second;
}

std::vector<SlotMask> Loading::slots_of(const NeighborSet& neighbors) const {
  std::vector<SlotMask> masks(router.output().outboxes().size());
  for (std::size_t word = 0; word < neighbors.size(); ++word) {
    for (const unsigned at : SetBits{neighbors[word]}) {
      const Slot slot = slot_of(static_cast<NeighborNumber>(64 * word + at));
      masks.at(bank_of(slot)) |= mask_of(slot);
    }
  }
  return masks;
}

Catalog* Loading::find_catalog(std::uint16_t number) const {
  const Catalogs& known = router.rib().table().catalogs;
  const auto name = catalogs.find(number);
  if (name == catalogs.end() || known.find(name->second) != number) return nullptr;
  return known.all()[number].get();
}

Update& Loading::decode(Slot source, Bytes body) {
  UpdateDialect dialect = router.neighbor_at(source)->session().established()->agreement.dialect;
  dialect.four_byte_as = true;
  dialect.path_ids = {};
  return *value_or_throw(decoder.decode(body, dialect));
}

std::optional<std::string> obstacle(const Router& router) {
  for (const auto& neighbor : router.neighbors()) {
    if (const auto what = obstacle_at(router, *neighbor))
      return fmt::format("neighbor {} {}", neighbor->config().name, *what);
  }
  if (resumption_after_losses(router) < router.time() + time_to_repair)
    return "a lost session's routes are being withdrawn";
  if (router.is_recovering()) return "a graceful restart is under way";
  if (router.rib().is_busy()) return "the table is being revised";
  if (router.rib().has_waiting_input()) return "many full tables are arriving";
  if (router.conditional_routes().is_about_to_change()) return "a conditional route is changing";
  if (router.output().has_resends()) return "a neighbor is about to be sent the table";
  return std::nullopt;
}

bool is_calm(const Router& router) {
  return router.output().holds().is_idle() &&
         (router.kernel() == nullptr || router.kernel()->has_caught_up());
}

Instant latest_resumption(const Router& router) {
  Instant latest = router.time() + std::chrono::minutes{1};  // promise 3
  latest = std::min(latest, resumption_after_losses(router));
  for (const auto& neighbor : router.neighbors()) {
    const Connection* connection = neighbor->session().established();
    if (connection == nullptr) continue;
    const Duration hold_time = connection->agreement.hold_time;
    const Instant heard = hold_time == Duration{}
                              ? router.time()
                              : router.selection().sources()[neighbor->slot()].last_heard;
    latest = std::min(latest, heard + hold_time + time_to_repair / 2);
  }
  return latest;
}

void save(Router& router, Saver& state) {
  save_neighbors(router, state);
  if (KernelTable* kernel = router.rib().kernel()) kernel->carry(state);
  save_catalogs(router, state);
  save_received_routes(router, state);
  save_hiding(router, state);
  save_our_numbers(router, state);
  save_flow_rules(router, state);
  save_path_lists(router, state);
  save_sent_routes(router, state);
  router.rib().housekeeper().carry(state);
  router.losses().carry(state);
  router.flood().carry(state);
  state("changes?", router.change_count());
}

std::vector<std::string> load(Router& router, Loader& state, Instant now,
                              const Progress& progress) {
  router.set_time(now);
  Loading loading{router, state, now};
  load_neighbors(loading);
  progress.neighbors_known();
  if (KernelTable* kernel = router.rib().kernel()) kernel->carry(state);
  load_catalogs(loading);
  load_received_routes(loading);
  progress.routes_known();
  finish_table(router, now);
  router.follow_default_exits();
  load_conditional_routes(router, state, now);
  load_our_numbers(loading);
  load_flow_rules(loading);
  load_path_lists(loading);
  std::vector<std::string> differing = load_sent_routes(loading);
  router.rib().housekeeper().carry(state);
  router.losses().carry(state);
  router.flood().carry(state);
  std::uint64_t changes = router.change_count();
  state("changes?", changes);
  router.rib().installer().feed().set_change_count(changes);
  router.clear_history();  // or every route would seem to have been announced just now
  return differing;
}

}  // namespace kestrel::handover
