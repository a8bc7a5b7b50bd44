#include "lab/forwarding/forwarding_check.hpp"

#include <fmt/format.h>

#include "core/base/number.hpp"
#include "lab/forwarding/kernel_check.hpp"
#include "lab/support/interruption.hpp"
#include "lab/support/text.hpp"

namespace kestrel::lab {
namespace {

constexpr std::uint16_t probe_port = 7002;
constexpr std::size_t most_probes = 200'000;
constexpr std::size_t sends_between_reads = 64;
constexpr Duration wait_for_stragglers = Milliseconds{200};
constexpr int probe_hops = 64;  // Linux's default
// The delay line makes every hop of every probe, and must stay on time for the sessions.
constexpr std::size_t most_probes_on_the_line = 20'000;
constexpr Duration pause_on_the_line = Milliseconds{4};

// /proc/net/snmp has a line of names and then one of values.
std::uint64_t ipv4_header_errors() {
  const std::string text = read_file("/proc/thread-self/net/snmp");
  const Words lines = split(text, "\n");
  const Words names = split(lines.at(0));
  const auto column = std::ranges::find(names, "InHdrErrors") - names.begin();
  return parse_number<std::uint64_t>(split(lines.at(1)).at(column)).value_or(0);
}

}  // namespace

ForwardingResult ForwardingCheck::run(const Oracle& oracle,
                                      const std::vector<RouterIndex>& kestrels) {
  ForwardingResult result;
  for (const RouterIndex router : kestrels) {
    namespaces_[router].within(
        [&] { result.findings.merge(check_kernel(oracle, destinations_, router)); });
  }

  const std::vector<Flow> flows = choose_flows(oracle.conditions());
  const std::uint64_t expired_before = expired_packets();
  const std::vector<RouterIndex> ends = probe(flows);
  if (const std::uint64_t expired = expired_packets() - expired_before; expired > 0) {
    result.findings.note(Flaw::forwarding_loop, fmt::format("{} packets ran out of hops", expired));
  }
  const auto describe = [&](RouterIndex end) {
    return end == Destinations::nowhere ? "no member" : scenario_.routers[end].name;
  };
  for (std::size_t i = 0; i < flows.size(); ++i) {
    const RouterIndex expected = destinations_.end_of(oracle, flows[i]);
    if (ends[i] != Destinations::nowhere) ++result.delivered;
    if (ends[i] == expected) continue;
    result.findings.add(Flaw::misdelivery, [&] {
      return fmt::format("a packet from {} to {} reached {}, and should reach {}",
                         describe(flows[i].source),
                         to_string(destinations_.address_in(flows[i].prefix)), describe(ends[i]),
                         describe(expected));
    });
  }
  result.probes = flows.size();
  if (result.findings.empty()) {
    result.longest_outage = traffic_.take_longest_outage(oracle).value_or(0);
  }
  return result;
}

// Each router probes an even share of the prefixes, and another share the next time.
std::vector<Flow> ForwardingCheck::choose_flows(const Conditions& conditions) {
  const std::size_t prefixes = scenario_.prefixes.size();
  const std::size_t most = scenario_.has_impaired_links() ? most_probes_on_the_line : most_probes;
  const std::size_t stride = 1 + prefixes * scenario_.routers.size() / most;
  std::vector<Flow> flows;
  for (RouterIndex router = 0; router < scenario_.routers.size(); ++router) {
    if (!conditions.is_present(router)) continue;
    for (auto prefix = static_cast<PrefixIndex>((router + runs_) % stride); prefix < prefixes;
         prefix += stride) {
      if (destinations_.can_probe(prefix)) flows.push_back({router, prefix});
    }
  }
  ++runs_;
  return flows;
}

std::vector<RouterIndex> ForwardingCheck::probe(const std::vector<Flow>& flows) const {
  std::vector ends(flows.size(), Destinations::nowhere);
  Prober prober{namespaces_, probe_port,
                [&](std::uint64_t tag, RouterIndex where) { ends.at(tag) = where; }};
  const Duration pause = scenario_.has_impaired_links() ? pause_on_the_line : Duration{};
  for (std::size_t i = 0; i < flows.size(); ++i) {
    prober.send(flows[i].source, destinations_.address_in(flows[i].prefix), i);
    if (i % sends_between_reads == 0) prober.listen(Clock::now() + pause);
  }
  // One that is missing may be going in circles.
  Duration longest_delay{};
  for (const Duration delay : scenario_.delays) longest_delay = std::max(longest_delay, delay);
  const Instant all_expired = Clock::now() + probe_hops * longest_delay;
  while (Clock::now() < all_expired && std::ranges::count(ends, Destinations::nowhere) > 0) {
    throw_if_interrupted();
    prober.listen(Clock::now() + wait_for_stragglers);
  }
  prober.listen(Clock::now() + wait_for_stragglers);
  return ends;
}

std::uint64_t ForwardingCheck::expired_packets() const {
  std::uint64_t total = 0;
  for (const Namespace& space : namespaces_) {
    space.within([&] {
      total += ipv4_header_errors() +
               number_after(read_file("/proc/thread-self/net/snmp6"), "Ip6InHdrErrors");
    });
  }
  return total;
}

}  // namespace kestrel::lab
