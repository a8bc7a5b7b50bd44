#include "lab/run/least_work.hpp"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <mutex>

#include "lab/check/oracle.hpp"
#include "lab/support/parallel.hpp"

namespace kestrel::lab {
namespace {

// All routers' routes to one set of sources at a time.
class StableState {
 public:
  explicit StableState(const Conditions& conditions)
      : routers_{conditions.scenario().routers},
        solver_{conditions, std::vector(routers_.size(), true)},
        paths_(routers_.size()) {}

  void solve(std::span<const Source> sources) {
    std::ranges::fill(paths_, 0);
    for (const RouterIndex router : solver_.solve(sources)) {  // each after its next hop
      const RouterIndex next = solver_.next_hop(router);
      std::size_t path = next == router ? 1 : paths_[next];
      if (routers_[next].member != routers_[router].member) {
        boost::hash_combine(path, routers_[next].member);
        boost::hash_combine(path, routers_[next].prepends(marks_of(sources)));
      }
      paths_[router] = path;
    }
  }

  [[nodiscard]] bool has_same_route(const StableState& other, RouterIndex router) const {
    return paths_[router] == other.paths_[router] &&
           solver_.next_hop(router) == other.solver_.next_hop(router);
  }
  // A hash of the path that a usable link carries from the router, or 0.
  [[nodiscard]] std::size_t sent(RouterIndex router, const Link& link) const {
    return solver_.advertises(router, link) ? paths_[router] : 0;
  }

 private:
  const std::vector<Router>& routers_;
  Solver solver_;
  std::vector<std::size_t> paths_;
};

// Prefixes with the same sources before, and the same after.
struct PrefixGroup {
  std::span<const Source> before;
  std::span<const Source> after;
  std::uint64_t size = 0;
};

class StateComparison {
 public:
  StateComparison(const Conditions& before, const Conditions& after, const Conditions* unsilenced)
      : routers_{after.scenario().routers},
        before_{before},
        after_{after},
        sends_(2 * after.scenario().sessions.size()) {
    for (SessionIndex session = 0; session < after.scenario().sessions.size(); ++session) {
      was_usable_.push_back(before.is_usable(session));
      const bool may_resume =
          !was_usable_.back() && unsilenced != nullptr && unsilenced->is_usable(session);
      is_counted_.push_back(after.is_usable(session) && !may_resume);
    }
    for (RouterIndex router = 0; router < routers_.size(); ++router) {
      is_present_.push_back(after.is_present(router));
    }
  }

  void add(const PrefixGroup& group) {
    before_.solve(group.before);
    after_.solve(group.after);
    for (RouterIndex router = 0; router < routers_.size(); ++router) {
      const bool is_same = before_.has_same_route(after_, router);
      if (!is_same && is_present_[router]) work_.route_changes += group.size;
      for (const Link& link : routers_[router].links) {
        const bool was_usable = was_usable_[link.session];
        if (!is_counted_[link.session] || (is_same && was_usable)) continue;
        if (after_.sent(router, link) == (was_usable ? before_.sent(router, link) : 0)) continue;
        work_.prefixes += group.size;
        sends_[2 * link.session + (router < link.neighbor ? 0 : 1)] = true;
      }
    }
  }

  void add_to(LeastWork& work, std::vector<bool>& sends) const {
    work += work_;
    for (std::size_t end = 0; end < sends.size(); ++end) sends[end] = sends[end] || sends_[end];
  }

 private:
  const std::vector<Router>& routers_;
  StableState before_;
  StableState after_;
  std::vector<bool> was_usable_;
  std::vector<bool> is_counted_;
  std::vector<bool> is_present_;
  std::vector<bool> sends_;  // by session end
  LeastWork work_;
};

// Whether the sessions that it takes out of use last until their hold timers expire.
bool begins_a_silence(const Event& event) {
  using enum Verb;
  const Verb verb = event.verb;
  return verb == cut_member || verb == cut_link || verb == mute || verb == partition ||
         verb == pause || (verb == lossy && event.loss > 0);
}

}  // namespace

LeastWork least_work(const std::optional<Conditions>& before, const Conditions& after,
                     std::size_t part, std::size_t parts, const Conditions* unsilenced) {
  // For no router, an oracle does little more than sort the prefixes into classes.
  const Oracle old_classes{before.value_or(after), {}};
  const Oracle new_classes{after, {}};
  std::map<std::pair<OriginClass, OriginClass>, std::uint64_t> sizes;
  for (PrefixIndex prefix = 0; prefix < after.scenario().prefixes.size(); ++prefix) {
    ++sizes[{before ? old_classes.class_of(prefix) : Oracle::without_origin,
             new_classes.class_of(prefix)}];
  }
  std::vector<PrefixGroup> groups;
  for (std::size_t number = 0; const auto& [classes, size] : sizes) {
    if (number++ % parts != part) continue;
    groups.push_back(
        {old_classes.sources(classes.first), new_classes.sources(classes.second), size});
  }

  LeastWork work;
  std::vector<bool> sends(2 * after.scenario().sessions.size());
  std::mutex mutex;
  const std::size_t threads = usable_cores();
  parallel_for(threads, [&](std::size_t thread) {
    StateComparison comparison{old_classes.conditions(), after, unsilenced};
    for (std::size_t i = thread; i < groups.size(); i += threads) comparison.add(groups[i]);
    const std::scoped_lock lock{mutex};
    comparison.add_to(work, sends);
  });
  work.sends = std::ranges::count(sends, true);
  return work;
}

void count_least_work(const Scenario& scenario, const std::vector<Step>& steps, Record& record) {
  struct Onset {
    std::size_t step = 0;
    std::optional<Conditions> before;
    Conditions unsilenced;
  };
  Conditions now{scenario, record.hosts};
  Conditions unsilenced = now;  // without the silences that no `check` has waited out
  const auto count = [&](const Onset& onset) {
    const auto episode = std::ranges::find(record.episodes, onset.step, &Episode::step);
    if (episode == record.episodes.end()) return;
    if (now.has_lossy_links() || (onset.before && onset.before->has_lossy_links())) return;
    episode->least_work[record.host] =
        least_work(onset.before, now, record.host, record.hosts, &onset.unsilenced);
  };
  count({0, std::nullopt, unsilenced});
  std::optional<Onset> latest;  // of a timed step, if no check has followed it
  bool has_overlap = false;
  for (const Step& step : steps) {
    if (step.kind == Step::Kind::check) {
      if (latest && !has_overlap) count(*latest);
      latest.reset();
    } else if (step.kind != Step::Kind::background) {
      has_overlap = latest.has_value();
      latest = {step.number, now, unsilenced};
    }
    for (const Event& event : step.events) {
      now.apply(event);
      if (!begins_a_silence(event)) unsilenced.apply(event);
      if (event.verb == Verb::check) unsilenced = now;
    }
  }
}

}  // namespace kestrel::lab
