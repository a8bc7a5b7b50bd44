#include <algorithm>
#include <numeric>
#include <random>

#include "neighbors/rpki_cache.hpp"
#include "scenarios/scenarios.hpp"

// Of every 900 prefixes, 700 have an RPKI record, of which 7 name the wrong AS. The prefix list
// has 500 of those 700, and the reload exchanges 50 of them for others.

namespace kestrel::bench {
namespace {

constexpr std::uint32_t wrong_asn = 3999;

class Filters {
 public:
  Filters(const Workload& workload, std::uint64_t seed)
      : workload_{workload}, order_(workload.keys.size()) {
    std::iota(order_.begin(), order_.end(), 0);
    std::ranges::shuffle(order_, std::mt19937_64{seed});
    // Each feed's closing prefix is in both lists.
    const std::size_t first_closing = workload.keys.size() - workload.feeds.size();
    std::ranges::partition(order_, [&](PrefixId id) { return id >= first_closing; });
    std::ranges::rotate(order_, order_.end() - share(100));
    order_.resize(share(700));
  }

  [[nodiscard]] std::vector<Roa> records() const {
    std::vector<Roa> all;
    all.reserve(order_.size());
    for (const PrefixId id : order_) {
      all.push_back({workload_.keys[id], is_invalid(id) ? wrong_asn : workload_.origin_asns[id]});
    }
    return all;
  }

  [[nodiscard]] std::span<const PrefixId> list(bool reloaded) const {
    return std::span{order_}.subspan(reloaded ? share(50) : 0, share(500));
  }

  [[nodiscard]] std::vector<Key> keys(bool reloaded) const {
    std::vector<Key> all;
    for (const PrefixId id : list(reloaded)) all.push_back(workload_.keys[id]);
    std::ranges::sort(all);
    return all;
  }

  void expect(Crowd& crowd, bool reloaded) const {
    std::vector<bool> accepted(workload_.keys.size());
    for (const PrefixId id : list(reloaded)) {
      accepted[id] = !is_invalid(id) && length_of(workload_.keys[id]) <= longest_baseline_prefix;
    }
    crowd.expect([&](PrefixId id) { return accepted[id] ? workload_.best(id) : no_route; });
  }

 private:
  static bool is_invalid(PrefixId id) { return id % 100 == 99; }
  [[nodiscard]] std::ptrdiff_t share(std::ptrdiff_t of_900) const {
    return std::ssize(workload_.keys) * of_900 / 900;
  }

  const Workload& workload_;
  std::vector<PrefixId> order_;  // the prefixes with records
};

}  // namespace

void run_filtered(const Context& context, Setup setup) {
  const Filters filters{context.workload, context.seed};
  const RpkiCache cache{filters.records()};
  setup.allowed = filters.keys(false);
  Trial trial{context, std::move(setup)};
  trial.bring_up();
  trial.wait_until([&] { return cache.delivered(); });
  trial.wait_until_idle();
  filters.expect(trial.crowd(), false);
  load_and_record(trial);

  Setup changed = trial.setup();
  changed.allowed = filters.keys(true);
  filters.expect(trial.crowd(), true);
  context.record("policy reload, s", trial.reload(changed).seconds);

  // The feeds are sent nothing else, so they see every keepalive.
  context.record("latest keepalive, ms", 1000 * trial.take_lateness(context.workload.feeds.size()));
}

}  // namespace kestrel::bench
