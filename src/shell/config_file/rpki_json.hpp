#pragma once

#include <chrono>
#include <iosfwd>
#include <string>
#include <vector>

#include "core/policy/roa_table.hpp"

namespace kestrel::config {

using CalendarTime = std::chrono::sys_seconds;

template <typename Record>
struct Expiring {
  Record record;
  CalendarTime expiry = CalendarTime::max();
};

struct RpkiRecords {
  std::vector<Expiring<Roa>> roas;
  std::vector<Expiring<Aspa>> aspas;
  std::optional<CalendarTime> generated;
  std::optional<CalendarTime> valid_until;
  std::string skipped;  // names the first faulty record, and counts the others
};

// Reads the JSON of rpki-client, Routinator, FORT, OctoRPKI and StayRTR. A faulty record is
// skipped, since refusing the file would let every invalid route pass. Any other fault throws
// Error.
RpkiRecords parse_rpki_json(std::istream& text);

}  // namespace kestrel::config
