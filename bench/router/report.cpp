#include "report.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace kestrel::bench {
namespace {

void remember(std::vector<std::string>& names, const std::string& name) {
  if (std::ranges::find(names, name) == names.end()) names.push_back(name);
}

double median(const std::vector<double>& sorted) {
  return (sorted[sorted.size() / 2] + sorted[(sorted.size() - 1) / 2]) / 2;
}

std::string describe(const std::vector<double>& sorted) {
  if (sorted.size() == 1) return three_digits(sorted.front());
  return fmt::format("{} ({} to {})", three_digits(median(sorted)), three_digits(sorted.front()),
                     three_digits(sorted.back()));
}

std::string advantage(const std::map<std::string, std::vector<double>>& cells,
                      const std::string& subject, bool more_is_better) {
  if (!cells.contains(subject)) return "";
  const double ours = median(cells.at(subject));
  std::vector<double> ratios;
  for (const auto& [router, values] : cells) {
    const double theirs = median(values);
    if (router == subject || ours == 0 || theirs == 0) continue;
    ratios.push_back(more_is_better ? ours / theirs : theirs / ours);
  }
  return ratios.empty() ? "" : three_digits(std::ranges::min(ratios));
}

}  // namespace

std::string three_digits(double value) {
  return value >= 999.5 ? fmt::format("{:.0f}", value) : fmt::format("{:.3g}", value);
}

void Report::add(const std::string& row, const std::string& router, double value) {
  remember(rows_, row);
  remember(routers_, router);
  std::vector<double>& values = values_[row][router];
  values.insert(std::ranges::upper_bound(values, value), value);
}

std::string Report::table(const std::string& subject) const {
  std::string text = fmt::format("| | {} | times better |\n|", fmt::join(routers_, " | "));
  for (std::size_t column = 0; column < routers_.size() + 2; ++column) text += " --- |";
  for (const std::string& row : rows_) {
    const Cells& cells = values_.at(row);
    text += fmt::format("\n| {} |", row);
    for (const std::string& router : routers_) {
      text += fmt::format(" {} |", cells.contains(router) ? describe(cells.at(router)) : "");
    }
    text += fmt::format(" {} |", advantage(cells, subject, row.ends_with("/s")));
  }
  return fmt::format("{}\n\n{}\n", text, fmt::join(notes_, "\n"));
}

}  // namespace kestrel::bench
