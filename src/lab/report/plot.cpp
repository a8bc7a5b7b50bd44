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

}  // namespace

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

  std::string svg = fmt::format(
      "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {0} {1}' width='{0}' role='img' "
      "font-family='sans-serif' font-size='12' fill='#333'>\n<title>{2}</title>\n"
      "<rect width='{0}' height='{1}' fill='#fff'/>\n",
      plot.width, plot.height, escape_markup(plot.title));
  svg += text({left, 20}, "font-size='14' font-weight='bold'", plot.title);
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
