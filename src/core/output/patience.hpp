#pragma once

#include <functional>
#include <vector>

#include "core/base/time.hpp"
#include "core/table/ids.hpp"

namespace kestrel {

// How long a question is worth waiting for. A source that cannot answer yet says WAIT, with a time.
//
// That time moves on only for a reason: a question has been passed on, or a router runs late. The
// routers behind repeat it and add nothing, so it runs out in a cycle of providers too.
class Patience {
 public:
  void remove_neighbor(Slot slot);

  // As the one who asks.
  void take_wait(Slot source, Duration time, Instant now);
  void take_answer(Slot source) { of(source).is_mute = false; }
  // When the source counts as silent on a question that was asked then.
  [[nodiscard]] Instant silent_from(Slot source, Instant asked_at) const;
  // A hold has ended without its answer. Its next question gets no time to reply.
  void give_up_on(Slot source) { of(source).is_mute = true; }

  // As the one who is asked. It has a question that must wait.
  void note_asker(Slot asker);
  // There is a reason to wait on. Silence will be borne for `timer`.
  void renew(Duration timer, Instant now);
  // Calls `send(asker, time)` for those who would otherwise give up too early.
  using Send = std::function<void(Slot, Duration)>;
  void reassure(Duration round_trip, Instant now, const Send& send);
  void forget_askers();

 private:
  struct Neighbor {
    Instant promised_until;  // by its WAIT
    Instant told_until;      // by ours
    bool is_mute = false;
    bool is_asker = false;
  };

  Neighbor& of(Slot slot);

  std::vector<Neighbor> neighbors_;  // by slot
  std::vector<Slot> askers_;
  Instant waiting_until_;
};

}  // namespace kestrel
