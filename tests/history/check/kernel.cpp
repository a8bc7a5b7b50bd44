// Judges a router's kernel table at a checkpoint.
#include <algorithm>

#include "check/replay.hpp"

namespace history {
namespace {

std::string describe_exit(std::uint32_t exit) {
  if (exit == nowhere) return "nowhere";
  return exit == discarded ? "discarded" : dotted(exit);
}

std::string describe_exits(const std::vector<std::uint32_t>& exits) {
  return fmt::format("{{{}}}", fmt::join(exits | std::views::transform(describe_exit), ", "));
}

}  // namespace

void RouterReplay::judge_kernel(const std::vector<TableGroup>& table) {
  findings_.count(Tally::kernel_tables);
  std::vector<Exits> shown(offers_.size());
  for (const TableGroup& group : table) {
    for (const PrefixId prefix : group.prefixes) shown[prefix].push_back(group.learned_from);
  }
  for (PrefixId prefix = 0; prefix < offers_.size(); ++prefix) {
    Exits right = exits_for(prefix);
    if (right.size() > 1) findings_.count(Tally::shared_kernel_routes);
    if (right == Exits{discarded}) findings_.count(Tally::discard_routes);
    std::ranges::sort(right);
    std::ranges::sort(shown[prefix]);
    if (shown[prefix] == right) continue;
    findings_.broke(Rule::wrong_kernel_table, now_, [&] {
      return fmt::format("{} sends {} to {}, not {}; its best is {}", self_.name,
                         scenario_.prefixes.text(prefix), describe_exits(shown[prefix]),
                         describe_exits(right), describe(best_standing(offers_[prefix])));
    });
  }
}

RouterReplay::Exits RouterReplay::exits_for(PrefixId prefix) const {
  const Offer* best = best_standing(offers_[prefix]);
  if (best == nullptr) return {};
  if (best->rank.link == 0) return {nowhere};
  if (is_request(*best)) return {discarded};
  const auto before_tie_breakers = [&](Rank rank) {
    return std::tuple{rank.source, rank.path_length,
                      self_.links[rank.link - 1].relation == Relation::internal};
  };
  std::vector<Rank> equals;
  for (const Offer& offer : offers_[prefix]) {
    if (offer.stands() && before_tie_breakers(offer.rank) == before_tie_breakers(best->rank)) {
      equals.push_back(offer.rank);
    }
  }
  std::ranges::sort(equals);
  Exits exits;
  for (const Rank rank : equals | std::views::take(record_.settings.features.multipath)) {
    exits.push_back(identifier_of(rank));
  }
  return exits;
}

}  // namespace history
