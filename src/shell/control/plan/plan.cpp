#include "shell/control/plan/plan.hpp"

#include "core/flowspec/words.hpp"
#include "core/forecast/filter_forecast.hpp"
#include "core/forecast/forecast.hpp"
#include "core/import/own_default.hpp"
#include "core/router/hidden_specifics.hpp"
#include "core/router/learned_conditions.hpp"
#include "shell/control/commands/arguments.hpp"
#include "shell/control/plan/unknowns.hpp"
#include "shell/control/text/record.hpp"
#include "shell/io/memory.hpp"

namespace kestrel::control {
namespace {

constexpr std::size_t routes_shown = 20;

class Plan {
 public:
  Plan(const Router& router, const DaemonHooks& daemon, std::shared_ptr<const Candidate> candidate,
       std::optional<NeighborRef> lost, bool json, bool shows_all)
      : router_{router},
        selection_{router.selection()},
        daemon_{daemon},
        running_{router.settings().config},
        candidate_{std::move(candidate)},
        lost_{std::move(lost)},
        json_{json},
        shows_all_{shows_all} {}

  Resume advance(std::string& out, Instant now) {
    if (is_told_) {
      if (daemon_.reload_status().confirm_by)
        throw CommandError{"a reload would be refused: {}", awaits_confirmation};
      const auto accepted = daemon_.check_reload(*candidate_->config, false);
      if (!accepted) throw CommandError{"a reload would be refused: {}", accepted.error()};
      return finished;
    }
    if (!candidate_->is_read) return now + Milliseconds{1};
    if (!candidate_->config) throw CommandError{"{}", candidate_->error};
    if (running_ != router_.settings().config) throw CommandError{"a reload overtook the plan"};
    if (router_.has_dead_routes()) return now;
    if (!forecast_) begin_forecast();
    forecast_->follow_sessions();
    wording_ = {};  // a slot may have another neighbor by now
    const Instant until = Clock::now() + slice_length;
    bool has_more = true;
    while (has_more && Clock::now() < until) has_more = step();
    out += std::exchange(moves_, {});
    if (!has_more) out += json_ ? conclusion_as_json() : conclusion_as_text();
    is_told_ = !has_more;
    return is_told_ && lost_ ? finished : now;
  }

 private:
  // What stands before and after the prefix in a route's line.
  struct Wording {
    std::optional<Slot> from;
    std::optional<Slot> to;
    std::string lead;
    std::string tail;
  };

  void begin_forecast() {
    within_memory([&] {
      conditional_ =
          routes_in_prospect(selection_, candidate_->config, candidate_->host, lost_slot());
    });
    forecast_.emplace(router_, candidate_->config, std::bind_front(&Plan::move, this),
                      candidate_->roas, aggregates_among(conditional_),
                      lost_ ? (*lost_)->config().name : "");
    if (router_.flows() == nullptr) return;
    within_memory([&] {
      filters_.emplace(*router_.flows(), selection_, *forecast_,
                       std::bind_front(&Plan::move_filter, this));
    });
  }

  static void within_memory(const auto& work) {
    if (!run_if_memory_allows(work)) throw CommandError{"there is not enough memory for a plan"};
  }

  [[nodiscard]] std::optional<Slot> lost_slot() const {
    return lost_.transform([](const NeighborRef& neighbor) { return neighbor->slot(); });
  }

  [[nodiscard]] PerFamily<bool> provided_families() const {
    std::vector<Source> sources;
    for (Slot slot = 0; const Source& source : selection_.sources()) {
      if (source.neighbor_slot(slot++) != lost_slot()) sources.push_back(source);
    }
    return Originator::provided_families(sources);
  }

  bool step() {
    if (forecast_->needs_origins()) {
      if (next_page_ < selection_.page_count()) {
        count_origins_in(next_page_++);
      } else {
        forecast_->end_count_of_origins();
        next_page_ = 0;
      }
    } else if (next_own_ < candidate_->own_changes.size()) {
      add_own_route(candidate_->own_changes[next_own_++]);
    } else if (next_page_ < selection_.page_count()) {
      add_page(next_page_++);
    } else {
      return filters_ && filters_->judge_next();
    }
    return true;
  }

