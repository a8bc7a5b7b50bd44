#pragma once

#include "core/session/session.hpp"

namespace kestrel {

// What a neighbor had sent when we closed its session at one of its configured limits.
struct Offence {
  Instant at;
  PerFamily<std::uint64_t> prefixes;
  std::uint64_t origins = 0;  // at least

  bool operator==(const Offence&) const = default;
  void carry(auto& archive) {
    archive("at", at);
    archive("prefixes", prefixes);
    archive("origins", origins);
  }
};

// What a neighbor has incurred by passing a limit, in a form that can outlast its object.
struct Penalty {
  Session::BackOff back_off;
  bool is_quarantined = false;
  bool is_down = false;              // by max_prefixes_action
  std::optional<Offence> offence{};  // only a new session or `enable` clears it, and no reload

  void carry(auto& archive) {
    back_off.carry(archive);
    archive("quarantined", is_quarantined);
    archive("down", is_down);
    archive("offence?", offence);
  }
};

}  // namespace kestrel
