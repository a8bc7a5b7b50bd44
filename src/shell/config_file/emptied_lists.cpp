#include "shell/config_file/emptied_lists.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "core/config/succession.hpp"

namespace kestrel {
namespace {

// A neighbor or a range with an empty list, and the one whose list had entries.
struct Loss {
  std::size_t place = 0;  // in the candidate
  const NeighborConfig* before = nullptr;
  std::string description;
};

bool is_client(const NeighborConfig& neighbor) {
  return neighbor.session.relationship == Relationship::route_server_client;
}

bool has_empty_list(const NeighborConfig& neighbor) {
  return std::ranges::any_of(neighbor.own_list_sizes,
                             [](const auto& entry) { return entry.second == 0; });
}

std::optional<std::string> emptied(const PrefixListSizes& running, const PrefixListSizes& candidate,
                                   std::string_view owner = {}) {
  for (const auto& [name, size] : candidate) {
    const auto before = running.find(name);
    if (size == 0 && before != running.end() && before->second > 0) {
      return fmt::format("{}{} would go from {} to 0 entries", name, owner, before->second);
    }
  }
  return std::nullopt;
}

std::vector<const NeighborConfig*> single_neighbors(const Config& config) {
  std::vector<const NeighborConfig*> singles;
  for (const NeighborConfig& entry : config.neighbors) {
    if (!entry.range) singles.push_back(&entry);
  }
  return singles;
}

Prefix addresses_of(const NeighborConfig& entry) {
  return entry.range.value_or(Prefix::host(entry.session.address));
}

// A router may enter or leave a range, or pass from one to another. These are the entries that may
// serve routers now which `next` is to serve: the narrowest around it, and then those inside it.
std::vector<const NeighborConfig*> overlapping(NeighborConfigs unclaimed,
                                               const NeighborConfig& next) {
  const Prefix place = addresses_of(next);
  const NeighborConfig* around = nullptr;
  std::vector<const NeighborConfig*> found;
  for (const NeighborConfig* old : unclaimed) {
    if (old->session.asn != next.session.asn) continue;
    if (old->range && old->range->contains(place)) {
      if (around == nullptr || old->range->length() > around->range->length()) around = old;
    } else if (next.range && place.contains(addresses_of(*old))) {
      found.push_back(old);
    }
  }
  if (around != nullptr && next.range == around->range) return {around};
  if (around != nullptr) found.insert(found.begin(), around);
  return found;
}

// The likeliest first. As for a caller, the range around an address ranks above a name.
std::vector<const NeighborConfig*> earlier_entries(NeighborConfigs unclaimed,
                                                   const NeighborConfig& next,
                                                   const NeighborConfig* predecessor) {
  if (predecessor != nullptr && succession::share_address_and_as(*predecessor, next))
    return {predecessor};
  std::vector<const NeighborConfig*> found = overlapping(unclaimed, next);
  if (predecessor != nullptr) found.push_back(predecessor);
  // An unnamed neighbor whose AS changes has no predecessor.
  if (found.empty() && !next.range) {
    std::ranges::copy_if(unclaimed, std::back_inserter(found), [&](const NeighborConfig* old) {
      return !old->range && old->session.address == next.session.address &&
             succession::share_ends(old->session, next.session);
    });
  }
  return found;
}

// The ranges, and the single neighbors that are nobody's predecessor.
std::vector<const NeighborConfig*> unclaimed_entries(
    const Config& running, const std::vector<std::optional<std::size_t>>& predecessors) {
  std::vector<const NeighborConfig*> unclaimed;
  std::size_t place = 0;
  for (const NeighborConfig& entry : running.neighbors) {
    if (entry.range || std::ranges::count(predecessors, std::optional{place++}) == 0)
      unclaimed.push_back(&entry);
  }
  return unclaimed;
}

std::vector<Loss> losses(const Config& running, const Config& candidate) {
  if (std::ranges::none_of(candidate.neighbors, has_empty_list)) return {};
  const std::vector<const NeighborConfig*> old = single_neighbors(running);
  const auto predecessors = predecessors_among(old, single_neighbors(candidate));
  const std::vector<const NeighborConfig*> unclaimed = unclaimed_entries(running, predecessors);
  auto next_predecessor = predecessors.begin();
  std::vector<Loss> found;
  for (std::size_t place = 0; place < candidate.neighbors.size(); ++place) {
    const NeighborConfig& next = candidate.neighbors[place];
    const NeighborConfig* predecessor = nullptr;
    if (!next.range) {
      if (const auto& known = *next_predecessor++) predecessor = old[*known];
    }
    if (!has_empty_list(next)) continue;
    for (const NeighborConfig* before : earlier_entries(unclaimed, next, predecessor)) {
      // What another member had is no measure for this one.
      if (is_client(next) && before->session.asn != next.session.asn) continue;
      const std::string owner =
          is_client(next) && is_client(*before) ? "" : " of neighbor " + next.name;
      if (auto text = emptied(before->own_list_sizes, next.own_list_sizes, owner)) {
        found.push_back({place, before, std::move(*text)});
        break;
      }
    }
  }
  return found;
}

// The filter of any other neighbor was made for other business rules.
bool can_be_kept(const Loss& loss, const Config& candidate) {
  return is_client(*loss.before) && is_client(candidate.neighbors[loss.place]);
}

}  // namespace

std::vector<std::string> keep_emptied_client_lists(const Config& running, Config& candidate) {
  std::vector<std::string> warnings;
  for (const Loss& loss : losses(running, candidate)) {
    if (!can_be_kept(loss, candidate)) continue;
    NeighborConfig& client = candidate.neighbors[loss.place];
    client.import_filter = loss.before->import_filter;
    client.implies_default_route = loss.before->implies_default_route;
    client.blackhole &= loss.before->blackhole;  // or the filter would not vet requests
    client.own_list_sizes = loss.before->own_list_sizes;
    warnings.push_back(
        fmt::format("neighbor {} keeps its old lists and import rules, since {}; "
                    "`kestrelctl reload --force` allows that",
                    client.name, loss.description));
  }
  return warnings;
}

std::optional<std::string> emptied_list(const Config& running, const Config& candidate) {
  if (auto text = emptied(running.prefix_list_sizes, candidate.prefix_list_sizes)) return text;
  for (const Loss& loss : losses(running, candidate)) {
    if (!can_be_kept(loss, candidate)) return loss.description;
  }
  return std::nullopt;
}

}  // namespace kestrel