  void add_own_route(const Candidate::OwnRoute& route) {
    std::vector<std::uint32_t> words;
    const bool is_default = route.prefix.length() == 0;
    const Announcements& announced = router_.originator().live().announced();
    if (route.group != nullptr) {
      Originator::pack_own(route.group->attributes(), words, is_default);
    } else if (const auto found = announced.find(route.prefix); found != announced.end()) {
      Originator::pack_own(found->second.route->attributes, words, is_default);
    } else if (const auto live = conditional_.find(route.prefix); live != conditional_.end()) {
      Originator::pack_own(live->second.attributes, words, is_default);
    } else if (is_default) {
      const bool has_provider = provided_families()[route.prefix.family()];
      Originator::pack_default(*candidate_->config, has_provider, words);
    }
    if (is_default)
      rank_own_default(words, router_.originator().has_exit(route.prefix.family(), lost_slot()));
    forecast_->add({{&route.prefix, 1}, 1, selection_.find(route.prefix), words});
  }

  void count_origins_in(PageId id) { sample_page(id, {}, &Forecast::count_origins); }
  void add_page(PageId id) { sample_page(id, candidate_->own_changes, &Forecast::add); }

  void sample_page(PageId id, std::span<const Candidate::OwnRoute> left_out,
                   void (Forecast::*take)(const Forecast::Sample&)) {
    selection_.prefetch_from(id);
    std::array<Prefix, page_size> prefixes;
    PrefixMask wanted = selection_.known_prefixes(id).prefixes;
    for (const unsigned place : SetBits{wanted}) {
      prefixes[place] = selection_.prefixes().prefix(prefix_id(id, place));
      if (std::ranges::binary_search(left_out, prefixes[place], {}, &Candidate::OwnRoute::prefix)) {
        wanted &= ~bit(place);
      }
    }
    selection_.for_each_uniform({id, wanted}, [&](const UniformChoice& choice) {
      (*forecast_.*take)({prefixes, choice.group().prefixes, choice});
    });
  }

  [[nodiscard]] Record name_of(std::optional<Slot> source) const {
    if (!source) return {};
    return *source == local_slot ? "(our own)" : router_.neighbor_at(*source)->config().name;
  }

  void move(const Prefix& prefix, std::optional<Slot> from, std::optional<Slot> to) {
    if (from && to) {
      const Slot taker = selection_.sources()[*to].neighbor_slot(*to);
      taken_.resize(std::max<std::size_t>(taken_.size(), taker + 1));
      ++taken_[taker];
    }
    ++move_count_;
    // Routes that a neighbor's loss would only move must not crowd out those that it would end.
    std::size_t& shown = lost_ && !to ? losses_shown_ : moves_shown_;
    if (shown == routes_shown && !shows_all_) return;
    ++shown;
    if (wording_.lead.empty() || wording_.from != from || wording_.to != to) reword(from, to);
    fmt::format_to(std::back_inserter(moves_), "{}{:{}}{}", wording_.lead, to_string(prefix),
                   json_ ? 1 : 20, wording_.tail);
  }

  static const char* word_for(std::optional<Slot> from, std::optional<Slot> to) {
    if (!from) return "gained";
    return to ? "moved" : "lost";
  }

  void move_filter(const flow::Match& match, std::optional<Slot> from, std::optional<Slot> to) {
    ++move_count_;
    if (filters_shown_ == routes_shown && !shows_all_) return;
    ++filters_shown_;
    if (json_) {
      moves_ += json_line({{"kind", "filter"},
                           {"match", to_string(match)},
                           {"change", word_for(from, to)},
                           {"from", name_of(from)},
                           {"to", name_of(to)}});
    } else {
      moves_ += fmt::format("{:6} filter {}: {} -> {}\n", word_for(from, to), to_string(match),
                            from ? to_text(name_of(from)) : "no rule",
                            to ? to_text(name_of(to)) : "no rule");
    }
  }

  // Nothing if no FlowSpec rule would change.
  [[nodiscard]] const Tally* filter_changes() const {
    return filters_shown_ > 0 ? &filters_.value().rules() : nullptr;
  }

