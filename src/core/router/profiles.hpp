#pragma once

#include "core/config/config.hpp"
#include "core/import/import_policy.hpp"
#include "core/output/export_policy.hpp"
#include "core/router/default_exits.hpp"
#include "core/router/med_rule.hpp"
#include "core/session/connection.hpp"

// From the configuration and an established connection to what import and export need to know.

namespace kestrel {

// What all neighbors' profiles depend on.
struct RouterSettings {
  std::shared_ptr<const Config> config;
  std::shared_ptr<const RoaTable> roas;
  std::function<bool(Slot, const Attributes&)> resolves_next_hop;
  std::function<bool(Slot, const Attributes&)> discards_next_hop;
  std::function<std::shared_ptr<const GuardedPrefixes>(Slot)> guarded_prefixes{};
  MedStance meds;
  // Adds the rule by which that neighbor gets no routes inside our aggregates.
  std::function<void(Slot, ExportProfile&)> hide_specifics{};
  PerFamily<bool> forwards{true, true};  // unless the kernel that has our routes does not
  DefaultExits default_exits{};

  [[nodiscard]] Speaker self() const { return {config->asn, config->id}; }
  [[nodiscard]] Speaker self_towards(const SessionConfig& neighbor) const {
    return {neighbor.local_as.value_or(config->asn), config->id};
  }
  [[nodiscard]] RouterId cluster_id() const { return config->cluster_id.value_or(config->id); }
};

ImportProfile make_import_profile(const RouterSettings& router, const NeighborConfig& neighbor,
                                  Slot slot, const Link& link, const Agreement& agreement,
                                  bool draining, Linger linger = Linger::no);
ExportProfile make_export_profile(const RouterSettings& router, const NeighborConfig& neighbor,
                                  const Link& link, const Agreement& agreement, bool draining);
// See Source::may_offer_spares.
bool may_offer_spares(const NeighborConfig& neighbor, const Agreement& agreement);
// Whether every route gets the same assessment under both.
bool judge_alike(const ImportProfile& one, const ImportProfile& other);
// Where two profiles that do not judge alike may differ.
std::optional<AffectedRoutes> differences(const ImportProfile& before, const ImportProfile& after);

}  // namespace kestrel
