#pragma once

#include "core/table/ids.hpp"

namespace kestrel {

class PathSender;
class PrefixRota;

// Those who get a copy of a sender's messages, so that no decision is made for them.
class Riders {
 public:
  using Queue = PrefixRota PathSender::*;
  // What became of some prefixes of a page.
  struct Outcome {
    PrefixGroup served;
    PrefixMask waiting = 0;  // their rows will be woken
    PrefixMask put_off = 0;  // they lack a path, which counts as an addition
    PrefixMask pruned = 0;   // of those served; any other news of them is still owed
  };

  Riders() = default;
  Riders(const Riders&) = delete;
  Riders& operator=(const Riders&) = delete;
  Riders(Riders&&) = delete;
  Riders& operator=(Riders&&) = delete;
  virtual ~Riders() = default;

  // The sender is about to serve these, in one part or several.
  virtual void expect(PrefixGroup /*ids*/) {}
  // Narrows them to those that have the same riders as the lowest, who get what is written next.
  virtual void board(PrefixGroup& ids, Queue queue) = 0;
  // Brings the records of the sender and of those riders up to date.
  virtual void conclude(const Outcome& outcome, Queue queue) = 0;
  // Hands them all that has been written.
  virtual void alight() = 0;
};

}  // namespace kestrel
