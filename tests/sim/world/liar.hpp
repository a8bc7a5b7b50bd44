#pragma once

#include <map>
#include <set>

#include "sim/model/monitor.hpp"

namespace kestrel::sim {

// How a router treats the questions of docs/catalogs.md. Its routes are always honest.
enum class Conduct : std::uint8_t {
  honest,
  mute,      // its ASK, ANSWER, WAIT and BLAME records never arrive
  stalling,  // the same, but it says WAIT to every question, and is never done with a wave
  lying,     // it says yes to every question at once, blames at random, asks for no reason, and is
             // always done
};

// Sits between a dishonest router and its sockets.
class Liar {
 public:
  Liar(Witness& witness, Tally& tally) : witness_{witness}, tally_{tally} {}

  // Changes the messages from that position on, in place, before they travel.
  void falsify(Conduct conduct, Stream& stream, std::size_t position);
  // A message to slip in, or nothing. It keeps the page's rules, so the session must survive it.
  Buffer invent(Conduct conduct, Socket& socket);

 private:
  catalogs::Body random_blame();

  Witness& witness_;
  Tally& tally_;
  std::map<RouterIndex, Instant> next_whim_;  // by neighbor
  Instant whims_until_;
};

}  // namespace kestrel::sim
