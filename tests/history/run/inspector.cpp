#include "run/inspector.hpp"

#include "model/bgp.hpp"

namespace history {
namespace {

constexpr Millis turn_length = 200;
constexpr int thread_count = 3;  // a router that is paused mid-dump holds one up

}  // namespace

Inspector::Inspector(const Scenario& scenario, const Routers& routers, RecordWriter& record)
    : prefixes_{scenario.prefixes},
      routers_{routers},
      record_{record},
      router_count_{scenario.routers.size()} {
  for (int i = 0; i < thread_count; ++i) {
    threads_.emplace_back([this](const std::stop_token& stop) { run(stop); });
  }
}

void Inspector::sample_after(Millis delay, RouterId router) {
  const std::scoped_lock lock{mutex_};
  requests_.emplace(millis_now() + delay, router);
}

void Inspector::record_table(RouterId router, TableKind kind) {
  record_answer(router, kind, "dump", "table");
  record_answer(router, TableKind::neighbors, "show", "neighbors");
}

void Inspector::record_answer(RouterId router, TableKind kind, const char* verb,
                              const char* object) {
  if (!routers_.is_running(router)) return;
  const Millis began = millis_now();
  auto answer = routers_.ask(router, {verb, object});
  if (!answer || millis_now() - began > longest_dump) return;
  if (prefixes_.is_sampled() && kind != TableKind::neighbors)
    answer = sample_table(*answer, prefixes_);
  record_.write(
      {.kind = Kind::table, .side = std::to_underlying(kind), .subject = router, .value = began},
      *answer);
}

void Inspector::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    if (const auto router = next_due()) {
      record_table(*router, TableKind::sample);
    } else {
      std::this_thread::sleep_for(std::chrono::milliseconds{20});
    }
  }
}

std::optional<RouterId> Inspector::next_due() {
  const std::scoped_lock lock{mutex_};
  const Millis now = millis_now();
  if (!requests_.empty() && requests_.begin()->first <= now) {
    return requests_.extract(requests_.begin()).mapped();
  }
  if (now < next_turn_) return std::nullopt;
  next_turn_ = now + turn_length;
  return static_cast<RouterId>(next_in_turn_++ % router_count_);
}

}  // namespace history
