#include "shell/control/commands/churn.hpp"

#include "core/router/churn.hpp"
#include "shell/control/text/record.hpp"

namespace kestrel::control {
namespace {

constexpr Duration time_of_churn = std::chrono::minutes{5};
constexpr std::size_t busiest_shown = 20;

void sort_by_changes(std::vector<Record>& records) {
  std::ranges::stable_sort(records, std::greater{}, [](const Record& record) {
    return record["changes"].get<std::uint64_t>();
  });
}

std::vector<Record> busiest_neighbors(const Router& router, const Churn& churn) {
  std::vector<std::pair<Address, std::uint64_t>> busiest(
      std::min(busiest_shown, churn.neighbors().size()));
  std::partial_sort_copy(
      churn.neighbors().begin(), churn.neighbors().end(), busiest.begin(), busiest.end(),
      [](const auto& one, const auto& other) { return one.second > other.second; });
  std::vector<Record> records;
  for (const auto& [address, changes] : busiest) {
    const Neighbor* neighbor = only_neighbor_at(router, address);
    records.push_back({{"neighbor", to_string(address)},
                       {"name", neighbor != nullptr ? Record(neighbor->config().name) : Record{}},
                       {"changes", changes}});
  }
  return records;
}

}  // namespace

const Neighbor* only_neighbor_at(const Router& router, const Address& address) {
  const std::vector<Neighbor*> found = router.roster().at(address);
  return found.size() == 1 ? found.front() : nullptr;
}

Answer show_churn(const Router& router, Request& request) {
  request.expect_end();
  const Instant start = router.time() - time_of_churn;
  const ChangeLog& log = router.change_log();
  const Churn churn{log, router.selection().prefixes(),
                    [&](const Event& event) { return event.end >= start; }, busiest_shown};
  const std::int64_t since_ns = unix_ns(std::max(start, log.horizon().value_or(start)));
  std::vector<Record> prefixes;
  for (const auto& [prefix, changes] : churn.prefixes())
    prefixes.push_back({{"prefix", to_string(prefix)}, {"changes", changes}});
  const std::vector<Record> neighbors = busiest_neighbors(router, churn);
  if (request.json) {
    std::vector<Record> all = std::move(prefixes);
    all.insert(all.end(), neighbors.begin(), neighbors.end());
    sort_by_changes(all);
    for (Record& record : all) record["complete_since_ns"] = since_ns;
    return answer_with(tabulate(all, {}, true));
  }
  const bool is_partial = log.horizon() > start;
  std::string text = fmt::format("Changes of best routes in the last 5 minutes: {}{}.\n",
                                 is_partial ? "at least " : "", churn.total());
  if (is_partial) {
    text += fmt::format("The history is complete only since {}; `history_kib` limits it.\n",
                        age_of(since_ns));
  }
  if (!prefixes.empty())
    text += '\n' + tabulate(prefixes, {{"PREFIX", "prefix"}, {"CHANGES", "changes"}}, false);
  if (!neighbors.empty()) {
    text += '\n' + tabulate(neighbors,
                            {{"NEIGHBOR", "neighbor"}, {"NAME", "name"}, {"CHANGES", "changes"}},
                            false);
  }
  return answer_with(std::move(text));
}

}  // namespace kestrel::control
