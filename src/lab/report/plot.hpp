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

std::string to_svg(const Plot& plot);
std::string escape_markup(std::string_view text);

}  // namespace kestrel::lab
