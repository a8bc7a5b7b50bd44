#pragma once

#include <map>

#include "core/router/link_judge.hpp"
#include "core/session/session.hpp"

namespace kestrel {

// Tells a route server whether a client has fallen silent, or its own port has. It probes all the
// clients: if most are silent together, the fault is its own.
class RollCall {
 public:
  explicit RollCall(Host& host) : host_{host} {}

  // For as long as the session is established.
  void add(Slot slot, Session& session) { clients_[slot] = {.session = &session}; }
  void remove(Slot slot) { clients_.erase(slot); }

  // For a client that has been silent since `alarm`. Ask again while it is unknown.
  Culprit culprit(Instant alarm, Instant now);

 private:
  struct Client {
    Session* session = nullptr;
    std::uint32_t delivered = 0;  // when it was last called
    bool owes_answer = false;
    Instant answered_call;
  };

  void call(Instant now);
  void collect_answers();

  Host& host_;
  std::map<Slot, Client> clients_;
  Instant called_at_;
  Instant collected_at_;
};

}  // namespace kestrel