  void reword(std::optional<Slot> from, std::optional<Slot> to) {
    const char* change = word_for(from, to);
    if (json_) {
      wording_ = {from, to, R"({"kind":"route","prefix":")",
                  fmt::format(R"(","change":"{}","from":{},"to":{}}}{})", change,
                              to_json(name_of(from)), to_json(name_of(to)), '\n')};
    } else {
      wording_ = {from, to, fmt::format("{:6} ", change),
                  fmt::format(" {} -> {}\n", from ? to_text(name_of(from)) : "no route",
                              to ? to_text(name_of(to)) : "no route")};
    }
  }

  // How many of the lost neighbor's routes would be replaced by this one's.
  [[nodiscard]] std::size_t taken_by(const Neighbor* neighbor) const {
    if (!lost_ || neighbor == nullptr || neighbor->slot() >= taken_.size()) return 0;
    return taken_[neighbor->slot()];
  }

  // Only the neighbors for which something changes.
  [[nodiscard]] std::vector<Record> neighbor_records() const {
    constexpr std::array kinds{"kept", "reset", "closed", "added", "removed"};
    std::vector<Record> records;
    for (const SessionFate& fate : forecast_->fates()) {
      const auto [in, out] = forecast_->tally(fate);
      const std::size_t changes = in.gained + in.lost + out.gained + out.lost + out.changed;
      const std::size_t taken = taken_by(fate.neighbor);
      if (fate.kind == SessionFate::Kind::kept && changes + taken == 0 && fate.reason.empty())
        continue;
      records.push_back({{"kind", "neighbor"},
                         {"name", fate.name},
                         {"session", kinds.at(std::to_underlying(fate.kind))},
                         {"reason", fate.reason},
                         {"accepted_gained", in.gained},
                         {"accepted_lost", in.lost},
                         {"advertised_gained", out.gained},
                         {"advertised_lost", out.lost},
                         {"advertised_changed", out.changed}});
      if (lost_) records.back()["takes_over"] = taken;
    }
    return records;
  }

  [[nodiscard]] bool changes_source() const {
    const auto source_of = [](const Config& config) {
      return config.fib.value_or(FibConfig{}).source;
    };
    return source_of(*running_) != source_of(*candidate_->config);
  }

  [[nodiscard]] std::string kernel_changes_as_text() const {
    std::string text;
    if (const std::size_t count = forecast_->shared_differently(); count > 0) {
      text = fmt::format("Routes whose traffic would be shared differently: {}.\n", count);
    }
    if (const Tally& kernel = forecast_->kernel_routes(); kernel.gained + kernel.lost > 0)
      text +=
          fmt::format("The kernel would gain {} routes and lose {}.\n", kernel.gained, kernel.lost);
    if (changes_source())
      text += "Kernel routes would be written again, with another source address.\n";
    return text;
  }

  // They were judged on the routes that are accepted now.
  [[nodiscard]] bool may_upset_conditions() const {
    const Config& config = *candidate_->config;
    const bool follows_all = LearnedConditions::are_needed(config);
    const bool follows_providers =
        std::ranges::any_of(config.neighbors, [](const NeighborConfig& one) {
          return one.default_route == DefaultRoute::while_provider;
        });
    return std::ranges::any_of(forecast_->fates(), [&](const SessionFate& fate) {
      const Tally accepted = forecast_->tally(fate).accepted;
      return accepted.gained + accepted.lost > 0 &&
             (follows_all || (follows_providers && fate.neighbor->config().session.relationship ==
                                                       Relationship::provider));
    });
  }

  [[nodiscard]] std::vector<std::string> unknowns() const {
    std::vector<std::string> all = unknowns_outside(*running_, *candidate_->config);
    std::ranges::copy(forecast_->unknowns(), std::back_inserter(all));
    const auto may_have_a_backup = [&](const auto& neighbor) {
      return neighbor->is_established() && neighbor->slot() != lost_slot();
    };
    if (lost_ && forecast_->routes().lost > 0 &&
        std::ranges::any_of(router_.neighbors(), may_have_a_backup))
      all.emplace_back("the backups that neighbors offer only once their route through us is gone");
    if (!lost_ && may_upset_conditions())
      all.emplace_back("whether conditional routes come or go, as other routes would be accepted");
    const KernelTable* kernel = router_.kernel();
    if (kernel != nullptr &&
        kernel->would_refuse_others(router_.roster().wanted_under(*candidate_->config)))
      all.emplace_back("which routes are refused, since they would take a neighbor's address");
    return all;
  }

  [[nodiscard]] std::string conclusion_as_json() const {
    const Tally& routes = forecast_->routes();
    std::string lines = tabulate(neighbor_records(), {}, true);
    const Tally& kernel = forecast_->kernel_routes();
    if (forecast_->shared_differently() + kernel.gained + kernel.lost > 0 || changes_source()) {
      lines += json_line({{"kind", "kernel"},
                          {"shared_differently", forecast_->shared_differently()},
                          {"source_changes", changes_source()},
                          {"routes_added", kernel.gained},
                          {"routes_removed", kernel.lost}});
    }
    if (const Tally* rules = filter_changes()) {
      lines += json_line({{"kind", "filters"},
                          {"gained", rules->gained},
                          {"lost", rules->lost},
                          {"moved", rules->changed}});
    }
    for (const std::string& what : unknowns())
      lines += json_line({{"kind", "unknown"}, {"what", what}});
    return lines + json_line({{"kind", "total"},
                              {"gained", routes.gained},
                              {"lost", routes.lost},
                              {"moved", routes.changed}});
  }

  [[nodiscard]] std::string conclusion_as_text() const {
    std::string unknown;
    for (const std::string& what : unknowns())
      unknown += fmt::format("Not known: {}.\n", to_text(what));
    const std::string changes = changes_as_text();
    if (!changes.empty()) return changes + unknown;
    return unknown.empty() ? "No session or route would change.\n"
                           : unknown + "Nothing else would change.\n";
  }

  [[nodiscard]] std::string changes_as_text() const {
    const Tally& routes = forecast_->routes();
    const std::vector<Record> records = neighbor_records();
    std::string in_kernel = kernel_changes_as_text();
    if (records.empty() && move_count_ == 0) return in_kernel;
    std::string text;
    const std::size_t more = move_count_ - moves_shown_ - losses_shown_ - filters_shown_;
    if (more > 0) text = fmt::format("... and {} more; --all lists them.\n", more);
    text += fmt::format("Installed routes: {} gained, {} lost, {} moved to another neighbor.\n",
                        routes.gained, routes.lost, routes.changed);
    for (const auto& neighbor : router_.neighbors()) {
      if (const std::size_t taken = taken_by(neighbor.get()); taken > 0)
        text += fmt::format("{} would take over {}.\n", to_text(neighbor->config().name), taken);
    }
    if (const Tally* rules = filter_changes()) {
      text += fmt::format("FlowSpec rules: {} gained, {} lost, {} moved to another neighbor.\n",
                          rules->gained, rules->lost, rules->changed);
    }
    text += in_kernel;
    if (records.empty()) return text;
    return text + '\n' +
           tabulate(records,
                    {{"NEIGHBOR", "name"},
                     {"SESSION", "session"},
                     {"+ACCEPTED", "accepted_gained"},
                     {"-ACCEPTED", "accepted_lost"},
                     {"+ADVERTISED", "advertised_gained"},
                     {"-ADVERTISED", "advertised_lost"},
                     {"ALTERED", "advertised_changed"},
                     {"REASON", "reason"}},
                    false);
  }

  const Router& router_;
  Selection selection_;
  const DaemonHooks& daemon_;
  std::shared_ptr<const Config> running_;
  std::shared_ptr<const Candidate> candidate_;
  std::optional<NeighborRef> lost_;
  bool json_;
  bool shows_all_;
  std::optional<Forecast> forecast_;
  std::optional<FilterForecast> filters_;
  std::size_t next_own_ = 0;
  PageId next_page_ = 0;
  std::string moves_;
  std::size_t move_count_ = 0;
  std::size_t moves_shown_ = 0;
  std::size_t losses_shown_ = 0;
  std::size_t filters_shown_ = 0;
  Wording wording_;
  std::vector<std::size_t> taken_;  // moved routes, by the slot of their new neighbor
  LiveRouteMap conditional_;        // what [[originate]] would make of the present routes
  bool is_told_ = false;
};

}  // namespace

Answer plan(const Router& router, const DaemonHooks& daemon, CandidateReader& reader,
            Request& request) {
  const bool shows_all = request.take_flag("--all");
  std::optional<NeighborRef> lost;
  std::optional<std::filesystem::path> path;
  if (const auto name = request.take_option("--lose")) {
    lost.emplace(router, neighbor_in(router, *name));
  } else {
    path = request.at_end() ? daemon.config_path : request.take("FILE");
  }
  request.expect_end();
  auto candidate =
      reader.read(path, router.settings().config, router.originator().live().from_host());
  return std::bind_front(
      &Plan::advance, std::make_unique<Plan>(router, daemon, std::move(candidate), std::move(lost),
                                             request.json, shows_all));
}

}  // namespace kestrel::control
