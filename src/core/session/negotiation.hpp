#pragma once

#include <expected>

#include "core/config/config.hpp"
#include "core/session/host.hpp"
#include "core/wire/open.hpp"
#include "core/wire/update_decoder.hpp"

namespace kestrel {

struct Speaker {
  Asn asn{};
  RouterId id{};

  bool operator==(const Speaker&) const = default;
};

// What two OPENs settled.
struct Agreement {
  Open ours;
  Open theirs;
  Seconds hold_time{};
  PerFamily<bool> families;
  UpdateDialect dialect;
  bool catalogs = false;  // in use, in both directions
};

Open make_open(Speaker self, const SessionConfig& neighbor, bool offers_catalogs,
               bool reflects = false);
// What to offer a neighbor that has refused this one, if anything.
std::optional<Seconds> next_longer_hold_time(Seconds refused);
// RFC 4271 §6.2, RFC 9234 §4.2.
std::expected<Agreement, Notification> negotiate(const Open& ours, const Open& theirs,
                                                 const SessionConfig& neighbor);

}  // namespace kestrel
