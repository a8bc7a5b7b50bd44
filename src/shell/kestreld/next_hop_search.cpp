#include "shell/kestreld/next_hop_search.hpp"

#include <map>
#include <system_error>

#include "shell/netlink/route_query.hpp"

namespace kestrel {
namespace {

constexpr Duration shortest_arp_pause = Milliseconds{2};
constexpr Duration longest_arp_pause = Seconds{8};

using ArpAnswers = std::map<Gateway, bool>;

ArpAnswers ask_by_arp(const std::set<Gateway>& gateways) try {
  ArpAnswers answers;
  kernel::Netlink netlink;
  for (const Gateway& gateway : gateways) {
    if (const auto answer = kernel::probe_gateway(netlink, gateway)) answers[gateway] = *answer;
  }
  return answers;
} catch (const std::system_error&) {
  return {};  // no descriptor is free
}

}  // namespace

void NextHopSearch::follow_table() {
  const Resolver& resolver = table_.resolver();
  if (std::exchange(revision_, resolver.revision()) == resolver.revision()) return;
  const std::set<Gateway> before = std::exchange(sought_, resolver.sought_gateways());
  if (std::ranges::includes(before, sought_)) return;
  pause_ = shortest_arp_pause;
  if (!job_) timer_.set(Clock::now());
}

void NextHopSearch::ask() {
  if (sought_.empty()) return;
  const auto answers = std::make_shared<ArpAnswers>();
  const auto take_answers = [this, answers](FileJob::Outcome outcome) {
    if (outcome) table_.note_arp_answers(*answers);
    timer_.set(Clock::now() + pause_);
    pause_ = std::min(2 * pause_, longest_arp_pause);
    job_.reset();
  };
  job_.emplace(loop_, [answers, sought = sought_] { *answers = ask_by_arp(sought); }, take_answers);
}

}  // namespace kestrel
