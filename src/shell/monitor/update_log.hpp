#pragma once

#include "core/router/router.hpp"
#include "shell/io/event_loop.hpp"
#include "shell/monitor/record_spool.hpp"

namespace kestrel::monitor {

// Records every UPDATE as it arrived, and each session's start and end, in BGP4MP files
// (RFC 6396 §4.4). See journal/update-log.md.
class UpdateLog : private NeighborObserver {
 public:
  // Throws std::system_error. It records nothing until it is configured.
  UpdateLog(EventLoop& loop, Router& router);
  UpdateLog(const UpdateLog&) = delete;
  UpdateLog& operator=(const UpdateLog&) = delete;
  UpdateLog(UpdateLog&&) = delete;
  UpdateLog& operator=(UpdateLog&&) = delete;
  ~UpdateLog() override;

  void configure(const std::optional<MrtConfig>& config);
  // False if the disk is too slow for that.
  [[nodiscard]] bool flush() {
    hand_over();
    spool_.flush();
    return status().waiting_bytes == 0;
  }
  // The same without waiting.
  [[nodiscard]] bool begin_flush() {
    hand_over();
    return status().waiting_bytes == 0;
  }
  [[nodiscard]] RecordSpool::Status status() const { return spool_.status(); }

 private:
  enum class Subtype : std::uint16_t {
    message = 1,
    message_as4 = 4,
    state_change_as4 = 5,
    message_add_path = 8,
    message_as4_add_path = 9,
  };
  enum class State : std::uint16_t { idle = 1, open_confirm = 5, established = 6 };

  void neighbor_up(const Neighbor& neighbor) override;
  void neighbor_down(const Neighbor& neighbor) override;
  void update_received(const Neighbor& neighbor, Bytes body) override;
  void updates_received(const Neighbor& neighbor, Bytes messages) override;

  void add_state_change(const Neighbor& neighbor, State before, State after);
  void begin_record(const Neighbor& neighbor, Subtype subtype, std::size_t payload_size);
  void follow_clock();
  void hand_over();
  void tend();
  void report_losses();

  Router& router_;
  std::optional<MrtConfig> config_;
  RecordSpool spool_;
  std::uint64_t period_ = 0;
  Buffer records_;  // of that period, and not yet with the spool
  Seconds first_record_at_{};
  std::size_t record_count_ = 0;
  Instant clock_read_at_ = never;
  Seconds unix_time_{};
  std::uint64_t losses_reported_ = 0;
  Instant next_report_;
  EventLoop::Timer timer_;
};

}  // namespace kestrel::monitor
