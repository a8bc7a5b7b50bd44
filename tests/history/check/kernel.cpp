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

// The nearest wider learned route is a customer's, and any internal neighbor to which it leads
// originates this prefix too (docs/forwarding.md, "Own prefixes").
bool RouterReplay::follows_a_customers_route(PrefixId own) const {
  const auto is_safe = [&](std::uint32_t exit) {
    const auto leads_there = [&](const Link& link) {
      return bgp_identifier(link.neighbor) == exit;
    };
    const auto is_its_own = [&](const Offer& offer) {
      return offer.stands() && offer.rank.path_length == 0 && identifier_of(offer.rank) == exit;
    };
    const auto link = std::ranges::find_if(self_.links, leads_there);
    return link != self_.links.end() &&
           (link->relation != Relation::internal || std::ranges::any_of(offers_[own], is_its_own));
  };
  const Nlri nlri = scenario_.prefixes.nlri(own);
  const unsigned shortest = nlri.family == Family::ipv4 ? 8 : 16;
  for (Bytes wider{nlri.bytes.begin(), nlri.bytes.end()}; wider[0] > shortest;) {
    const unsigned length = --wider[0];
    wider[1 + (length / 8)] &= ~(0x80U >> (length % 8));
    wider.resize(1 + ((length + 7) / 8));
    const std::optional<PrefixId> id = scenario_.prefixes.find({nlri.family, wider});
    const Offer* best = id ? best_standing(offers_[*id]) : nullptr;
    if (best == nullptr || best->rank.link == 0) continue;
    return best->rank.source == Source::customer && std::ranges::all_of(exits_for(*id), is_safe);
  }
  return false;
}

RouterReplay::Exits RouterReplay::exits_for(PrefixId prefix) const {
  const Offer* best = best_standing(offers_[prefix]);
  if (best == nullptr) return {};
  if (best->rank.link == 0) {
    if (!is_request(*best) && follows_a_customers_route(prefix)) return {};
    return {nowhere};
  }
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
