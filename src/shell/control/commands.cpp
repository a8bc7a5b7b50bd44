#include "shell/control/commands.hpp"

#include "shell/control/commands/churn.hpp"
#include "shell/control/commands/dumps.hpp"
#include "shell/control/commands/explain.hpp"
#include "shell/control/commands/history.hpp"
#include "shell/control/commands/neighbor_actions.hpp"
#include "shell/control/commands/origination.hpp"
#include "shell/control/commands/reloading.hpp"
#include "shell/control/commands/routes.hpp"
#include "shell/control/commands/status.hpp"
#include "shell/control/commands/waiting.hpp"
#include "shell/control/commands/watch.hpp"
#include "shell/control/plan/plan.hpp"
#include "shell/control/usage.hpp"

namespace kestrel::control {
namespace {

constexpr auto reading_verbs = std::to_array<std::string_view>(
    {"show", "explain", "history", "watch", "wait", "dump", "doctor"});

bool only_reads(std::string_view words) {
  return std::ranges::count(reading_verbs, words.substr(0, words.find(' '))) > 0;
}

// What changes nothing can be abandoned at any point.
void run(bool is_refusable, const std::function<void()>& work) {
  is_refusable ? run_or_refuse(work) : work();
}

}  // namespace

Commands::Commands(EventLoop& loop, Router& router, DaemonHooks daemon)
    : router_{router},
      daemon_{std::move(daemon)},
      tracker_{router},
      candidates_{loop, daemon_},
      staged_files_{router.live_routes()} {
  const auto on_router = [&router](auto command) {
    return std::bind_front(command, std::ref(router));
  };
  add("show summary",
      [this](Request& request) { return show_summary(router_, tracker_, daemon_, request); });
  add("show neighbors", on_router(show_neighbors));
  add("show neighbor", on_router(show_neighbor));
  add("show routes", std::bind_front(show_routes, std::cref(router), std::ref(stamps_)));
  add("show route", on_router(show_route));
  add("show offers", std::bind_front(show_offers, std::cref(router), std::ref(stamps_)));
  add("show unexported", on_router(show_unexported));
  add("show received", on_router(show_received));
  add("show advertised", on_router(show_advertised));
  add("show churn", on_router(show_churn));
  add("explain", on_router(explain));
  add("history", on_router(history));
  add("watch", on_router(watch));
  add("wait settled", std::bind_front(wait_settled, std::cref(daemon_)));
  add("wait established", on_router(wait_established));
  add("plan", [this](Request& request) { return plan(router_, daemon_, candidates_, request); });
  add("announce", std::bind_front(announce, std::ref(router), std::ref(staged_files_)));
  add("withdraw", std::bind_front(withdraw, std::ref(router), std::ref(staged_files_)));
  add("drain", on_router(drain_neighbor));
  add("disable", on_router(disable_neighbor));
  add("enable", on_router(enable_neighbor));
  add("reset", on_router(reset_neighbor));
  add("refresh", on_router(refresh_neighbor));
  add("dump mrt", on_router(dump_mrt));
  add("reload", std::bind_front(reload, std::cref(daemon_)));
  add("confirm", std::bind_front(confirm, std::cref(daemon_)));
  add("rollback", std::bind_front(roll_back, std::cref(daemon_)));
  add("dump table", on_router(dump_table));
  add("track changes", std::bind_front(&ChangeTracker::track_changes, &tracker_));
  add("track gaps", std::bind_front(&ChangeTracker::track_gaps, &tracker_));
  add("track departures", std::bind_front(&ChangeTracker::track_departures, &tracker_));
}

void Commands::add(std::string_view name, Handler handler) {
  const auto* usage = std::ranges::find(usages, name, &Usage::name);
  assert(usage != usages.end());
  handlers_[usage->name] = std::move(handler);
}

Answer Commands::answer(Request& request) {
  for (const auto& [name, handler] : handlers_) {
    if (!request.take_command(name)) continue;
    router_.set_time(Clock::now());
    router_.decide();
    Answer answer;
    run(only_reads(name), [&] { answer = handler(request); });
    const bool is_refusable = only_reads(name) || name == "plan";
    return [this, is_refusable, action = is_refusable ? nullptr : action_,
            answer = std::move(answer)](std::string& out, Instant now) mutable {
      router_.decide();
      Resume resume;
      run(is_refusable, [&] { resume = answer(out, now); });
      return resume;
    };
  }
  throw CommandError{"unknown command {}; see kestrelctl --help", quote(request.rest())};
}

Answer Commands::answer_read_only(Request& request) {
  if (!only_reads(request.rest())) {
    throw CommandError{"this socket is read-only, and takes only: {}",
                       fmt::join(reading_verbs, ", ")};
  }
  return answer(request);
}

}  // namespace kestrel::control
