#include "core/router/link_quality.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

namespace kestrel {
namespace {

constexpr Duration first_penalty_for_flapping = Seconds{15};
// Loss may come from the load, and so end as soon as the routes have moved. They then move away
// twice in a minute at most.
constexpr Duration first_penalty_for_loss = Seconds{30};
// The neighbor may go on telling of a fault for two seconds, and 45 are promised.
constexpr Duration longest_penalty = Seconds{43};
constexpr Duration memory_of_a_penalty = Seconds{60};

}  // namespace

const char* code_of(LinkFault fault) {
  constexpr std::array codes{"flapping", "lossy", "large_packets_lost", "silent"};
  return codes.at(std::to_underlying(fault));
}

void LinkQuality::note_outage(Instant now) {
  if (outages_.add(now)) note(LinkFault::flapping, now);
}

void LinkQuality::note_reading(const LinkReading& reading, Instant now) {
  loss_ = reading.loss;
  for (const LinkFault fault : all_link_faults) {
    if (fault != LinkFault::silent && reading.found.has(fault)) note(fault, now);
  }
}

void LinkQuality::set_silent(bool is_silent, Instant now) {
  const Instant until = is_silent ? never : Instant{};
  if (std::exchange(until_of(LinkFault::silent), until) != until) due_ = now;
}

void LinkQuality::note(LinkFault fault, Instant now) {
  if (now >= penalty_ends_)
    penalty_ = now < penalty_ends_ + memory_of_a_penalty ? 2 * penalty_ : Duration{};
  penalty_ = std::clamp(
      penalty_, fault == LinkFault::flapping ? first_penalty_for_flapping : first_penalty_for_loss,
      longest_penalty);
  penalty_ends_ = until_of(fault) = now + penalty_;
  due_ = now;
}

bool LinkQuality::review(Instant now) {
  if (now < due_) return false;
  const LinkFaults before = std::exchange(faults_, {});
  due_ = never;
  for (const LinkFault fault : all_link_faults) {
    if (now >= until_of(fault)) continue;
    faults_.add(fault);
    due_ = std::min(due_, until_of(fault));
  }
  return faults_ != before;
}

std::string LinkQuality::reason() const {
  constexpr std::array words{"it has been flapping", "it has been losing packets",
                             "it has been dropping large packets", "it is silent"};
  std::vector<const char*> reasons;
  for (const LinkFault fault : all_link_faults) {
    if (faults_.has(fault)) reasons.push_back(words.at(std::to_underlying(fault)));
  }
  return fmt::format("{}", fmt::join(reasons, ", and "));
}

}  // namespace kestrel
