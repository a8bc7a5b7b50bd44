#pragma once

#include <array>
#include <optional>

#include "lab/report/record.hpp"

namespace kestrel::lab {

std::string text_report(const Record& record);
std::string json_report(const Record& record);
// One page that needs no other file.
std::string html_report(const Record& record);
// The plot of routers still wrong against time, for the first few faults.
std::string svg_report(const Record& record);
// The plot of where each event's time went.
std::string time_plot(const Record& record);

// What all forms of the report share.

struct Verdict {
  int promise = 0;
  std::string_view title;
  std::string_view outcome;  // "held", "broken", "not exercised" or "not fully checked"
};
std::array<Verdict, 5> verdicts(const Record& record);

using Table = std::vector<std::vector<std::string>>;
// The first row is the heading.
Table episode_table(const Record& record);
// Who was last in each episode, and what for. The first row is the heading.
Table last_router_table(const Record& record);
struct TitledTable {
  std::string title;
  Table table;  // the first row is the heading
  std::vector<std::string> notes;
};
// Where each event's time went.
std::vector<TitledTable> time_tables(const Record& record);
// Rows of a name and a value.
Table figure_table(const Record& record);
std::string describe_exchange(const Record& record);

std::optional<double> detection_of(const Episode& episode);
std::optional<double> repair_of(const Episode& episode);
std::uint64_t median_memory(const Usage& usage);
std::string format_bytes(double bytes);
// 1,234,567
std::string format_count(std::uint64_t count);

}  // namespace kestrel::lab
