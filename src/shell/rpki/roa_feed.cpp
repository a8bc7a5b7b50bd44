#include "shell/rpki/roa_feed.hpp"

#include <ranges>
#include <utility>

#include "shell/io/background.hpp"
#include "shell/io/log.hpp"
#include "shell/rpki/table_build.hpp"

namespace kestrel::rpki {
namespace {

// Only such rules change with the ASPA records to which they are bound.
bool tests_aspas(const Config& config) {
  return std::ranges::any_of(config.neighbors, [](const NeighborConfig& neighbor) {
    const auto bind = [&](std::shared_ptr<const AspaTable> aspas) {
      return neighbor.import_filter->bound_to(
          {.relationship = neighbor.session.relationship, .aspas = std::move(aspas)});
    };
    const auto waiting = neighbor.import_filter ? bind(nullptr) : nullptr;
    return waiting && waiting->fingerprint() != bind(AspaTable::none())->fingerprint();
  });
}

Server server_of(const RpkiFile& file) { return {file.path()}; }

bool names(const Config& config, const Server& server) {
  return std::ranges::count(config.rpki_caches, server) > 0 ||
         (config.rpki_file && server == server_of(*config.rpki_file));
}

}  // namespace

void RoaFeed::end_wait() {
  first_wait_.set(never);
  if (std::exchange(awaits_first_records_, false) && !table_)
    log_line("no RPKI cache has sent records, so every route is not-found until one does");
}

void RoaFeed::end_wait_and_publish() {
  end_wait();
  publish_(table_);
}

void RoaFeed::take(Cache& cache, RoaBatch batch) {
  cache.is_answer_pending = cache.file != nullptr || cache.connection->is_up();
  if (batch.aspas) cache.aspas = std::move(batch.aspas);
  if (batch.replaces_all) cache.pending.clear();
  cache.pending.push_back(std::move(batch));
  start_build();
}

void RoaFeed::prepare(const Config& config, std::function<void(Prepared)> done) {
  const auto stays = std::bind_front(names, std::cref(config));
  if (!config.rpki_file && std::ranges::all_of(caches_ | std::views::keys, stays)) {
    done({});
    return;
  }
  trials_.push_back({&config, std::move(done)});
  start_build();
}

void RoaFeed::start_trial() {
  const Config& config = *trials_.front().config;
  const bool is_enough = suffice(config.rpki_caches, true, tests_aspas(config));
  // Beside a new cache, the new file may hold only a few local records.
  const bool only_swaps_files =
      config.rpki_file && std::ranges::all_of(config.rpki_caches, [this](const Server& server) {
        return caches_.contains(server);
      });
  build_ = std::make_shared<Build>();
  build_->table = table_;
  build_->lost_a_cache = lost_a_cache_;
  build_->tried_file = config.rpki_file;
  const auto add = [this](const Server& server, const Cache& cache) {
    build_->sources.push_back({server, cache.records, {}, cache.aspas, cache.dated});
  };
  const Cache unknown;
  const Cache* file = &unknown;
  for (const auto& [server, cache] : caches_) {
    const bool is_replaced =
        is_enough || (cache.file != nullptr && !cache.is_removed && only_swaps_files);
    if (cache.file != nullptr && names(config, server)) {
      file = &cache;
    } else if (is_replaced && !names(config, server)) {
      build_->lost_a_cache = true;
    } else {
      add(server, cache);
    }
  }
  if (config.rpki_file) add(server_of(*config.rpki_file), *file);
  launch(&Build::run_on_trial, &RoaFeed::finish_trial);
}

void RoaFeed::finish_trial(const Build& trial) {
  const Build::Source* file = trial.tried_file ? &trial.sources.back() : nullptr;
  // A rollback goes ahead even if its file has never been readable.
  if (trial.has_fitted && (file == nullptr || file->dated)) prepared_ = &trial;
  const auto done = std::move(trials_.front().done);
  trials_.pop_front();
  if (trial.has_fitted || file == nullptr || !file->has_news) {
    done(trial.table);
  } else {
    done(std::unexpected("there is not enough memory for the RPKI file's records"));
  }
  prepared_ = nullptr;
  start_build();
}

std::shared_ptr<const RoaTable> RoaFeed::prepared_table() const {
  return prepared_ != nullptr ? prepared_->table : nullptr;
}

void RoaFeed::adopt(const Build& trial, const Config& config) {
  table_ = trial.table;
  std::erase_if(caches_, [&](const auto& entry) {
    return entry.second.is_removed &&
           std::ranges::count(trial.sources, entry.first, &Build::Source::server) == 0;
  });
  if (!config.rpki_file) return;
  const Build::Source& source = trial.sources.back();
  Cache& cache = caches_.at(source.server);
  cache.pending.clear();
  cache.records = source.renewed;
  cache.record_count = source.renewed->size();
  cache.aspas = source.aspas;
  cache.aspa_count = source.aspas->size();
  cache.dated = source.dated;
  cache.next_expiry = {};
  cache.has_answered = true;
  cache.file->note_in_force(source.dated);
}

std::shared_ptr<const RoaTable> RoaFeed::configure(const Config& config) {
  constexpr Seconds longest_handover{30};
  if (caches_.empty() && config.has_rpki() && !table_) {
    awaits_first_records_ = true;
    first_wait_.set(Clock::now() + longest_first_wait);
  }
  needs_aspas_ = tests_aspas(config);
  connect(config);
  if (prepared_ != nullptr) adopt(*prepared_, config);
  if (config.rpki_file) caches_.at(server_of(*config.rpki_file)).file->follow(config.rpki_file);
  if (wanted_sources_suffice()) {
    end_wait();
    drop_removed();
  } else if (std::ranges::none_of(caches_ | std::views::values, &Cache::serves_on)) {
    drop_removed();
  } else if (!std::exchange(is_handing_over_, true)) {
    handover_.set(Clock::now() + longest_handover);
  }
  return awaits_first_records_ ? RoaTable::awaited() : table_;
}

void RoaFeed::connect(const Config& config) {
  for (auto& [server, cache] : caches_) cache.is_removed = true;
  const auto taker = [this](Cache& cache) {
    return std::bind_front(&RoaFeed::take, this, std::ref(cache));
  };
  for (const Server& server : config.rpki_caches) {
    Cache& cache = caches_[server];
    cache.is_removed = false;
    if (!cache.connection)
      cache.connection = std::make_unique<CacheConnection>(loop_, server, taker(cache));
  }
  if (config.rpki_file) {
    Cache& cache = caches_[server_of(*config.rpki_file)];
    cache.is_removed = false;
    if (!cache.connection) {
      auto watch = std::make_unique<FileWatch>(loop_, taker(cache), [this] { start_build(); });
      cache.file = watch.get();
      cache.connection = std::move(watch);
    }
  }
}

bool RoaFeed::is_at_rest() const {
  return !is_building() && !is_gathering_ && !awaits_first_records_ && !is_handing_over_ &&
         !awaits_file();
}

bool RoaFeed::is_settled() const {
  return is_at_rest() && std::ranges::none_of(caches_ | std::views::values, [](const Cache& cache) {
           return cache.connection->is_expected();
         });
}

bool RoaFeed::awaits_file() const {
  return std::ranges::any_of(caches_ | std::views::values, [](const Cache& cache) {
    return cache.file != nullptr && cache.file->is_expected();
  });
}

// All have answered, or each kind of record that the rules need has come from some cache. A file
// beside caches may hold only a few local records, so it does not stand in for them.
bool RoaFeed::suffice(std::span<const Server> caches, bool has_file_answered,
                      bool needs_aspas) const {
  bool have_all_answered = has_file_answered;
  bool needs_roas = true;
  for (const Server& server : caches) {
    const auto found = caches_.find(server);
    have_all_answered &= found != caches_.end() && found->second.has_answered;
    if (found == caches_.end()) continue;
    needs_roas &= found->second.record_count == 0;
    needs_aspas &= found->second.aspa_count == 0;
  }
  return have_all_answered || (!needs_roas && !needs_aspas);
}

bool RoaFeed::wanted_sources_suffice() const {
  std::vector<Server> wanted;
  bool has_file_answered = true;
  for (const auto& [server, cache] : caches_) {
    if (cache.is_removed) continue;
    if (cache.file != nullptr) {
      has_file_answered = cache.has_answered;
    } else {
      wanted.push_back(server);
    }
  }
  return suffice(wanted, has_file_answered, needs_aspas_);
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
  const auto is_expiring = [](const Cache& cache) {
    return cache.dated && cache.file->lacks_memory() && calendar_now() >= cache.next_expiry;
  };
  const auto has_news = [&](const auto& entry) {
    return !entry.second.pending.empty() || is_expiring(entry.second);
  };
  if (!is_building() && !trials_.empty()) start_trial();
  if (is_building() || Clock::now() < next_build_ || awaits_file()) return;
  is_gathering_ = false;
  if (!(lost_a_cache_ || std::ranges::any_of(caches_, has_news))) return;
  if (!awaits_first_records_ && is_being_applied_()) {
    is_gathering_ = true;
    retry_.set(next_build_ = Clock::now() + Milliseconds{100});
    return;
  }
  build_ = std::make_shared<Build>();
  build_->lost_a_cache = std::exchange(lost_a_cache_, false);
  build_->lost = std::exchange(lost_, {});
  build_->table = table_;
  for (auto& [server, cache] : caches_) {
    const auto is_answer =
        cache.pending.empty() ? std::nullopt : std::optional{cache.is_answer_pending};
    const auto dated = cache.pending.empty() ? cache.dated : cache.pending.back().dated;
    build_->sources.push_back({server, cache.records, std::exchange(cache.pending, {}), cache.aspas,
                               dated, is_expiring(cache) ? cache.dated : nullptr});
    build_->sources.back().is_answer = is_answer;
  }
  launch(&Build::run, &RoaFeed::finish_build);
}

void RoaFeed::launch(void (Build::*work)(), void (RoaFeed::*finish)(const Build&)) {
  builder_ =
      run_in_background([this, work, finish, &build = *build_, alive = std::weak_ptr{build_}] {
        (build.*work)();
        loop_.post([this, finish, alive] {
          if (alive.expired()) return;
          builder_ = {};
          (this->*finish)(*std::exchange(build_, nullptr));
        });
      });
}

void RoaFeed::update_sources(const Build& build) {
  for (const Build::Source& source : build.sources) {
    const auto entry = caches_.find(source.server);
    if (entry == caches_.end() || entry->second.records != source.records) continue;
    entry->second.record_count = source.records->size();
    if (build.has_fitted) entry->second.aspa_count = source.aspas->size();
    if (build.has_fitted && source.is_answer) entry->second.has_answered = *source.is_answer;
    if (source.expiring) {
      entry->second.next_expiry = source.next_expiry;
      if (entry->second.pending.empty()) entry->second.aspas = source.aspas;
    }
    if (build.has_fitted && source.is_answer && source.dated) {
      entry->second.dated = source.dated;
      entry->second.next_expiry = {};
    }
    if (!build.has_fitted && source.has_news) {
      // Later changes build on those that were left out, but an expiry does not.
      std::erase_if(entry->second.pending,
                    [](const RoaBatch& batch) { return !batch.changes.empty(); });
      entry->second.connection->refuse_batch();
    } else if (!source.consistent) {
      entry->second.connection->restart("its changes do not fit our records");
    }
  }
}

void RoaFeed::finish_build(const Build& build) {
  update_sources(build);
  if (!build.has_fitted) {
    lost_a_cache_ |= build.lost_a_cache;
    retry_.set(next_build_ = Clock::now() + Seconds{5});
  }
  const bool is_new = std::exchange(table_, build.table) != build.table;
  if (awaits_first_records_) {
    if (wanted_sources_suffice()) end_wait_and_publish();
  } else if (is_new) {
    publish_(table_);
  }
  if (wanted_sources_suffice()) drop_removed();
  start_build();
}

// A new record is copied several times on its way into a table, and the others once.
std::size_t RoaFeed::bytes_to_return_from(const Config& config) const {
  constexpr std::size_t for_a_new_record = 160;
  constexpr std::size_t for_a_known_record = 64;
  std::size_t lost = 0;
  std::size_t kept = 0;
  for (const auto& [server, cache] : caches_)
    (names(config, server) ? kept : lost) += cache.record_count + cache.aspa_count;
  return lost == 0 ? 0 : lost * for_a_new_record + kept * for_a_known_record;
}

std::vector<CacheStatus> RoaFeed::status() const {
  std::vector<CacheStatus> result;
  for (const Cache& cache : caches_ | std::views::values) {
    result.push_back(cache.connection->status());
    result.back().records = cache.record_count;
    result.back().aspas = cache.aspa_count;
  }
  return result;
}

}  // namespace kestrel::rpki
