#include "lab/check/findings.hpp"

namespace kestrel::lab {

FlawMeaning meaning_of(Flaw flaw) {
  switch (flaw) {
    case Flaw::loop:
      return {"loop", 1};
    case Flaw::late_withdrawal:
      return {"late withdrawal", 2};
    case Flaw::stale_route:
      return {"stale route", 3};
    case Flaw::missing_route:
      return {"missing route", 3};
    case Flaw::wrong_best_path:
      return {"wrong best path", 3};
    case Flaw::wrong_table:
      return {"further wrong table", 3};
    case Flaw::wrong_session:
      return {"session in the wrong state", 3};
    case Flaw::slow_convergence:
      return {"slow convergence", 3};
    case Flaw::wrong_kernel_route:
      return {"wrong kernel route", 3};
    case Flaw::misdelivery:
      return {"packet lost or misdelivered", 3};
    case Flaw::forwarding_loop:
      return {"forwarding loop", 3};
    case Flaw::leak:
      return {"leak", 4};
    case Flaw::wrong_after_restart:
      return {"wrong table after a restart", 5};
    case Flaw::healthy_reset:
      return {"session reset without cause", 0};
    case Flaw::false_suspicion:
      return {"link suspected without cause", 0};
    case Flaw::unchecked:
      break;
  }
  return {"not checked", 0};
}

void Findings::merge(const Findings& other) {
  for (const auto& [flaw, theirs] : other.entries) {
    Entry& ours = entries[flaw];
    ours.count += theirs.count;
    for (const auto& example : theirs.examples) {
      if (ours.examples.size() < max_examples) ours.examples.push_back(example);
    }
  }
}

std::uint64_t Findings::count(Flaw flaw) const {
  const auto found = entries.find(flaw);
  return found == entries.end() ? 0 : found->second.count;
}

}  // namespace kestrel::lab
