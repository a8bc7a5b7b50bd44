#include "core/flowspec/words.hpp"
#include "shell/control/doctor/checks.hpp"
#include "shell/nftables/enforcer.hpp"

namespace kestrel::control {
namespace {

void check_senders_of_filters(const Router& router, Look& look) {
  if (router.flows() == nullptr) return;
  for (const auto& [slot, exchange] : router.flows()->exchanges()) {
    const Neighbor* neighbor = router.neighbor_at(slot);
    const NeighborConfig& config = neighbor->config();
    if (!exchange.waiting.empty()) {
      look.report({"too_many_filters",
                   fmt::format("{} sends more than {} FlowSpec rules, and the rest are not used.",
                               config.name, config.max_filters),
                   "If the rules are right, raise `max_filters`, reload, and `refresh` it.",
                   neighbor});
    }
    for (const Family family : all_families) {
      if (exchange.heeded[family] == exchange.families[family]) continue;
      look.report(
          {"malformed_filter",
           fmt::format("{} has sent a malformed FlowSpec rule, so none of its {} rules is used.",
                       config.name, to_string(family)),
           "The log names the fault. Have it corrected, and then reset the session.", neighbor});
    }
  }
}

// Every rule is on its way to the kernel for a moment, so the same ones must be missing throughout.
class MissingFilters {
 public:
  MissingFilters(const Router& router, const EnforcerSlot& enforcer)
      : router_{router}, enforcer_{enforcer} {}

  void operator()(Look& look) {
    if (!enforcer_) return;
    const flow::RuleTable::Entries& entries = router_.flows()->table().entries();
    const auto is_missing = [&](const flow::Match& match) {
      const auto entry = entries.find(match);
      return entry != entries.end() && entry->second.is_used &&
             enforcer_->why_not_installed(match).has_value();
    };
    if (missing_.empty())
      std::ranges::copy_if(std::views::keys(entries), std::back_inserter(missing_), is_missing);
    std::erase_if(missing_, std::not_fn(is_missing));
    if (missing_.empty()) return;
    look.report(
        {.code = "filter_not_enforced",
         .finding = fmt::format("The kernel lacks {} of the FlowSpec rules, such as {}: {}.",
                                missing_.size(), to_string(missing_.front()),
                                enforcer_->why_not_installed(missing_.front()).value_or("")),
         .advice = "`kestrelctl show filters` has each reason. Stop that traffic with a "
                   "simpler rule, or a blackhole.",
         .may_pass = true});
  }

 private:
  const Router& router_;
  const EnforcerSlot& enforcer_;
  std::vector<flow::Match> missing_;
};

}  // namespace

void add_filter_checks(Doctor& doctor, const Router& router, const EnforcerSlot& enforcer) {
  doctor.add(std::bind_front(check_senders_of_filters, std::cref(router)));
  doctor.add(MissingFilters{router, enforcer});
}

}  // namespace kestrel::control
