#include "lab/report/plot.hpp"

#include <fmt/format.h>

#include <array>
#include <cmath>

namespace kestrel::lab {
namespace {

// Okabe and Ito's palette, which color-blind readers can tell apart.
constexpr std::array colors{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9"};

// Maps values from zero to a round limit onto pixels.
class Axis {
 public:
  Axis(double largest, double from, double to) : from_{from}, to_{to} {
    if (largest <= 0) largest = 1;
    step_ = std::pow(10, std::floor(std::log10(largest / 6)));
    for (const double factor : {2.0, 2.5, 2.0}) {
      if (largest / step_ > 6) step_ *= factor;
    }
    ticks_ = static_cast<int>(std::ceil(largest / step_ - 1e-9));
  }

  [[nodiscard]] double pixel(double value) const {
    return from_ + (to_ - from_) * value / (step_ * ticks_);
  }
  [[nodiscard]] std::vector<double> ticks() const {
    std::vector<double> values;
    for (int tick = 0; tick <= ticks_; ++tick) values.push_back(tick * step_);
    return values;
  }

 private:
  double from_;
  double to_;
  double step_;
  int ticks_;
};

std::string short_number(double value) {
  if (value >= 1e6) return fmt::format("{:g}M", value / 1e6);
  return value >= 1e4 ? fmt::format("{:g}k", value / 1e3) : fmt::format("{:g}", value);
}

std::string text(Point at, std::string_view style, std::string_view words) {
  return fmt::format("<text x='{:.1f}' y='{:.1f}' {}>{}</text>\n", at.x, at.y, style,
                     escape_markup(words));
}

std::string line(const std::vector<Point>& pixels, std::string_view style) {
  std::string points;
  for (const auto& [x, y] : pixels) points += fmt::format("{:.1f},{:.1f} ", x, y);
  return fmt::format("<polyline points='{}' fill='none' {}/>\n", points, style);
}

std::string box(Point corner, Point size, std::string_view color) {
  return fmt::format("<rect x='{:.1f}' y='{:.1f}' width='{:.1f}' height='{:.1f}' fill='{}'/>\n",
                     corner.x, corner.y, size.x, size.y, color);
}

std::string opening(std::string_view title, double left, Point size) {
  return fmt::format(
             "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {0} {1}' width='{0}' role='img' "
             "font-family='sans-serif' font-size='12' fill='#333'>\n<title>{2}</title>\n"
             "<rect width='{0}' height='{1}' fill='#fff'/>\n",
             size.x, size.y, escape_markup(title)) +
         text({left, 20}, "font-size='14' font-weight='bold'", title);
}

// Time in which nothing is known to have happened is gray.
std::string_view color_of(const std::vector<Segment>& bar, std::size_t place) {
  const std::string& name = bar[place].name;
  const bool is_blank = name == "idle" || name == "asleep" || name == "unknown";
  return is_blank ? "#999" : colors.at(place % colors.size());
}

std::string stacked_bar(const std::vector<Segment>& bar, Point corner, Point size) {
  constexpr double room_for_label = 32;
  double whole = 0;
  for (const Segment& segment : bar) whole += segment.amount;
  if (whole <= 0) return text({corner.x, corner.y + size.y / 2 + 4}, "", "not measured");
  std::string svg;
  for (std::size_t place = 0; place < bar.size(); ++place) {
    const double share = bar[place].amount / whole;
    const double width = size.x * share;
    svg += box(corner, {width, size.y}, color_of(bar, place));
    if (width >= room_for_label) {
      svg += text({corner.x + width / 2, corner.y + size.y / 2 + 4},
                  "text-anchor='middle' fill='#fff' font-size='11'",
                  fmt::format("{:.0f}%", 100 * share));
    }
    corner.x += width;
  }
  return svg;
}

// Two names to a line.
std::string legend(const std::vector<Segment>& bar, Point corner, double width) {
  std::string svg;
  Point at = corner;
  for (std::size_t place = 0; place < bar.size(); ++place) {
    svg +=
        box(at, {10, 10}, color_of(bar, place)) + text({at.x + 14, at.y + 9}, "", bar[place].name);
    at = place % 2 == 0 ? Point{at.x + width / 2, at.y} : Point{corner.x, at.y + 16};
  }
  return svg;
}

}  // namespace

std::string to_svg(const BarPlot& plot) {
  constexpr double width = 1000;
  constexpr double margin = 16;
  constexpr double left = 310;
  constexpr double top = 128;
  constexpr double row_height = 38;
  const double column_width = (width - left) / static_cast<double>(plot.columns.size());
  const auto y_of = [&](std::size_t row) { return top + row_height * static_cast<double>(row); };
  std::string svg = opening(plot.title, margin, {width, y_of(plot.rows.size()) + 4});
  for (std::size_t row = 0; row < plot.rows.size(); ++row) {
    svg += text({margin, y_of(row) + 11}, "font-weight='bold'", plot.rows[row].name);
    svg += text({margin, y_of(row) + 25}, "font-size='11'", plot.rows[row].remark);
  }
  for (std::size_t column = 0; column < plot.columns.size(); ++column) {
    const double x = left + column_width * static_cast<double>(column);
    svg += text({x, 46}, "font-weight='bold'", plot.columns[column]);
    std::string key;
    for (std::size_t row = 0; row < plot.rows.size(); ++row) {
      const auto& bar = plot.rows[row].bars.at(column);
      if (key.empty()) key = legend(bar, {x, 56}, column_width - margin);
      svg += stacked_bar(bar, {x, y_of(row)}, {column_width - margin, 26});
    }
    svg += key;
  }
  return svg + "</svg>\n";
}

std::string to_svg(const Plot& plot) {
  Point largest;
  for (const Series& series : plot.series) {
    for (const auto& [x, y] : series.points)
      largest = {std::max(largest.x, x), std::max(largest.y, y)};
  }
  const double left = 52;
  const double right = plot.width - (plot.series.size() > 1 ? 230 : 20);
  const double top = 38;
  const double bottom = plot.height - 44;
  const Axis across{largest.x, left, right};
  const Axis up{largest.y, bottom, top};

  std::string svg = opening(plot.title, left, {plot.width, plot.height});
  svg += text({(left + right) / 2, plot.height - 8}, "text-anchor='middle'", plot.x_label);
  for (const double tick : up.ticks()) {
    svg += line({{left, up.pixel(tick)}, {right, up.pixel(tick)}}, "stroke='#e3e3e3'");
    svg += text({left - 6, up.pixel(tick) + 4}, "text-anchor='end'", short_number(tick));
  }
  for (const double tick : across.ticks()) {
    svg += text({across.pixel(tick), bottom + 17}, "text-anchor='middle'", short_number(tick));
  }
  for (const double mark : plot.marks) {
    if (mark > largest.x) continue;
    svg += line({{across.pixel(mark), top}, {across.pixel(mark), bottom}},
                "stroke='#888' stroke-dasharray='3 3'");
  }
  for (std::size_t i = 0; i < plot.series.size(); ++i) {
    const std::string stroke =
        fmt::format("stroke='{}' stroke-width='2'", colors.at(i % colors.size()));
    std::vector<Point> pixels;
    for (const auto& [x, y] : plot.series[i].points)
      pixels.push_back({across.pixel(x), up.pixel(y)});
    svg += line(pixels, stroke);
    if (plot.series.size() == 1) break;
    const double y = top + 8 + 20 * static_cast<double>(i);
    svg += line({{right + 16, y}, {right + 34, y}}, stroke);
    svg += text({right + 40, y + 4}, "", plot.series[i].name);
  }
  return svg + "</svg>\n";
}

std::string escape_markup(std::string_view text) {
  std::string escaped;
  for (const char letter : text) {
    escaped += std::string_view{"<>&\"'"}.contains(letter)
                   ? fmt::format("&#{};", static_cast<int>(letter))
                   : std::string{letter};
  }
  return escaped;
}

}  // namespace kestrel::lab
