#include "core/policy/aspa_table.hpp"

#include <bit>
#include <ranges>

#include "core/policy/fingerprint.hpp"

namespace kestrel {

AspaTable::AspaTable(std::span<const Aspa> entries) {
  for (const Aspa entry : entries) {
    customers_.insert(entry.customer);
    if (!pairs_.insert(std::bit_cast<std::uint64_t>(entry)).second) continue;
    Fingerprint hash;
    hash.add(entry);
    fingerprint_ += hash.value();
  }
}

const std::shared_ptr<const AspaTable>& AspaTable::none() {
  static const auto table = std::make_shared<const AspaTable>(std::span<const Aspa>{});
  return table;
}

// §5.3. A ramp never ends between two copies of an AS, so the path needs no compressing.
template <typename Path>
AspaTable::Ramp AspaTable::climb(const Path& path) const {
  std::size_t proven = path.size();
  for (std::size_t length = 1; length < path.size(); ++length) {
    const Aspa hop{path[length - 1], path[length]};
    if (hop.customer == hop.provider) continue;
    if (!customers_.contains(hop.customer)) {
      proven = std::min(proven, length);
    } else if (!pairs_.contains(std::bit_cast<std::uint64_t>(hop))) {
      return {std::min(proven, length), length};
    }
  }
  return {proven, path.size()};
}

// §5.4 and §5.5.
PathValidity AspaTable::verify(std::span<const Asn> path, PathDirection direction) const {
  const Ramp up = climb(path | std::views::reverse);
  const Ramp down = direction == PathDirection::downstream ? climb(path) : Ramp{};
  if (path.empty() || up.possible + down.possible < path.size()) return PathValidity::invalid;
  return up.proven + down.proven < path.size() ? PathValidity::unknown : PathValidity::valid;
}

std::vector<Aspa> AspaTable::refuted_hops(std::span<const Asn> path,
                                          PathDirection direction) const {
  std::vector<Aspa> hops;
  const auto add_end_of_ramp = [&](const auto& asns) {
    const std::size_t length = this->climb(asns).possible;
    if (length < asns.size()) hops.push_back({asns[length - 1], asns[length]});
  };
  add_end_of_ramp(path | std::views::reverse);
  if (direction == PathDirection::downstream) add_end_of_ramp(path);
  return hops;
}

}  // namespace kestrel
