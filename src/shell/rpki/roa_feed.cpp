#include "shell/rpki/roa_feed.hpp"

#include <ranges>
#include <utility>

#include "shell/io/background.hpp"
#include "shell/io/log.hpp"
#include "shell/io/memory.hpp"

namespace kestrel::rpki {

struct RoaFeed::Build {
  struct Source {
    Server server;
    Records records;
    std::vector<RoaBatch> batches;
    bool has_news = false;
    bool consistent = true;
  };

  std::vector<Source> sources;
  bool lost_a_cache = false;
  std::vector<Records> lost;              // those of such caches that are still in force
  std::shared_ptr<const RoaTable> table;  // the one in force, until run() replaces it
  bool has_fitted = true;

  void run() {
    // A cache's records go whatever else happens.
    for (Source& source : sources) {
      const bool is_emptied = !source.batches.empty() && source.batches.front().replaces_all &&
                              source.batches.front().changes.empty();
      if (!is_emptied) continue;
      lost_a_cache |= !source.records->empty();
      lost.push_back(std::make_shared<std::vector<Roa>>(std::exchange(*source.records, {})));
      source.batches.erase(source.batches.begin());
    }
    for (Source& source : sources) source.has_news = !source.batches.empty();
    has_fitted = run_if_memory_allows([this] { apply_batches(); });
    if (has_fitted || run_if_memory_allows([this] { leave_out_lost(); })) lost.clear();
  }

  // For when there is no room for a new table. Caches mostly agree, so this needs little.
  void leave_out_lost() {
    const auto is_held = [&](const Roa& roa) {
      return std::ranges::any_of(sources, [&](const Source& source) {
        return std::ranges::binary_search(*source.records, roa);
      });
    };
    std::vector<Roa> left_out;
    for (const Records& records : lost) {
      std::ranges::remove_copy_if(*records, std::back_inserter(left_out), is_held);
    }
    if (!left_out.empty()) table = std::make_shared<const RoaTable>(table, left_out);
  }

