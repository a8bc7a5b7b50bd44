#include "shell/kestreld/reloader.hpp"

#include <algorithm>

#include "shell/config_file/load.hpp"
#include "shell/config_file/same_settings.hpp"
#include "shell/io/log.hpp"
#include "shell/kestreld/neighbors_room.hpp"
#include "shell/kestreld/own_routes_room.hpp"

namespace kestrel {
namespace {

constexpr const char* nothing_awaits =
    "no reload awaits confirmation; one that was not confirmed in time is rolled back";
constexpr const char* rollback_failed =
    "the rollback failed, so the unconfirmed settings stay until another rollback or a reload";

// The routes in use are listed for that wait.
std::size_t bytes_to_await_roas_again(const Router& router, const Config& next) {
  constexpr std::size_t bytes_for_a_prefix = 32;
  const bool ends_rpki = router.config().has_rpki() && !next.has_rpki();
  return ends_rpki ? router.selection().prefixes().size() * bytes_for_a_prefix : 0;
}

}  // namespace

void Reloader::take_over(const upgrade::Settings& settings) {
  files_ = settings.files;
  status_ = settings.status;
  expiry_.set(status_.confirm_by.value_or(never));
  const auto& earlier = settings.earlier;
  if (!earlier) return;
  earlier_ = {load_config_from(*earlier->files, path_), earlier->orders, earlier->files};
  if (const auto& file = earlier_->config->rpki_file; file && earlier->rpki_file)
    file->take_over(std::make_shared<const config::RpkiRecords>(earlier->rpki_file->list()));
  for_rollback_.set(bytes_for_rollback(router_.config(), *earlier_->config));
}

upgrade::Settings Reloader::save() const {
  if (!files_ || (earlier_ && !earlier_->files)) {
    throw std::runtime_error{
        "a reload has kept some settings that its files lacked, and said so; mend them and reload, "
        "or run `kestrelctl reload --force`"};
  }
  upgrade::Settings settings{path_, files_, status_};
  if (!earlier_) return settings;
  settings.earlier = {earlier_->files, earlier_->orders};
  const auto& file = earlier_->config->rpki_file;
  if (const auto records = file && !is_running(*file) ? file->recall().records : nullptr)
    settings.earlier->rpki_file = {.list = [records] { return *records; }};
  return settings;
}

void Reloader::request(control::ReloadOptions options, Done done) {
  add({options}, std::move(done));
}

Reloader::Outcome Reloader::confirm() {
  if (earlier_ && !status_.confirm_by) return std::unexpected(rollback_failed);
  // After a stall, this may come before a timer that is overdue.
  if (!earlier_ || Clock::now() >= status_.confirm_by) return std::unexpected(nothing_awaits);
  stop_waiting();
  log_line("the reload is confirmed");
  // A reload was refused unread meanwhile, so the files may or may not be what is running.
  if (!status_.last_succeeded) add({.only_compares = true}, {});
  return {};
}

void Reloader::roll_back(Done done) {
  if (!earlier_) {
    done(std::unexpected(nothing_awaits));
    return;
  }
  // A second try would come after that reload, and undo it.
  if (is_busy()) {
    done(std::unexpected("a reload is under way"));
    return;
  }
  add({{}, stop_waiting()}, std::move(done));
}

std::optional<Reloader::Earlier> Reloader::stop_waiting() {
  expiry_.set(never);
  status_.confirm_by.reset();
  for_rollback_.set(0);
  return std::exchange(earlier_, std::nullopt);
}

void Reloader::add(Job job, Done done) {
  if (jobs_.size() > 1 && jobs_.back().is_plain() && job.is_plain()) {
    jobs_.back().options.force |= job.options.force;
  } else {
    jobs_.push_back(std::move(job));
  }
  if (done) jobs_.back().waiting.push_back(std::move(done));
  if (jobs_.size() == 1) start();
}

void Reloader::start() {
  if (status_.confirm_by) {
    loaded_.config = std::unexpected(control::awaits_confirmation);
    finish();
    return;
  }
  if (router_.output().is_walk_overdue()) {
    retry_.set(Clock::now() + Milliseconds{20});
    return;
  }
  // A file's job may be refused memory, but this copy's room has been kept.
  if (const std::optional<Earlier>& restored = jobs_.front().restored) {
    loaded_.config = *restored->config;
    loaded_.config->rpki_file ? restore_rpki_file() : prepare();
    return;
  }
  const auto loaded = std::make_shared<Loaded>();
  const auto load = [loaded, running = router_.settings().config, path = path_] {
    loaded->config = load_config_into(loaded->files, path, running.get());
  };
  reader_.emplace(loop_, load, [this, loaded](FileJob::Outcome outcome) {
    loaded_ =
        outcome ? std::move(*loaded) : Loaded{std::unexpected{describe(outcome.error(), path_)}};
    prepare();
  });
}

bool Reloader::is_running(const RpkiFile& file) const {
  const auto& running = router_.config().rpki_file;
  return running && running->path() == file.path();
}

// A rollback needs no file, so it makes do with the records that it has if this one fails.
void Reloader::restore_rpki_file() {
  std::shared_ptr<RpkiFile>& file = loaded_.config->rpki_file;
  if (is_running(*file)) {
    file = router_.config().rpki_file;
    prepare();
  } else {
    reader_.emplace(loop_, [file] { file->read(); }, [this](FileJob::Outcome) { prepare(); });
  }
}

void Reloader::prepare() {
  if (!loaded_.config || jobs_.front().only_compares) {
    finish();
    return;
  }
  roa_feed_.prepare(*loaded_.config, [this](const rpki::RoaFeed::Prepared& table) {
    if (!table && !jobs_.front().restored) loaded_.config = std::unexpected(table.error());
    finish();
  });
}

void Reloader::finish() {
  const Job job = std::move(jobs_.front());
  jobs_.pop_front();
  if (job.only_compares) {
    status_.last_succeeded =
        loaded_.config && have_same_settings(router_.config(), *loaded_.config);
    loaded_ = {};
    if (is_busy()) start();
    return;
  }
  const Outcome outcome = job.restored ? restore(*job.restored) : apply(job);
  loaded_ = {};
  if (job.restored && !outcome) earlier_ = job.restored;
  status_.last_succeeded = outcome && !job.restored;
  if (outcome) std::ranges::for_each(outcome->warnings, log_line);
  if (job.restored) {
    log_line(outcome ? "rolled back an unconfirmed reload; the files still have its settings"
                     : rollback_failed + (": " + outcome.error()));
  } else {
    log_line(outcome ? "reloaded " + path_.string() + (earlier_ ? ", subject to confirmation" : "")
                     : "reload refused, nothing changed: " + outcome.error());
  }
  if (is_busy()) start();
  for (const Done& done : job.waiting) done(outcome);
}

Reloader::Outcome Reloader::apply(const Job& job) {
  if (!loaded_.config) return std::unexpected(loaded_.config.error());
  std::optional<Earlier> earlier;
  std::size_t for_rollback = 0;
  std::size_t freed = 0;  // which the rollback needs again
  if (job.options.confirm_within) {
    earlier = {router_.settings().config, NeighborOrders{router_}, files_};
    for_rollback = bytes_for_rollback(*loaded_.config, router_.config()) +
                   roa_feed_.bytes_to_return_from(*loaded_.config) +
                   bytes_to_await_roas_again(router_, *loaded_.config);
    freed = bytes_freed_by_import_rules(router_, *loaded_.config) +
            bytes_freed_by_removed_neighbors(router_, *loaded_.config);
    if (std::cmp_less(memory_left(memory_use(), spare_heap_bytes()) - memory_margin() / 2,
                      for_rollback))
      return std::unexpected("there is not enough memory to roll it back");
  }
  Outcome outcome =
      apply_(std::move(*loaded_.config), job.options.force ? Kind::forced : Kind::guarded);
  if (!outcome) return outcome;
  status_.last_applied = Clock::now();
  earlier_ = std::move(earlier);
  for_rollback_.set(for_rollback + freed);
  files_ =
      outcome->is_as_read ? std::make_shared<const SourceFiles>(std::move(loaded_.files)) : nullptr;
  if (job.options.confirm_within) {
    status_.confirm_by = Clock::now() + *job.options.confirm_within;
    expiry_.set(*status_.confirm_by);
  }
  return outcome;
}

Reloader::Outcome Reloader::restore(const Earlier& earlier) {
  if (!loaded_.config) return std::unexpected(loaded_.config.error());
  NeighborOrders orders = earlier.orders;
  orders.drop_superseded(router_);
  Outcome outcome = apply_(std::move(*loaded_.config), Kind::rollback);
  if (!outcome) return outcome;
  orders.restore(router_);
  files_ = outcome->is_as_read ? earlier.files : nullptr;
  status_.last_applied = Clock::now();
  return outcome;
}

}  // namespace kestrel
