#pragma once

#include <map>
#include <string>
#include <vector>

namespace kestrel::bench {

// Figures by row and router, in the order that they first came.
class Report {
 public:
  void add(const std::string& row, const std::string& router, double value);
  void add_note(const std::string& note) { notes_.push_back(note); }

  // A Markdown table of medians and ranges, with how many times better than the best peer's the
  // median of `subject` is. Less is better, but for a rate.
  [[nodiscard]] std::string table(const std::string& subject) const;

 private:
  using Cells = std::map<std::string, std::vector<double>>;

  std::vector<std::string> rows_;
  std::vector<std::string> routers_;
  std::map<std::string, Cells> values_;  // each sorted
  std::vector<std::string> notes_;
};

std::string three_digits(double value);

}  // namespace kestrel::bench
