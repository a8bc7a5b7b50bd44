#include "core/fib/install_rules.hpp"

#include <utility>

#include "core/policy/roa_table.hpp"

namespace kestrel {

// An announced route cannot wait for the first RPKI records, so it is not-found until they come.
InstallRules::InstallRules(std::shared_ptr<const Filter> filter,
                           std::shared_ptr<const RoaTable> roas)
    : filter_{std::move(filter)}, roas_{std::move(roas)} {
  if (!roas_ || !roas_->is_awaited()) return;
  roas_ = nullptr;
  awaits_records_ = filter_ && filter_->uses_rpki();
}

PrefixMask InstallRules::judge_each(const Selection& selection, const Choice& choice) {
  const std::optional<Route> best = choice.forwarded();
  if (!best) return 0;
  const PrefixGroup group = choice.group();
  for (const unsigned place : SetBits{group.prefixes})
    prefixes_.at(place) = selection.prefixes().prefix(prefix_id(group.page, place));
  PrefixMask found = 0;
  selection.for_each_uniform(choice, [&](const UniformChoice& part) {
    part.unpack(*best, route_);
    route_.local_pref = best->assessment().preference;
    found |= declined(prefixes_, part.group().prefixes, route_, best->giver());
  });
  return found;
}

PrefixMask InstallRules::declined(std::span<const Prefix> by_place, PrefixMask places,
                                  const Attributes& route, Giver giver) {
  if (!filter_) return 0;
  PrefixMask found = 0;
  std::optional<PrefixClass> judged;
  for (const unsigned place : SetBits{places}) {
    const PrefixClass prefix_class = filter_->classify(by_place[place], route, roas_.get());
    if (std::exchange(judged, prefix_class) != prefix_class) {
      scratch_ = route;
      verdict_ = filter_->apply_to_stored(scratch_, prefix_class, {.giver = giver});
    }
    if (!verdict_.accepted) found |= bit(place);
  }
  return found;
}

std::optional<std::string_view> InstallRules::rule_against(const Selection& selection,
                                                           PrefixId id) {
  if (declined(selection, selection.choice_for(id)) == 0) return {};
  return verdict_.reason;
}

bool installs_alike(const FibConfig& one, const FibConfig& other) {
  if (!one.install || !other.install) return one.install == other.install;
  return one.install->fingerprint() == other.install->fingerprint();
}

}  // namespace kestrel
