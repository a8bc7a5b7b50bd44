#include "shell/config_file/fib.hpp"

#include "core/policy/filter.hpp"

namespace kestrel::config {
namespace {

PerFamily<std::optional<Address>> read_source_addresses(const Section& fib) {
  PerFamily<std::optional<Address>> sources;
  for (const Value& item : fib.items("source")) {
    const Address address = item.address();
    if (!address.is_routable())
      item.fail(to_string(address) + " is not a routable unicast address");
    if (sources[address.family()]) item.fail("takes one address of each family");
    sources[address.family()] = address;
  }
  return sources;
}

}  // namespace

Section fib_section(const Value& value) {
  static constexpr auto keys =
      std::to_array<std::string_view>({"table", "protocol", "metric", "multipath", "weights",
                                       "source", "install", "discard_unused"});
  return value.section(keys);
}

FibConfig read_fib(const Section& section) {
  // The kernel and `ip route` use the numbers below, and we sweep every route that has ours.
  constexpr std::uint8_t lowest_protocol = 5;
  FibConfig fib;
  if (const auto value = section.find("table")) fib.table = value->number<std::uint32_t>(1);
  if (const auto value = section.find("protocol")) fib.protocol = value->number(lowest_protocol);
  if (const auto value = section.find("metric"))
    fib.metric = value->number<std::uint32_t>(1, 4'000'000'000);
  if (const auto value = section.find("multipath"))
    fib.multipath = value->number(1U, FibConfig::widest_multipath);
  if (const auto value = section.find("weights")) {
    static constexpr auto words = std::to_array<std::string_view>({"equal", "bandwidth"});
    fib.weighs_by_bandwidth = value->one_of(words) == 1;
    if (fib.weighs_by_bandwidth && fib.multipath == 1)
      value->fail("needs multipath = 2 or more, since one route takes all the traffic");
  }
  fib.discard_unused = section.find("discard_unused").transform(&Value::boolean);
  fib.source = read_source_addresses(section);
  return fib;
}

void check_install(const Section& section, const FibConfig& fib) {
  if (fib.install && fib.install->bound_to({}))
    section.require("install").fail(
        R"(has PEER, "neighbor" or aspa, as only a neighbor's rules may)");
}

}  // namespace kestrel::config
