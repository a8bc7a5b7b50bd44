#include "shell/control/plan/unknowns.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "shell/config_file/rpki_file.hpp"

namespace kestrel::control {
namespace {

bool tests_rpki(const NeighborConfig& neighbor) {
  return (neighbor.import_filter && neighbor.import_filter->uses_rpki()) ||
         (neighbor.export_filter && neighbor.export_filter->uses_rpki());
}

// A plan reads a file, but it asks no cache.
bool are_records_known(const Config& running, const Config& candidate) {
  const auto file = [](const Config& of) { return of.rpki_file ? of.rpki_file->path() : ""; };
  return candidate.rpki_caches.empty() ||
         (std::ranges::is_permutation(running.rpki_caches, candidate.rpki_caches) &&
          file(running) == file(candidate));
}

bool has_unnumbered(const Config& config) {
  return std::ranges::any_of(config.neighbors, &NeighborConfig::is_unnumbered);
}

std::set<std::pair<std::string, Family>> senders_of_filters(const Config& config) {
  std::set<std::pair<std::string, Family>> senders;
  for (const NeighborConfig& neighbor : config.neighbors) {
    for (const Family family : all_families) {
      if (neighbor.session.flowspec && neighbor.session.families[family])
        senders.emplace(neighbor.name, family);
    }
  }
  return senders;
}

}  // namespace

std::vector<std::string> unknowns_outside(const Config& running, const Config& candidate) {
  std::vector<std::string> unknowns;
  if (!are_records_known(running, candidate) &&
      std::ranges::any_of(candidate.neighbors, tests_rpki)) {
    unknowns.emplace_back(
        "what the rpki rules decide with the file's caches; this plan used the records held now");
  }
  const auto note_new = [&](const Endpoint& endpoint) {
    unknowns.push_back(fmt::format("whether the daemon can listen on {}", to_string(endpoint)));
  };
  for (const Endpoint& endpoint : candidate.listen) {
    if (std::ranges::count(running.listen, endpoint) == 0) note_new(endpoint);
  }
  if (candidate.metrics_listen && candidate.metrics_listen != running.metrics_listen)
    note_new(*candidate.metrics_listen);
  if (running.fib && candidate.fib &&
      running.fib->discard_unused != candidate.fib->discard_unused) {
    unknowns.emplace_back(
        "which packets for our own prefixes are discarded, as discard_unused changes");
  }
  if (running.installs_filters != candidate.installs_filters)
    unknowns.emplace_back("which packets FlowSpec drops, as flowspec.install changes");
  if (!std::ranges::includes(senders_of_filters(running), senders_of_filters(candidate)))
    unknowns.emplace_back("the FlowSpec rules of neighbors that cannot send them yet");
  if (has_unnumbered(candidate) && !has_unnumbered(running))
    unknowns.emplace_back("whether the daemon has CAP_NET_RAW, for unnumbered links");
  return unknowns;
}

}  // namespace kestrel::control