  // All or nothing.
  void apply_batches() {
    std::vector<Roa> changed;
    std::vector<std::vector<Roa>> renewed(sources.size());
    std::size_t count = 0;
    for (std::size_t i = 0; i < sources.size(); ++i) {
      Source& source = sources[i];
      if (source.has_news) renewed[i] = *source.records;
      for (RoaBatch& batch : join(std::move(source.batches))) {
        const BatchResult result = apply_batch(std::move(batch), renewed[i]);
        changed.insert(changed.end(), result.changed.begin(), result.changed.end());
        source.consistent = source.consistent && result.consistent;
      }
      count += (source.has_news ? renewed[i] : *source.records).size();
    }
    if (changed.empty() && !lost_a_cache) return;
    std::vector<Roa> all;
    all.reserve(count);
    for (std::size_t i = 0; i < sources.size(); ++i) {
      std::ranges::copy(sources[i].has_news ? renewed[i] : *sources[i].records,
                        std::back_inserter(all));
    }
    if (all.empty()) {
      table = nullptr;
    } else if (table && !lost_a_cache) {
      table = std::make_shared<const RoaTable>(all, table, changed);
    } else {
      table = std::make_shared<const RoaTable>(all);
    }
    for (std::size_t i = 0; i < sources.size(); ++i) {
      if (sources[i].has_news) *sources[i].records = std::move(renewed[i]);
    }
  }
};

void RoaFeed::stop_waiting_for_empty_caches() {
  const auto may_send = [](const Cache& cache) {
    return !cache.is_removed && (!cache.connection->is_up() || !cache.pending.empty());
  };
  if (!is_building() && std::ranges::none_of(caches_ | std::views::values, may_send)) {
    stop_waiting();
  }
}

void RoaFeed::stop_waiting() {
  first_wait_.set(never);
  if (!std::exchange(awaits_first_records_, false)) return;
  log_line("no RPKI cache has sent records, so every route is not-found until one does");
  publish_(nullptr);
}

void RoaFeed::configure(std::span<const Server> servers) {
  constexpr Seconds longest_handover{30};
  if (caches_.empty() && !servers.empty() && !table_) {
    awaits_first_records_ = true;
    first_wait_.set(Clock::now() + longest_first_wait);
    publish_(RoaTable::awaited());
  }
  for (auto& [server, cache] : caches_) cache.is_removed = true;
  for (const Server& server : servers) {
    Cache& cache = caches_[server];
    cache.is_removed = false;
    if (cache.connection) continue;
    cache.connection.emplace(loop_, server, [this, &cache](RoaBatch batch) {
      if (batch.replaces_all) cache.pending.clear();
      cache.pending.push_back(std::move(batch));
      start_build();
    });
  }
  if (!servers.empty() && awaits_successor()) {
    if (!std::exchange(is_handing_over_, true)) handover_.set(Clock::now() + longest_handover);
  } else {
    drop_removed();
  }
  stop_waiting_for_empty_caches();
}

bool RoaFeed::awaits_successor() const {
  return std::ranges::none_of(caches_ | std::views::values, [](const Cache& cache) {
    return !cache.is_removed && cache.record_count > 0;
  });
}

void RoaFeed::drop_removed() {
  handover_.set(never);
  is_handing_over_ = false;
  for (const auto& [server, cache] : caches_) {
    if (cache.is_removed) lost_.push_back(cache.records);
  }
  lost_a_cache_ |=
      std::erase_if(caches_, [](const auto& entry) { return entry.second.is_removed; }) > 0;
  start_build();
}

void RoaFeed::start_build() {
  constexpr Seconds longest_gathering{40};
  const auto has_news = [](const auto& entry) { return !entry.second.pending.empty(); };
  if (is_building() || Clock::now() < next_build_) return;
  const Instant since = std::min(std::exchange(gathering_since_, never), Clock::now());
  if (!(lost_a_cache_ || std::ranges::any_of(caches_, has_news))) return;
  if (!awaits_first_records_ && is_being_applied_() && Clock::now() < since + longest_gathering) {
    gathering_since_ = since;
    retry_.set(next_build_ = Clock::now() + Milliseconds{100});
    return;
  }
  build_ = std::make_shared<Build>();
  build_->lost_a_cache = std::exchange(lost_a_cache_, false);
  build_->lost = std::exchange(lost_, {});
  build_->table = table_;
  for (auto& [server, cache] : caches_) {
    build_->sources.push_back({server, cache.records, std::exchange(cache.pending, {})});
  }
  builder_ = run_in_background([this, &build = *build_, alive = std::weak_ptr{build_}] {
    build.run();
    loop_.post([this, alive] {
      if (const auto finished = alive.lock()) finish_build(*finished);
    });
  });
}

void RoaFeed::finish_build(const Build& build) {
  builder_ = {};
  build_.reset();
  for (const Build::Source& source : build.sources) {
    const auto entry = caches_.find(source.server);
    if (entry == caches_.end() || entry->second.records != source.records) continue;
    entry->second.record_count = source.records->size();
    if (!build.has_fitted && source.has_news) {
      // Later changes build on those that were left out, but an expiry does not.
      std::erase_if(entry->second.pending,
                    [](const RoaBatch& batch) { return !batch.changes.empty(); });
      entry->second.connection->refuse_batch();
    } else if (!source.consistent) {
      entry->second.connection->restart("its changes do not fit our records");
    }
  }
  if (!build.has_fitted) {
    if (!build.lost.empty() && !std::exchange(has_complained_, true)) {
      log_line("there is not enough memory to take a lost RPKI cache's records out of force");
    }
    lost_a_cache_ |= build.lost_a_cache;
    lost_.insert(lost_.end(), build.lost.begin(), build.lost.end());
    retry_.set(next_build_ = Clock::now() + Seconds{5});
  }
  if (build.lost.empty()) has_complained_ = false;
  if (build.table) awaits_first_records_ = false;
  if (std::exchange(table_, build.table) != build.table) publish_(table_);
  if (!awaits_successor()) drop_removed();
  start_build();
  stop_waiting_for_empty_caches();
}

std::vector<CacheStatus> RoaFeed::status() const {
  // In the order of RtrClient::State.
  constexpr std::array names{"idle", "connecting", "querying", "receiving", "synchronized"};
  std::vector<CacheStatus> result;
  for (const auto& [server, cache] : caches_) {
    const RtrClient& client = cache.connection->client();
    result.push_back({.name = to_string(server),
                      .is_up = cache.connection->is_up(),
                      .state = names.at(std::to_underlying(client.state())),
                      .records = cache.record_count,
                      .serial = client.serial(),
                      .last_error = cache.connection->last_error()});
    if (client.expiry() != never) {
      result.back().expires_in = std::chrono::ceil<Seconds>(client.expiry() - Clock::now());
    }
  }
  return result;
}

}  // namespace kestrel::rpki
