// How the exporter keeps the order of a wave (core/order).

#include "core/output/exporter.hpp"

namespace kestrel {

// A wave comes in events of any size, and only its sender knows what is no part of it.
void Exporter::end_input(Slot source, std::size_t bytes) {
  order().note_input(source, bytes);
  order().is_busy(source) ? forget_event() : end_event();
}

void Exporter::take_marker(Slot source, Marker marker) {
  order().is_busy(source) && !marker.ends_lone ? forget_event() : end_event();
  order().hear(source, marker);
}

void Exporter::review(std::span<Decision> decisions) {
  gates_.review(decisions);
  holds_.review(decisions);
}

void Exporter::keep_order(const Circumstances& circumstances) {
  is_table_complete_ = circumstances.is_complete;
  // A drain's steps are timed too.
  order().set_abstains(has_timed_news_ || std::ranges::any_of(banks_, [](const auto& outbox) {
                         const Recipients& bank = outbox->recipients();
                         return (bank.reflector_clients() | bank.draining() | outbox->aside()) != 0;
                       }));
  if (order().is_waiting() && std::exchange(waves_seen_, order().waves()) != order().waves())
    holds_.yield_to_wave();
  due_ = std::min(due_, order().run(circumstances.is_decided));
  gates_.release([this](RowId row) { waits_.wake(row); });
  waits_.set_gated(order().is_waiting());
}

// Otherwise a route could leave after "done". Lone changes are no part of the wave.
Stage Exporter::first_unfinished_stage() const {
  if (!is_table_complete_ || installer_.has_changes() || waits_.defers_all() ||
      waits_.is_behind() || !waits_.has_kernel_answered_all_but(gates_.lone()))
    return Stage::below;
  // A backup from above is no news for the way up. If that waited for it, the backup's question
  // could reach a provider that answers only when we are done. A stay has no cause.
  Stage first = Stage::done;
  holds_.active().go_round(no_row, [&](RowId row) {
    if (gates_.lone().has(row)) return true;
    const bool goes_up =
        holds_.cause(row) == Holds::Cause::none || gates_.is_from_below(table_.rows[row].installed);
    first = goes_up ? Stage::below : Stage::above;
    return !goes_up;
  });
  return first;
}

}  // namespace kestrel
