#include "shell/control/commands/route_filter.hpp"

#include "shell/config_file/error.hpp"
#include "shell/config_file/syntax.hpp"

namespace kestrel::control {
namespace {

Family family_in(std::string_view word) {
  for (const Family family : all_families) {
    if (word == to_string(family)) return family;
  }
  throw CommandError{"a family is ipv4 or ipv6, not {}", quote(word)};
}

bool covers(const std::optional<NumberRange>& range, Asn asn) {
  return range->contains(std::to_underlying(asn));
}

}  // namespace

PrefixMask prefixes_within(const std::optional<Prefix>& outer, const PrefixIndex& prefixes,
                           PrefixGroup group) {
  if (!outer) return group.prefixes;
  PrefixMask inside = 0;
  for (const unsigned place : SetBits{group.prefixes}) {
    if (outer->contains(prefixes.prefix(prefix_id(group.page, place)))) inside |= bit(place);
  }
  return inside;
}

RouteFilter::RouteFilter(const Router& router, Request& request) : own_asn_{router.config().asn} {
  if (const auto word = request.take_option("--within")) within_ = prefix_in(*word);
  if (const auto word = request.take_option("--family")) family_ = family_in(*word);
  if (const auto word = request.take_option("--neighbor"))
    source_.emplace(router, neighbor_in(router, *word));
  if (const auto word = request.take_option("--origin-as")) {
    origin_as_ = config::parse_asn_range(*word);
  }
  if (const auto word = request.take_option("--via-as")) via_as_ = config::parse_asn_range(*word);
  if (const auto word = request.take_option("--community")) {
    config::parse_community_pattern(*word, communities_.emplace());
  }
}

PrefixMask RouteFilter::select(Selection selection, PrefixGroup group) const {
  if (source_) {
    const Neighbor& source = **source_;
    const bool has_one_slot = !receives(source.config().session.add_path);
    if (has_one_slot && !selection.may_offer_in(group.page, source.slot())) return 0;
  }
  const PrefixIndex& prefixes = selection.prefixes();
  const Family family = prefixes.family(group.page);
  if (family_.value_or(family) != family) return 0;
  return prefixes_within(within_, prefixes, group);
}

bool RouteFilter::matches(Route route, const Attributes& attributes) const {
  const std::vector<Asn>& path = attributes.path;
  return (!source_ || (*source_)->slot() == route.neighbor_slot()) &&
         (!origin_as_ || covers(origin_as_, attributes.origin_as(own_asn_))) &&
         (!via_as_ || std::ranges::any_of(path, [&](Asn asn) { return covers(via_as_, asn); })) &&
         (!communities_ || communities_->is_on(attributes));
}

}  // namespace kestrel::control
