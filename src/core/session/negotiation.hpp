#pragma once

#include <expected>

#include "core/config/config.hpp"
#include "core/session/host.hpp"
#include "core/wire/open.hpp"
#include "core/wire/update_decoder.hpp"

namespace kestrel {

// How long neighbors are asked to keep our routes when we restart gracefully.
inline constexpr Seconds own_restart_time{120};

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

  // Those in which we send path identifiers. The dialect has those in which they come.
  [[nodiscard]] PerFamily<bool> sent_with_path_ids() const;

  [[nodiscard]] bool has_flowspec(Family family) const {
    return ours.flowspec[family] && theirs.flowspec[family];
  }

  [[nodiscard]] Features features() const {
    return catalogs ? ours.features & theirs.features : Features{};
  }

  [[nodiscard]] bool tells_who_reflects() const {
    return ours.reflects.has_value() && theirs.reflects.has_value();
  }

  // RFC 8538: only a Hard Reset is then sure to take the routes along.
  [[nodiscard]] bool restarts_on_notification() const {
    return ours.restart && ours.restart->covers_notifications && theirs.restart &&
           theirs.restart->covers_notifications;
  }
};

Open make_open(Speaker self, const SessionConfig& neighbor, bool offers_catalogs,
               bool reflects = false, bool has_restarted = false);
// What to offer a neighbor that has refused this one, if anything.
std::optional<Seconds> next_longer_hold_time(Seconds refused);
// RFC 4271 §6.2, RFC 9234 §4.2.
std::expected<Agreement, Notification> negotiate(const Open& ours, const Open& theirs,
                                                 const SessionConfig& neighbor);

}  // namespace kestrel
