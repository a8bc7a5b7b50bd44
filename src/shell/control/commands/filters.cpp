#include "shell/control/commands/filters.hpp"

#include "core/base/number.hpp"
#include "core/flowspec/words.hpp"
#include "core/router/flow_router.hpp"
#include "shell/control/commands/origination_checks.hpp"
#include "shell/control/text/record.hpp"
#include "shell/io/log.hpp"
#include "shell/nftables/enforcer.hpp"

namespace kestrel::control {
namespace {

constexpr std::size_t filters_in_a_slice = 256;

std::vector<std::string_view> take_all_words(Request& request) {
  std::vector<std::string_view> words{request.take("MATCH")};
  while (!request.at_end()) words.push_back(request.take("MATCH"));
  return words;
}

flow::Match match_in(std::span<const std::string_view> words) {
  auto match = flow::parse_match(words);
  if (!match) throw CommandError{"{}", match.error()};
  return std::move(*match);
}

// Takes the action off the end. Nothing stands for no limit.
std::optional<std::uint64_t> take_rate(std::vector<std::string_view>& words) {
  const std::string_view last = words.back();
  words.pop_back();
  if (last == "discard") return 0;
  if (last == "accept") return std::nullopt;
  if (words.empty() || words.back() != "rate")
    throw CommandError{"a filter must end with discard, accept or rate BYTES_PER_SECOND"};
  words.pop_back();
  const auto rate = parse_number<std::uint64_t>(last);
  if (!rate) throw CommandError{"rate takes a number of bytes a second, and not {}", quote(last)};
  return rate;
}

Answer once_installed(Router& router, const EnforcerSlot& slot, Answer answer) {
  if (FlowRouter* flows = router.flows()) flows->decide();
  return [enforcer = std::weak_ptr{slot}, change = slot ? slot->awaited_change() : 0,
          answer = std::move(answer)](std::string& out, Instant now) mutable -> Resume {
    if (const auto same = enforcer.lock(); same && same->finished_change() < change)
      return now + Milliseconds{1};
    return answer(out, now);
  };
}

std::optional<std::string> why_not_installed(const EnforcerSlot& enforcer,
                                             const flow::Match& match) {
  return enforcer ? enforcer->why_not_installed(match) : "flowspec.install is off";
}

Record report_of_filter(const flow::Match& match, std::string_view result, bool has_changed) {
  const std::string name = to_string(match);
  if (has_changed) log_line(fmt::format("filter {}: {} (kestrelctl)", name, result));
  return {{"match", name}, {"result", result}, {"changed", has_changed}};
}

std::string print_filter(const Record& report, bool json) {
  if (json) return json_line(report);
  return fmt::format("{}: {}{}\n", to_text(report["match"]),
                     report["changed"].get<bool>() ? "" : "already ", to_text(report["result"]));
}

class FilterListing {
 public:
  FilterListing(Router& router, const EnforcerSlot& enforcer, bool json)
      : router_{router}, enforcer_{enforcer}, json_{json} {}

  Resume operator()(std::string& out, Instant now) {
    router_.flows()->decide();
    if (!last_ && enforcer_) read_counts();
    const flow::RuleTable::Entries& entries = router_.flows()->table().entries();
    auto next = last_ ? entries.upper_bound(*last_) : entries.begin();
    std::vector<Record> records;
    for (std::size_t bytes = 0;
         next != entries.end() && records.size() < filters_in_a_slice && bytes < bytes_in_a_slice;
         ++next) {
      bytes += next->first.size() * next->second.offers.size();
      last_ = next->first;
      for (const flow::RuleOffer& offer : next->second.offers)
        records.push_back(record_of(next->first, next->second, offer));
    }
    out += tabulate(records,
                    {{"MATCH", "match"},
                     {"ACTION", "action"},
                     {"NEIGHBOR", "neighbor"},
                     {"PACKETS", "packets"},
                     {"STATE", "reason"}},
                    json_);
    return next == entries.end() ? finished : now;
  }

 private:
  void read_counts() {
    try {
      counts_ = nftables::read_counters();
    } catch (const std::system_error& error) {
      throw CommandError{"the counters cannot be read: {}", error.what()};
    }
  }

