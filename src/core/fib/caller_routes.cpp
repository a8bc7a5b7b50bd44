#include "core/fib/caller_routes.hpp"

#include <algorithm>
#include <utility>

#include "core/fib/prefix_extents.hpp"

namespace kestrel {
namespace {

// Each is looked at whenever the host changes.
constexpr std::size_t most_routes_in_a_range = 4096;
constexpr std::size_t most_areas = 50'000;

// In a set or a map.
auto longest_match(const auto& by_prefix, const Prefix& prefix) {
  for (unsigned length = prefix.length() + 1; length-- > 0;) {
    const auto found = by_prefix.find({prefix.address(), length});
    if (found != by_prefix.end()) return found;
  }
  return by_prefix.end();
}

template <typename Value>
auto within(const std::map<Prefix, Value>& values, const Prefix& prefix) {
  const auto first = values.lower_bound(prefix);
  const auto is_outside = [&](const auto& entry) { return !prefix.contains(entry.first); };
  return std::ranges::subrange{first, std::find_if(first, values.end(), is_outside)};
}

// Those that are wider than one of these, and hold it.
template <typename Value>
std::map<Prefix, Value> all_around(const std::map<Prefix, Value>& values,
                                   const std::set<Prefix>& inner) {
  std::map<Prefix, Value> found;
  for (const Prefix& prefix : inner) {
    for (unsigned length = 0; length < prefix.length(); ++length) {
      if (const auto wider = values.find({prefix.address(), length}); wider != values.end())
        found.insert(*wider);
    }
  }
  return found;
}

// Those within it, and the nearest around it.
void for_each_area(const auto& areas, const Prefix& prefix, const auto& visit) {
  for (const auto& [part, area] : within(areas, prefix)) visit(part, area);
  if (const auto around = longest_match(areas, prefix); around != areas.end())
    visit(around->first, around->second);
}

// The range, and the prefixes of the host's routes within it. None if those are too many.
std::set<Prefix> parts_of(const NetworkView& view, const Prefix& range, std::size_t most) {
  std::set<Prefix> parts{range};
  for (auto route = view.routes().lower_bound({.prefix = range, .table = 0});
       route != view.routes().end() && range.contains(route->prefix); ++route) {
    if (route->table != local_table) parts.insert(route->prefix);
    if (parts.size() > most) return {};
  }
  return parts;
}

}  // namespace

void CallerRoutes::configure(std::vector<Prefix> ranges, std::vector<Endpoint> listening) {
  ranges_ = std::move(ranges);
  must_review_ |= listening != listening_;
  listening_ = std::move(listening);
}

std::vector<Prefix> CallerRoutes::survey(const NetworkView& view) {
  for (const Family family : all_families) {
    std::optional<std::uint32_t> priority = view.priority_ahead_of_ours(family);
    const bool has_a_rule = std::ranges::count(rules_, family, &CallersRule::family) != 0;
    if (!has_a_rule && view.would_a_rule_move_packets(family)) priority.reset();
    must_review_ |= std::exchange(priority_[family], priority) != priority;
  }
  const std::map<Prefix, Area> before = std::exchange(areas_, {});
  const std::set<Prefix> was_crowded = std::exchange(crowded_, {});
  for (const Prefix& range : ranges_) {
    if (!priority_[range.family()]) continue;
    const std::set<Prefix> parts = parts_of(view, range, most_routes_in_a_range);
    for (const Prefix& part : parts) add_area(view, part);
    if (parts.empty()) crowded_.insert(range);
  }
  for (const Prefix& range : crowded_) survey_crowded(view, range);
  if (areas_ == before && crowded_ == was_crowded) return {};
  std::set<Prefix> altered;
  const auto note_differences = [&](const auto& these, const auto& others) {
    for (const auto& [prefix, area] : these) {
      const auto other = others.find(prefix);
      if (other == others.end() || other->second != area) altered.insert(prefix);
    }
  };
  note_differences(areas_, before);
  note_differences(before, areas_);
  // A change of the default route must not cost a lookup for each route of a full table.
  const auto beats_learned = [](const auto& areas, const Prefix& prefix) {
    const auto around = longest_match(areas, prefix);
    return around != areas.end() && !around->second.is_default && !around->second.way.throws();
  };
  // Each only once, since judging it walks all of its areas.
  for (const auto& [prefix, ours] : all_around(ours_, altered)) judge(prefix, ours);
  for (const Prefix& area : altered)
    judge_those_overlapping(area, beats_learned(before, area) || beats_learned(areas_, area));
  changed_.merge(altered);
  std::set<Prefix> concerned = crowded_;
  for (const Prefix& area : areas_ | std::views::keys) concerned.insert(area);
  std::vector<Prefix> added = outermost_of(concerned);
  const std::vector<Prefix> known = std::exchange(outermost_, added);
  std::erase_if(added, [&](const Prefix& prefix) { return is_within(known, prefix); });
  return added;
}

// A learned route can take callers only inside a route of the host, so a full table is not walked.
void CallerRoutes::survey_crowded(const NetworkView& view, const Prefix& range) {
  const auto add_those_within = [&](const Prefix& prefix) {
    for (const auto& [inner, ours] : within(ours_, prefix))
      add_areas_under(view, range, inner, ours);
  };
  for (const auto& [prefix, ours] : all_around(ours_, {range}))
    add_areas_under(view, range, prefix, ours);
  for (const Prefix& prefix : dead_ends_) add_areas_under(view, range, prefix, ours_.at(prefix));
  if (view.routes().size() > most_areas) {
    for (const Prefix& prefix : taking_[range.family()])
      add_areas_under(view, range, prefix, ours_.at(prefix));
    return;
  }
  if (const Area whole = area_for(view, range); !whole.is_default && !whole.way.throws()) {
    add_those_within(range);
    return;
  }
  std::optional<Prefix> outer;
  for (const Prefix& part : parts_of(view, range, most_areas)) {
    if (part == range || is_like_a_default(part) || (outer && outer->contains(part))) continue;
    add_those_within(outer.emplace(part));
  }
}

void CallerRoutes::add_areas_under(const NetworkView& view, const Prefix& range,
                                   const Prefix& prefix, Ours ours) {
  if (!range.contains(prefix) && !prefix.contains(range)) return;
  const Prefix& shared = range.contains(prefix) ? prefix : range;
  if (areas_.size() >= most_areas || longest_match(areas_, shared) != areas_.end() ||
      !takes_from(area_for(view, shared), prefix, ours))
    return;
  for (const Prefix& part : parts_of(view, shared, most_areas - areas_.size()))
    add_area(view, part);
}

CallerRoutes::Area CallerRoutes::area_for(const NetworkView& view, const Prefix& prefix) {
  const std::optional<NetworkView::Match> way = view.route_over(prefix, Defaults::used);
  if (!way) return {};
  const bool is_later = view.turn_of({way->prefix, way->table}, prefix) == NetworkView::Turn::later;
  Area area{view.copy_of(*way), is_later ? 0 : way->prefix.length(),
            is_like_a_default(way->prefix)};
  if (prefix.family() != Family::ipv4 || !way->gateway.address.is_unspecified() || area.is_default)
    return area;
  area.rp_filter = view.rp_filter(way->gateway.interface);
  area.subnet = way->prefix;
  return area;
}

bool CallerRoutes::concern(const Prefix& prefix) const {
  const auto inner = std::ranges::lower_bound(outermost_, prefix);
  return (inner != outermost_.end() && prefix.contains(*inner)) || is_within(outermost_, prefix);
}

void CallerRoutes::note(const NetworkView& view, const Prefix& prefix, Ours ours) {
  const Ours before = std::exchange(ours_[prefix], ours);
  if (ours.kind == Ours::Kind::nothing) ours_.erase(prefix);
  if (ours == before) return;
  dead_ends_.erase(prefix);
  if (ours.kind > Ours::Kind::forwarding) dead_ends_.insert(prefix);
  for (const Prefix& range : crowded_) add_areas_under(view, range, prefix, ours);
  judge(prefix, ours);
}

void CallerRoutes::judge_those_overlapping(const Prefix& area, bool learned_too) {
  const std::set<Prefix>& taking = taking_[area.family()];
  std::optional<Prefix> taken;  // the outermost so far, in which a learned route may have to throw
  if (longest_match(taking, area) != taking.end()) taken = area;
  for (const auto& [prefix, ours] : within(ours_, area)) {
    const bool is_inside = taken && taken->contains(prefix);
    if (!learned_too && !is_inside && ours.kind == Ours::Kind::forwarding) continue;
    judge(prefix, ours);
    if (!is_inside && taking.contains(prefix)) taken = prefix;
  }
}

// Notes what our route does to callers, and where the table may have to change for that.
void CallerRoutes::judge(const Prefix& prefix, Ours ours) {
  bool takes = false;
  bool stops = false;
  for_each_area(areas_, prefix, [&](const Prefix& part, const Area& area) {
    takes |= takes_from(area, prefix, ours);
    stops |= stops_arp(area, prefix, ours);
    changed_.insert(part);
  });
  changed_.insert(prefix);
  must_review_rules_ |= stopping_arp_.erase(prefix) > 0 || stops;
  if (stops) stopping_arp_.insert(prefix);
  std::set<Prefix>& taking = taking_[prefix.family()];
  const bool was_idle = taking.empty();
  const bool is_news = takes ? taking.insert(prefix).second : taking.erase(prefix) > 0;
  if (!is_news) return;
  must_review_ |= taking.empty() != was_idle;
  for (const Prefix& inner : within(ours_, prefix) | std::views::keys) changed_.insert(inner);
}

bool CallerRoutes::takes_from(const Area& area, const Prefix& prefix, Ours ours) {
  using enum Ours::Kind;
  // An unreachable route has the worst metric, and so loses a tie.
  return ours.kind != nothing && !area.way.throws() &&
         !(area.is_default && ours.kind == forwarding) &&
         prefix.length() >= area.length + (ours.kind == unreachable ? 1 : 0);
}

bool CallerRoutes::stops_arp(const Area& area, const Prefix& prefix, Ours ours) {
  if (area.rp_filter == RpFilter::off || !takes_from(area, prefix, ours)) return false;
  return ours.kind != Ours::Kind::forwarding ||
         (area.rp_filter == RpFilter::strict && ours.link != area.way.gateway.interface);
}

// A default is copied only for each dead end of ours. A learned route inside such a copy throws.
std::optional<Exemption> CallerRoutes::wanted_for(const Prefix& prefix) const {
  const std::set<Prefix>& taking = taking_[prefix.family()];
  const auto found = taking.empty() ? areas_.end() : longest_match(areas_, prefix);
  if (found == areas_.end()) return {};
  const auto& [part, area] = *found;
  if (!area.is_default) {
    const bool is_copied = part == prefix || stopping_arp_.contains(prefix);
    return is_copied ? std::optional{area.way} : std::nullopt;
  }
  const auto dead_end = longest_match(taking, prefix);
  if (part != prefix && (dead_end == taking.end() || !ours_.contains(prefix))) return {};
  const bool is_taken = dead_end != taking.end() &&
                        longest_match(ours_, prefix)->second.kind != Ours::Kind::forwarding;
  return is_taken ? area.way : Exemption{};
}

void CallerRoutes::add_requests(KernelBatch& batch) {
  if (std::exchange(must_review_rules_, false) || must_review_) request_rules(batch);
  if (std::exchange(must_review_, false)) {
    for (const Prefix& prefix : written_ | std::views::keys) changed_.insert(prefix);
    for (const Prefix& prefix : areas_ | std::views::keys) changed_.insert(prefix);
  }
  for (const Prefix& prefix : std::exchange(changed_, {})) {
    const std::optional<Exemption> wanted = wanted_for(prefix);
    const auto old = written_.extract(prefix);
    if (wanted) written_.emplace(prefix, *wanted);
    if (old ? old.mapped() == wanted && !is_doubtful_ : !wanted) continue;
    batch.routes.push_back(exemption_request(prefix, wanted));
    batch.routes.back().is_for_callers = true;
  }
  is_doubtful_ = false;
}

void CallerRoutes::request_rules(KernelBatch& batch) {
  std::set<CallersRule> before = std::exchange(rules_, {});
  for (const Endpoint& endpoint : listening_) {
    const Family family = endpoint.address.family();
    const std::optional<std::uint32_t> priority = priority_[family];
    if (priority && !taking_[family].empty()) rules_.insert({family, *priority, endpoint.port});
  }
  for (const Prefix& prefix : stopping_arp_) {
    for_each_area(areas_, prefix, [&](const Prefix& part, const Area& area) {
      if (!priority_.ipv4 || !stops_arp(area, prefix, ours_.at(prefix))) return;
      rules_.insert({Family::ipv4, *priority_.ipv4, 0, area.subnet, part,
                     part.length() + (prefix.contains(part) ? 0U : 1U)});
    });
  }
  for (const CallersRule& rule : rules_) {
    if (before.erase(rule) == 0 || is_doubtful_) batch.new_rules.push_back(rule);
  }
  batch.old_rules.assign(before.begin(), before.end());
}

}  // namespace kestrel
