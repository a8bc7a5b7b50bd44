#pragma once

#include <nlohmann/json.hpp>
#include <span>

#include "shell/control/answer.hpp"

// Short answers are built once, as records, and then printed as JSON Lines or for people.

namespace kestrel::control {

using Record = nlohmann::ordered_json;

struct Heading {
  std::string_view title;
  std::string_view field;
};

std::string to_json(const Record& value);
// For people: a number, a truth value, or text with what is unprintable escaped.
std::string to_text(const Record& value);
std::string json_line(const Record& record);
// For people: a field to a line.
std::string describe(const Record& record, bool json);
// For people: aligned columns.
std::string tabulate(std::span<const Record> records, std::initializer_list<Heading> columns,
                     bool json);
// Unix time in nanoseconds, or 0. People are shown the age of any field whose name ends in _ns.
std::int64_t unix_ns(std::optional<Instant> instant);
std::string age_of(std::int64_t time_ns);

}  // namespace kestrel::control
