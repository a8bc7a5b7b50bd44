#pragma once

#include <string>
#include <vector>

namespace kestrel::lab {

struct Point {
  double x = 0;
  double y = 0;
};

struct Series {
  std::string name;
  std::vector<Point> points;
};

// A line plot whose axes start at zero.
struct Plot {
  std::string title;
  std::string x_label;
  std::vector<Series> series;
  std::vector<double> marks;  // dashed verticals
  double width = 900;
  double height = 300;
};

struct Segment {
  std::string name;
  double amount = 0;
};

// Bars that each show the parts of a whole. Those of one column have the same parts, or none.
struct BarPlot {
  struct Row {
    std::string name;
    std::string remark;
    std::vector<std::vector<Segment>> bars;  // by column
  };

  std::string title;
  std::vector<std::string> columns;
  std::vector<Row> rows;
};

std::string to_svg(const Plot& plot);
std::string to_svg(const BarPlot& plot);
std::string escape_markup(std::string_view text);

}  // namespace kestrel::lab
