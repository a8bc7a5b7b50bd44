#pragma once

#include "core/router/router.hpp"
#include "shell/control/request.hpp"
#include "shell/control/text/route_printer.hpp"

namespace kestrel::control {

Answer history(const Router& router, Request& request);
// The age of one installed route, as JSON members or as text, for RoutePrinter::annotate().
std::string age_note(const Router& router, PrefixId id, bool json);

// When the installed routes last changed, for a listing that may take a while.
class Ages {
 public:
  // They take more memory than the history, so all listings that are under way share them.
  struct Stamps {
    std::vector<ChangeLog::Stamp> by_page;
    std::optional<Instant> horizon;
    Instant stale_at;
    std::uint64_t changes = 0;
  };

  // Those of the other listings, if there are any.
  explicit Ages(std::weak_ptr<Stamps>& shared);

  // Prints the printer's route for the group, each prefix with its age.
  void print(const RoutePrinter& printer, const Router& router, PrefixGroup group,
             std::string& out);

 private:
  void print_part(const RoutePrinter& printer, const Router& router, PrefixGroup group,
                  std::optional<Instant> since, std::string& out);

  std::shared_ptr<Stamps> stamps_;
  std::optional<Instant> horizon_;
  std::optional<std::optional<Instant>> shown_;  // what the note says
  std::string note_;
};

}  // namespace kestrel::control
