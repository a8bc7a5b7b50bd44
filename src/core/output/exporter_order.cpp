// How the exporter keeps the order of a wave (core/order).

#include "core/output/exporter.hpp"

namespace kestrel {

// A wave comes in events of any size, and only its sender knows what is no part of it.
void Exporter::end_input(Slot source, std::size_t bytes) {
  order().note_input(source, bytes);
  order().sends_wave(source) ? forget_event() : end_event();
}

void Exporter::take_marker(Slot source, Marker marker) {
  order().sends_wave(source) ? forget_event() : end_event();
  order().hear(source, marker);
}

// A row that is held or stays leaves the wave. If "done" waited for it, its question could reach a
// router that answers only when we are done.
void Exporter::review(std::span<Decision> decisions) {
  gates_.review(decisions, installer_.brought_by_waves());
  holds_.review(decisions);
  for (const Decision& decision : decisions) {
    if (holds_.active().has(decision.row)) gates_.let_pass(decision.row);
  }
}

void Exporter::keep_order(const Circumstances& circumstances) {
  is_table_complete_ = circumstances.is_complete;
  // A drain's steps are timed too.
  order().set_abstains(has_timed_news_ || std::ranges::any_of(banks_, [](const auto& outbox) {
                         const Recipients& bank = outbox->recipients();
                         return (bank.reflector_clients() | bank.draining() | outbox->aside()) != 0;
                       }));
  if (gates_.take_start()) {
    holds_.yield_to_wave();
    holds_.active().for_each([this](RowId row) { gates_.let_pass(row); });
  }
  due_ = std::min(due_, order().run(circumstances.is_decided));
  gates_.release([this](RowId row) { waits_.wake(row); });
  waits_.set_gated(order().is_waiting());
}

// Otherwise a route of the wave could leave after "done".
bool Exporter::has_news_in_store() const {
  return !is_table_complete_ || installer_.has_changes() || waits_.defers_all() ||
         waits_.is_behind() || !waits_.has_kernel_answered(gates_.of_wave());
}

}  // namespace kestrel
