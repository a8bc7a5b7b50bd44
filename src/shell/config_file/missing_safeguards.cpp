#include "shell/config_file/missing_safeguards.hpp"

#include <fmt/core.h>

#include "core/base/private_asn.hpp"

namespace kestrel::config {
namespace {

bool has_limit(const NeighborConfig& neighbor) {
  return neighbor.max_prefixes || std::ranges::all_of(all_families, [&](Family family) {
           return !neighbor.session.families[family] || neighbor.max_prefixes_of[family];
         });
}

}  // namespace

void MissingSafeguards::Neighbors::add(const NeighborConfig& neighbor) {
  if (count++ == 0) first = neighbor.name;
}

void MissingSafeguards::Neighbors::warn(std::string_view kind, std::string_view problem,
                                        Config& config) const {
  if (count == 0) return;
  const std::string have = count == 1 ? "has" : fmt::format("and {} more have", count - 1);
  config.warnings.push_back(fmt::format("{} {} {} {}", kind, first, have, problem));
}

void MissingSafeguards::note(const NeighborConfig& neighbor, Asn own_asn,
                             std::optional<bool> baseline, bool has_list) {
  has_neighbors_ = true;
  for (const auto& filter : {neighbor.import_filter, neighbor.export_filter})
    tests_rpki_ = tests_rpki_ || (filter && filter->uses_rpki());
  const Relationship relationship = neighbor.session.relationship;
  const bool is_on_the_internet = baseline.value_or(!is_private(own_asn));
  if (relationship == Relationship::internal || has_trait(relationship, trait::only_observes) ||
      !is_on_the_internet)
    return;
  if (!baseline && !is_private(neighbor.session.asn)) without_baseline_.add(neighbor);
  if (has_list) return;
  if (relationship == Relationship::customer) unlisted_customers_.add(neighbor);
  if (relationship == Relationship::peer && !has_limit(neighbor)) unlimited_peers_.add(neighbor);
}

void MissingSafeguards::note_rules(const NeighborConfig& neighbor, bool has_imports,
                                   bool has_exports) {
  const Relationship relationship = neighbor.session.relationship;
  if (relationship == Relationship::feed && has_exports) feeds_with_exports_.add(neighbor);
  if (relationship == Relationship::collector && has_imports)
    collectors_with_imports_.add(neighbor);
}

void MissingSafeguards::warn(const Section& file, Config& config) const {
  feeds_with_exports_.warn("feed", "export rules that do nothing, since a feed is sent no routes",
                           config);
  collectors_with_imports_.warn(
      "collector", "import rules that do nothing, since a collector's routes are all rejected",
      config);
  if (const auto rpki = file.find("rpki"); rpki && has_neighbors_ && !tests_rpki_) {
    config.warnings.push_back(rpki->remark(
        R"(no neighbor has a rule that tests it, so invalid routes pass; add if.rpki = "invalid" )"
        R"(with then = "reject")"));
  }
  without_baseline_.warn("neighbor",
                         "no internet_baseline, so bogons and parts of our own prefixes pass; set "
                         "it to true, or to false on a private network",
                         config);
  unlisted_customers_.warn(
      "customer",
      "no list of prefixes or origins, so a leak reaches our providers; set allow_prefixes_file",
      config);
  unlimited_peers_.warn(
      "peer", "no prefix limit, so a leaked table beats our providers' routes; set max_prefixes",
      config);
}

}  // namespace kestrel::config