  [[nodiscard]] Record record_of(const flow::Match& match, const flow::Entry& entry,
                                 const flow::RuleOffer& offer) const {
    const flow::RuleTable& rules = router_.flows()->table();
    const bool is_valid = rules.is_valid(offer);
    std::optional<std::string> obstacle;
    if (!is_valid) {
      obstacle = rules.objection(offer);
    } else if (&offer != entry.best()) {
      obstacle = "a better rule has the same match";
    } else {
      obstacle = why_not_installed(enforcer_, match);
    }
    const auto found = obstacle ? counts_.end() : counts_.find(nftables::counter_name(entry.id));
    const nftables::Count count = found == counts_.end() ? nftables::Count{} : found->second;
    const Address& sender = router_.selection().sources()[offer.source].address;
    Record record{{"match", to_string(match)},
                  {"action", to_string(flow::action_in(*offer.attributes))},
                  {"family", to_string(match.family())},
                  {"neighbor", offer.source == local_slot ? Record{} : Record(to_string(sender))},
                  {"as_path", offer.attributes->path},
                  {"valid", is_valid},
                  {"installed", !obstacle},
                  {"packets", count.packets},
                  {"bytes", count.bytes},
                  {"reason", obstacle.value_or("installed")}};
    if (offer.lease_ends != never) record["lease_ends_ns"] = unix_ns(offer.lease_ends);
    return record;
  }

  Router& router_;
  const EnforcerSlot& enforcer_;
  bool json_;
  nftables::Counts counts_;
  std::optional<flow::Match> last_;
};

}  // namespace

Answer filter(Router& router, const EnforcerSlot& enforcer, Request& request) {
  const std::optional<Duration> lease = request.take_seconds("--lease");
  if (lease == Duration{}) throw CommandError{"--lease must be above 0; `unfilter` ends a rule"};
  std::vector<std::string_view> words = take_all_words(request);
  Attributes attributes = flow::attributes_for(take_rate(words));
  const flow::Match match = match_in(words);
  FlowRouter& flows = router.use_flows();
  expect_room_for(flows.table().find(match, local_slot) == nullptr ? 1 : 0);
  const std::string action = to_string(flow::action_in(attributes));
  const bool has_changed =
      flows.originate(match, std::move(attributes), lease ? router.time() + *lease : never);
  return once_installed(router, enforcer,
                        [&enforcer, match, report = report_of_filter(match, action, has_changed),
                         json = request.json](std::string& out, Instant) mutable {
                          const auto obstacle = why_not_installed(enforcer, match);
                          report["installed"] = !obstacle;
                          report["reason"] = obstacle.value_or("installed");
                          out += print_filter(report, json);
                          if (obstacle && !json)
                            out += fmt::format("It is not enforced here: {}.\n", *obstacle);
                          return finished;
                        });
}

Answer unfilter(Router& router, const EnforcerSlot& enforcer, Request& request) {
  const flow::Match match = match_in(take_all_words(request));
  const bool has_changed = router.flows() != nullptr && router.flows()->withdraw(match);
  const Record report = report_of_filter(match, "removed", has_changed);
  return once_installed(router, enforcer, answer_with(print_filter(report, request.json)));
}

Answer show_filters(Router& router, const EnforcerSlot& enforcer, Request& request) {
  request.expect_end();
  if (router.flows() == nullptr) return answer_with("");
  return once_installed(router, enforcer, FilterListing{router, enforcer, request.json});
}

std::string explain_filters(const Router& router, const Prefix& prefix, bool json) {
  if (router.flows() == nullptr) return {};
  const auto count = std::ranges::count_if(router.flows()->table().entries(), [&](const auto& one) {
    const auto& to = one.first.destination();
    return one.second.is_used && one.first.family() == prefix.family() &&
           (!to || to->offset != 0 || to->prefix.contains(prefix) || prefix.contains(to->prefix));
  });
  if (count == 0) return {};
  return json
             ? json_line({{"kind", "filters"}, {"prefix", to_string(prefix)}, {"count", count}})
             : fmt::format("\nFlowSpec rules that may match its traffic: {}; see `show filters`.\n",
                           count);
}

}  // namespace kestrel::control
