// Which of a neighbor's routes may wait in the intake (decision/intake.hpp).

#include "core/router/neighbor.hpp"

namespace kestrel {

bool Neighbor::has_sent_its_table() const {
  return still_sending_ == PerFamily<bool>{} && !parts_.rib.intake().has_any_of(slot_);
}

// Only a first table in plain UPDATEs may wait, and only while no limit needs an exact count.
bool Neighbor::commit_routes() {
  constexpr std::size_t most_bytes_of_a_few_updates = 1024;
  Rib& rib = parts_.rib;
  const bool may_wait = bytes_in_read_ > most_bytes_of_a_few_updates &&
                        still_sending_ != PerFamily<bool>{} && !help_ && !paths_ &&
                        !quarantine_.is_in_force() && !rib.table().sources[slot_].takes_catalogs &&
                        !may_pass_a_limit(rib.intake().prefixes_of(slot_) + bytes_in_read_);
  const bool had_room = rib.importer().commit(slot_, may_wait);
  if (const std::size_t waiting = rib.intake().prefixes_of(slot_);
      waiting != 0 && may_pass_a_limit(waiting))
    rib.installer().store_whole_intake();
  return had_room;
}

bool Neighbor::may_pass_a_limit(std::size_t more_prefixes) const {
  const auto passes_limit_of = [&](Family family) {
    const std::optional<std::uint32_t> limit = config_.max_prefixes_of[family];
    return limit && received_of(family) + more_prefixes > *limit;
  };
  return config_.max_origins || received() + more_prefixes > prefix_limit(config_) ||
         std::ranges::any_of(all_families, passes_limit_of);
}

}  // namespace kestrel
