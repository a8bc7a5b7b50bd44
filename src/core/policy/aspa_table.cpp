#include "core/policy/aspa_table.hpp"

#include <algorithm>
#include <ranges>

#include "core/policy/fingerprint.hpp"

namespace kestrel {

AspaTable::AspaTable(std::span<const Aspa> entries) : AspaTable{index_of(entries)} {
  for (const Aspa& entry : index_->entries) count(entry);
}

std::shared_ptr<const AspaTable::Index> AspaTable::index_of(std::span<const Aspa> entries) {
  auto index = std::make_shared<Index>();
  std::vector<Aspa>& sorted = index->entries;
  sorted.assign(entries.begin(), entries.end());
  std::ranges::sort(sorted);
  sorted.erase(std::ranges::unique(sorted).begin(), sorted.end());
  for (auto first = sorted.begin(); first != sorted.end();) {
    const auto end =
        std::ranges::upper_bound(first, sorted.end(), first->customer, {}, &Aspa::customer);
    index->by_customer.try_emplace(first->customer, first, end);
    first = end;
  }
  return index;
}

AspaTable AspaTable::emptied() const { return AspaTable{index_}; }

void AspaTable::restore(Aspa entry) {
  const auto found = std::ranges::lower_bound(index_->entries, entry);
  if (found != index_->entries.end() && *found == entry) count(*found);
}

void AspaTable::count(const Aspa& indexed) {
  auto counts = counts_[&indexed - index_->entries.data()];
  if (counts) return;
  counts = true;
  ++size_;
  Fingerprint hash;
  hash.add(indexed);
  fingerprint_ += hash.value();
}

// §5.2.
AspaTable::Hop AspaTable::check(Aspa hop) const {
  const auto found = index_->by_customer.find(hop.customer);
  if (found == index_->by_customer.end()) return Hop::no_attestation;
  const std::span<const Aspa> entries = found->second;
  const auto counts = [&](const Aspa& entry) { return counts_[&entry - index_->entries.data()]; };
  if (std::ranges::any_of(std::ranges::equal_range(entries, hop), counts)) return Hop::provider;
  return std::ranges::any_of(entries, counts) ? Hop::not_provider : Hop::no_attestation;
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
    const Hop outcome = check(hop);
    if (outcome != Hop::provider) proven = std::min(proven, length);
    if (outcome == Hop::not_provider) return {proven, length};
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
