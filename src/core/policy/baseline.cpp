#include "core/policy/baseline.hpp"

#include <fmt/core.h>

#include <utility>

namespace kestrel {
namespace {

// IANA's special-purpose blocks that are not globally reachable (RFC 6890), and multicast.
constexpr auto bogon_prefixes = std::to_array<std::string_view>({
    "0.0.0.0/8",
    "10.0.0.0/8",
    "100.64.0.0/10",
    "127.0.0.0/8",
    "169.254.0.0/16",
    "172.16.0.0/12",
    "192.0.0.0/24",
    "192.0.2.0/24",
    "192.88.99.0/24",
    "192.168.0.0/16",
    "198.18.0.0/15",
    "198.51.100.0/24",
    "203.0.113.0/24",
    "224.0.0.0/3",
    // All but global unicast, 2000::/3.
    "::/3",
    "4000::/2",
    "8000::/1",
    // Benchmarking, ORCHID, documentation, 6to4, 6bone and documentation again.
    "2001:2::/48",
    "2001:10::/28",
    "2001:db8::/32",
    "2002::/16",
    "3ffe::/16",
    "3fff::/20",
});

// AS_TRANS; documentation, private and reserved; private and reserved.
constexpr std::array<NumberRange, 3> bogon_asns{
    {{23456, 23456}, {64496, 131071}, {4200000000, 4294967295}}};

std::shared_ptr<const PrefixList> bogon_list() {
  PrefixList::Builder builder;
  for (const std::string_view text : bogon_prefixes) {
    builder.add(PrefixRange::or_longer(Prefix::parse(text).value()));
  }
  return std::make_shared<const PrefixList>(std::move(builder));
}

std::shared_ptr<const PrefixList> too_long_list() {
  PrefixList::Builder builder;
  builder.add({Prefix::default_route(Family::ipv4), 25, 32});
  builder.add({Prefix::default_route(Family::ipv6), 49, 128});
  return std::make_shared<const PrefixList>(std::move(builder));
}

// The neighbor's own number is left out: the operator chose to talk to it, private or not.
AsnSet bogon_asns_but(std::uint32_t neighbor) {
  std::vector<NumberRange> ranges;
  for (const auto [first, last] : bogon_asns) {
    if (first < neighbor) ranges.push_back({first, std::min(last, neighbor - 1)});
    if (neighbor < last) ranges.push_back({std::max(first, neighbor + 1), last});
  }
  return AsnSet{std::move(ranges)};
}

}  // namespace

Rules internet_baseline(Asn neighbor, std::shared_ptr<const PrefixList> own_prefixes,
                        std::string_view location) {
  static const auto bogons = bogon_list();
  static const auto too_long = too_long_list();
  const std::uint32_t number = std::to_underlying(neighbor);
  Rules rules;
  const auto reject = [&](std::string_view what, Condition condition) {
    rules.push_back(std::make_shared<const Rule>(
        Rule{.conditions = {std::move(condition)},
             .outcome = Outcome::reject,
             .description = fmt::format("internet_baseline ({}): {}", location, what)}));
  };
  reject("bogon prefix", {match::PrefixIn{bogons}});
  reject("prefix longer than /24 or /48", {match::PrefixIn{too_long}});
  reject("our own prefix", {match::PrefixIn{std::move(own_prefixes)}});
  reject("first AS is not the neighbor's", {match::FirstAs{AsnSet{{{number, number}}}}, false});
  reject("bogon AS in the path", {match::PathContains{bogon_asns_but(number)}});
  reject(fmt::format("path longer than {}", longest_baseline_path),
         {match::PathLongerThan{longest_baseline_path}});
  return rules;
}

}  // namespace kestrel
