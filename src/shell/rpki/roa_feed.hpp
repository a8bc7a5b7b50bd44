#pragma once

#include <deque>
#include <expected>
#include <thread>

#include "core/config/config.hpp"
#include "shell/rpki/cache_connection.hpp"
#include "shell/rpki/file_watch.hpp"

namespace kestrel::rpki {

// What an upgrade hands over of a cache or a file.
struct SavedSource {
  Server server;
  Instant expiry = never;
  std::function<config::RpkiRecords()> list;  // valid until the feed's loop runs again
};

// Keeps one RoaTable of all that the caches say. A file counts as one more cache. Sorting and
// indexing run on a thread that lives only as long as they take, so the loop is never held up.
class RoaFeed {
 public:
  // Called on the loop's thread with each new table, which is null when there are no records.
  using Publish = std::function<void(std::shared_ptr<const RoaTable>)>;

  // While the last table or another policy `is_being_applied`, changes gather for the next.
  RoaFeed(EventLoop& loop, Publish publish, std::function<bool()> is_being_applied)
      : loop_{loop}, publish_{std::move(publish)}, is_being_applied_{std::move(is_being_applied)} {}

  // A reload's rules must meet the file and the sources that come with them. So their table is
  // built first, without effect. `done` may then call configure(), and `config` must last until
  // then. It is given that table, which is null if there are no records or none had to be built,
  // or an error if the file's new records do not fit in memory.
  using Prepared = std::expected<std::shared_ptr<const RoaTable>, std::string>;
  void prepare(const Config& config, std::function<void(Prepared)> done);
  // While `done` runs: the table that it was given, if any.
  [[nodiscard]] std::shared_ptr<const RoaTable> prepared_table() const;
  // Returns the table that goes with `config`, in place of publishing it. With the first cache that
  // is RoaTable::awaited(), which stands until the sources suffice, or `longest_first_wait` has
  // passed. Caches that stay keep their connection and records. Removed ones serve on, briefly,
  // until the new ones suffice, so that exchanging a cache lets no invalid route in.
  [[nodiscard]] std::shared_ptr<const RoaTable> configure(const Config& config);

  // About what it takes to get the records of the sources that `config` lacks again.
  [[nodiscard]] std::size_t bytes_to_return_from(const Config& config) const;

  [[nodiscard]] std::vector<CacheStatus> status() const;
  [[nodiscard]] bool is_settled() const;

  [[nodiscard]] bool can_be_saved() const;
  [[nodiscard]] std::vector<SavedSource> save() const;
  // In place of the first configure().
  void take_over(const Config& config, std::span<const SavedSource> sources);
  // The part of that which takes memory, and opens nothing. Null if they have no records.
  std::shared_ptr<const RoaTable> load(const Config& config, std::span<const SavedSource> sources);

 private:
  using Records = std::shared_ptr<std::vector<Roa>>;
  struct Cache {
    std::unique_ptr<RecordSource> connection;
    FileWatch* file = nullptr;  // the connection, if it is one
    std::shared_ptr<const ProviderSets> aspas = std::make_shared<ProviderSets>();
    std::vector<RoaBatch> pending;
    std::shared_ptr<const config::RpkiRecords> dated;  // the version of a file that is in force
    config::CalendarTime next_expiry;                  // in that, or earlier
    std::size_t record_count = 0;
    std::size_t aspa_count = 0;
    bool is_removed = false;
    bool is_answer_pending = false;  // and not just an expiry
    bool has_answered = false;       // and that is in the table
    // Touched by the builder alone, which may outlive the cache.
    Records records = std::make_shared<std::vector<Roa>>();

    [[nodiscard]] bool serves_on() const { return is_removed && record_count + aspa_count > 0; }
  };
  struct Build;
  struct Trial {
    const Config* config = nullptr;
    std::function<void(Prepared)> done;
  };

  [[nodiscard]] bool is_building() const { return build_ != nullptr; }
  [[nodiscard]] bool awaits_file() const;
  [[nodiscard]] bool is_at_rest() const;
  [[nodiscard]] bool suffice(std::span<const Server> caches, bool has_file_answered,
                             bool needs_aspas) const;
  [[nodiscard]] bool wanted_sources_suffice() const;
  void connect(const Config& config);
  void adopt(const Build& trial, const Config& config);
  void take(Cache& cache, RoaBatch batch);
  void end_wait();
  void end_wait_and_publish();
  void drop_removed();
  void start_build();
  void start_trial();
  void launch(void (Build::*work)(), void (RoaFeed::*finish)(const Build&));
  void update_sources(const Build& build);
  void finish_build(const Build& build);
  void finish_trial(const Build& trial);

  EventLoop& loop_;
  Publish publish_;
  std::function<bool()> is_being_applied_;
  std::map<Server, Cache> caches_;  // a file has its path for a host, and no port
  EventLoop::Timer handover_{loop_, [this] { drop_removed(); }};
  EventLoop::Timer first_wait_{loop_, [this] { end_wait_and_publish(); }};
  EventLoop::Timer retry_{loop_, [this] { start_build(); }};
  Instant next_build_;               // after one that had to wait, or did not fit in memory
  std::deque<Trial> trials_;         // for a reload and a plan
  const Build* prepared_ = nullptr;  // while it is being told
  bool needs_aspas_ = false;
  bool is_gathering_ = false;
  bool is_handing_over_ = false;
  bool awaits_first_records_ = false;
  bool lost_a_cache_ = false;
  std::vector<Records> lost_;  // for the next build
  std::shared_ptr<const RoaTable> table_;
  std::shared_ptr<Build> build_;
  std::jthread builder_;
};

}  // namespace kestrel::rpki
