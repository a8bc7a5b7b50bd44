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
  // Prints the printer's route for the group, each prefix with its age.
  void print(const RoutePrinter& printer, const Router& router, PrefixGroup group,
             std::string& out);

 private:
  void print_part(const RoutePrinter& printer, const Router& router, PrefixGroup group,
                  std::optional<Instant> since, std::string& out);

  std::vector<ChangeLog::Stamp> stamps_;
  std::optional<Instant> horizon_;
  Instant stale_at_;
  std::uint64_t changes_ = 0;
  std::optional<std::optional<Instant>> shown_;  // what the note says
  std::string note_;
};

}  // namespace kestrel::control
