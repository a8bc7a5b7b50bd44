#include "shell/looking_glass/birdwatcher.hpp"

#include <fmt/format.h>

#include "shell/looking_glass/bird_records.hpp"
#include "shell/looking_glass/target.hpp"

namespace kestrel::glass {
namespace {

constexpr Api birdwatcher_api = Api::birdwatcher;
constexpr Seconds time_to_live{10};  // in Alice-LG's cache

std::string opening(std::string_view key) {
  return fmt::format(R"({{"api":{{"Version":"{}","result_from_cache":false,)"
                     R"("cache_status":{{"cached_at":{{"date":"{}"}}}}}},"ttl":"{}","{}":)",
                     KESTREL_VERSION, time_in({}), time_in(time_to_live), key);
}

Words listing_for(Target& target, const Sessions& sessions) {
  const auto neighbor = [&] { return sessions.known(target.argument(0)); };
  if (target.matches("routes/protocol/*"))
    return {"show", "offers", "--accepted", "--neighbor", neighbor()};
  if (target.matches("routes/filtered/*"))
    return {"show", "offers", "--rejected", "--neighbor", neighbor()};
  if (target.matches("routes/export/*")) return {"show", "advertised", neighbor()};
  if (target.matches("routes/noexport/*")) return {"show", "unexported", neighbor()};
  if (target.matches("routes/table/*"))
    return in_table(target.argument(0), {"show", "offers", "--accepted"});
  if (target.matches("routes/table/*/filtered"))
    return in_table(target.argument(0), {"show", "offers", "--rejected"});
  throw HttpError{HttpStatus::not_found, "There is no such page. Try /status or /api/status."};
}

}  // namespace

void answer_as_birdwatcher(DaemonView& daemon, std::string_view path, const Write& write) {
  Target target{path, /*is_plus_a_space=*/false};
  const auto sessions = daemon.sessions();
  if (target.matches("status")) {
    write(opening("status") + status_of(*sessions, birdwatcher_api).dump() + '}');
  } else if (target.matches("protocols") || target.matches("protocols/bgp") ||
             target.matches("protocols/short")) {
    write(opening("protocols") + protocols_of(*sessions, birdwatcher_api).dump() + '}');
  } else {
    const Words listing = listing_for(target, *sessions);
    write(opening("routes") + '[');
    RouteWriter routes{*sessions, birdwatcher_api, write};
    daemon.for_each_line(listing, [&](std::string_view line) { routes.add(line); });
    write("]}");
  }
}

}  // namespace kestrel::glass
