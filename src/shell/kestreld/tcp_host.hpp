#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>
#include <optional>

#include "core/base/rate_limit.hpp"
#include "core/router/router.hpp"
#include "shell/io/event_loop.hpp"
#include "shell/kestreld/closing_sockets.hpp"
#include "shell/kestreld/key_rollovers.hpp"
#include "shell/kestreld/link_lookup.hpp"
#include "shell/kestreld/memory_guard.hpp"
#include "shell/kestreld/read_queue.hpp"
#include "shell/kestreld/stand_in.hpp"
#include "shell/kestreld/writers.hpp"
#include "shell/upgrade/state.hpp"

namespace kestrel {

// The router's connections, as real sockets.
class TcpHost : public Host {
 public:
  TcpHost(EventLoop& loop, LinkLookup& links);

  void serve(Router& router) {
    router_ = &router;
    look_at_memory();  // before an upgrade loads its table
  }
  void accepted(FileDescriptor descriptor);
  void look_at_memory() { memory_guard_.look(*router_, Clock::now()); }
  // How much of the sessions' input has been read since the last call.
  enum class Reading : std::uint8_t { none, all, part };
  Reading take_reading() { return std::exchange(reading_, Reading::none); }
  // Whether a neighbor has yet to read the end of a connection.
  [[nodiscard]] bool is_closing() const { return !closing_.empty(); }
  [[nodiscard]] bool is_closing(ConnectionId id) const { return closing_.has(id); }
  [[nodiscard]] bool is_changing_keys() const { return rollovers_.is_busy(); }

  // For an upgrade. Between freeze() or take_over() and thaw(), the loop must not run.
  [[nodiscard]] std::vector<upgrade::Socket> describe_sessions() const;
  void freeze(std::span<upgrade::Socket> sessions);
  void take_over(std::span<const upgrade::Socket> sessions);
  void thaw(std::span<const upgrade::Socket> sessions);

  ConnectionId dial(const SessionConfig& neighbor) override;
  bool adopt(ConnectionId connection, const SessionConfig& neighbor) override;
  void change_keys(ConnectionId connection, const KeyChain& earlier,
                   const SessionConfig& neighbor) override;
  std::optional<std::uint8_t> key_in_use(ConnectionId connection) override;
  std::size_t write(ConnectionId connection, Bytes bytes) override;
  void start_job(WriteJob job) override;
  void finish_jobs() override;
  void cover_keepalives(ConnectionId connection, Duration hold_time) override;
  void write_last(ConnectionId connection, Bytes bytes) override;
  void close(ConnectionId connection) override;
  ConnectionHealth health(ConnectionId connection) override;
  void log(std::string_view line) override;

 private:
  enum class Phase : std::uint8_t { connecting, open };
  struct Socket {
    FileDescriptor descriptor;
    std::optional<EventLoop::Watch> watch;
    std::optional<StandIn::Line> covered;
    Duration hold_time_to_cover{};  // from the end of the output that an upgrade has left
    Phase phase = Phase::open;
    bool has_written = false;
    bool has_bounded_buffer = false;
    Buffer put_off;  // read, but left for the next turn
    Buffer last_bytes;
    int write_error = 0;  // the kernel reports an error once, so a later read sees only the end
  };

  [[nodiscard]] Socket* find(ConnectionId id) const;
  void add(ConnectionId id, FileDescriptor descriptor, Phase phase);
  void cover_if_due(Socket& socket);
  void handle(ConnectionId id, std::uint32_t events);
  void finish_connecting(ConnectionId id, Socket& socket);
  void read(ConnectionId id);
  void hand_over(ConnectionId id, Bytes bytes);
  void put_off(ConnectionId id, Bytes bytes);

  EventLoop& loop_;
  LinkLookup& links_;
  Router* router_ = nullptr;
  std::optional<ConnectionId> within_read_;  // more of its last read follows the present step
  StandIn stand_in_;
  boost::unordered_flat_map<ConnectionId, std::unique_ptr<Socket>> sockets_;
  std::uint64_t last_id_ = 0;
  Reading reading_ = Reading::none;
  std::unique_ptr<std::uint8_t[]> input_;  // shared: the router keeps only a partial message
  ReadQueue reads_{loop_, [this](ConnectionId id) { read(id); }};
  ClosingSockets closing_{loop_};
  KeyRollovers rollovers_{loop_, [this](ConnectionId id, std::string_view reason) {
                            router_->closed(id, reason, Clock::now());
                          }};
  MemoryGuard memory_guard_;
  RateLimit log_limit_{4096, Milliseconds{10}};
  RateLimit refusals_{10, Seconds{10}};
  std::size_t lines_dropped_ = 0;
  std::unique_ptr<Writers> writers_;  // from the first job
};

}  // namespace kestrel
