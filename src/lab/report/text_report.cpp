#include <fmt/format.h>

#include "lab/report/report.hpp"

namespace kestrel::lab {
namespace {

// The first and last columns hold words, and the others numbers.
std::string layout(const Table& table) {
  std::vector<std::size_t> widths(table.front().size());
  for (const auto& row : table) {
    for (std::size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  std::string text;
  for (const auto& row : table) {
    text += fmt::format("  {:<{}}", row.front(), widths.front());
    for (std::size_t i = 1; i + 1 < row.size(); ++i)
      text += fmt::format("  {:>{}}", row[i], widths[i]);
    text += row.back().empty() ? "\n" : fmt::format("  {}\n", row.back());
  }
  return text;
}

std::string time_text(const Record& record) {
  std::string text;
  for (const auto& [title, table, notes] : time_tables(record)) {
    text += fmt::format("{}:\n{}", title, layout(table));
    for (const std::string& note : notes) text += fmt::format("  {}\n", note);
    text += '\n';
  }
  return text;
}

}  // namespace

std::string text_report(const Record& record) {
  Table promises;
  for (const Verdict& verdict : verdicts(record)) {
    promises.push_back(
        {fmt::format("{}. {}", verdict.promise, verdict.title), std::string{verdict.outcome}});
  }
  std::string text =
      fmt::format("\n{}: {}\n\n{}\n{}\n{}{}\n{}\n", record.scenario, describe_exchange(record),
                  layout(episode_table(record)), layout(last_router_table(record)),
                  time_text(record), layout(figure_table(record)), layout(promises));
  for (const auto& [flaw, entry] : record.findings.entries) {
    text += fmt::format("  {}: {}\n    {}\n", meaning_of(flaw).name, format_count(entry.count),
                        fmt::join(entry.examples, "\n    "));
  }
  return text + (record.passed() ? "PASSED\n" : "\nFAILED\n");
}

}  // namespace kestrel::lab
