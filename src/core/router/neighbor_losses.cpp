// The part of Neighbor that deals with the losses of other links (loss_flood.hpp).

#include "core/router/neighbor.hpp"

namespace kestrel {

void Neighbor::report_loss(Instant now) {
  const Config& router = *parts_.settings.config;
  parts_.flood.report(router.id, router.asn, asn(), now);
}

bool Neighbor::is_working_provider_besides(Asn lost) const {
  return config_.session.relationship == Relationship::provider && asn() != lost &&
         is_established() && !is_suspect();
}

void Neighbor::hear_witness(const Loss& loss, Instant now) {
  const Asn own = parts_.settings.config->asn;
  if (!is_established() || loss.reporter != asn() || loss.lost != own || asn() == own) return;
  judge_.note_witness(
      loss.has_other_provider && config_.session.relationship == Relationship::customer, now);
  if (judge_.wants_look(now)) timers_changed();
}

// A resting BFD takes seconds to miss a packet, and TCP's silence can be counted meanwhile. A link
// that may well have failed with the lost one does not wait for BFD at all.
void Neighbor::follow_loss(Loss loss, Instant now) {
  Connection* connection = session_.established();
  if (connection == nullptr) return;
  const Asn own = parts_.settings.config->asn;
  if (loss.has_other_provider && loss.reporter == asn() && loss.lost == own &&
      config_.session.relationship == Relationship::customer) {
    judge_.note_other_way(now);
    timers_changed();
  }
  if (is_suspect()) return;
  const bool tells = connection->agreement.features().has(Feature::losses) && loss.hops > 0 &&
                     connection->has_room();
  if (tells) {
    --loss.hops;
    parts_.rib.exporter().tell(slot_, {.kind = RecordKind::loss, .loss = loss});
  }
  if (!is_bfd_up() || !bfd_times_.is_at_rest() || connection->agreement.hold_time == Seconds{0})
    return;
  const bool is_external = config_.session.relationship != Relationship::internal;
  if (loss.lost == asn()
          ? accusations_of_its_as_.allow(now)
          : is_external && loss.reporter == own && accusations_by_our_as_.allow(now)) {
    judge_.accuse(now);
    timers_changed();
  } else if (!tells) {  // or else the record is the probe
    connection->probe();
    timers_changed();
  }
}

}  // namespace kestrel
