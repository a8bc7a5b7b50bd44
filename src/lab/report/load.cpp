#include "lab/report/load.hpp"

#include <algorithm>

namespace kestrel::lab {

Counters& Counters::add(const Counters& more, double factor) {
  std::ranges::transform(values, more.values, values.begin(),
                         [&](double own, double other) { return own + factor * other; });
  return *this;
}

Counters LoadCurve::between(double from, double to) const {
  const auto total_at = [&](double time) {
    const auto next =
        static_cast<std::size_t>(std::ranges::upper_bound(times, time) - times.begin());
    if (next == 0 || next == times.size()) return totals.at(next == 0 ? 0 : next - 1);
    const double share = (time - times[next - 1]) / (times[next] - times[next - 1]);
    return Counters{}.add(totals.at(next - 1), 1 - share).add(totals.at(next), share);
  };
  return times.empty() ? Counters{} : total_at(to).add(total_at(from), -1);
}

}  // namespace kestrel::lab
